package supervisor

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"kestrel/runner"
)

const programPrefix = "kestrel-"

// folders returns the places of runners, in the order in which they count: beside this program, PATH and Home.
func folders() []string {
	var all []string
	if self, err := os.Executable(); err == nil {
		all = append(all, filepath.Dir(self))
	}
	all = append(all, filepath.SplitList(os.Getenv("PATH"))...)
	all = append(all, runner.Home)
	return slices.DeleteFunc(all, func(dir string) bool { return !filepath.IsAbs(dir) })
}

// Find returns the path of the runner for a runtime: the program kestrel-RUNTIME.
func Find(runtime string) (string, error) {
	name, dirs := programPrefix+runtime, folders()
	for _, dir := range dirs {
		if path, err := exec.LookPath(filepath.Join(dir, name)); err == nil {
			return path, nil
		}
	}
	return "", fmt.Errorf("the runtime %q needs the program %s, which is not in %s, on PATH or in %s; install it on this node",
		runtime, name, dirs[0], runner.Home)
}

// List returns, in order, every runtime for which Find would succeed.
func List() []string {
	var runtimes []string
	for _, dir := range folders() {
		entries, _ := os.ReadDir(dir) // most machines lack some folder of their PATH
		for _, entry := range entries {
			if runtime, ok := strings.CutPrefix(entry.Name(), programPrefix); ok {
				if _, err := exec.LookPath(filepath.Join(dir, entry.Name())); err == nil {
					runtimes = append(runtimes, runtime)
				}
			}
		}
	}
	slices.Sort(runtimes)
	return slices.Compact(runtimes)
}

// Changed returns when each folder of runners last gained or lost a file. It costs far less than List.
func Changed() []time.Time {
	var times []time.Time
	for _, dir := range folders() {
		if info, err := os.Stat(dir); err == nil {
			times = append(times, info.ModTime())
		}
	}
	return times
}
