package runner

import (
	"encoding/binary"
	"reflect"
	"slices"
	"testing"

	"kestrel/oip"
)

func TestTensorsSurviveAReply(t *testing.T) {
	want := []oip.Tensor{
		{Name: "score", Datatype: "FP32", Shape: []int64{}, Data: []byte{1, 2, 3, 4}},
		{Name: "boxes", Datatype: "FP32", Shape: []int64{0, 4}, Data: []byte{}},
		{Name: "mask", Datatype: "BOOL", Shape: []int64{1, 2}, Data: []byte{0, 1}},
	}
	pieces, err := encodeTensors(want)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := Tensors(slices.Concat(pieces...), []string{"score", "boxes", "mask"}); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestRepliesThatDoNotAddUpAreRefused(t *testing.T) {
	for _, header := range []string{
		`[]`, `{}`, `[{"datatype": "FP32", "shape": [2]}]`, `[{"datatype": "UINT8", "shape": [3]}]`, `[{"datatype": "BYTES", "shape": [4]}]`,
		`[{"datatype": "FP32", "shape": [-1, -1]}]`, `[{"datatype": "FP32", "shape": [4294967296, 4294967296]}]`,
	} {
		body := slices.Concat(binary.LittleEndian.AppendUint32(nil, uint32(len(header))), []byte(header), []byte{1, 2, 3, 4})
		for _, body := range [][]byte{body, body[:5], body[:2]} {
			if got, err := Tensors(body, []string{"y"}); err == nil {
				t.Errorf("%q gave %v", body, got)
			}
		}
	}
}
