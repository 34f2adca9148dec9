package oip

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// inference is a request that has passed every check.
type inference struct {
	part         string
	image        Tensor
	binaryOutput bool
}

// parse checks a request's body. jsonLength is the header of that name. A binary image's Data points into body.
func parse(body []byte, jsonLength string) (inference, error) {
	text, tail := body, []byte(nil)
	if jsonLength != "" {
		n, err := strconv.Atoi(jsonLength)
		if err != nil || n <= 0 || n > len(body) {
			return inference{}, badInput("%s must be the length of the JSON that starts the %d-byte body, not %.20q",
				headerJSONLength, len(body), jsonLength)
		}
		text, tail = body[:n], body[n:]
	}
	var req inferRequest
	if err := json.Unmarshal(text, &req); err != nil {
		if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && mismatch.Field != "" {
			return inference{}, badInput("%s cannot be a JSON %.40s", mismatch.Field, mismatch.Value)
		}
		return inference{}, badInput("the body is not an inference request: %.200s", err)
	}
	if err := checkPart(req.ID); err != nil {
		return inference{}, err
	}
	if !req.Inputs[0].present || req.Inputs[1].present {
		return inference{}, badInput("inputs must hold exactly one tensor, the image")
	}
	binaryOutput, err := req.wantsBinaryOutput()
	if err != nil {
		return inference{}, err
	}
	image, err := req.Inputs[0].tensor(tail)
	return inference{part: req.ID, image: image, binaryOutput: binaryOutput}, err
}

// checkPart admits the ids that a label can later name. The JSON decoder turns invalid UTF-8 into the replacement
// character, which would give two parts one id.
func checkPart(id string) error {
	switch {
	case strings.TrimSpace(id) == "":
		return badInput("id is empty: it must be the part's id, by which labels and traces find the verdict")
	case len(id) > MaxPartID:
		return badInput("id has %d bytes, and the limit is %d", len(id), MaxPartID)
	case strings.ContainsFunc(id, func(r rune) bool { return unicode.IsControl(r) || r == utf8.RuneError }):
		return badInput("id %q must be UTF-8 text without control characters", id)
	}
	return nil
}

func (r *inferRequest) wantsBinaryOutput() (bool, error) {
	wanted := r.Parameters.BinaryOutput
	for _, output := range r.Outputs {
		if output.Name != outputName {
			return false, badInput("there is no output %.40q: the only one is %q", output.Name, outputName)
		}
		if output.Parameters.Binary != nil {
			wanted = *output.Parameters.Binary
		}
	}
	return wanted, nil
}

// tensor decodes the input. tail is all that followed the JSON.
func (in *inputTensor) tensor(tail []byte) (Tensor, error) {
	t := Tensor{Name: in.Name, Datatype: in.Datatype, Shape: in.Shape}
	size, err := t.dataSize()
	if err != nil {
		return t, err
	}
	switch declared := in.Parameters.BinarySize; {
	case (declared == nil) == (in.Data == nil):
		return t, badInput("the image needs either data or parameters.binary_data_size")
	case declared == nil && len(tail) > 0:
		return t, badInput("%d bytes follow the JSON, but the image has no binary_data_size", len(tail))
	case declared == nil:
		t.Data, err = decodeElements(t.Datatype, in.Data, size)
	case *declared != len(tail):
		return t, badInput("binary_data_size is %d, but %d bytes follow the JSON", *declared, len(tail))
	case t.Datatype != typeBytes:
		t.Data = tail
	case len(tail) < lengthPrefix || int64(binary.LittleEndian.Uint32(tail)) != int64(len(tail)-lengthPrefix):
		return t, badInput("a binary BYTES image is its length in 4 little-endian bytes, then exactly that many bytes")
	default:
		t.Data = tail[lengthPrefix:]
	}
	if err != nil {
		return t, err
	}
	return t, t.checkData(size)
}
