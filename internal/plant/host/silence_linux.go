package host

import (
	"net"

	"golang.org/x/sys/unix"
)

// limitRetransmission applies lanSilence while data waits to be acknowledged, since the kernel then sends no probes.
func limitRetransmission(conn net.Conn) {
	tcp, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return
	}
	// Without the option, each call's own time limit still ends the wait.
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(lanSilence.Milliseconds()))
		})
	}
}
