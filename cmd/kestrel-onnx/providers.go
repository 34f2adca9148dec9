//go:build cgo

package main

import (
	"errors"
	"fmt"
	"maps"
	"os"

	ort "github.com/yalue/onnxruntime_go"

	"kestrel/internal/node/runtime/onnxfile"
	"kestrel/runner"
)

// useProvider makes a session run on the provider that the model names, or fails.
func useProvider(session *ort.SessionOptions, options onnxfile.Options) error {
	var err error
	switch options.Provider {
	case "":
		return nil
	case "cuda":
		err = appendCUDA(session, options.ProviderOptions)
	case "tensorrt":
		// CUDA takes the operators that TensorRT lacks, on the same GPU.
		sameDevice := map[string]string{}
		if id, named := options.ProviderOptions["device_id"]; named {
			sameDevice["device_id"] = id
		}
		if err = appendTensorRT(session, withCache(options.ProviderOptions, "trt_engine_cache_path", "trt_engine_cache_enable")); err == nil {
			err = appendCUDA(session, sameDevice)
		}
	case "openvino":
		err = session.AppendExecutionProviderOpenVINO(withCache(options.ProviderOptions, "cache_dir"))
	default:
		err = errors.New("this kestrel-onnx does not know it")
	}
	if err != nil {
		return fmt.Errorf("the provider %s does not work on this machine: %w", options.Provider, err)
	}
	if options.CPUFallback {
		return nil
	}
	// ONNX Runtime would give the CPU whatever the provider does not take, which can be the whole model.
	return session.AddSessionConfigEntry("session.disable_cpu_ep_fallback", "1")
}

// withCache has a provider keep what it compiles in the node's folder for that, unless the model's options say otherwise.
func withCache(options map[string]string, folder string, switches ...string) map[string]string {
	all := map[string]string{}
	if cache := os.Getenv(runner.EnvCache); cache != "" {
		all[folder] = cache
		for _, name := range switches {
			all[name] = "1"
		}
	}
	maps.Copy(all, options)
	return all
}

func appendCUDA(session *ort.SessionOptions, settings map[string]string) error {
	cuda, err := ort.NewCUDAProviderOptions()
	if err != nil {
		return err
	}
	defer func() { _ = cuda.Destroy() }()
	// Only a stated device is checked against those that the driver has.
	withDevice := map[string]string{"device_id": "0"}
	maps.Copy(withDevice, settings)
	if err := cuda.Update(withDevice); err != nil {
		return err
	}
	return session.AppendExecutionProviderCUDA(cuda)
}

func appendTensorRT(session *ort.SessionOptions, settings map[string]string) error {
	tensorRT, err := ort.NewTensorRTProviderOptions()
	if err != nil {
		return err
	}
	defer func() { _ = tensorRT.Destroy() }()
	if err := tensorRT.Update(settings); err != nil {
		return err
	}
	return session.AppendExecutionProviderTensorRT(tensorRT)
}

// tryProvider reports whether a model that names the provider would get as far as its load.
func tryProvider(provider string) error {
	session, err := ort.NewSessionOptions()
	if err != nil {
		return err
	}
	defer func() { _ = session.Destroy() }()
	return useProvider(session, onnxfile.Options{Provider: provider})
}
