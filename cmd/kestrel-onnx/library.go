//go:build cgo

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	ort "github.com/yalue/onnxruntime_go"

	"kestrel/runner"
)

// openLibrary opens the first ONNX Runtime that it finds, and returns its path.
func openLibrary(logging ort.EnvironmentOption) (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	names := []string{"libonnxruntime.so.1", "libonnxruntime.so"}
	if runtime.GOOS == "darwin" {
		names = []string{"libonnxruntime.dylib"}
	}
	beside := filepath.Dir(self)
	dirs := []string{beside, runner.Home}
	if filepath.Base(beside) == "bin" {
		dirs = slices.Insert(dirs, 1, filepath.Join(beside, "../lib"))
	}
	bundled := os.Getenv(runner.EnvBundled) == "1"
	if bundled {
		dirs = dirs[:1]
	}
	for _, dir := range dirs {
		for _, name := range names {
			// A link is followed first, since the library looks for its own dependencies beside the path that opened it.
			if path, err := filepath.EvalSymlinks(filepath.Join(dir, name)); err == nil {
				if err := open(path, logging); err != nil {
					return "", fmt.Errorf("%s is not an ONNX Runtime of 1.24 or later that runs on this machine: %w", path, err)
				}
				return path, nil
			}
		}
	}
	if bundled {
		return "", fmt.Errorf("this runner has come with a model, and lacks its %s: put that beside it, and publish a new version", names[0])
	}
	if err := open(names[0], logging); err != nil {
		return "", fmt.Errorf("found no ONNX Runtime of 1.24 or later: put %s in %s or the system's library path (%w)",
			names[0], strings.Join(dirs, ", "), err)
	}
	return names[0], nil
}

func open(library string, logging ort.EnvironmentOption) error {
	ort.SetSharedLibraryPath(library)
	if err := ort.InitializeEnvironment(logging); err != nil {
		return err
	}
	return ort.DisableTelemetry()
}
