package onnxfile

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/x448/float16"
	"google.golang.org/protobuf/encoding/protowire"
)

// narrowTypes are the datatypes of under 32 bits. whole is the range of those that quantized values have.
var narrowTypes = map[string]struct {
	size  int
	value func(bits uint16) float32
	whole Interval
}{
	"UINT8":  {1, func(bits uint16) float32 { return float32(uint8(bits)) }, spanning(0, math.MaxUint8)},
	"INT8":   {1, func(bits uint16) float32 { return float32(int8(bits)) }, spanning(math.MinInt8, math.MaxInt8)},
	"UINT16": {2, func(bits uint16) float32 { return float32(bits) }, spanning(0, math.MaxUint16)},
	"INT16":  {2, func(bits uint16) float32 { return float32(int16(bits)) }, spanning(math.MinInt16, math.MaxInt16)},
	"FP16":   {2, func(bits uint16) float32 { return float16.Frombits(bits).Float32() }, Unbounded},
}

// narrowRange is tensorRange for narrowTypes, whose values are raw data or else varints.
func (r *reader) narrowRange(tensor []byte) Interval {
	kind, narrow := narrowTypes[datatypeOf(r.last(tensor, weightType))]
	if !narrow {
		return Unbounded
	}
	var values []float32
	for raw := range slices.Chunk(r.last(tensor, weightRaw), kind.size) {
		values = append(values, kind.value(binary.LittleEndian.Uint16(append(raw, 0))))
	}
	for list := range r.each(tensor, weightInts) {
		for bits, n := protowire.ConsumeVarint(list); n > 0; bits, n = protowire.ConsumeVarint(list) {
			values, list = append(values, kind.value(uint16(bits))), list[n:]
		}
	}
	if len(values) == 0 {
		return Unbounded
	}
	return spanning(values[0], values...)
}

// scaleRange returns the ends of a DequantizeLinear's scale. A calibration on good parts alone can end it below a defect's score.
func (r *reader) scaleRange(s *scope, node []byte, steps int) Interval {
	zeroPoint, scale := r.constantTensor(s, r.input(node, 2)), r.rangeOf(s, r.input(node, 1), steps)
	if kind, narrow := narrowTypes[datatypeOf(r.last(zeroPoint, weightType))]; narrow {
		return kind.whole.sub(r.tensorRange(zeroPoint)).mul(scale)
	}
	from := s.nodes[r.input(node, 0)]
	if string(r.last(from, nodeKind)) == "QuantizeLinear" && r.input(node, 2)+r.input(from, 2) == "" && r.attribute(from, "output_dtype") == nil {
		return narrowTypes["UINT8"].whole.mul(scale)
	}
	return Unbounded
}
