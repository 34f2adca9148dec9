package runner

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"kestrel/oip"
)

// InferTensors runs a loaded model on the bytes of its inputs, which it must not keep. Inputs and outputs are in the
// order of Load.Inputs and Load.Outputs, and an output needs no name.
type InferTensors func(inputs [][]byte) ([]oip.Tensor, error)

// ServeTensors is Serve for a runner of both protocols. load always gets Load.Inputs and Load.Outputs.
func ServeTensors(load func(Load) (InferTensors, error)) error {
	return serve(TensorProtocol, func(order Load) (answer, error) {
		if order.Protocol == Protocol {
			order.Inputs, order.Outputs = []Input{order.Input}, []string{order.Output}
		}
		infer, err := load(order)
		return func(frame []byte) ([][]byte, error) {
			inputs, err := split(frame, order.Inputs)
			if err != nil {
				return nil, err
			}
			outputs, err := infer(inputs)
			switch {
			case err != nil:
				return nil, err
			case len(outputs) != len(order.Outputs):
				return nil, fmt.Errorf("the model gave %d outputs, not %d", len(outputs), len(order.Outputs))
			case order.Protocol == TensorProtocol:
				return encodeTensors(outputs)
			}
			values, err := Values(outputs[0])
			if err != nil {
				return nil, err
			}
			return encodeFloats(values)
		}, err
	})
}

// outputHeader is an item of the JSON list that starts a reply in TensorProtocol.
type outputHeader struct {
	Datatype string  `json:"datatype"`
	Shape    []int64 `json:"shape"`
}

func encodeTensors(outputs []oip.Tensor) ([][]byte, error) {
	var headers []outputHeader
	var data [][]byte
	for _, t := range outputs {
		headers = append(headers, outputHeader{t.Datatype, append([]int64{}, t.Shape...)})
		data = append(data, t.Data)
	}
	text, err := json.Marshal(headers)
	return slices.Insert(data, 0, binary.LittleEndian.AppendUint32(nil, uint32(len(text))), text), err
}

// Tensors returns the outputs in the body of a reply in TensorProtocol. Their data points into it.
func Tensors(body []byte, names []string) ([]oip.Tensor, error) {
	if len(body) < 4 || int64(binary.LittleEndian.Uint32(body)) > int64(len(body)-4) {
		return nil, errors.New("the runner's reply does not start with the length of its JSON")
	}
	end := 4 + binary.LittleEndian.Uint32(body)
	var headers []Input
	if err := json.Unmarshal(body[4:end], &headers); err != nil || len(headers) != len(names) {
		return nil, fmt.Errorf("the runner's reply does not list %d outputs: %.200q", len(names), body[4:end])
	}
	data, err := split(body[end:], headers)
	if err != nil {
		return nil, fmt.Errorf("the runner's reply: %w", err)
	}
	outputs := make([]oip.Tensor, len(names))
	for i, h := range headers {
		outputs[i] = oip.Tensor{Name: names[i], Datatype: h.Datatype, Shape: h.Shape, Data: data[i]}
	}
	return outputs, nil
}

// split cuts the elements of several tensors apart.
func split(data []byte, tensors []Input) ([][]byte, error) {
	var parts [][]byte
	for _, t := range tensors {
		size := t.Size()
		if oip.ElementSize(t.Datatype) == 0 || len(t.Shape) > 0 && slices.Min(t.Shape) < 0 || !(size <= float64(len(data))) {
			return nil, fmt.Errorf("%d bytes do not hold a tensor of %.20q %v", len(data), t.Datatype, t.Shape)
		}
		parts, data = append(parts, data[:int(size)]), data[int(size):]
	}
	if len(data) > 0 {
		return nil, fmt.Errorf("%d bytes follow the last tensor", len(data))
	}
	return parts, nil
}

// Size returns the tensor's bytes, as a float so that no shape overflows it.
func (in Input) Size() float64 {
	size := float64(oip.ElementSize(in.Datatype))
	for _, dim := range in.Shape {
		size *= float64(dim)
	}
	return size
}

// Values returns an output's elements as floats.
func Values(t oip.Tensor) ([]float32, error) {
	switch t.Datatype {
	case "FP32":
		return Floats(t.Data)
	case "FP64":
		return convert[float64](t)
	case "INT32":
		return convert[int32](t)
	case "INT64":
		return convert[int64](t)
	case "UINT8", "BOOL":
		return convert[uint8](t)
	}
	return nil, fmt.Errorf("an output of %.20q cannot be a score; export it as FP32", t.Datatype)
}

func convert[T float64 | int32 | int64 | uint8](t oip.Tensor) ([]float32, error) {
	elements := make([]T, len(t.Data)/oip.ElementSize(t.Datatype))
	_, err := binary.Decode(t.Data, binary.LittleEndian, elements)
	values := make([]float32, len(elements))
	for i, element := range elements {
		values[i] = float32(element)
	}
	return values, err
}
