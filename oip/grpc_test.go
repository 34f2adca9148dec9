package oip_test

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"runtime"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrel/oip"
	pb "kestrel/oip/internal/inferencepb"
)

func framed(compressed byte, message []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{compressed}, uint32(len(message))), message...)
}

func gzipped(data []byte) []byte {
	var out bytes.Buffer
	w, _ := gzip.NewWriterLevel(&out, gzip.BestSpeed)
	_, _ = w.Write(data)
	_ = w.Close()
	return out.Bytes()
}

// grpcInfer returns the answer, and the status as "code message".
func grpcInfer(t *testing.T, node oip.Inspector, body []byte) (*pb.Answer, string) {
	t.Helper()
	r := httptest.NewRequest(http.MethodPost, "/inference.GRPCInferenceService/ModelInfer", bytes.NewReader(body))
	r.ProtoMajor = 2
	r.Header.Set("Content-Type", "application/grpc")
	r.Header.Set("Grpc-Encoding", "gzip")
	w := httptest.NewRecorder()
	oip.Port(node).ServeHTTP(w, r)
	resp := w.Result()
	defer resp.Body.Close()
	var answer pb.Answer
	if data, _ := io.ReadAll(resp.Body); len(data) > 0 {
		if err := proto.Unmarshal(data[5:], &answer); err != nil {
			t.Fatal(err)
		}
	}
	message, _ := url.PathUnescape(resp.Trailer.Get("Grpc-Message"))
	return &answer, resp.Trailer.Get("Grpc-Status") + " " + message
}

func inference(change func(*pb.Inference)) []byte {
	call := &pb.Inference{
		ModelName: "inspect", Id: "A-1",
		Inputs: []*pb.Tensor{{Name: "image", Datatype: "UINT8", Shape: []int64{2}}}, RawInputs: [][]byte{{1, 2}},
	}
	if change != nil {
		change(call)
	}
	message, _ := proto.Marshal(call)
	return message
}

func typed(datatype string, size int64, contents *pb.Contents) []byte {
	return framed(0, inference(func(call *pb.Inference) {
		call.RawInputs = nil
		call.Inputs[0] = &pb.Tensor{Datatype: datatype, Shape: []int64{size}, Contents: contents}
	}))
}

func TestEveryFormOfAGRPCImageReachesTheNode(t *testing.T) {
	for want, body := range map[string][]byte{
		"\x01\x02":         framed(1, gzipped(inference(nil))),
		"jpeg":             typed("BYTES", 1, &pb.Contents{Strings: [][]byte{[]byte("jpeg")}}),
		"\x07\xff":         typed("UINT8", 2, &pb.Contents{Uints: []uint32{7, 255}}),
		"\xfe\xff":         typed("INT16", 1, &pb.Contents{Ints: []int32{-2}}),
		"\x00\x00\x80\x3f": typed("FP32", 1, &pb.Contents{Fp32S: []float32{1}}),
	} {
		var got string
		answer, status := grpcInfer(t, detector{seen: func(p oip.Part) { got = string(p.Images[0].Data) }}, body)
		if got != want || status != "0 " {
			t.Fatalf("the node got %q, want %q; status %s", got, want, status)
		}
		if answer.Id != "A-1" || answer.ModelVersion != "v2" || !answer.Parameters["reinspect"].GetFlag() ||
			len(answer.Outputs) != 8 || answer.Outputs[0].Name != "reject" || string(answer.RawOutputs[3]) != "\x03\x00\x00\x00pit" {
			t.Errorf("got %.500v", answer)
		}
	}
}

