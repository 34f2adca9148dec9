package keeper

import (
	"fmt"
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// childAttributes make a child die even with a keeper that is killed. The signal comes when the starting thread ends,
// and Go ends a thread only under a goroutine that has locked it, which none that ends does.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// confined calls start on a thread whose children lack root's right to write whatever they like.
func confined(start func() error) error {
	if os.Geteuid() != 0 {
		return start()
	}
	outcome := make(chan error)
	go func() {
		runtime.LockOSThread()
		if err := unix.Prctl(unix.PR_CAPBSET_DROP, unix.CAP_DAC_OVERRIDE, 0, 0, 0); err != nil {
			outcome <- fmt.Errorf("give up CAP_DAC_OVERRIDE: %w", err)
			return
		}
		outcome <- start()
		select {} // the child would die with this thread, and no other child may start on it
	}()
	return <-outcome
}
