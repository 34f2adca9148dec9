package oip_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"kestrel/oip"
)

const infer = "/v2/models/inspect/infer"

// node rejects images that start with D.
type node struct {
	serving, stamps string
	err             error
	seen            func(oip.Tensor)
}

func healthy() *node { return &node{serving: "v2", stamps: "v2"} }

func (n *node) Serving() (string, bool) { return n.serving, n.serving != "" }

func (n *node) Judge(_ context.Context, part string, image oip.Tensor) (oip.Verdict, error) {
	if n.seen != nil {
		n.seen(image)
	}
	return oip.Verdict{Part: part, Version: n.stamps, Epoch: 17, Node: "p01/l01/n1", Reject: image.Data[0] == 'D'}, n.err
}

// call sends text, followed by binary tensor data if there is any.
func call(judge oip.Judge, method, path, text, tail string) *httptest.ResponseRecorder {
	r := httptest.NewRequest(method, path, strings.NewReader(text+tail))
	if tail != "" {
		r.Header.Set("Inference-Header-Content-Length", strconv.Itoa(len(text)))
	}
	w := httptest.NewRecorder()
	oip.Handler(judge).ServeHTTP(w, r)
	return w
}

func request(datatype, shape, rest string) string {
	return fmt.Sprintf(`{"id":"A-1","inputs":[{"name":"image","datatype":%q,"shape":%s,%s}]}`, datatype, shape, rest)
}

func binarySize(n int) string { return fmt.Sprintf(`"parameters":{"binary_data_size":%d}`, n) }

func wantError(t *testing.T, w *httptest.ResponseRecorder, status int, phrase string) {
	t.Helper()
	var body struct{ Error string }
	if err := json.Unmarshal(w.Body.Bytes(), &body); err != nil || w.Code != status || !strings.Contains(body.Error, phrase) {
		t.Errorf("got %d %s, want %d with an error that says %q", w.Code, w.Body, status, phrase)
	}
}

