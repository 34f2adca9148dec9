package supervisor

import (
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"kestrel/runner"
)

func TestARefusalIsReadThoughItsRunnerHasEnded(t *testing.T) {
	program := filepath.Join(t.TempDir(), "runner")
	script := "#!/bin/sh\n" + `printf '\1\0\0\0\0' >&3; read -r line <&3; printf '\3\0\0\0\1no' >&3`
	if err := os.WriteFile(program, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	p, err := Start(t.Context(), Command{Program: program}, "load")
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	if err := p.send(net.Buffers{[]byte("\n")}); err != nil {
		t.Fatal(err)
	}
	<-p.gone
	if _, err := runner.ReadReply(p.socket); !errors.Is(err, runner.Refusal("no")) {
		t.Errorf("got %v", err)
	}
}

// withoutRunner returns a process that has only its socket, and the other end of that.
func withoutRunner(t *testing.T) (*Process, *os.File) {
	t.Helper()
	ours, theirs, err := socketPair()
	if err != nil {
		t.Fatal(err)
	}
	defer ours.Close()
	p := &Process{}
	if p.socket, err = net.FileConn(ours); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = p.socket.Close(), theirs.Close() })
	return p, theirs
}

func TestARunnerThatReadsOnlyWholeFramesIsNotWaitedForAfterItsWarmUp(t *testing.T) {
	p, _ := withoutRunner(t)
	p.fence = fence{on: true, length: []byte("size")}
	for range maxUnread + 3 {
		if err := p.checkNoOtherReply(); err != nil {
			t.Fatal(err)
		}
	}
	if p.fence.unreadLengths > maxUnread {
		t.Errorf("the node waited %d times", p.fence.unreadLengths)
	}
}

// The test holds the runner's end of the socket and reads nothing, as a worker does that has outlived its runner.
func TestNoPartWaitsForASocketThatIsShutDown(t *testing.T) {
	for _, by := range []string{"the node", "the runner"} {
		p, theirs := withoutRunner(t)
		p.fence.readsLengths = true
		if _, err := p.socket.Write([]byte("size")); err != nil {
			t.Fatal(err)
		}
		shutDown := func(fd int) { _ = syscall.Shutdown(fd, syscall.SHUT_RDWR) }
		if by == "the node" {
			p.withSocket(shutDown)
		} else {
			shutDown(int(theirs.Fd()))
		}
		ended := make(chan error, 1)
		go func() { ended <- p.awaitRead() }()
		select {
		case err := <-ended:
			if !errors.Is(err, io.EOF) {
				t.Errorf("shut down by %s: got %v", by, err)
			}
		case <-time.After(time.Minute):
			t.Fatalf("shut down by %s: the part still waits", by)
		}
	}
}
