package oip

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"math"
	"slices"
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
		if dim < 0 || size > 0 && dim > MaxBody/size {
			return 0, badInput("shape %v must have positive dimensions and take at most %d bytes", t.Shape, MaxBody)
		}
		size *= dim
	}
	return int(size), nil
}

func (t Tensor) checkData(size int) error {
	if t.Datatype != typeBytes && len(t.Data) != size {
		return badInput("%s with shape %v takes %d bytes, but the data has %d", t.Datatype, t.Shape, size, len(t.Data))
	}
	return nil
}

// appendBinary appends the tensor's data as the binary extension has it.
func (t Tensor) appendBinary(buf []byte) []byte { return append(t.appendPrefix(buf), t.Data...) }

// appendPrefix adds what comes before the data in binary form.
func (t Tensor) appendPrefix(buf []byte) []byte {
	if t.Datatype == typeBytes {
		buf = binary.LittleEndian.AppendUint32(buf, uint32(len(t.Data)))
	}
	return buf
}

func (t Tensor) binarySize() int {
	if t.Datatype == typeBytes {
		return lengthPrefix + len(t.Data)
	}
	return len(t.Data)
}

func decodeBinary(datatype string, data []byte) ([]byte, error) {
	if datatype != typeBytes {
		return data, nil
	}
	if len(data) < lengthPrefix || int64(binary.LittleEndian.Uint32(data)) != int64(len(data)-lengthPrefix) {
		return nil, badInput("a binary BYTES image is its length in 4 little-endian bytes, then exactly that many bytes")
	}
	return data[lengthPrefix:], nil
}

func hasJSONForm(datatype string) bool { return datatype != "FP16" && datatype != "BF16" }

// encodeElements returns the tensor's data as a flat JSON list. NaN and infinity, which JSON lacks, become null.
func encodeElements(t Tensor) []byte {
	if t.Datatype == typeBytes {
		text, _ := json.Marshal([]string{string(t.Data)}) // a string always encodes
		return text
	}
	text := []byte{'['}
	for element := range slices.Chunk(t.Data, ElementSize(t.Datatype)) {
		if len(text) > 1 {
			text = append(text, ',')
		}
		var word [8]byte
		copy(word[:], element)
		text = appendElement(text, t.Datatype, 8*len(element), binary.LittleEndian.Uint64(word[:]))
	}
	return append(text, ']')
}

func appendElement(text []byte, datatype string, width int, bits uint64) []byte {
	switch {
	case datatype == typeBool:
		return strconv.AppendBool(text, bits != 0)
	case strings.HasPrefix(datatype, "UINT"):
		return strconv.AppendUint(text, bits, 10)
	case strings.HasPrefix(datatype, "INT"):
		return strconv.AppendInt(text, int64(bits<<(64-width))>>(64-width), 10)
	}
	f := math.Float64frombits(bits)
	if width == 32 {
		f = float64(math.Float32frombits(uint32(bits)))
	}
	if math.IsNaN(f) || math.IsInf(f, 0) {
		return append(text, "null"...)
	}
	return strconv.AppendFloat(text, f, 'g', -1, width)
}

// maxNumber is longer than any number that a program writes.
const maxNumber = 400

// decodeElements turns a tensor's JSON data, which is valid JSON and may be nested, into at most limit raw bytes.
func decodeElements(datatype string, data []byte, limit int) ([]byte, error) {
	switch {
	case datatype == typeBytes:
		var element string
		if json.Unmarshal(bytes.TrimFunc(data, isListSyntax), &element) != nil {
			return nil, badInput("the data of a BYTES image must be a list of one string")
		}
		return []byte(element), nil
	case !hasJSONForm(datatype):
		return nil, badInput("%s has no JSON form: send it as a binary tensor", datatype)
	}
	size := ElementSize(datatype)
	raw := make([]byte, 0, min(limit, size*len(data)/2)+8)
	for field := range bytes.FieldsFuncSeq(data, isListSyntax) {
		bits, err := parseElement(datatype, 8*size, string(field[:min(len(field), maxNumber)]))
		if err != nil || len(field) > maxNumber {
			return nil, badInput("%.40q is not a %s value", field, datatype)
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
