package host

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// rawConn reads and writes without telling Go's scheduler, which a socket that never blocks has no need to. An ordinary system
// call wakes the runtime's monitor thread, which then looks around every 20 µs until the process is idle again. That was a sixth of
// a node's CPU for a part. See journal/raw-socket-calls.md.
type rawConn struct {
	*net.TCPConn
	raw syscall.RawConn
}

func withRawCalls(conn net.Conn) net.Conn {
	tcp, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return conn
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return conn
	}
	return rawConn{tcp, raw}
}

func (c rawConn) Read(p []byte) (int, error) {
	n, err := c.transfer("read", c.raw.Read, syscall.SYS_READ, p)
	if n == 0 && err == nil && len(p) > 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c rawConn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int
		n, err = c.transfer("write", c.raw.Write, syscall.SYS_WRITE, p[written:])
		written += n
	}
	return written, err
}

func (c rawConn) transfer(op string, whenReady func(func(uintptr) bool) error, call uintptr, p []byte) (int, error) {
	var n uintptr
	var errno syscall.Errno
	err := whenReady(func(fd uintptr) bool {
		for {
			n, _, errno = syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
			if errno != syscall.EINTR {
				return errno != syscall.EAGAIN
			}
		}
	})
	switch {
	case err != nil:
		err = errors.Unwrap(err) // callers know a failed read by its Op
	case errno != 0:
		err = os.NewSyscallError(op, errno)
	default:
		return int(n), nil
	}
	return 0, &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}
