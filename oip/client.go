package oip

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
)

const inferPath = "/v2/models/" + ModelName + "/infer"

// MaxAnswer is the most bytes that a client reads of an answer. No node's is longer.
const MaxAnswer = 64 << 10

// Bytes returns the tensor for an encoded image, such as a PNG or JPEG file's content.
func Bytes(image []byte) Tensor {
	return Tensor{Name: inputName, Datatype: typeBytes, Shape: []int64{1}, Data: image}
}

// Request is one part, encoded once with the binary tensor extension. It may be sent to several nodes at once.
type Request struct {
	part       string
	body       []byte
	jsonLength int
}

// NewRequest encodes a part, copying its image. It refuses with ErrBadInput what a node would refuse.
func NewRequest(part string, image Tensor) (*Request, error) {
	size, err := image.dataSize()
	if err = cmp.Or(checkPart(part), err, image.checkData(size)); err != nil {
		return nil, err
	}
	var prefix []byte
	if image.Datatype == typeBytes {
		prefix = binary.LittleEndian.AppendUint32(nil, uint32(len(image.Data)))
	}
	text, err := json.Marshal(struct {
		ID     string         `json:"id"`
		Inputs [1]inputTensor `json:"inputs"`
	}{part, [1]inputTensor{{
		Name: cmp.Or(image.Name, inputName), Datatype: image.Datatype, Shape: image.Shape,
		Parameters: tensorParameters{BinarySize: new(len(prefix) + len(image.Data))},
	}}})
	if err != nil {
		return nil, err
	}
	if len(text)+len(prefix)+len(image.Data) > MaxBody {
		return nil, badInput("%v", tooLarge())
	}
	return &Request{part: part, body: bytes.Join([][]byte{text, prefix, image.Data}, nil), jsonLength: len(text)}, nil
}

// Send asks the node at a URL such as "http://10.1.2.3:8000" for its verdict.
// An error that wraps ErrBadInput means that no other node would do better.
func (r *Request) Send(ctx context.Context, transport http.RoundTripper, node string) (Verdict, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, node+inferPath, bytes.NewReader(r.body))
	if err != nil {
		return Verdict{}, err
	}
	req.Header.Set("Content-Type", "application/octet-stream")
	req.Header.Set(headerJSONLength, strconv.Itoa(r.jsonLength))
	resp, err := transport.RoundTrip(req)
	if err != nil {
		return Verdict{}, err
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(io.LimitReader(resp.Body, MaxAnswer))
	if err != nil {
		return Verdict{}, err
	}
	if resp.StatusCode != http.StatusOK {
		return Verdict{}, readRefusal(resp, text)
	}
	return r.readVerdict(text)
}

func readRefusal(resp *http.Response, text []byte) error {
	var body errorResponse
	if json.Unmarshal(text, &body) != nil || body.Error == "" {
		return errors.New(resp.Status)
	}
	if resp.StatusCode == http.StatusBadRequest {
		return badInput("%s", strings.TrimPrefix(body.Error, ErrBadInput.Error()+": "))
	}
	return fmt.Errorf("%s: %s", resp.Status, body.Error)
}

// readVerdict is strict, because the zero Verdict would pass the part.
func (r *Request) readVerdict(text []byte) (Verdict, error) {
	var resp inferResponse
	err := json.Unmarshal(text, &resp)
	output := resp.Outputs[0]
	if err != nil || resp.ID != r.part || resp.Version == "" || output.Name != outputName || len(output.Data) != 1 {
		return Verdict{}, fmt.Errorf("the answer is not a verdict on part %q: %.200q", r.part, text)
	}
	return Verdict{
		Part: resp.ID, Version: resp.Version, Epoch: resp.Parameters.Epoch, Node: resp.Parameters.Node,
		Reject: output.Data[0], Reinspect: resp.Parameters.Reinspect,
	}, nil
}
