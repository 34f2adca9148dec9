package onnxfile

// Accelerators are the execution providers that a model.json may name besides "cpu".
var Accelerators = []string{"cuda", "tensorrt", "openvino"}

// Options is the "options" of an ONNX model's model.json, as the node passes it to kestrel-onnx.
type Options struct {
	Threads int `json:"threads,omitempty"`
	// Provider is one of Accelerators, or empty for the CPU.
	Provider        string            `json:"provider,omitempty"`
	ProviderOptions map[string]string `json:"provider_options,omitempty"`
	// CPUFallback lets the CPU run the operators that the provider lacks. Without it such a model does not load.
	CPUFallback bool `json:"cpu_fallback,omitempty"`
}
