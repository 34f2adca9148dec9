package rpc

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// setBBR fails where the kernel has no BBR, or keeps it from ordinary users. The socket then stays as it is.
func setBBR(socket syscall.RawConn) {
	_ = socket.Control(func(fd uintptr) { _ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") })
}
