package runtime

import (
	"debug/elf"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	goruntime "runtime"
	"slices"
	"strings"

	"kestrel/internal/health"
	"kestrel/internal/modelstore"
	"kestrel/internal/node/runtime/supervisor"
	"kestrel/internal/plan"
	"kestrel/internal/platform/yamlfile"
	"kestrel/runner"
)

// A bundled runner is a folder of the model with a program for each kind of processor, as in ort/linux-amd64/kestrel-onnx.

// ThisArch names the subfolder that this machine runs.
const ThisArch = health.Arch(goruntime.GOOS + "-" + goruntime.GOARCH)

var archMachines = map[health.Arch]elf.Machine{health.LinuxAMD64: elf.EM_X86_64, health.LinuxARM64: elf.EM_AARCH64}

func readRunnerFolder(v yamlfile.Value) string {
	if !v.Present() {
		return ""
	}
	folder := filepath.Clean(v.Text(""))
	if !filepath.IsLocal(folder) || folder == "." || strings.Contains(folder, `\`) {
		v.Failf(`runner must be the path of a folder within the model's, such as "ort"`)
	}
	return folder
}

// archsOf returns the processors for which a runner's folder has a program that fits the pattern kestrel-RUNTIME.
func archsOf(dir, runtime string) (archs []health.Arch, _ error) {
	for _, arch := range health.Archs {
		names, _ := fs.Glob(os.DirFS(dir), string(arch)+"/kestrel-"+runtime)
		for _, name := range names {
			if err := checkProgram(filepath.Join(dir, name), arch); err != nil {
				return nil, fmt.Errorf("%s %w", name, err)
			}
			archs = append(archs, arch)
		}
	}
	if len(archs) == 0 {
		return nil, fmt.Errorf("it has neither %s/kestrel-%s nor %s/kestrel-%[2]s", health.LinuxAMD64, strings.Replace(runtime, "*", "RUNTIME", 1), health.LinuxARM64)
	}
	return slices.Compact(archs), nil
}

// checkProgram lets a script pass for any processor.
func checkProgram(path string, arch health.Arch) error {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return errors.New("is not a program")
	}
	program, err := elf.Open(path)
	if err != nil {
		return checkPointerFile(path)
	}
	defer program.Close()
	if program.Machine != archMachines[arch] {
		return fmt.Errorf("is built for another processor (%s)", program.Machine)
	}
	return nil
}

// ScanRunner checks a runner's folder, and returns the digest by which HQ knows it in any model.
func ScanRunner(dir string) (plan.Digest, error) {
	files, err := modelstore.Scan(dir)
	if err != nil {
		return plan.Digest{}, err
	}
	if _, err := archsOf(dir, "*"); err != nil {
		return plan.Digest{}, fmt.Errorf("%s is not a runner's folder: %w", dir, err)
	}
	return files.Model.Digest, nil
}

// runnerFiles checks the bundled runner, if there is one, and returns its files.
func (s *childSpec) runnerFiles(dir string) (files []string, _ error) {
	if s.bundled == "" {
		return nil, nil
	}
	at, folder := s.fields["runner"].Position(), filepath.Join(dir, s.bundled)
	if info, err := os.Stat(folder); err != nil || !info.IsDir() {
		return nil, at.Errorf("the model has no folder %q for its runner", s.bundled)
	}
	if _, err := archsOf(folder, s.runtime); err != nil {
		return nil, at.Errorf("%q is no runner for %q: %v", s.bundled, s.runtime, err)
	}
	err := fs.WalkDir(os.DirFS(dir), s.bundled, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files = append(files, path)
		}
		return err
	})
	return files, err
}

// command returns how to start the model's runner. A bundled one never gives way to the host's, which no gate has tried with it.
func (s *childSpec) command(dir string) (c supervisor.Command, err error) {
	c = supervisor.Command{Dir: dir, OneSize: true, Expendable: true}
	if s.bundled == "" {
		c.Program, err = supervisor.Find(s.runtime)
		return c, err
	}
	if c.Dir, err = filepath.Abs(dir); err != nil {
		return c, err
	}
	folder := filepath.Join(c.Dir, s.bundled, string(ThisArch))
	c.Program, c.Env = filepath.Join(folder, "kestrel-"+s.runtime), []string{runner.EnvBundled + "=1"}
	if _, err := os.Stat(c.Program); err != nil {
		return c, fmt.Errorf("the runner %q has no %s/kestrel-%s for this node: publish a version with one that has", s.bundled, ThisArch, s.runtime)
	}
	// Permissions are no part of a model.
	return c, filepath.WalkDir(folder, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if info, err := os.Stat(path); err != nil || info.Mode()&0o100 != 0 {
			return err
		}
		return os.Chmod(path, 0o700)
	})
}

// BringsRunner reports whether a load of the model in dir would run a program from there, which must be verified first.
func BringsRunner(dir string) bool {
	s, _ := readToRun(dir)
	child, ok := s.(*childSpec)
	return ok && child.bundled != ""
}
