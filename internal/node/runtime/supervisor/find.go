package supervisor

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"kestrel/runner"
)

// Find returns the path of the runner for a runtime: the program kestrel-RUNTIME beside this one, on PATH or in Home.
func Find(runtime string) (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	name, beside := "kestrel-"+runtime, filepath.Dir(self)
	for _, candidate := range []string{filepath.Join(beside, name), name, filepath.Join(runner.Home, name)} {
		if path, err := exec.LookPath(candidate); err == nil {
			return path, nil
		}
	}
	return "", fmt.Errorf("the runtime %q needs the program %s, which is not in %s, on PATH or in %s; install it on this node",
		runtime, name, beside, runner.Home)
}
