package rpc

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// preferBBR asks for BBR on a listener, whose connections inherit it. A kernel that does not allow it keeps its default.
func preferBBR(listener net.Listener) {
	socket, ok := listener.(syscall.Conn)
	if !ok {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") })
	}
}
