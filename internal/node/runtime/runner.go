package runtime

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kestrel/internal/health"
	"kestrel/internal/node/runtime/supervisor"
)

// RunnerKind names what runs a model on a node, such as "onnx/cuda". Whatever is installed for one model of a kind also runs
// the others. A simulated model has none.
type RunnerKind string

// KindOf returns the kind of the model in dir, or "" if its model.json cannot be read.
func KindOf(dir string) RunnerKind {
	s, _ := readToRun(dir)
	if child, ok := s.(*childSpec); ok {
		return child.kind()
	}
	return ""
}

// Runner is the identity of the software under which a model was loaded.
type Runner struct {
	Kind RunnerKind `json:"kind"`
	// Version is what it said that it is, such as "ONNX Runtime 1.24.2", or "".
	Version string `json:"version,omitempty"`
	// Program is where it was found on the host.
	Program string `json:"program,omitempty"`
	// Files has the program, and the libraries and drivers that it had loaded after its warm-up, but none of the model's folder.
	Files []HostFile `json:"files,omitempty"`
}

// HostFile is a file as it was at some time.
type HostFile struct {
	Path     string `json:"path"`
	Size     int64  `json:"size"`
	Modified int64  `json:"modified"`
}

func hostFile(path string) (HostFile, bool) {
	info, err := os.Stat(path)
	if err != nil {
		return HostFile{}, false
	}
	return HostFile{Path: path, Size: info.Size(), Modified: info.ModTime().UnixNano()}, true
}

func identify(kind RunnerKind, command supervisor.Command, process *supervisor.Process) Runner {
	r := Runner{Kind: kind, Version: fmt.Sprintf("%.*s", health.MaxRunnerVersion, process.Loaded.Version)}
	dir, _ := filepath.EvalSymlinks(command.Dir) // the kernel lists libraries by their real paths
	dir, _ = filepath.Abs(dir)
	paths := process.Libraries()
	if !strings.HasPrefix(command.Program, command.Dir+"/") {
		r.Program, paths = command.Program, append(paths, command.Program)
	}
	for _, path := range slices.Compact(slices.Sorted(slices.Values(paths))) {
		if file, exists := hostFile(path); exists && !strings.HasPrefix(path, dir+"/") {
			r.Files = append(r.Files, file)
		}
	}
	return r
}

// Installed reports whether a load would now get the same program and libraries. It cannot see a change elsewhere, as in
// the kernel or in a script that the runner imports.
func (r Runner) Installed() bool {
	if r.Program != "" {
		if program, _ := supervisor.Find(r.runtime()); program != r.Program {
			return false
		}
	}
	return !slices.ContainsFunc(r.Files, func(was HostFile) bool {
		now, _ := hostFile(was.Path)
		return now != was
	})
}

// VersionMayLeave is true only of our own runner, for the reason that QuoteLoadError gives.
func (r Runner) VersionMayLeave() bool { return r.runtime() == onnx }

func (r Runner) runtime() string {
	runtime, _, _ := strings.Cut(string(r.Kind), "/")
	return runtime
}
