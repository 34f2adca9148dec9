package supervisor

import "syscall"

// childAttributes cannot tie the runner's life to the node's here. It ends when it finds its socket closed.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// look cannot see a process here, so all of its time counts as its own.
func look(int) activity { return activity{} }

// groupsBelow cannot see a process's descendants here, so only the runner's own group is ended.
func groupsBelow(int) []int { return nil }

func setExpendable(int, bool) {}

func holdsMemory(int) bool { return false }

// seesPeer says whether peerHasUnread can see the other end of a socket.
const seesPeer = false

func peerHasUnread(int) bool { return false }
