package bench

import (
	"errors"
	"fmt"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// splitCores divides the cores that this process may use into the last so many, and the rest.
func splitCores(count int) (last, rest []int, _ error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, nil, err
	}
	var all []int
	for core := 0; len(all) < set.Count(); core++ {
		if set.IsSet(core) {
			all = append(all, core)
		}
	}
	if count < 1 || count >= len(all) {
		return nil, nil, fmt.Errorf("this process may use %d cores", len(all))
	}
	return all[len(all)-count:], all[:len(all)-count], nil
}

// pin keeps a process's threads on the cores. Those that they start later stay there too.
func pin(pid int, cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	threads, err := procfs.AllThreads(pid)
	if err != nil {
		return err
	}
	for _, thread := range threads {
		if err := unix.SchedSetaffinity(thread.PID, &set); err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return nil
}
