package host

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func TestAConnectionWithRawCallsBehavesAsAnyOther(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	near := withRawCalls(dialled)
	far, err := rawListener{listener}.Accept()
	if err != nil {
		t.Fatal(err)
	}
	failsWith := func(want error) {
		t.Helper()
		_, err := far.Read(make([]byte, 1))
		if op, ok := errors.AsType[*net.OpError](err); !ok || op.Op != "read" || !errors.Is(err, want) {
			t.Errorf("a read gives %v, want %v", err, want)
		}
	}
	_ = far.SetReadDeadline(time.Now().Add(time.Millisecond))
	failsWith(os.ErrDeadlineExceeded)
	_ = far.SetReadDeadline(time.Time{})

	// It is more than the sockets' buffers hold.
	sent, written := make([]byte, 32<<20), make(chan error, 1)
	_, _ = rand.Read(sent)
	go func() {
		_, err := near.Write(sent)
		written <- errors.Join(err, near.Close())
	}()
	got, err := io.ReadAll(far)
	if err = errors.Join(err, <-written, far.Close()); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d of %d bytes arrive: %v", len(got), len(sent), err)
	}
	failsWith(net.ErrClosed)
}
