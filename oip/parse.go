package oip

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// byteOrderMark starts the JSON that .NET and PowerShell write.
const byteOrderMark = "\ufeff"

// inference is a request that has passed every check.
type inference struct {
	model, part, line string
	// version is empty unless the station wants only that one's verdict.
	version string
	images  []Tensor
	outputs selection
}

// split parts a body into its JSON and the binary tensors that follow. jsonLength is the header of that name.
func split(body []byte, jsonLength string) (text, tail []byte, err error) {
	if jsonLength == "" {
		return body, nil, nil
	}
	n, err := strconv.Atoi(jsonLength)
	if err != nil || n <= 0 || n > len(body) {
		return nil, nil, badInput("%s must be the length of the JSON that starts the %d-byte body, not %.20q", headerJSONLength, len(body), jsonLength)
	}
	return body[:n], body[n:], nil
}

// parseCost bounds the memory that parse needs for so much JSON: a copy, and then up to eight bytes for each "0,".
func parseCost(text []byte) int { return len(text) + min(4*len(text), MaxBody) }

// parse checks a request. A binary image's Data points into tail.
func parse(text, tail []byte) (inference, error) {
	var req inferRequest
	if err := json.Unmarshal(bytes.TrimPrefix(text, []byte(byteOrderMark)), &req); err != nil {
		if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && mismatch.Field != "" {
			return inference{}, badInput("%s cannot be a JSON %.40s", mismatch.Field, mismatch.Value)
		}
		return inference{}, badInput("the body is not an inference request: %.200s", err)
	}
	if err := checkPart(req.ID); err != nil {
		return inference{}, err
	}
	var inputs []wireTensor
	for i := 0; i < len(req.Inputs) && req.Inputs[i].present; i++ {
		inputs = append(inputs, req.Inputs[i].wireTensor)
	}
	if err := checkCount(len(inputs)); err != nil {
		return inference{}, err
	}
	images, err := decodeTensors(inputs, tail)
	if err != nil {
		return inference{}, err
	}
	return inference{
		part: req.ID, line: req.Parameters.Line, images: images,
		outputs: selection{named: req.Outputs, binary: req.Parameters.BinaryOutput},
	}, checkImages(images)
}

func checkCount(images int) error {
	if images < 1 || images > MaxImages {
		return badInput("inputs must hold the part's image, or up to %d of them", MaxImages)
	}
	return nil
}

func checkImages(images []Tensor) error {
	for i, image := range images {
		if len(image.Data) == 0 {
			// A camera that failed must not get its part passed.
			return badInput("the image is empty")
		}
		namesake := func(other Tensor) bool { return other.Name == image.Name }
		if len(images) > 1 && (image.Name == "" || slices.ContainsFunc(images[:i], namesake)) {
			return badInput("each of several images needs a name of its own, and one is called %.40q", image.Name)
		}
	}
	return nil
}

// checkPart admits the ids that a label can later name, with the separators and line ends that scanners send.
// The JSON decoder turns invalid UTF-8 into the replacement
// character, which would give two parts one id.
func checkPart(id string) error {
	switch {
	case strings.TrimFunc(id, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsControl(r) || r == '\ufeff' }) == "":
		return badInput("id is empty: it must be the part's id, by which labels and traces find the verdict")
	case len(id) > MaxPartID:
		return badInput("id has %d bytes, and the limit is %d", len(id), MaxPartID)
	case strings.ContainsRune(id, utf8.RuneError):
		return badInput("id %q must be UTF-8 text", id)
	}
	return nil
}

// decodeTensors decodes a message's inputs or outputs. tail is all that followed the JSON.
func decodeTensors(listed []wireTensor, tail []byte) ([]Tensor, error) {
	tensors, total := make([]Tensor, len(listed)), 0
	for i, in := range listed {
		t := &tensors[i]
		*t = Tensor{Name: in.Name, Datatype: in.Datatype, Shape: in.Shape}
		size, err := t.dataSize()
		if err != nil {
			return nil, err
		}
		total += size
		switch declared := in.Parameters.BinarySize; {
		case total > MaxBody:
			return nil, badInput("the shapes together must take at most %d bytes", MaxBody)
		case declared == nil && in.Data == nil, declared != nil && in.Data != nil && string(in.Data) != "null":
			return nil, badInput("the image needs either data or parameters.binary_data_size")
		case declared == nil:
			t.Data, err = decodeElements(t.Datatype, in.Data, size)
		case *declared < 0 || *declared > len(tail):
			return nil, badInput("binary_data_size is %d, but %d bytes follow", *declared, len(tail))
		default:
			t.Data, err = decodeBinary(t.Datatype, tail[:*declared])
			tail = tail[*declared:]
		}
		if err = cmp.Or(err, t.checkData(size)); err != nil {
			return nil, err
		}
	}
	if len(tail) > 0 {
		return nil, badInput("%d bytes follow the JSON, for which there is no binary_data_size", len(tail))
	}
	return tensors, nil
}
