package oip

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"math"
	"strconv"
	"strings"
)

// ElementSize returns the bytes in one element of a numeric datatype, or 0.
func ElementSize(datatype string) int {
	switch datatype {
	case typeBool, "UINT8", "INT8":
		return 1
	case "UINT16", "INT16", "FP16", "BF16":
		return 2
	case "UINT32", "INT32", "FP32":
		return 4
	case "UINT64", "INT64", "FP64":
		return 8
	}
	return 0
}

// dataSize checks the datatype and shape, and returns the length that they demand of Data: 0 for BYTES, where any will do.
func (t Tensor) dataSize() (int, error) {
	if t.Datatype == typeBytes {
		for _, dim := range t.Shape {
			if dim != 1 {
				return 0, badInput("a BYTES image is one element, with shape [1], not %v", t.Shape)
			}
		}
		return 0, nil
	}
	size := int64(ElementSize(t.Datatype))
	if size == 0 {
		return 0, badInput("%.40q is not a datatype: use BYTES, or a numeric one such as UINT8 or FP32", t.Datatype)
	}
	for _, dim := range t.Shape {
		if dim < 1 || dim > MaxBody/size {
			return 0, badInput("shape %v must have positive dimensions and take at most %d bytes", t.Shape, MaxBody)
		}
		size *= dim
	}
	return int(size), nil
}

func (t Tensor) checkData(size int) error {
	switch {
	case len(t.Data) == 0:
		// A camera that failed must not get its part passed.
		return badInput("the image is empty")
	case size != 0 && len(t.Data) != size:
		return badInput("%s with shape %v takes %d bytes, but the data has %d", t.Datatype, t.Shape, size, len(t.Data))
	}
	return nil
}

// decodeElements turns a tensor's JSON data, which is valid JSON and may be nested, into at most limit raw bytes.
func decodeElements(datatype string, data []byte, limit int) ([]byte, error) {
	switch datatype {
	case typeBytes:
		var element string
		if json.Unmarshal(bytes.TrimFunc(data, isListSyntax), &element) != nil {
			return nil, badInput("the data of a BYTES image must be a list of one string")
		}
		return []byte(element), nil
	case "FP16", "BF16":
		return nil, badInput("%s has no JSON form: send it as a binary tensor", datatype)
	}
	size := ElementSize(datatype)
	raw := make([]byte, 0, min(limit, len(data)))
	for field := range bytes.FieldsFuncSeq(data, isListSyntax) {
		bits, err := parseElement(datatype, 8*size, string(field))
		if err != nil {
			return nil, badInput("%.40q is not a %s value", string(field), datatype)
		}
		if len(raw) == limit {
			return nil, badInput("the data has more than the %d elements of its shape", limit/size)
		}
		raw = binary.LittleEndian.AppendUint64(raw, bits)[:len(raw)+size]
	}
	return raw, nil
}

func isListSyntax(r rune) bool { return r == ',' || r == '[' || r == ']' || r <= ' ' }

func parseElement(datatype string, width int, text string) (bits uint64, err error) {
	switch {
	case datatype == typeBool:
		if set, err := strconv.ParseBool(text); !set {
			return 0, err
		}
		return 1, nil
	case strings.HasPrefix(datatype, "UINT"):
		return strconv.ParseUint(text, 10, width)
	case strings.HasPrefix(datatype, "INT"):
		n, err := strconv.ParseInt(text, 10, width)
		return uint64(n), err
	}
	f, err := strconv.ParseFloat(text, width)
	if width == 32 {
		return uint64(math.Float32bits(float32(f))), err
	}
	return math.Float64bits(f), err
}
