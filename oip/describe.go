package oip

import (
	"cmp"
	"strings"

	pb "kestrel/oip/internal/inferencepb"
)

// platform is the name of the server, and of what runs its model.
const platform = "kestrel"

func (s *server) serverMetadata() serverMetadata {
	extensions := []string{"binary_tensor_data", "model_configuration"}
	node := s.node.Describe()
	return serverMetadata{Name: platform, Version: cmp.Or(node.Build, "unknown"), Extensions: extensions, Node: node.Node}
}

// config describes the model as Triton does, whose tools ask for that before their first request.
func (s *server) config() *pb.Config {
	dataType := func(t Tensor) pb.DataType {
		return pb.DataType(pb.DataType_value["TYPE_"+strings.Replace(t.Datatype, typeBytes, "STRING", 1)])
	}
	node := s.node.Describe()
	config := &pb.Config{Name: s.name, Platform: platform, Backend: platform}
	for _, t := range node.Inputs {
		config.Input = append(config.Input, &pb.Config_Input{Name: t.Name, DataType: dataType(t), Dims: t.Shape})
	}
	for _, t := range node.outputs() {
		config.Output = append(config.Output, &pb.Config_Output{Name: t.Name, DataType: dataType(t), Dims: t.Shape})
	}
	return config
}
