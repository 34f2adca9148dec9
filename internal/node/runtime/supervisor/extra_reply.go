package supervisor

import (
	"errors"
	"io"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// firstPause is about the time that an idle runner needs to wake.
	firstPause = 20 * time.Microsecond
	// A runner that has never read a length alone, and has left maxUnread of them for maxReadWait, reads only whole
	// frames. That shows within the warm-up.
	maxUnread   = 2
	maxReadWait = time.Second
)

// ErrExtraReply is why a process is killed that has written unasked.
var ErrExtraReply = errors.New("gave more than one reply to a request, which breaks the protocol")

// checkSilent kills a process that has written unasked. Each later part would get the answer for the one before it.
// It returns io.EOF if no answer can come any more.
func (p *Process) checkSilent() error {
	unread := -1
	p.withSocket(func(fd int) {
		unread, _, _ = syscall.Recvfrom(fd, make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
	})
	if unread == 0 {
		return io.EOF
	}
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

// inStep writes a frame to a runner that may be about to answer its last request again. Its first Write, which is the
// frame's length, returns once the runner has read that or has written something. The runner is then done with the last
// request, and cannot have answered this one.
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
	return n, w.process.awaitRead()
}

// awaitRead waits until the runner has read all that was sent, and then checks that it is silent. If it hangs
// or dies instead, its socket is closed or shut down, which ends the wait even if a worker still holds the other end.
func (p *Process) awaitRead() error {
	for waited, pause := time.Duration(0), firstPause; p.readsLengths || p.unreadLengths < maxUnread; pause = min(2*pause, time.Millisecond) {
		unread := false
		p.withSocket(func(fd int) { unread = peerHasUnread(fd) })
		if !unread {
			p.readsLengths = true
			break
		}
		if err := p.checkSilent(); err != nil {
			return err
		}
		if waited += pause; waited > maxReadWait && !p.readsLengths {
			p.unreadLengths++
			break
		}
		sleep(pause)
	}
	return p.checkSilent()
}

// sleep blocks its thread, since time.Sleep would round a pause up to a millisecond, which every part would pay.
func sleep(pause time.Duration) {
	timeout := unix.NsecToTimeval(pause.Nanoseconds())
	_, _ = unix.Select(0, nil, nil, nil, &timeout)
}
