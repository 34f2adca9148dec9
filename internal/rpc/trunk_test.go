package rpc

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/pki"
	"kestrel/internal/timing"
)

type trunkOrder struct {
	Hold   time.Duration
	Text   string
	Repeat int
	Refuse bool
}

// trunkRig is a replica behind a firewall, and a machine that calls it.
type trunkRig struct {
	*firewall
	config *tls.Config
	client *http.Client
	// arrived and dropped hear of the calls that are held.
	arrived, dropped chan struct{}
	// single counts the calls that came on no trunk.
	single atomic.Int32
}

func newTrunkRig(t testing.TB, caller pki.Name, wrap func(http.Handler) http.Handler) (r *trunkRig, addr string) {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	authority, err := pki.NewAuthority()
	check(err)
	identity := func(name pki.Name) *pki.Identity {
		dir := t.TempDir()
		check(authority.Issue(dir, name))
		id, err := pki.Load(dir)
		check(err)
		return id
	}
	r = &trunkRig{config: identity(caller).ClientTLS(pki.HQ), arrived: make(chan struct{}, 9), dropped: make(chan struct{}, 9)}
	r.client = NewAgentClient(r.config, nil)
	calls := Handle(func(ctx context.Context, from pki.Name, in trunkOrder) (string, error) {
		if in.Refuse || from != caller {
			return "", Errorf(http.StatusConflict, "refused")
		}
		if in.Hold > 0 {
			r.arrived <- struct{}{}
			select {
			case <-time.After(in.Hold):
			case <-ctx.Done():
				r.dropped <- struct{}{}
			}
		}
		return strings.Repeat(in.Text, in.Repeat), nil
	})
	handler := wrap(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		if req.URL.Path == pathTrunk {
			http.NotFound(w, req)
			return
		}
		if req.ProtoMajor == 2 {
			r.single.Add(1)
		}
		calls.ServeHTTP(w, req)
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	var server sync.WaitGroup
	config := identity(pki.ReplicaName(1)).ServerTLS()
	server.Go(func() { _ = Serve(t.Context(), listener, config, handler) })
	t.Cleanup(server.Wait)
	return r, listener.Addr().String()
}

func trunkBehind(t *testing.T, delay time.Duration) *trunkRig {
	t.Parallel()
	r, addr := newTrunkRig(t, pki.AgentName("p01", 1), ServeTrunks)
	r.firewall = newFirewall(t, addr, delay)
	return r
}

func (r *trunkRig) ask(ctx context.Context, order trunkOrder) (string, error) {
	return Call[string](ctx, r.client, r.addr, PathPlan, order)
}

func TestCallsShareATrunkAndEachGetsItsOwnAnswer(t *testing.T) {
	r := trunkBehind(t, 0)
	held, drop := context.WithCancel(t.Context())
	var calls sync.WaitGroup
	calls.Go(func() {
		if _, err := r.ask(held, trunkOrder{Hold: time.Hour}); !errors.Is(err, context.Canceled) {
			t.Errorf("the dropped call ended with %v", err)
		}
	})
	<-r.arrived
	for i, repeat := range []int{0, 1, 7, 100, 3000} {
		calls.Go(func() {
			order := trunkOrder{Text: strings.Repeat(string(rune('a'+i)), 1+100*i), Repeat: repeat}
			if got, err := r.ask(t.Context(), order); err != nil || got != strings.Repeat(order.Text, repeat) {
				t.Errorf("call %d has %d bytes: %v", i, len(got), err)
			}
		})
	}
	if _, err := r.ask(t.Context(), trunkOrder{Refuse: true}); StatusOf(err) != http.StatusConflict || err.Error() != "refused" {
		t.Errorf("the refusal came as %v", err)
	}
	drop()
	<-r.dropped
	calls.Wait()
	if r.connections.Load() != 1 || r.single.Load() != 0 {
		t.Errorf("%d connections, and %d calls on no trunk", r.connections.Load(), r.single.Load())
	}
}

func TestATrunkFailsSoonAfterAFirewallForgetsItAndTheNextOneWorks(t *testing.T) {
	r := trunkBehind(t, 0)
	go func() {
		<-r.arrived
		r.generation.Add(1)
	}()
	ctx, cancel := context.WithTimeout(t.Context(), MaxPollWait/2)
	defer cancel()
	if _, err := r.ask(ctx, trunkOrder{Hold: time.Hour}); err == nil || ctx.Err() != nil {
		t.Fatalf("the poll ended with %v", err)
	}
	if _, err := r.ask(t.Context(), trunkOrder{}); err != nil {
		t.Fatal(err)
	}
}

func TestATrunkKeepsItsConnectionOnASlowLink(t *testing.T) {
	r := trunkBehind(t, 2*leastPingWait)
	if _, err := r.ask(t.Context(), trunkOrder{Hold: 7 * time.Second}); err != nil || r.connections.Load() != 1 {
		t.Fatalf("%v, on %d connections", err, r.connections.Load())
	}
}

func TestATrunkOpensThroughAProxyBeyondASlowLink(t *testing.T) {
	t.Parallel()
	const roundTrip = timing.MaxRoundTrip * 7 / 8
	r, addr := newTrunkRig(t, pki.AgentName("p01", 1), ServeTrunks)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(roundTrip) // for TCP's handshake, which the firewall does not delay
		near, _, nearErr := http.NewResponseController(w).Hijack()
		far, farErr := net.Dial("tcp", addr)
		if errors.Join(nearErr, farErr) != nil {
			return // the call fails
		}
		_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
		var tunnel firewall
		go tunnel.relay(far, near, 0)
		tunnel.relay(near, far, 0)
	}))
	defer proxy.Close()
	client := NewAgentClient(r.config, &url.URL{Scheme: "http", Host: newFirewall(t, proxy.Listener.Addr().String(), roundTrip).addr})
	if _, err := Call[string](t.Context(), client, addr, PathPlan, trunkOrder{}); err != nil || r.single.Load() != 0 {
		t.Fatalf("%v, with %d calls on no trunk", err, r.single.Load())
	}
}

