package supervisor

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
)

// groupsBelow returns the process groups of a process's descendants. A worker that has started a group or a session of
// its own can be found only this way, and only while its parent lives.
func groupsBelow(pid int) (groups []int) {
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/children", pid, thread.PID))
		for field := range strings.FieldsSeq(string(children)) {
			child, _ := strconv.Atoi(field)
			if group, err := syscall.Getpgid(child); err == nil && group != syscall.Getpgrp() {
				groups = append(groups, group)
			}
			groups = append(groups, groupsBelow(child)...)
		}
	}
	return groups
}

// holdsMemory reports whether some process of the group is more than a zombie, which nothing need ever reap.
func holdsMemory(group int) bool {
	all, _ := procfs.AllProcs()
	return slices.ContainsFunc(all, func(p procfs.Proc) bool {
		if its, err := syscall.Getpgid(p.PID); err != nil || its != group {
			return false
		}
		stat, err := p.Stat()
		return err == nil && (stat.State != "Z" || stat.NumThreads > 1)
	})
}
