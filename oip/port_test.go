package oip_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"kestrel/oip"
)

// detector is a node whose model gives boxes and a heat map.
type detector struct {
	seen func(oip.Part)
}

func floats(name string, shape []int64, values ...float32) oip.Tensor {
	data, _ := binary.Append([]byte{}, binary.LittleEndian, values)
	return oip.Tensor{Name: name, Datatype: "FP32", Shape: shape, Data: data}
}

var detectorOutputs = []oip.Tensor{
	floats("heat", []int64{256, 256}, make([]float32, 256*256)...),
	floats("boxes", []int64{1, 2}, 1.5, float32(math.NaN())),
	floats("masks", []int64{0, 4}),
	{Name: "labels", Datatype: "INT16", Shape: []int64{1}, Data: []byte{0xfe, 0xff}},
}

func (d detector) Inspect(_ context.Context, part oip.Part) (oip.Verdict, error) {
	if d.seen != nil {
		d.seen(part)
	}
	v := oip.Verdict{Part: part.ID, Version: "v2", Node: "p01/l01/n1", Reject: true, Reinspect: true, Score: 0.75, Class: "pit", Scored: true}
	return v.WithOutputs(detectorOutputs...), nil
}

func (detector) Refused(int)             {}
func (detector) Serving() (string, bool) { return "v2", true }
func (detector) Describe() oip.Description {
	return oip.Description{Node: "p01/l01/n1", Outputs: detectorOutputs}
}

func post(node oip.Inspector, fields string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	text := "{" + fields + request("BYTES", "[1]", `"data":["x"]`)[1:]
	oip.Port(node).ServeHTTP(w, httptest.NewRequest(http.MethodPost, infer, strings.NewReader(text)))
	return w
}

func TestAnAnswerInJSONHasEveryOutputThatFits(t *testing.T) {
	const want = `"outputs":[{"name":"reject","datatype":"BOOL","shape":[1],"data":[true]},` +
		`{"name":"reinspect","datatype":"BOOL","shape":[1],"data":[true]},{"name":"score","datatype":"FP32","shape":[1],"data":[0.75]},` +
		`{"name":"class","datatype":"BYTES","shape":[1],"data":["pit"]},{"name":"boxes","datatype":"FP32","shape":[1,2],"data":[1.5,null]},` +
		`{"name":"masks","datatype":"FP32","shape":[0,4],"data":[]},{"name":"labels","datatype":"INT16","shape":[1],"data":[-2]}]}`
	if got := post(detector{}, "").Body.String(); !strings.HasSuffix(got, want) {
		t.Errorf("got %.1000s", got)
	}
}

func TestNamedOutputsComeInTheirOrderAndAMissingOneStopsNoLine(t *testing.T) {
	got := post(detector{}, `"outputs":[{"name":"gone"},{"name":"score"},{"name":"heat"}],`).Body.String()
	if !strings.Contains(got, `"outputs":[{"name":"score"`) || strings.Count(got, `"name"`) != 2 || len(got) < oip.MaxAnswer {
		t.Errorf("got %d bytes: %.400s", len(got), got)
	}
}

func TestTheClientSendsSeveralImagesAndGetsEveryOutput(t *testing.T) {
	images := []oip.Tensor{
		{Name: "top", Datatype: "BYTES", Shape: []int64{1}, Data: []byte("jpeg")},
		{Name: "side", Datatype: "UINT8", Shape: []int64{1, 2}, Data: []byte{7, 8}},
	}
	server := httptest.NewServer(oip.Port(detector{seen: func(part oip.Part) {
		if !reflect.DeepEqual(part.Images, images) {
			t.Errorf("the node got %v", part.Images)
		}
	}}))
	defer server.Close()
	req, err := oip.NewLineRequest("p01/l01", "A-1", images...)
	if err != nil {
		t.Fatal(err)
	}
	v, err := req.Send(t.Context(), server.Client().Transport, server.URL)
	if err != nil || !v.Reject || !v.Reinspect || v.Score != 0.75 || v.Class != "pit" || !reflect.DeepEqual(v.Outputs(), detectorOutputs) {
		t.Errorf("got %+v with %d outputs, %v", v, len(v.Outputs()), err)
	}
}

func TestANodeRefusesThePartsOfAnotherLine(t *testing.T) {
	for _, line := range []string{"p01/l01", "l01"} {
		if w := post(detector{}, `"parameters":{"line":"`+line+`"},`); w.Code != 200 {
			t.Errorf("%s: got %d %s", line, w.Code, w.Body)
		}
	}
	for _, line := range []string{"p02/l01", "l02", "01", "p01"} {
		node := detector{seen: func(oip.Part) { t.Errorf("a part of %s was judged", line) }}
		wantError(t, post(node, `"parameters":{"line":"`+line+`"},`), 503, "this is node p01/l01/n1")
	}
}

