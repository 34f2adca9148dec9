package web

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plant/part"
	"kestrel/internal/rpc"
	"kestrel/internal/ui"
)

// freezer is a listener whose connections stay open and send nothing once it is frozen.
type freezer struct {
	net.Listener
	frozen atomic.Bool
}

func (f *freezer) Accept() (net.Conn, error) {
	conn, err := f.Listener.Accept()
	return frozenConn{conn, f}, err
}

type frozenConn struct {
	net.Conn
	*freezer
}

func (c frozenConn) Close() error { return c.Conn.Close() }

func (c frozenConn) Write(p []byte) (int, error) {
	if c.frozen.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestATraceGoesOnWithoutAnAgentThatFreezes(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ca, err := pki.NewAuthority()
	check(err)
	var ids [2]*pki.Identity
	for i := range ids {
		dir := filepath.Join(t.TempDir(), "id")
		check(ca.Issue(dir, pki.AgentName("p01", i+1)))
		ids[i], err = pki.Load(dir)
		check(err)
	}
	other := &freezer{}
	other.Listener, err = net.Listen("tcp", "127.0.0.1:0")
	check(err)
	var serving sync.WaitGroup
	defer serving.Wait()
	ctx, cancel := context.WithTimeoutCause(t.Context(), time.Minute, errors.New("the trace waits for the frozen agent"))
	defer cancel()
	serving.Go(func() {
		_ = rpc.Serve(ctx, other, ids[1].ServerTLS(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_ = errors.Join(part.TraceWriter{W: w}.Begin(part.Account{Witnessed: true}), http.NewResponseController(w).Flush())
			<-r.Context().Done()
		}))
	})
	p := &pages{Agent{Identity: ids[0], Others: []string{other.Addr().String()}}, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		out := part.TraceWriter{W: w}
		_ = errors.Join(out.Begin(part.Account{Gaps: []part.Gap{{Cause: part.Lost}}}), out.End(nil))
	})}
	visit := &ui.Visit{Request: httptest.NewRequestWithContext(ctx, http.MethodGet, "/trace?version=v2", nil)}
	check(p.read(visit, func(_ part.Query, trace *part.Trace) error {
		if len(trace.Gaps) != 0 {
			t.Errorf("with both agents the gaps are %v", trace.Gaps)
		}
		other.frozen.Store(true)
		err := trace.Each(func(fleet.NodeID, *part.Record) error { return nil })
		if len(trace.Gaps) != 1 {
			t.Errorf("the frozen agent still vouches for the gap: %v", trace.Gaps)
		}
		return errors.Join(err, context.Cause(ctx))
	}))
}