func TestVerdictAsJSON(t *testing.T) {
	got := call(healthy(), "POST", infer, request("BYTES", "[1]", `"data":["Dent"]`), "").Body.String()
	want := `{"id":"A-1","model_name":"inspect","model_version":"v2","parameters":{"epoch":17,"node":"p01/l01/n1","reinspect":false},` +
		`"outputs":[{"name":"reject","datatype":"BOOL","shape":[1],"data":[true]}]}`
	if got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestAnIDComesBackAsAScannerSentIt(t *testing.T) {
	const id = `[)\u003e\u001e06\u001dS1041\u001e\u0004\r`
	w := call(healthy(), "POST", infer, strings.Replace(request("BYTES", "[1]", `"data":["x"]`), "A-1", id, 1), "")
	if w.Code != 200 || !strings.Contains(w.Body.String(), `"id":"`+id+`"`) {
		t.Errorf("got %d %s", w.Code, w.Body)
	}
}

func TestBinaryOutputIsGivenWhenAskedFor(t *testing.T) {
	for asking, binary := range map[string]bool{
		`"parameters":{"binary_data_output":true}`:                                                                  true,
		`"outputs":[{"name":"reject","parameters":{"binary_data":true}}]`:                                           true,
		`"outputs":[{"name":"reject"}]`:                                                                             false,
		`"parameters":{"binary_data_output":true},"outputs":[{"name":"reject","parameters":{"binary_data":false}}]`: false,
	} {
		w := call(healthy(), "POST", infer, "{"+asking+","+request("BYTES", "[1]", `"data":["D"]`)[1:], "")
		length, ending := "", `"data":[true]}]}`
		if binary {
			length, ending = strconv.Itoa(w.Body.Len()-1), binarySize(1)+"}]}\x01"
		}
		if w.Header().Get("Inference-Header-Content-Length") != length || !strings.HasSuffix(w.Body.String(), ending) {
			t.Errorf("%s: got %v %q", asking, w.Header(), w.Body)
		}
	}
}

func TestImagesReachTheJudgeAsRawBytes(t *testing.T) {
	for _, c := range []struct{ text, tail, want string }{
		{request("BYTES", "[1]", `"data":[" [a,\n] "]`), "", " [a,\n] "},
		{"\ufeff" + request("BYTES", "[1]", `"data":["a"]`), "", "a"},
		{"\ufeff" + request("UINT8", "[1]", binarySize(1)), "a", "a"},
		{request("BYTES", "[1,1]", `"data":[["ab"]]`), "", "ab"},
		{request("BYTES", "[1]", binarySize(6)), "\x02\x00\x00\x00\xff\x00", "\xff\x00"},
		{request("UINT8", "[2,2]", `"data":[[1, 2], [3, 255]]`), "", "\x01\x02\x03\xff"},
		{request("INT16", "[2]", `"data":[-2,258]`), "", "\xfe\xff\x02\x01"},
		{request("BOOL", "[2]", `"data":[true,false]`), "", "\x01\x00"},
		{request("FP32", "[1]", `"data":[1e0]`), "", "\x00\x00\x80\x3f"},
		{request("FP64", "[1]", `"data":[-2]`), "", "\x00\x00\x00\x00\x00\x00\x00\xc0"},
		{request("FP16", "[2]", binarySize(4)), "abcd", "abcd"},
	} {
		var got string
		n := healthy()
		n.seen = func(image oip.Tensor) { got = string(image.Data) }
		if w := call(n, "POST", infer, c.text, c.tail); got != c.want {
			t.Errorf("%s: judged %q, want %q (%s)", c.text, got, c.want, w.Body)
		}
	}
}

func TestBadRequestsAreRefusedWithTheirCause(t *testing.T) {
	good := request("BYTES", "[1]", `"data":["x"]`)
	const image = `{"name":"top","datatype":"BYTES","shape":[1],"data":["x"]}`
	for _, c := range []struct{ text, tail, phrase string }{
		{"", "", "not an inference request"},
		{good + "}", "", "not an inference request"},
		{strings.Replace(good, `"A-1"`, `""`, 1), "", "id is empty"},
		{strings.Replace(good, "A-1", `\ufeff`, 1), "", "id is empty"},
		{strings.Replace(good, `"A-1"`, `7`, 1), "", "id cannot be a JSON number"},
		{strings.Replace(good, "A-1", strings.Repeat("x", oip.MaxPartID+1), 1), "", "the limit is 1024"},
		{strings.Replace(good, "A-1", `\u001d \r`, 1), "", "id is empty"},
		{strings.Replace(good, "A-1", "\xff", 1), "", "UTF-8"},
		{`{"id":"A"}`, "", "must hold the part's image"},
		{`{"id":"A","inputs":[` + strings.Repeat("{},", oip.MaxImages) + `null]}`, "", "up to 16"},
		{`{"id":"A","inputs":[` + image + `,` + image + `]}`, "", "a name of its own"},
		{`{"id":"A","inputs":[` + image + `,null]}`, "", "not a datatype"},
		{`{"outputs":[{"name":"boxes"}],` + good[1:], "", `no output "boxes"`},
		{request("UINT8", "[0]", `"data":[]`), "", "image is empty"},
		{request("JPEG", "[1]", `"data":["x"]`), "", "not a datatype"},
		{request("BYTES", "[2]", `"data":["x","y"]`), "", "one element"},
		{request("BYTES", "[1]", `"data":["x","y"]`), "", "one string"},
		{request("BYTES", "[1]", `"data":[""]`), "", "image is empty"},
		{request("BYTES", "[1]", `"data":null`), "", "image is empty"},
		{request("BYTES", "[1]", `"other":1`), "", "either data or"},
		{good, "x", "no binary_data_size"},
		{request("BYTES", "[1]", binarySize(9)), "abc", "3 bytes follow"},
		{request("BYTES", "[1]", binarySize(5)), "\x09\x00\x00\x00a", "its length in 4"},
		{request("UINT8", "[-1]", `"data":[1]`), "", "positive dimensions"},
		{request("FP64", "[4294967296,4294967296]", `"data":[1]`), "", "at most"},
		{request("UINT8", "["+strings.Repeat("1,", 5000)+"1]", `"data":[1]`), "", "at most 4096 bytes"},
		{request("UINT8", "[1]", `"data":[256]`), "", "not a UINT8 value"},
		{request("UINT8", "[1]", `"data":["1"]`), "", "not a UINT8 value"},
		{request("UINT8", "[1]", `"data":[1,2]`), "", "more than the 1 elements"},
		{request("FP32", "[2]", binarySize(4)), "abcd", "takes 8 bytes"},
		{request("FP16", "[1]", `"data":[1]`), "", "binary tensor"},
	} {
		n := healthy()
		n.seen = func(oip.Tensor) { t.Errorf("%.200s was judged", c.text) }
		wantError(t, call(n, "POST", infer, c.text, c.tail), 400, c.phrase)
	}
}

type zeros struct{}

func (zeros) Read(p []byte) (int, error) { return len(p), nil }

func TestBodyLimitHoldsWithAndWithoutContentLength(t *testing.T) {
	for _, length := range []int64{oip.MaxBody + 1, -1} {
		r, w := httptest.NewRequest(http.MethodPost, infer, zeros{}), httptest.NewRecorder()
		r.ContentLength = length
		oip.Handler(healthy()).ServeHTTP(w, r)
		wantError(t, w, 413, "at most 64 MiB")
	}
}

func TestEveryErrorIsJSON(t *testing.T) {
	good := request("BYTES", "[1]", `"data":["x"]`)
	wantError(t, call(healthy(), "GET", "/metrics", "", ""), 404, "nothing at")
	wantError(t, call(healthy(), "GET", infer, "", ""), 405, "use POST")
	wantError(t, call(healthy(), "POST", "/v2/models/resnet/infer", good, ""), 404, `no model "resnet"`)
	wantError(t, call(&node{err: errors.New("swapping")}, "POST", infer, good, ""), 503, "swapping")
	wantError(t, call(&node{err: fmt.Errorf("too dark: %w", oip.ErrBadInput)}, "POST", infer, good, ""), 400, "too dark")
	for _, path := range []string{"/v2/health/ready", "/v2/models/inspect/ready", "/v2/models/inspect"} {
		wantError(t, call(&node{}, "GET", path, "", ""), 503, "cannot judge")
	}
}

func TestHealthAndMetadata(t *testing.T) {
	for path, phrase := range map[string]string{
		"/v2": "binary_tensor_data", "/v2/health/live": `"live":true`, "/v2/health/ready": `"ready":true`,
		"/v2/models/inspect": `"versions":["v2"]`, "/v2/models/inspect/versions/v2/ready": `"ready":true`,
	} {
		if w := call(healthy(), "GET", path, "", ""); w.Code != 200 || !strings.Contains(w.Body.String(), phrase) {
			t.Errorf("%s: got %d %s", path, w.Code, w.Body)
		}
	}
}

func TestANamedVersionNeverGetsAnothersVerdict(t *testing.T) {
	const path = "/v2/models/inspect/versions/v2/infer"
	good := request("BYTES", "[1]", `"data":["x"]`)
	if w := call(healthy(), "POST", path, good, ""); w.Code != 200 {
		t.Errorf("the serving version: got %d %s", w.Code, w.Body)
	}
	other := &node{serving: "v1", stamps: "v1", seen: func(oip.Tensor) { t.Error("the part was judged") }}
	wantError(t, call(other, "POST", path, good, ""), 404, `serves version "v1"`)
	swappedMeanwhile := &node{serving: "v2", stamps: "v1"}
	wantError(t, call(swappedMeanwhile, "POST", path, good, ""), 404, `serves version "v1"`)
}

func TestClientTakesNothingButAVerdictOnItsPart(t *testing.T) {
	verdict := call(healthy(), "POST", infer, request("BYTES", "[1]", `"data":["x"]`), "").Body.String()
	for body, ok := range map[string]bool{
		verdict: true, "{}": false, "<html>": false,
		strings.Replace(verdict, "A-1", "A-2", 1):    false,
		strings.Replace(verdict, "[false]", "[]", 1): false,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, body) }))
		req, err := oip.NewRequest("A-1", oip.Bytes([]byte("x")))
		if err != nil {
			t.Fatal(err)
		}
		if _, err := req.Send(t.Context(), server.Client().Transport, server.URL); (err == nil) != ok {
			t.Errorf("%s: got error %v", body, err)
		}
		server.Close()
	}
}

// BenchmarkVerdict times a whole exchange over loopback, client included, for a 150 kB image.
func BenchmarkVerdict(b *testing.B) {
	server := httptest.NewServer(oip.Handler(healthy()))
	defer server.Close()
	req, err := oip.NewRequest("A-1", oip.Bytes(bytes.Repeat([]byte("x"), 150_000)))
	if err != nil {
		b.Fatal(err)
	}
	var times []time.Duration
	b.ReportAllocs()
	for b.Loop() {
		start := time.Now()
		if _, err := req.Send(b.Context(), server.Client().Transport, server.URL); err != nil {
			b.Fatal(err)
		}
		times = append(times, time.Since(start))
	}
	slices.Sort(times)
	b.ReportMetric(float64(times[len(times)*99/100].Microseconds()), "p99-µs")
}
