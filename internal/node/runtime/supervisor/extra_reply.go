package supervisor

import (
	"context"
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxPolls, of a millisecond each, ends the wait for a runner that reads nothing until a frame is whole.
const maxPolls = 1000

// ErrExtraReply is why a process is killed that has written unasked.
var ErrExtraReply = errors.New("gave more than one reply to a request, which breaks the protocol")

// CheckSilent kills a process that has written unasked. Each later part would get the answer for the one before it.
func (p *Process) CheckSilent() error {
	unread := 0
	p.withSocket(func(fd int) {
		unread, _, _ = syscall.Recvfrom(fd, make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
	})
	if unread > 0 {
		return p.Kill(ErrExtraReply)
	}
	return nil
}

// withSocket does nothing if the socket is closed. The next exchange says why it is.
func (p *Process) withSocket(use func(fd int)) {
	if raw, err := p.socket.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { use(int(fd)) })
	}
}

// RunInStep is Run for a runner that may be about to answer its last request again. It sends the frame's length, and
// the rest only when that has been read. The runner is then done with the last request, and cannot have answered this one.
func (p *Process) RunInStep(ctx context.Context, input ...[]byte) ([]byte, error) {
	return p.run(ctx, &inStep{process: p}, input)
}

// inStep returns from its first Write, which is a frame's length, once the runner has read it or has written something.
type inStep struct {
	process *Process
	begun   bool
}

func (w *inStep) Write(data []byte) (int, error) {
	n, err := w.process.socket.Write(data)
	if w.begun || err != nil {
		return n, err
	}
	w.begun = true
	for polls, waiting := 0, true; waiting && polls < maxPolls; polls++ {
		waiting = false
		w.process.withSocket(func(fd int) {
			if peerHasUnread(fd) {
				ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 1)
				waiting = ready <= 0
			}
		})
	}
	return n, w.process.CheckSilent()
}
