package keeper

import "syscall"

func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// confined relies on the lab not being root's.
func confined(start func() error) error { return start() }
