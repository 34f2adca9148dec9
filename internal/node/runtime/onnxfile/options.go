package onnxfile

// Accelerators are the execution providers that a model.json may name besides "cpu".
var Accelerators = []string{"cuda", "tensorrt", "openvino"}

// Options is the "options" of an ONNX model's model.json, as the node passes it to kestrel-onnx.
type Options struct {
	Threads int `json:"threads,omitempty"`
	// Provider is one of Accelerators, or empty for the CPU.
	// Its gain was not measured, and none has run on a GPU. It is off because it needs that provider's build of ONNX Runtime
	// on every node. Name one if the CPU misses the deadline. See journal/knowing-the-runners.md.
	Provider        string            `json:"provider,omitempty"`
	ProviderOptions map[string]string `json:"provider_options,omitempty"`
	// CPUFallback lets the CPU run the operators that the provider lacks. Without it such a model does not load.
	// It is off because the model could then run on the CPU unnoticed, at a cost that was not measured. Set it after timing
	// the model on a node. See journal/knowing-the-runners.md.
	CPUFallback bool `json:"cpu_fallback,omitempty"`
}
