package systemd

import (
	"context"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"
)

func TestTheWatchdogIsFedOnlyWhileTheMainLockIsFree(t *testing.T) {
	socket, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Name: filepath.Join(t.TempDir(), "notify")})
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	t.Setenv("NOTIFY_SOCKET", socket.LocalAddr().String())
	t.Setenv("WATCHDOG_USEC", "40000")
	hear := func(patience time.Duration) string {
		buf := make([]byte, 100)
		_ = socket.SetReadDeadline(time.Now().Add(patience))
		n, _ := socket.Read(buf)
		return string(buf[:max(0, n)])
	}

	var main sync.Mutex
	var running sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	main.Lock()
	running.Go(func() { Attend(ctx, &main) })
	first, whileStuck := hear(time.Minute), hear(300*time.Millisecond)
	main.Unlock()
	afterwards := hear(time.Minute)
	stop()
	running.Wait()
	if first != "READY=1" || whileStuck != "" || afterwards != "WATCHDOG=1" {
		t.Errorf("systemd heard %q, then %q while the lock was held, and then %q", first, whileStuck, afterwards)
	}
}
