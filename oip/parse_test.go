package oip

import (
	"cmp"
	"errors"
	"reflect"
	"testing"
)

// FuzzParse checks that a body is either refused as bad input, or is a part that the client encodes to the same effect.
func FuzzParse(f *testing.F) {
	f.Add(`{"id":"A","inputs":[{"name":"image","datatype":"BYTES","shape":[1],"data":["D"]}]}`, "")
	f.Add(`{"id":"A","inputs":[{"name":"i","datatype":"FP32","shape":[2,1],"data":[[0.5],[-1e3]]}],"outputs":[{"name":"reject"}]}`, "")
	f.Add(`{"id":"A","inputs":[{"name":"i","datatype":"INT16","shape":[1],"parameters":{"binary_data_size":2}}]}`, "ab")
	f.Add(`{"id":"A","inputs":[{"name":"i","datatype":"BYTES","shape":[1],"parameters":{"binary_data_size":5}}]}`, "\x01\x00\x00\x00D")
	f.Fuzz(func(t *testing.T, text, tail string) {
		first, err := parse([]byte(text), []byte(tail))
		if err != nil {
			if !errors.Is(err, ErrBadInput) {
				t.Fatalf("refused without ErrBadInput: %v", err)
			}
			return
		}
		req, err := NewLineRequest(first.line, first.part, first.images...)
		if err != nil {
			t.Fatalf("the client refuses what the server took: %v", err)
		}
		body := req.body.pieces[0]
		second, err := parse(body[:req.jsonLength], body[req.jsonLength:])
		first.images[0].Name = cmp.Or(first.images[0].Name, inputName) // the client fills in a missing one
		if err != nil || second.part != first.part || !reflect.DeepEqual(second.images, first.images) {
			t.Fatalf("%+v came back as %+v, %v", first, second, err)
		}
	})
}
