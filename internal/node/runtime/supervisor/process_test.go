package supervisor

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"

	"kestrel/runner"
)

// untilGone holds the node up after it has written a line's end, until the runner has ended.
type untilGone struct{ *Process }

func (w untilGone) Write(data []byte) (int, error) {
	n, err := w.socket.Write(data)
	if string(data) == "\n" {
		<-w.gone
	}
	return n, err
}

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
	if _, _, err := p.exchange(t.Context(), untilGone{p}, []byte("\n")); !errors.Is(err, runner.Refusal("no")) {
		t.Errorf("got %v", err)
	}
}

func TestARunnerThatReadsOnlyWholeFramesIsNotWaitedForAfterItsWarmUp(t *testing.T) {
	ours, theirs, err := socketPair()
	if err != nil {
		t.Fatal(err)
	}
	defer ours.Close()
	defer theirs.Close()
	p := &Process{}
	if p.socket, err = net.FileConn(ours); err != nil {
		t.Fatal(err)
	}
	defer p.socket.Close()
	for range maxUnread + 3 {
		if err := runner.WriteFrame(&inStep{process: p}, []byte("part")); err != nil {
			t.Fatal(err)
		}
	}
	if p.unreadLengths > maxUnread {
		t.Errorf("the node waited %d times", p.unreadLengths)
	}
}
