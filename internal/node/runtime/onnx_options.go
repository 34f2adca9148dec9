package runtime

import (
	"kestrel/internal/node/runtime/onnxfile"
	"kestrel/internal/platform/yamlfile"
)

const (
	maxThreads = 256
	cpu        = "cpu"
)

func readONNXOptions(v yamlfile.Value) onnxfile.Options {
	f := v.Fields("threads", "provider", "provider_options", "cpu_fallback")
	options := onnxfile.Options{Threads: f["threads"].Int(0, 1, maxThreads)}
	provider := f["provider"].OneOf(cpu, append([]string{cpu}, onnxfile.Accelerators...)...)
	if provider == cpu {
		for _, name := range []string{"provider_options", "cpu_fallback"} {
			if f[name].Present() {
				f[name].Failf(`%s needs a provider other than the CPU, such as "provider": "cuda"`, name)
			}
		}
		return options
	}
	options.Provider = provider
	options.CPUFallback = f["cpu_fallback"].Bool()
	options.ProviderOptions = map[string]string{}
	for _, entry := range f["provider_options"].Entries() {
		options.ProviderOptions[entry.Key] = entry.Value.Text("")
	}
	if provider == "openvino" && options.ProviderOptions["device_type"] == "" {
		f["provider"].Failf(`OpenVINO would choose its own device, often the CPU; name one, as in "provider_options": {"device_type": "GPU"}`)
	}
	return options
}
