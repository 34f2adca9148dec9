package keeper

import "syscall"

// childAttributes make a child die even with a keeper that is killed. The signal comes when the starting thread ends,
// and Go ends a thread only under a goroutine that has locked it, which none in the keeper does.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
