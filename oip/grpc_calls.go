package oip

import (
	"cmp"
	"encoding/binary"
	"net/http"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "kestrel/oip/internal/inferencepb"
)

func (s *server) grpcLive(string) (proto.Message, error) { return &pb.Flag{Set: true}, nil }

func (s *server) grpcReady(named string) (proto.Message, error) {
	_, err := s.serving(named)
	return &pb.Flag{Set: err == nil}, nil
}

func (s *server) grpcServerMetadata(string) (proto.Message, error) {
	metadata := s.serverMetadata()
	return &pb.ServerMetadata{Name: metadata.Name, Version: metadata.Version, Extensions: metadata.Extensions}, nil
}

func (s *server) grpcModelMetadata(named string) (proto.Message, error) {
	version, err := s.serving(named)
	node := s.node.Describe()
	return &pb.ModelMetadata{
		Name: s.name, Versions: []string{version}, Platform: platform, Inputs: protoTensors(node.Inputs), Outputs: protoTensors(node.outputs()),
	}, err
}

func (s *server) grpcConfig(named string) (proto.Message, error) {
	_, err := s.serving(named)
	return &pb.ConfigAnswer{Config: s.config()}, err
}

func protoTensors(tensors []Tensor) (all []*pb.Tensor) {
	for _, t := range tensors {
		all = append(all, &pb.Tensor{Name: t.Name, Datatype: t.Datatype, Shape: t.Shape})
	}
	return all
}

// maxListed bounds a shape and a list of outputs, as maxListText does in JSON.
const maxListed = 256

func errNoName() error {
	return refuse(http.StatusNotFound, "model_name is empty: it must be %q, or one of the line's models in the fleet file", ModelName)
}

// fromProto makes the checks that parse makes of a request in JSON.
func fromProto(call *pb.Inference) (inference, error) {
	req := inference{model: call.ModelName, part: call.Id, version: call.ModelVersion, line: call.Parameters["line"].GetText()}
	if call.ModelName == "" {
		return req, errNoName()
	}
	if err := cmp.Or(checkPart(call.Id), checkCount(len(call.Inputs))); err != nil {
		return req, err
	}
	if line, given := call.Parameters["line"]; given {
		if _, isText := line.GetValue().(*pb.Parameter_Text); !isText {
			return req, badInput("the parameter line must be a string, also for a name such as \"2\"")
		}
	}
	if len(call.Outputs) > maxListed || slices.ContainsFunc(call.Inputs, func(in *pb.Tensor) bool { return len(in.Shape) > maxListed }) {
		return req, badInput("a shape or a list of outputs may have at most %d entries", maxListed)
	}
	for _, output := range call.Outputs {
		req.outputs.named = append(req.outputs.named, requestedOutput{Name: output.Name})
	}
	raw := len(call.RawInputs) > 0
	if raw && len(call.RawInputs) != len(call.Inputs) {
		return req, badInput("raw_input_contents has %d entries for %d inputs", len(call.RawInputs), len(call.Inputs))
	}
	total := 0
	for i, in := range call.Inputs {
		image := Tensor{Name: in.Name, Datatype: in.Datatype, Shape: in.Shape}
		size, err := image.dataSize()
		total += size
		switch {
		case err != nil:
		case total > MaxBody:
			err = badInput("the shapes together must take at most %d bytes", MaxBody)
		case raw:
			image.Data, err = decodeBinary(in.Datatype, call.RawInputs[i])
		default:
			image.Data, err = decodeContents(in.Datatype, in.GetContents())
		}
		if err = cmp.Or(err, image.checkData(size)); err != nil {
			return req, err
		}
		req.images = append(req.images, image)
	}
	return req, checkImages(req.images)
}

// decodeContents turns typed elements into raw bytes. The protocol sends the narrow integers in lists of 32-bit ones.
func decodeContents(datatype string, c *pb.Contents) ([]byte, error) {
	switch datatype {
	case typeBytes:
		if len(c.GetStrings()) != 1 {
			return nil, badInput("the bytes_contents of a BYTES image must have one element")
		}
		return c.Strings[0], nil
	case typeBool:
		return littleEndian(c.GetBools())
	case "INT8":
		return narrowed[int8](datatype, c.GetInts())
	case "INT16":
		return narrowed[int16](datatype, c.GetInts())
	case "INT32":
		return littleEndian(c.GetInts())
	case "INT64":
		return littleEndian(c.GetInt64S())
	case "UINT8":
		return narrowed[uint8](datatype, c.GetUints())
	case "UINT16":
		return narrowed[uint16](datatype, c.GetUints())
	case "UINT32":
		return littleEndian(c.GetUints())
	case "UINT64":
		return littleEndian(c.GetUint64S())
	case "FP32":
		return littleEndian(c.GetFp32S())
	case "FP64":
		return littleEndian(c.GetFp64S())
	}
	return nil, badInput("%s has no typed contents: send it in raw_input_contents", datatype)
}

func littleEndian(elements any) ([]byte, error) {
	return binary.Append(nil, binary.LittleEndian, elements)
}

func narrowed[Narrow int8 | int16 | uint8 | uint16, Wide int32 | uint32](datatype string, wide []Wide) ([]byte, error) {
	elements := make([]Narrow, len(wide))
	for i, value := range wide {
		elements[i] = Narrow(value)
		if Wide(elements[i]) != value {
			return nil, badInput("%d is not a %s value", value, datatype)
		}
	}
	return littleEndian(elements)
}

// maxGRPCUnasked bounds the outputs of an answer to a request that names none. Stock clients take at most 4 MiB, and no
// new model may stop a station that wants only a verdict.
const maxGRPCUnasked = 4<<20 - MaxAnswer

func protoVerdict(req inference, v Verdict) *pb.Answer {
	outputs, _ := req.outputs.pick(append(v.verdictOutputs(), v.Outputs()...))
	if len(req.outputs.named) == 0 {
		room := maxGRPCUnasked
		outputs = slices.DeleteFunc(outputs, func(t Tensor) bool {
			if t.binarySize() > room {
				return true
			}
			room -= t.binarySize()
			return false
		})
	}
	answer := &pb.Answer{
		ModelName: req.model, ModelVersion: v.Version, Id: req.part, Outputs: protoTensors(outputs),
		Parameters: map[string]*pb.Parameter{
			"epoch":     {Value: &pb.Parameter_Number{Number: int64(v.Epoch)}},
			"node":      {Value: &pb.Parameter_Text{Text: v.Node}},
			"reinspect": {Value: &pb.Parameter_Flag{Flag: v.Reinspect}},
		},
	}
	if v.Via != "" {
		answer.Parameters["via"] = &pb.Parameter{Value: &pb.Parameter_Text{Text: v.Via}}
	}
	for _, t := range outputs {
		answer.RawOutputs = append(answer.RawOutputs, t.appendBinary(nil))
	}
	return answer
}