// refusing counts the parts that the port refuses for its node.
type refusing struct {
	detector
	statuses *[]int
}

func (r refusing) Refused(status int) { *r.statuses = append(*r.statuses, status) }

func TestAPartWithAnUnknownModelNameCountsAgainstItsOwnLineOnly(t *testing.T) {
	var refused []int
	for line, status := range map[string]int{"p01/l01": 404, "p01/l02": 503} {
		text := `{"parameters":{"line":"` + line + `"},` + request("BYTES", "[1]", `"data":["x"]`)[1:]
		w := httptest.NewRecorder()
		oip.Port(refusing{statuses: &refused}).ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/v2/models/hub/infer", strings.NewReader(text)))
		if w.Code != status {
			t.Errorf("a part of %s gets %d %s", line, w.Code, w.Body)
		}
	}
	if len(refused) != 1 || refused[0] != 404 {
		t.Errorf("the node counts the refusals %v", refused)
	}
}

func TestStalledUploadsGiveWayToNewParts(t *testing.T) {
	server := httptest.NewServer(oip.Port(detector{}))
	defer server.Close()
	const stalled, fit = 12, oip.MaxBodyMemory / oip.MaxBody
	cutOff := make(chan int, stalled)
	for range stalled {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n{", infer, oip.MaxBody)
		go func() {
			if resp, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
				cutOff <- resp.StatusCode
				resp.Body.Close()
			}
		}()
	}
	for range stalled - fit {
		select {
		case status := <-cutOff:
			if status != 503 {
				t.Errorf("an upload ended with %d", status)
			}
		case <-time.After(20 * time.Second):
			t.Fatal("more uploads go on than fit in the memory")
		}
	}
	req, _ := oip.NewRequest("A-1", oip.Bytes(make([]byte, oip.MaxBody-1000)))
	if _, err := req.Send(t.Context(), server.Client().Transport, server.URL); err != nil {
		t.Error(err)
	}
}

func TestKeptImagesStayWholeAndCountTowardsTheMemory(t *testing.T) {
	var kept []oip.Part
	var releases []func()
	port := oip.Port(detector{seen: func(part oip.Part) { kept, releases = append(kept, part), append(releases, part.Keep()) }})
	send := func(fill byte) int {
		const size = oip.MaxBodyMemory / 5
		text := request("UINT8", fmt.Sprintf("[%d]", size), binarySize(size))
		r := httptest.NewRequest(http.MethodPost, infer, bytes.NewReader(append([]byte(text), bytes.Repeat([]byte{fill}, size)...)))
		r.Header.Set("Inference-Header-Content-Length", fmt.Sprint(len(text)))
		w := httptest.NewRecorder()
		port.ServeHTTP(w, r)
		return w.Code
	}
	for i, want := range []int{200, 200, 200, 200, 503} {
		if got := send(byte(i)); got != want {
			t.Fatalf("part %d got %d", i, got)
		}
	}
	releases[0]()
	if got := send(9); got != 200 || kept[1].Images[0].Data[0] != 1 {
		t.Errorf("after a release a part got %d, and a kept image starts with %d", got, kept[1].Images[0].Data[0])
	}
}

// counting notes the refusals that the port reports.
type counting struct {
	detector
	refusals *int
}

func (c counting) Refused(int) { *c.refusals++ }

func TestAnotherLinesPartIsNotOneThatTheNodeLeftUnjudged(t *testing.T) {
	node := counting{refusals: new(0)}
	if w := post(node, `"parameters":{"line":"p01/l02"},`); w.Code != http.StatusServiceUnavailable || *node.refusals != 0 {
		t.Errorf("status %d, and %d refusals", w.Code, *node.refusals)
	}
	if post(node, `"parameters":{"line":"p01/l01"},"outputs":[{"name":"none"}],`); *node.refusals != 1 {
		t.Errorf("%d refusals after a bad request of its own line", *node.refusals)
	}
}

// swapping is a node that has no model for the moment.
type swapping struct{ detector }

func (swapping) Serving() (string, bool)   { return "", false }
func (swapping) Describe() oip.Description { return oip.Description{Node: "p01/l01/n1"} }

func TestANodeThatSwapsSendsOnAPartThatAsksOnlyForTheModelsOutputs(t *testing.T) {
	wantError(t, post(swapping{}, `"outputs":[{"name":"boxes"}],`), 503, "try a line mate")
}

func TestDataThatIsNullIsNoData(t *testing.T) {
	text := request("UINT8", "[1]", `"data":null,`+binarySize(1))
	r := httptest.NewRequest(http.MethodPost, infer, strings.NewReader(text+"x"))
	r.Header.Set("Inference-Header-Content-Length", fmt.Sprint(len(text)))
	w := httptest.NewRecorder()
	if oip.Port(detector{}).ServeHTTP(w, r); w.Code != 200 {
		t.Errorf("got %d %s", w.Code, w.Body)
	}
}