// A rollback on a new connection waits for every round trip. This replica says nothing after TLS until a call has come.
func TestTheFirstCallDoesNotWaitForTheTrunkToBeAccepted(t *testing.T) {
	t.Parallel()
	first := make(chan trunkFrame, 1)
	r, addr := newTrunkRig(t, pki.AgentName("p01", 1), func(http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			conn, buffered, err := http.NewResponseController(w).Hijack()
			if err != nil {
				return // the call fails
			}
			defer conn.Close()
			f := trunkFrame{kind: ping}
			for err == nil && f.kind == ping {
				f, err = readTrunkFrame(buffered.Reader, func() {})
			}
			if err == nil {
				first <- f
			}
		})
	})
	_, err := Call[string](t.Context(), r.client, addr, PathPlan, trunkOrder{})
	select {
	case f := <-first:
		if !bytes.HasPrefix(f.data, []byte(PathPlan)) {
			t.Errorf("the replica got %q", f.data)
		}
	default:
		t.Errorf("no call came: %v", err)
	}
}

// The agent's pings wait behind the call, so only the replica can show that the link works.
func TestALargeCallCrossesANarrowLink(t *testing.T) {
	t.Parallel()
	for name, wrap := range map[string]func(http.Handler) http.Handler{"trunk": ServeTrunks, "http2": func(h http.Handler) http.Handler { return h }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const rate = 128 << 10
			r, addr := newTrunkRig(t, pki.AgentName("p01", 1), wrap)
			r.firewall = newFirewall(t, addr, 0)
			r.rate.Store(rate)
			noise := make([]byte, 6*rate)
			_, _ = rand.Read(noise) // it never fails
			if _, err := r.ask(t.Context(), trunkOrder{Text: hex.EncodeToString(noise)}); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestCallsGoOneByOneWhereNoTrunkIsTaken(t *testing.T) {
	for name, c := range map[string]struct {
		caller pki.Name
		wrap   func(http.Handler) http.Handler
	}{
		"a replica of release 5":   {pki.AgentName("p01", 1), func(h http.Handler) http.Handler { return h }},
		"a caller that's no agent": {pki.NodeName("p01/l01/n1"), ServeTrunks},
	} {
		r, addr := newTrunkRig(t, c.caller, c.wrap)
		for range 2 {
			if got, err := Call[string](t.Context(), r.client, addr, PathPlan, trunkOrder{Text: "a", Repeat: 2}); got != "aa" {
				t.Errorf("%s: %q, %v", name, got, err)
			}
		}
		if r.single.Load() != 2 {
			t.Errorf("%s: %d calls came one by one", name, r.single.Load())
		}
	}
}

func TestAFrameThatIsCutShortOrTooLargeIsAnError(t *testing.T) {
	whole := trunkFrame{plainCall, 7, make([]byte, 3*maxPiece)}.encode()
	for _, data := range [][]byte{whole[:4], whole[:len(whole)-1], []byte("c\x00\x00\x00\x01\xff\xff\xff\xff")} {
		if _, err := readTrunkFrame(bufio.NewReader(bytes.NewReader(data)), func() {}); err == nil {
			t.Errorf("%d bytes were taken for a frame", len(data))
		}
	}
}

// BenchmarkLinkCall gives the cost of a small call at both ends together.
func BenchmarkLinkCall(b *testing.B) {
	for name, wrap := range map[string]func(http.Handler) http.Handler{"trunk": ServeTrunks, "http2": func(h http.Handler) http.Handler { return h }} {
		b.Run(name, func(b *testing.B) {
			r, addr := newTrunkRig(b, pki.AgentName("p01", 1), wrap)
			b.ReportAllocs()
			for b.Loop() {
				if _, err := Call[string](b.Context(), r.client, addr, PathPlan, trunkOrder{Text: "a", Repeat: 300}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
