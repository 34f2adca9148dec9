package rpc

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

// firewall relays connections to a server, with a delay on the way back, until it forgets them.
type firewall struct {
	addr string
	// A connection is relayed only while generation is what it was at the start.
	generation, connections atomic.Int32
	// rate is in bytes a second each way, or zero for no limit.
	rate atomic.Int64
}

func newFirewall(t *testing.T, server string, delay time.Duration) *firewall {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	f := &firewall{addr: listener.Addr().String()}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", server)
			if err != nil {
				return
			}
			f.connections.Add(1)
			go f.relay(far, near, 0)
			go f.relay(near, far, delay)
		}
	}()
	return f
}

func (f *firewall) relay(to io.WriteCloser, from io.Reader, delay time.Duration) {
	type packet struct {
		due  time.Time
		data []byte
	}
	born, packets := f.generation.Load(), make(chan packet, 100)
	defer close(packets)
	go func() {
		defer to.Close()
		for p := range packets {
			time.Sleep(time.Until(p.due))
			if rate := f.rate.Load(); rate > 0 {
				time.Sleep(time.Duration(len(p.data)) * time.Second / time.Duration(rate))
			}
			if f.generation.Load() == born {
				_, _ = to.Write(p.data)
			}
		}
	}()
	for {
		data := make([]byte, 16<<10)
		n, err := from.Read(data)
		if err != nil {
			return
		}
		packets <- packet{time.Now().Add(delay), data[:n]}
	}
}

// waitingServer answers each call after as many seconds as it asks for. held hears of each call's arrival.
func waitingServer(t *testing.T, held func()) (addr string, client *http.Client) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		held()
		hold, _ := time.ParseDuration(r.URL.Path[1:])
		select {
		case <-time.After(hold):
		case <-r.Context().Done():
		}
		WriteJSON(w, http.StatusOK, true)
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	client = NewLinkClient(server.Client().Transport.(*http.Transport).TLSClientConfig, nil)
	t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	return server.Listener.Addr().String(), client
}

func TestALongPollFailsSoonAfterAFirewallForgetsItAndTheNextOneWorks(t *testing.T) {
	t.Parallel()
	arrived := make(chan struct{}, 2)
	server, client := waitingServer(t, func() { arrived <- struct{}{} })
	f := newFirewall(t, server, 0)
	go func() {
		<-arrived
		time.Sleep(time.Second)
		f.generation.Add(1)
	}()
	ctx, cancel := context.WithTimeout(t.Context(), MaxPollWait/2)
	defer cancel()
	if _, err := Call[bool](ctx, client, f.addr, "/1m", nil); err == nil || ctx.Err() != nil {
		t.Fatalf("the poll ended with %v", err)
	}
	if _, err := Call[bool](t.Context(), client, f.addr, "/0s", nil); err != nil {
		t.Fatal(err)
	}
}

func TestALongPollKeepsItsConnectionOnASlowLink(t *testing.T) {
	t.Parallel()
	server, client := waitingServer(t, func() {})
	f := newFirewall(t, server, 2*leastPingWait)
	if _, err := Call[bool](t.Context(), client, f.addr, "/7s", nil); err != nil || f.connections.Load() != 1 {
		t.Fatalf("%v, on %d connections", err, f.connections.Load())
	}
}
