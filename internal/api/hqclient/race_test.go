package hqclient

import (
	"errors"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/pki"
	"kestrel/internal/rpc"
)

// outage is a listener whose connections fall silent, without closing, at each power cut.
type outage struct {
	net.Listener
	cuts atomic.Int32
}

func (o *outage) Accept() (net.Conn, error) {
	conn, err := o.Listener.Accept()
	return mortal{conn, o, o.cuts.Load()}, err
}

type mortal struct {
	net.Conn
	outage *outage
	born   int32
}

func (m mortal) Write(p []byte) (int, error) {
	if m.outage.cuts.Load() != m.born {
		return len(p), nil
	}
	return m.Conn.Write(p)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// changeAcrossPowerCut loses power on the first request. afterwards answers those that repeat its id.
func changeAcrossPowerCut(t *testing.T, afterwards func(http.ResponseWriter)) (api.Result, error) {
	t.Parallel()
	dir := t.TempDir()
	must(0, must(pki.NewAuthority()).Issue(dir, must(pki.ParseName("hq/1"))))
	listener := &outage{Listener: must(net.Listen("tcp", "127.0.0.1:0"))}
	var first atomic.Value
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() {
		_ = rpc.Serve(t.Context(), listener, must(pki.Load(dir)).ServerTLS(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if id := r.Header.Get(api.HeaderRequestID); first.CompareAndSwap(nil, id) {
				listener.cuts.Add(1)
			} else if id == first.Load() {
				afterwards(w)
			}
		}))
	})
	client := must(NewClient(config.Operator{Replicas: []string{listener.Addr().String()}, CA: filepath.Join(dir, pki.CAFile)}))
	defer client.Close()
	return client.Steer(t.Context(), Pause, "v2", api.Options{})
}

func TestAChangeIsSentAgainWhenItsConnectionFallsSilent(t *testing.T) {
	result, err := changeAcrossPowerCut(t, func(w http.ResponseWriter) { rpc.WriteJSON(w, http.StatusOK, api.Result{Changed: true}) })
	if err != nil || !result.Changed {
		t.Errorf("got %+v, %v", result, err)
	}
}

func TestAnExcuseForTheSecondCopyLeavesTheOutcomeUnknown(t *testing.T) {
	_, err := changeAcrossPowerCut(t, func(w http.ResponseWriter) {
		rpc.WriteError(w, rpc.Errorf(http.StatusServiceUnavailable, "no leader"))
	})
	if !errors.Is(err, ErrOutcomeUnknown) {
		t.Errorf("got %v", err)
	}
}

func TestAnEmptyReplicasRefusalWaitsForOneThatKnowsTheToken(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(0, must(pki.NewAuthority()).Issue(dir, must(pki.ParseName("hq/1"))))
	var servers sync.WaitGroup
	t.Cleanup(servers.Wait)
	stale := func(answer func(http.ResponseWriter)) (addr string) {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		servers.Go(func() {
			_ = rpc.Serve(t.Context(), listener, must(pki.Load(dir)).ServerTLS(), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set(api.HeaderStale, "true")
				answer(w)
			}))
		})
		return listener.Addr().String()
	}
	empty := stale(func(w http.ResponseWriter) { rpc.WriteError(w, rpc.Errorf(http.StatusUnauthorized, "unknown token")) })
	slow := stale(func(w http.ResponseWriter) {
		time.Sleep(2 * staleGrace)
		rpc.WriteJSON(w, http.StatusOK, api.Replica{Number: 2})
	})
	client := must(NewClient(config.Operator{Replicas: []string{empty, slow}, CA: filepath.Join(dir, pki.CAFile)}))
	defer client.Close()
	if a := client.race(t.Context(), request{method: http.MethodGet, path: pathReplica}); a.err != nil {
		t.Error(a.err)
	}
}
