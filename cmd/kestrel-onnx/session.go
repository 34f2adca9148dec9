//go:build cgo

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"runtime"
	"strings"

	ort "github.com/yalue/onnxruntime_go"

	"kestrel/internal/node/runtime/onnxfile"
	"kestrel/runner"
)

func load(order runner.Load) (runner.InferTensors, error) {
	settings := onnxfile.Options{Threads: runtime.GOMAXPROCS(0)}
	if err := json.Unmarshal(order.Options, &settings); err != nil {
		return nil, fmt.Errorf("options: %w", err)
	}
	if _, err := openLibrary(ort.WithLogLevelError()); err != nil {
		return nil, err
	}
	runner.Version = "ONNX Runtime " + ort.GetVersion()
	options, err := ort.NewSessionOptions()
	if err != nil {
		return nil, err
	}
	defer func() { _ = options.Destroy() }()
	err = errors.Join(
		options.SetIntraOpNumThreads(settings.Threads),
		// Threads that spin after a part would take the processors from the node's other model.
		options.AddSessionConfigEntry("session.intra_op.allow_spinning", "0"),
		// Without this, an 8-bit model's sums saturate on an x86 processor that lacks VNNI, and line mates disagree.
		options.AddSessionConfigEntry("session.x64quantprecision", "1"),
	)
	if err != nil {
		return nil, err
	}
	if err := useProvider(options, settings); err != nil {
		return nil, err
	}
	var inputs []string
	for _, in := range order.Inputs {
		inputs = append(inputs, in.Name)
	}
	var session *ort.DynamicAdvancedSession
	// The thread that runs the model is one of the threads, so the pool has one fewer.
	inBackground(settings.Threads-1, func() {
		session, err = ort.NewDynamicAdvancedSession(order.File, inputs, order.Outputs, options)
		if err == nil {
			err = detachFromDisk()
		}
	})
	if err != nil && strings.Contains(err.Error(), "fallback to CPU EP") {
		return nil, fmt.Errorf(`the provider %s leaves some of the model's operators to the CPU; to allow that, set "cpu_fallback": true in options`,
			settings.Provider)
	}
	if err != nil {
		return nil, err
	}
	return newInfer(session, order)
}
