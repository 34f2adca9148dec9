package rpc

import (
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyACallerThatAsksForBBRGetsIt(t *testing.T) {
	if allowed, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_allowed_congestion_control"); !strings.Contains(string(allowed), "bbr") {
		t.Skip("this kernel does not allow BBR")
	}
	reno := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) { _ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") })
	}}
	reno.SetMultipathTCP(false)
	listener, err := reno.Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	tell := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		socket, _ := r.Context().Value(socketKey{}).(syscall.Conn).SyscallConn()
		_ = socket.Control(func(fd uintptr) {
			name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
			_, _ = io.WriteString(w, name)
		})
	})
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() { _ = Serve(t.Context(), listener, nil, PreferBBR(tell)) })
	for _, want := range []string{"reno", "bbr"} {
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+listener.Addr().String()+"/?"+want, nil)
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		got, _ := io.ReadAll(resp.Body)
		_ = resp.Body.Close()
		if string(got) != want {
			t.Errorf("the connection has %q, want %s", got, want)
		}
	}
}
