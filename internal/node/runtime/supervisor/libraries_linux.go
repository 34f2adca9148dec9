package supervisor

import (
	"path/filepath"

	"github.com/prometheus/procfs"
)

// Libraries returns the paths of the files whose code the process has loaded, or none if it has ended.
func (p *Process) Libraries() (paths []string) {
	proc, err := procfs.NewProc(p.cmd.Process.Pid)
	if err != nil {
		return nil
	}
	mappings, _ := proc.ProcMaps()
	for _, m := range mappings {
		if m.Perms.Execute && filepath.IsAbs(m.Pathname) {
			paths = append(paths, m.Pathname)
		}
	}
	return paths
}
