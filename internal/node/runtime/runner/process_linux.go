package runner

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// childAttributes make even a frozen runner die with a node that is killed, and keep a terminal's Ctrl-C from it.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// The fields of /proc/PID/stat, counted from the one after the name, and the unit of its times.
const (
	statState, statUser, statSystem = 0, 11, 12
	statTick                        = 10 * time.Millisecond
)

// look takes a process that it cannot see for a busy one, which leaves it to the node's own time limit.
func look(pid int) activity {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	a := activity{busy: len(threads) == 0}
	for _, path := range threads {
		stat, _ := os.ReadFile(path) // a thread may end meanwhile
		fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
		if len(fields) <= statSystem {
			continue
		}
		user, _ := strconv.Atoi(fields[statUser])
		system, _ := strconv.Atoi(fields[statSystem])
		a.cpu += time.Duration(user+system) * statTick
		a.busy = a.busy || fields[statState] == "R" || fields[statState] == "D"
	}
	return a
}
