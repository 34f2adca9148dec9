package virtual

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"kestrel/internal/lab/keeper"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/wire"
)

// sleepInTurn has two goroutines sleep for an hour each, under the lock.
func sleepInTurn(lock sync.Locker) {
	var both sync.WaitGroup
	for range 2 {
		both.Go(func() {
			lock.Lock()
			defer lock.Unlock()
			time.Sleep(time.Hour)
		})
	}
	both.Wait()
}

func TestAMutexThatStopsTimeFailsTheTestWithItsLine(t *testing.T) {
	if InChild() {
		Ran(t, func(*testing.T) { sleepInTurn(new(sync.Mutex)) })
		return
	}
	t.Parallel()
	output, err := runChild(t.Name())
	if err == nil || !strings.Contains(output, "make it a clock.Mutex") || !strings.Contains(output, "sleepInTurn") {
		t.Errorf("%v:\n%s", err, output)
	}
}

func TestAFailureInVirtualTimeFailsTheProcess(t *testing.T) {
	if InChild() {
		Ran(t, func(t *testing.T) {
			go func() { select {} }()
			t.Error("as intended")
		})
		return
	}
	t.Parallel()
	if output, err := runChild(t.Name()); err == nil || !strings.Contains(output, "as intended") {
		t.Errorf("%v:\n%s", err, output)
	}
}

func TestTimePassesUnderAClockMutex(t *testing.T) {
	if Ran(t, TestTimePassesUnderAClockMutex) {
		return
	}
	began := clock.Now()
	sleepInTurn(new(clock.Mutex))
	if took := clock.Now() - began; took.Round(time.Second) != 2*time.Hour {
		t.Errorf("two hours in turn took %v", took)
	}
}

func TestAKilledProcessFallsSilentAndCannotTidyUp(t *testing.T) {
	if Ran(t, TestAKilledProcessFallsSilentAndCannotTidyUp) {
		return
	}
	const address = "127.0.0.1:7000"
	data := t.TempDir()
	file, dated := filepath.Join(data, "state"), time.Now().Add(-time.Hour).Truncate(time.Second)
	must(t, os.WriteFile(file, []byte("dirty"), 0o600), os.Chtimes(file, dated, dated))
	var log strings.Builder
	s := Current().(*simulator)
	m := &member{folders: []string{data}, process: s.processes.start("machine", &log, func(ctx context.Context, _ *process) int {
		listener, _ := wire.Listen(address)
		conn, _ := listener.Accept()
		go slog.Info("alive")
		<-ctx.Done()
		slog.Info("tidying up")
		_, _ = conn.Write([]byte("goodbye"))
		_ = os.WriteFile(file, []byte("clean"), 0o600)
		return 0
	})}
	time.Sleep(time.Second)
	conn, err := wire.Dial(t.Context(), "tcp", address)
	must(t, err)

	f := &family{simulator: s, members: map[string]*member{"machine": m}}
	must(t, f.Do(t.Context(), keeper.Order{Action: keeper.Kill, Names: []string{"machine"}}))
	if said, err := io.ReadAll(conn); len(said) > 0 || err != nil {
		t.Errorf("its connection ended with %q, %v", said, err)
	}
	if _, err := wire.Dial(t.Context(), "tcp", address); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a dial gave %v", err)
	}
	if !strings.Contains(log.String(), "alive") || strings.Contains(log.String(), "tidying") {
		t.Errorf("its log is %q", &log)
	}
	text, err1 := os.ReadFile(file)
	info, err2 := os.Stat(file)
	must(t, err1, err2)
	if string(text) != "dirty" || !info.ModTime().Equal(dated) || info.Mode() != 0o600 {
		t.Errorf("its file has %q, of %v, with mode %v", text, info.ModTime(), info.Mode())
	}
}

func TestAServerWaitsForAClientThatDoesNotRead(t *testing.T) {
	if Ran(t, TestAServerWaitsForAClientThatDoesNotRead) {
		return
	}
	listener, err := wire.Listen("127.0.0.1:0")
	must(t, err)
	client, err1 := wire.Dial(t.Context(), "tcp", listener.Addr().String())
	server, err2 := listener.Accept()
	must(t, err1, err2, server.SetWriteDeadline(time.Now().Add(time.Minute)))
	written := 0
	for err == nil && written < 100*sendBuffer {
		var n int
		n, err = server.Write(make([]byte, 1024))
		written += n
	}
	if timeout, ok := errors.AsType[net.Error](err); !ok || !timeout.Timeout() || written != sendBuffer {
		t.Errorf("it wrote %d bytes: %v", written, err)
	}
	must(t, server.Close())
	if read, err := io.Copy(io.Discard, client); read != int64(written) || err != nil {
		t.Errorf("%d of %d bytes arrived: %v", read, written, err)
	}
}

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}
