package oip

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

const inferPath = "/v2/models/" + ModelName + "/infer"

// Bytes returns the tensor for an encoded image, such as a PNG or JPEG file's content.
func Bytes(image []byte) Tensor {
	return Tensor{Name: inputName, Datatype: typeBytes, Shape: []int64{1}, Data: image}
}

// Request is one part, encoded once with the binary tensor extension. It may be sent to several nodes at once.
type Request struct {
	path, part string
	body       *payload
	jsonLength int
}

// NewRequest encodes a part, copying its image. It refuses with ErrBadInput what a node would refuse.
func NewRequest(part string, image Tensor) (*Request, error) { return NewLineRequest("", part, image) }

// NewLineRequest is NewRequest for one image or several, which then need names. If line is given, such as "p01/l01",
// a node of another line refuses the part.
func NewLineRequest(line, part string, images ...Tensor) (*Request, error) {
	r, err := NewBorrowingRequest(line, part, images...)
	if err == nil {
		r.Detach()
	}
	return r, err
}

// NewBorrowingRequest is NewLineRequest without the copy. The images must stay as they are until Detach, or until every
// Send has returned and its transport has closed the body.
func NewBorrowingRequest(line, part string, images ...Tensor) (*Request, error) {
	if err := cmp.Or(checkPart(part), checkCount(len(images)), checkImages(images)); err != nil {
		return nil, err
	}
	var inputs []wireTensor
	total := 0
	for _, image := range images {
		size, err := image.dataSize()
		if err = cmp.Or(err, image.checkData(size)); err != nil {
			return nil, err
		}
		total += image.binarySize()
		inputs = append(inputs, wireTensor{
			Name: cmp.Or(image.Name, inputName), Datatype: image.Datatype, Shape: image.Shape,
			Parameters: tensorParameters{BinarySize: new(image.binarySize())},
		})
	}
	text, err := json.Marshal(struct {
		ID         string            `json:"id"`
		Parameters requestParameters `json:"parameters"`
		Inputs     []wireTensor      `json:"inputs"`
	}{part, requestParameters{BinaryOutput: true, Line: line}, inputs})
	if err != nil {
		return nil, err
	}
	if len(text)+total > MaxBody {
		return nil, badInput("%v", tooLarge())
	}
	body := &payload{size: len(text) + total, pieces: [][]byte{text}}
	for _, image := range images {
		body.pieces = append(body.pieces, image.appendPrefix(nil), image.Data)
	}
	return &Request{path: inferPath, part: part, body: body, jsonLength: len(text)}, nil
}

// Detach copies the images, so that the caller may change them. The request may be on its way meanwhile.
func (r *Request) Detach() { r.body.detach() }

// For returns the request for another of the line's model names. The empty name is ModelName.
func (r *Request) For(model string) *Request {
	named := *r
	named.path = "/v2/models/" + escapeName(model) + "/infer"
	return &named
}

func escapeName(model string) string { return url.PathEscape(cmp.Or(model, ModelName)) }

// Load tells the node at a URL that parts of a model name are coming, and returns once it can judge them.
func Load(ctx context.Context, transport http.RoundTripper, node, model string) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, node+"/v2/repository/models/"+escapeName(model)+"/load", nil)
	if err != nil {
		return err
	}
	_, _, err = exchange(transport, req)
	return err
}

// Send asks the node at a URL such as "http://10.1.2.3:8000" for its verdict.
// An error that wraps ErrBadInput means that no other node would do better.
func (r *Request) Send(ctx context.Context, transport http.RoundTripper, node string) (Verdict, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, node+r.path, nil)
	if err != nil {
		return Verdict{}, err
	}
	req.ContentLength, req.GetBody = int64(r.body.size), r.body.open
	req.Body, _ = r.body.open() // never fails
	req.Header.Set("Content-Type", "application/octet-stream")
	req.Header.Set(headerJSONLength, strconv.Itoa(r.jsonLength))
	answer, header, err := exchange(transport, req)
	if err != nil {
		return Verdict{}, err
	}
	return readVerdict(r.part, answer, header.Get(headerJSONLength))
}

// AskLine asks the node at a URL which line it belongs to. A node answers this at once, whatever its model is doing.
// The line is empty if it does not say.
func AskLine(ctx context.Context, transport http.RoundTripper, node string) (line string, err error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, node+"/v2", nil)
	if err != nil {
		return "", err
	}
	answer, _, err := exchange(transport, req)
	if err != nil {
		return "", err
	}
	var metadata serverMetadata
	err = json.Unmarshal(answer, &metadata)
	return lineOf(metadata.Node), err
}

func exchange(transport http.RoundTripper, req *http.Request) ([]byte, http.Header, error) {
	resp, err := transport.RoundTrip(req)
	if err != nil {
		return nil, nil, err
	}
	defer resp.Body.Close()
	answer, err := io.ReadAll(io.LimitReader(resp.Body, MaxBody))
	if err == nil && resp.StatusCode != http.StatusOK {
		err = readRefusal(resp, answer)
	}
	return answer, resp.Header, err
}

func readRefusal(resp *http.Response, text []byte) error {
	var body errorResponse
	if json.Unmarshal(text, &body) != nil || body.Error == "" {
		return errors.New(resp.Status)
	}
	// The address may have passed to another server, whose 400 says nothing of the frame.
	if resp.StatusCode == http.StatusBadRequest && strings.Contains(body.Error, ErrBadInput.Error()) {
		return badInput("%s", strings.TrimPrefix(body.Error, ErrBadInput.Error()+": "))
	}
	return causedError{resp.Status + ": " + body.Error, causes[body.Cause]}
}

// causedError is a refusal in a node's own words. Its cause may be nil.
type causedError struct {
	text  string
	cause error
}

func (e causedError) Error() string { return e.text }
func (e causedError) Unwrap() error { return e.cause }