func TestGRPCRefusalsHaveACodeAndACause(t *testing.T) {
	changed := func(change func(*pb.Inference)) []byte { return framed(0, inference(change)) }
	otherLine := map[string]*pb.Parameter{"line": {Value: &pb.Parameter_Text{Text: "l02"}}}
	whole := changed(nil)
	for want, body := range map[string][]byte{
		"3 bad input: id is empty":                changed(func(c *pb.Inference) { c.Id = "" }),
		"3 bad input: raw_input_contents has 2":   changed(func(c *pb.Inference) { c.RawInputs = [][]byte{{1}, {2}} }),
		"3 bad input: UINT8 with shape [2]":       typed("UINT8", 2, nil),
		"3 bad input: 256 is not a UINT8":         typed("UINT8", 1, &pb.Contents{Uints: []uint32{256}}),
		"3 bad input: the image is empty":         typed("BYTES", 1, &pb.Contents{Strings: [][]byte{{}}}),
		"3 bad input: the message is not":         framed(0, []byte{0xff}),
		"3 bad input: the body is not compressed": framed(1, inference(nil)),
		`5 there is no model "resnet"`:            changed(func(c *pb.Inference) { c.ModelName = "resnet" }),
		`5 this node serves version "v2"`:         changed(func(c *pb.Inference) { c.ModelVersion = "v1" }),
		"8 a request may have at most":            {0, 0xff, 0xff, 0xff, 0xff},
		"14 this is node p01/l01/n1":              changed(func(c *pb.Inference) { c.Parameters = otherLine }),
		"14 the body was cut short":               whole[:len(whole)-4],
	} {
		node := detector{seen: func(oip.Part) { t.Errorf("%s: the part was judged", want) }}
		if _, status := grpcInfer(t, node, body); !strings.HasPrefix(status, want) {
			t.Errorf("got %q, want %q", status, want)
		}
	}
}

func TestASmallMessageCannotTakeMuchMemory(t *testing.T) {
	emptyInputs := bytes.Repeat([]byte{5<<3 | 2, 0}, 4<<20)
	for _, body := range [][]byte{framed(1, gzipped(emptyInputs)), framed(1, gzipped(make([]byte, 2*oip.MaxBody)))} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, status := grpcInfer(t, detector{}, body)
		runtime.ReadMemStats(&after)
		if used := after.TotalAlloc - before.TotalAlloc; !strings.HasPrefix(status, "8 ") || used > oip.MaxBodyMemory {
			t.Errorf("status %q after %d MiB", status, used>>20)
		}
	}
}

func TestACompressedBodyIsReadWithinTheLimit(t *testing.T) {
	text := []byte(request("BYTES", "[1]", `"data":["x"]`))
	damaged := gzipped(text)
	damaged[len(damaged)-5]++
	for _, c := range []struct {
		encoding string
		body     []byte
		status   int
	}{
		{body: gzipped(text), status: http.StatusOK},
		{body: damaged, status: http.StatusBadRequest},
		{body: gzipped(make([]byte, oip.MaxBody+1)), status: http.StatusRequestEntityTooLarge},
		{encoding: "br", body: text, status: http.StatusUnsupportedMediaType},
	} {
		r := httptest.NewRequest(http.MethodPost, infer, bytes.NewReader(c.body))
		r.Header.Set("Content-Encoding", cmp.Or(c.encoding, "gzip"))
		w := httptest.NewRecorder()
		if oip.Port(detector{}).ServeHTTP(w, r); w.Code != c.status {
			t.Errorf("got %d %.200s, want %d", w.Code, w.Body, c.status)
		}
	}
}

func TestALineThatIsNoTextIsRefusedOverGRPC(t *testing.T) {
	for _, line := range []*pb.Parameter{{Value: &pb.Parameter_Number{Number: 2}}, {}} {
		body := framed(0, inference(func(c *pb.Inference) { c.Parameters = map[string]*pb.Parameter{"line": line} }))
		if _, status := grpcInfer(t, detector{}, body); !strings.HasPrefix(status, "3 bad input: the parameter line") {
			t.Errorf("%v: got %s", line, status)
		}
	}
}

func TestTheStandardProbeSaysWhetherTheNodeServes(t *testing.T) {
	for want, node := range map[byte]oip.Inspector{1: detector{}, 2: swapping{}} {
		r := httptest.NewRequest(http.MethodPost, "/grpc.health.v1.Health/Check", bytes.NewReader(framed(0, nil)))
		r.ProtoMajor = 2
		r.Header.Set("Content-Type", "application/grpc")
		w := httptest.NewRecorder()
		oip.Port(node).ServeHTTP(w, r)
		if got := w.Body.Bytes(); !bytes.Equal(got, framed(0, []byte{8, want})) {
			t.Errorf("got %q, want the status %d", got, want)
		}
	}
}
