package supervisor

import (
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// childAttributes make even a frozen runner die with a node that is killed, and keep a terminal's Ctrl-C from it.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// look takes a process that it cannot see for a busy one, which leaves it to maxLooks.
func look(pid int) activity {
	threads, _ := procfs.AllThreads(pid)
	a := activity{busy: len(threads) == 0}
	for _, thread := range threads {
		// A thread may end meanwhile.
		if stat, err := thread.Stat(); err == nil {
			a.cpu += time.Duration(stat.CPUTime() * float64(time.Second))
			a.busy = a.busy || stat.State == "R" || stat.State == "D"
			a.stopped = a.stopped || stat.State == "T" || stat.State == "t"
		}
	}
	return a
}

const seesPeer = true

// peerHasUnread reports whether the other end of a socket has yet to read something that was sent to it.
func peerHasUnread(fd int) bool {
	queued, err := unix.IoctlGetUint32(fd, unix.SIOCOUTQ)
	return err == nil && queued > 0
}
