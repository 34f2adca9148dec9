package supervisor

import (
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"kestrel/runner"
)

const (
	// firstPause is about the time that an idle runner needs to wake.
	firstPause = 20 * time.Microsecond
	// A runner that has never read a length alone, and has left maxUnread of them for maxReadWait, reads only whole
	// frames. That shows within the warm-up.
	maxUnread   = 2
	maxReadWait = time.Second
	// A runner reads ahead if it has done so maxEarlyReads times in its warm-up. readPause after it has read a part, its call
	// for that is over, and cannot take the next length along by chance.
	maxEarlyReads = 3
	readPause     = 200 * time.Microsecond
)

// fence ties a reply to its part where a runner takes no numbers. After each reply the node sends the length of the next
// part. Once the runner has read that, it has written all that it will for this part, and that must be the one reply.
type fence struct {
	on bool
	// length is the start of every part's frame. It is nil until the first.
	length []byte
	// readsLengths says that the runner has read a length before the rest came. unreadLengths counts those that it has not.
	readsLengths  bool
	unreadLengths int
	// probing says that the next length may go before the reply has come, and sentEarly that it has. earlyReads counts the
	// times that the runner then read it before it replied.
	probing, sentEarly bool
	earlyReads         int
}

// CheckFence says, after the warm-up, why nothing ties this runner's replies to their parts.
func (p *Process) CheckFence() error {
	var habit string
	switch f := p.fence; {
	case !f.on:
		return nil
	case !seesPeer:
		habit = "this system does not show what it has read"
	case f.earlyReads >= maxEarlyReads:
		habit = "reads on before it has answered"
	case !f.readsLengths:
		habit = "reads only whole messages"
	default:
		return nil
	}
	return fmt.Errorf("the runner does not number its replies, and %s, so one part could get the verdict of another", habit)
}

// probeReadAhead sends the next length while the runner works on a part, and notes whether it reads that before it replies.
// For such a runner, having read a length says nothing of its replies.
func (p *Process) probeReadAhead() {
	if !p.readsBeforeReply() {
		return
	}
	sleep(readPause)
	_, _ = p.socket.Write(p.fence.length) // if this fails, so does the reading of the reply
	p.fence.sentEarly = true
	if p.readsBeforeReply() {
		p.fence.earlyReads++
	}
}

// readsBeforeReply waits until the runner has replied or ended, or else has read all that was sent.
func (p *Process) readsBeforeReply() bool {
	for pause := firstPause; ; pause = min(2*pause, time.Millisecond) {
		unread := p.hasUnread()
		if silent := p.checkSilent() == nil; !silent || !unread {
			return silent
		}
		sleep(pause)
	}
}

func (p *Process) hasUnread() (unread bool) {
	p.withSocket(func(fd int) { unread = peerHasUnread(fd) })
	return unread
}

// send writes a frame, or the rest of one whose length has gone ahead.
func (p *Process) send(message net.Buffers) error {
	// What has come since the last reply is no fault of this part. Before the load, a runner may say why it cannot start.
	if p.fence.on || p.Loaded.Numbered {
		if err := p.checkSilent(); err != nil {
			return err
		}
	}
	if p.fence.length != nil {
		_, err := message.WriteTo(p.socket)
		return err
	}
	if p.fence.on {
		p.fence.length = runner.Length(message...)
	}
	return runner.WriteFrame(p.socket, message...)
}

// checkNoOtherReply lets a reply stand if the runner has ended since, or is about to read the next part.
func (p *Process) checkNoOtherReply() error {
	if !p.fence.on {
		return nil
	}
	if !p.fence.sentEarly {
		_, _ = p.socket.Write(p.fence.length) // if this fails, so does the next part's write
	}
	p.fence.sentEarly = false
	if err := p.awaitRead(); !errors.Is(err, io.EOF) {
		return err
	}
	return p.cause()
}

// awaitRead waits until the runner has read all that was sent, and then checks that it is silent. If it hangs
// or dies instead, its socket is closed or shut down, which ends the wait even if a worker still holds the other end.
func (p *Process) awaitRead() error {
	f := &p.fence
	for waited, pause := time.Duration(0), firstPause; f.readsLengths || f.unreadLengths < maxUnread; pause = min(2*pause, time.Millisecond) {
		if !p.hasUnread() {
			f.readsLengths = true
			break
		}
		if err := p.checkSilent(); err != nil {
			return err
		}
		if waited += pause; waited > maxReadWait && !f.readsLengths {
			f.unreadLengths++
			break
		}
		sleep(pause)
	}
	return p.checkSilent()
}

// checkSilent returns runner.ErrOutOfStep if the runner has written unasked, and io.EOF if no answer can come any more.
func (p *Process) checkSilent() error {
	unread := 0
	p.withSocket(func(fd int) {
		unread, _, _ = syscall.Recvfrom(fd, make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
	})
	switch {
	case unread == 0:
		return io.EOF
	case unread > 0:
		return runner.ErrOutOfStep
	}
	return nil
}

// withSocket does nothing if the socket is closed. The next exchange says why it is.
func (p *Process) withSocket(use func(fd int)) {
	if raw, err := p.socket.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { use(int(fd)) })
	}
}

// sleep blocks its thread, since time.Sleep would round a pause up to a millisecond, which every part would pay.
func sleep(pause time.Duration) {
	timeout := unix.NsecToTimeval(pause.Nanoseconds())
	_, _ = unix.Select(0, nil, nil, nil, &timeout)
}
