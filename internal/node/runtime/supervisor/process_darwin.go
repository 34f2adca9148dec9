package supervisor

import "syscall"

// childAttributes cannot tie the runner's life to the node's here. It ends when it finds its socket closed.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// look cannot see a process here, which leaves a hang to the node's own time limit.
func look(int) activity { return activity{busy: true} }
