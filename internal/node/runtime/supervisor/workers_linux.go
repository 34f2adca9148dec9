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

// descendants can find a worker only while its parent lives.
func descendants(pid int) (all []int) {
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/children", pid, thread.PID))
		for field := range strings.FieldsSeq(string(children)) {
			child, _ := strconv.Atoi(field)
			all = append(append(all, child), descendants(child)...)
		}
	}
	return all
}

// groupsBelow returns the process groups of a process's descendants. A worker that has started a group or a session of
// its own can be found only this way.
func groupsBelow(pid int) (groups []int) {
	for _, child := range descendants(pid) {
		if group, err := syscall.Getpgid(child); err == nil && group != syscall.Getpgrp() {
			groups = append(groups, group)
		}
	}
	return groups
}

// setExpendable has the kernel kill a process and its workers first when memory runs out, or no sooner than the node.
// Neither takes a privilege. Where /proc refuses, the kernel goes by size as before.
func setExpendable(pid int, expendable bool) {
	adjustment := []byte("1000")
	if !expendable {
		adjustment, _ = os.ReadFile("/proc/self/oom_score_adj")
	}
	set := func(pid int) { _ = os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid), adjustment, 0) }
	// A worker that starts from now on inherits it.
	set(pid)
	for _, worker := range descendants(pid) {
		set(worker)
	}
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
