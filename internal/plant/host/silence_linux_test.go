package host

import (
	"errors"
	"net"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAConnectionWhosePacketsVanishFailsWithinSeconds(t *testing.T) {
	for name, message := range map[string]string{"idle": "", "with a poll on its way": "poll"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			near, far := connectedPair(t)
			dropAllPackets(t, far)
			if _, err := near.Write([]byte(message)); err != nil {
				t.Fatal(err)
			}
			_ = near.SetReadDeadline(time.Now().Add(3 * lanSilence))
			if _, err := near.Read(make([]byte, 1)); !errors.Is(err, syscall.ETIMEDOUT) {
				t.Fatalf("the read ended with %v", err)
			}
		})
	}
}

func TestAConnectionToAProgramThatIsMerelySilentStays(t *testing.T) {
	t.Parallel()
	near, far := connectedPair(t)
	time.AfterFunc(lanSilence+2*time.Second, func() { _, _ = far.Write([]byte("!")) })
	if _, err := near.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
}

func connectedPair(t *testing.T) (near net.Conn, far *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	names, err := loadNames(filepath.Join(t.TempDir(), "names"))
	if err == nil {
		near, err = names.dial(t.Context(), "tcp", listener.Addr().String())
	}
	if err == nil {
		far, err = listener.AcceptTCP()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = errors.Join(near.Close(), far.Close()) })
	return near, far
}

// dropAllPackets gives the socket a filter that accepts nothing.
func dropAllPackets(t *testing.T, conn *net.TCPConn) {
	raw, err := conn.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	_ = raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program)
	})
	if err != nil {
		t.Skipf("this kernel takes no socket filter: %v", err)
	}
}
