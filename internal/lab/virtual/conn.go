package virtual

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// sendBuffer is how much a server may write ahead of its client.
const sendBuffer = 256 << 10

// arrival returns when bytes that are sent now arrive. Without a delay, a loop of calls could keep time from passing.
// Without chance, two machines that begin in step would stay so for ever, as real ones never do.
func arrival() time.Time {
	const least = 50 * time.Microsecond
	return time.Now().Add(least + rand.N(2*least))
}

// stream is one direction of a connection.
type stream struct {
	mu       sync.Mutex
	segments []segment
	unread   int
	// ended says that the writer has closed its end, and abandoned that the reader has.
	ended, abandoned            bool
	readDeadline, writeDeadline time.Time
	// changed is nil while nobody waits.
	changed chan struct{}
}

// segment is bytes under way, or else the stream's end.
type segment struct {
	data    []byte
	end     error
	arrives time.Time
}

func (s *stream) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
	s.wake()
}

func (s *stream) wake() {
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// await gives up the lock until the stream changes, or until the moment unless that is zero.
func (s *stream) await(until time.Time) {
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	changed := s.changed
	s.mu.Unlock()
	defer s.mu.Lock()
	if until.IsZero() {
		<-changed
		return
	}
	timer := time.NewTimer(time.Until(until))
	defer timer.Stop()
	select {
	case <-changed:
	case <-timer.C:
	}
}

func (s *stream) end(how error) {
	s.update(func() {
		if !s.ended {
			s.ended = true
			s.segments = append(s.segments, segment{end: how, arrives: arrival()})
		}
	})
}

func passed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

// conn is one end of a TCP connection.
type conn struct {
	owner         *process
	local, remote *net.TCPAddr
	in, out       *stream
	// accepted is true at the server's end. Only there does a write wait for room. Package http2's client holds a mutex
	// while it writes, and its flow control bounds what it sends.
	accepted bool
	// resets makes Close send a reset. The lock of out guards it.
	resets bool
}

func (c *conn) failed(op string, err error) error {
	if errno, ok := err.(syscall.Errno); ok { //nolint:errorlint // the errors here are not wrapped
		err = os.NewSyscallError(op, errno)
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.local, Addr: c.remote, Err: err}
}

func (c *conn) Read(p []byte) (int, error) {
	s := c.in
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		until := s.readDeadline
		switch {
		case s.abandoned:
			return 0, c.failed("read", net.ErrClosed)
		case passed(s.readDeadline):
			return 0, c.failed("read", os.ErrDeadlineExceeded)
		case len(s.segments) == 0:
		case !passed(s.segments[0].arrives):
			if until.IsZero() || s.segments[0].arrives.Before(until) {
				until = s.segments[0].arrives
			}
		case s.segments[0].end == io.EOF: //nolint:errorlint // as above
			return 0, io.EOF
		case s.segments[0].end != nil:
			return 0, c.failed("read", s.segments[0].end)
		default:
			return s.take(p), nil
		}
		s.await(until)
	}
}

// take fills p with the bytes that have arrived.
func (s *stream) take(p []byte) (n int) {
	for n < len(p) && len(s.segments) > 0 && s.segments[0].end == nil && passed(s.segments[0].arrives) {
		first := &s.segments[0]
		copied := copy(p[n:], first.data)
		n += copied
		first.data = first.data[copied:]
		if len(first.data) == 0 {
			first.data = nil
			s.segments = s.segments[1:]
		}
	}
	s.unread -= n
	s.wake()
	return n
}

func (c *conn) Write(p []byte) (int, error) {
	s := c.out
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		switch {
		case s.ended:
			return 0, c.failed("write", net.ErrClosed)
		case passed(s.writeDeadline):
			return 0, c.failed("write", os.ErrDeadlineExceeded)
		case s.abandoned && s.unread > 0:
			// As in TCP, a writer learns that its reader is gone only from bytes that were refused.
			return 0, c.failed("write", syscall.EPIPE)
		case len(p) == 0:
			return 0, nil
		case !c.accepted || s.unread < sendBuffer:
			s.segments = append(s.segments, segment{data: bytes.Clone(p), arrives: arrival()})
			s.unread += len(p)
			s.wake()
			return len(p), nil
		}
		s.await(s.writeDeadline)
	}
}

// CloseWrite ends one direction, as a TCPConn's does.
func (c *conn) CloseWrite() error {
	c.out.end(io.EOF)
	return nil
}

// SetLinger with 0 makes Close send a reset, as a TCPConn's does.
func (c *conn) SetLinger(seconds int) error {
	c.out.update(func() { c.resets = seconds == 0 })
	return nil
}

// SetReadBuffer does nothing, since the buffer is small already.
func (c *conn) SetReadBuffer(int) error { return nil }

func (c *conn) Close() error {
	c.in.update(func() { c.in.abandoned, c.in.segments = true, nil })
	how := io.EOF
	c.out.update(func() {
		if c.resets {
			how = syscall.ECONNRESET
		}
	})
	c.out.end(how)
	c.owner.release(c)
	return nil
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }

func (c *conn) SetDeadline(t time.Time) error {
	_ = c.SetReadDeadline(t)
	return c.SetWriteDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.in.update(func() { c.in.readDeadline = t })
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.out.update(func() { c.out.writeDeadline = t })
	return nil
}
