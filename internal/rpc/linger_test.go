package rpc

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/pki"
)

func lanClientOf(server *httptest.Server) *http.Client {
	return NewLANClient(server.Client().Transport.(*http.Transport).TLSClientConfig, nil, (&net.Dialer{}).DialContext)
}

// stalledListener takes connections, and reads nothing from them until it is released, as a machine does that has no core.
type stalledListener struct {
	net.Listener
	released <-chan struct{}
	taken    atomic.Int64
}

type stalledConn struct {
	net.Conn
	released <-chan struct{}
}

func (l *stalledListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.taken.Add(1)
	}
	return stalledConn{conn, l.released}, err
}

func (c stalledConn) Read(p []byte) (int, error) {
	<-c.released
	return c.Conn.Read(p)
}

func TestCallsThatTimeOutCostASlowMachineFewHandshakes(t *testing.T) {
	for _, slowAt := range []string{"answering", "the handshake"} {
		t.Run(slowAt, func(t *testing.T) {
			released, open := make(chan struct{}), make(chan struct{})
			release := sync.OnceFunc(func() { close(released) })
			close(open)
			var heard atomic.Int64
			server := httptest.NewUnstartedServer(Handle(func(_ context.Context, _ pki.Name, in int) (int, error) {
				heard.Add(1)
				<-released
				return in, nil
			}))
			listener := &stalledListener{Listener: server.Listener, released: released}
			if slowAt == "answering" {
				listener.released = open
			}
			server.Listener = listener
			server.StartTLS()
			defer server.Close()
			defer release()
			client, addr := lanClientOf(server), listener.Addr().String()
			const calls = 20
			for i := range calls {
				ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
				if _, err := Call[int](ctx, client, addr, "/", i); !errors.Is(err, context.DeadlineExceeded) {
					t.Fatalf("call %d gives %v", i, err)
				}
				cancel()
			}
			release()
			if answer, err := Call[int](t.Context(), client, addr, "/", -1); answer != -1 || err != nil {
				t.Errorf("afterwards a call gives %d, %v", answer, err)
			}
			// On a busy machine a call can time out before its dial has ended, and that one is not counted as overdue.
			if taken := listener.taken.Load(); taken > calls/2 {
				t.Errorf("%d calls have made %d connections", calls, taken)
			}
			if slowAt == "the handshake" && heard.Load() != 1 {
				t.Errorf("%d calls were sent after their time", heard.Load()-1)
			}
		})
	}
}

func TestAStreamThatLingersKeepsItsConnectionAfterADeadline(t *testing.T) {
	e, stream := newEcho(t)
	stream.Linger = Linger(nil)
	mustEcho(t, stream, "first")
	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	if _, err := stream.Ask(ctx, "hold"); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatal(err)
	}
	if mustEcho(t, stream, "next"); e.connections.Load() != 1 {
		t.Errorf("it has made %d connections", e.connections.Load())
	}
}
