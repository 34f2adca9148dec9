//go:build cgo

// Command kestrel-onnx runs one ONNX model for a node, which starts it. It is apart from kestrel because it needs cgo.
// With --version it says which ONNX Runtime it would use, and which providers work.
package main

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"

	ort "github.com/yalue/onnxruntime_go"

	"kestrel/internal/node/runtime/onnxfile"
	"kestrel/runner"
)

// Inference keeps the main thread, so that the load cannot land on it and lower its priority.
func init() { runtime.LockOSThread() }

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "kestrel-onnx:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	if len(args) == 0 {
		return runner.ServeTensors(load)
	}
	if len(args) > 1 || args[0] != "--version" {
		return fmt.Errorf("a node starts this program; its only option is --version, not %q", args)
	}
	library, err := openLibrary(ort.WithLogLevelFatal())
	if err != nil {
		return err
	}
	fmt.Printf("kestrel-onnx: protocol %d, ONNX Runtime %s (%s)\n", runner.TensorProtocol, ort.GetVersion(), library)
	// Nodes read these lines.
	for _, provider := range onnxfile.Accelerators {
		state := "ready"
		if err := tryProvider(provider); err != nil {
			state = strings.Join(strings.Fields(errors.Unwrap(err).Error()), " ")
		}
		fmt.Printf("%s: %s\n", provider, state)
	}
	return nil
}
