package hq

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/config"
	"kestrel/internal/modelstore"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

const testFleet = `
plants:
  - {id: p01, lines: [{id: l01, nodes: 2}]}
  - {id: p02, lines: [{id: l01, nodes: 2}]}
`

// cluster is three real replicas in this process. Each has a port that the test can freeze in front of it.
type cluster struct {
	*testing.T
	dir    string
	addrs  []string
	fronts []*front
	stops  []func()
	// servers has the replicas by number, as they were last started.
	servers [6]*server
	// mayEndWith is an error with which a replica may end by itself.
	mayEndWith error
	token      string
	admin      *hqclient.Client
	// stricter makes the replicas refuse every model, as a later release may some.
	stricter atomic.Bool
}

func (c *cluster) checkModel(files *modelstore.Upload) (api.ModelNeeds, error) {
	if c.stricter.Load() {
		return api.ModelNeeds{}, errors.New("it fails a new check")
	}
	return needWeights(files)
}

func newCluster(t *testing.T) *cluster {
	t.Parallel()
	c := &cluster{T: t, dir: t.TempDir(), stops: make([]func(), 3)}
	for range 3 {
		f := newFront(t)
		c.fronts, c.addrs = append(c.fronts, f), append(c.addrs, f.listener.Addr().String())
	}
	c.token = must(Init(c.dir, c.addrs))
	c.admin = c.client(c.token)
	for n := 1; n <= 3; n++ {
		must(0, MarkNew(c.data(n)))
	}
	t.Cleanup(func() { c.stop(1, 2, 3) })
	c.start(1, 2, 3)
	c.leader()
	return c
}

// newFleet returns a cluster with v1 good on the test fleet, and v2 published.
func newFleet(t *testing.T) *cluster {
	c := newCluster(t)
	c.publish("v1")
	must(c.admin.ApplyFleet(t.Context(), api.FleetRequest{File: api.File{Name: "fleet.yaml", Text: testFleet}, Initial: "v1"}))
	c.publish("v2")
	return c
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (c *cluster) data(n int) string { return filepath.Join(c.dir, fmt.Sprintf("data%d", n)) }

func (c *cluster) start(numbers ...int) {
	for _, n := range numbers {
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		c.fronts[n-1].pointAt(listener.Addr().String())
		cfg := config.Machine{Name: pki.ReplicaName(n).ID, Identity: filepath.Join(c.dir, fmt.Sprintf("hq%d", n)), Data: c.data(n), Replicas: c.addrs}
		cfg.SignOn = &config.SignOn{} // tests seal their own sessions, so no provider is called
		ctx, cancel := context.WithCancel(context.Background())
		done := make(chan error, 1)
		s := must(open(cfg))
		c.servers[n] = s
		go func() { done <- s.serve(ctx, cfg, c.checkModel, listener) }()
		c.stops[n-1] = sync.OnceFunc(func() {
			c.fronts[n-1].pointAt("")
			cancel()
			if err := <-done; err != nil && !errors.Is(err, c.mayEndWith) {
				c.Errorf("hq/%d: %v", n, err)
			}
		})
	}
}

// needWeights stands in for the runtimes' check of a model.
func needWeights(files *modelstore.Upload) (api.ModelNeeds, error) {
	_, err := os.Stat(filepath.Join(files.Dir(), "weights.bin"))
	return api.ModelNeeds{Runner: "onnx/cpu"}, err
}

func (c *cluster) stop(numbers ...int) {
	for _, n := range numbers {
		c.stops[n-1]()
	}
}

func (c *cluster) wipe(numbers ...int) {
	c.stop(numbers...)
	for _, n := range numbers {
		if err := os.RemoveAll(c.data(n)); err != nil {
			c.Fatal(err)
		}
	}
}

// client returns a client of the given replicas, or of all.
func (c *cluster) client(token string, numbers ...int) *hqclient.Client {
	addrs := c.addrs
	if len(numbers) > 0 {
		addrs = nil
		for _, n := range numbers {
			addrs = append(addrs, c.addrs[n-1])
		}
	}
	client := must(hqclient.NewClient(config.Operator{Replicas: addrs, CA: filepath.Join(c.dir, pki.CAFile), Token: token}))
	c.Cleanup(client.Close)
	return client
}

func (c *cluster) await(what string, holds func() bool) {
	c.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("gave up waiting for %s", what)
		}
	}
}

// leader waits until every replica takes part, and returns the leader and then the others.
func (c *cluster) leader() (leader, a, b int) {
	c.Helper()
	c.await("a leader that all follow", func() bool {
		views := c.admin.Replicas(c.Context())
		leader = views[0].Leader
		return leader != 0 && views[1].Leader == leader && views[2].Leader == leader
	})
	return leader, leader%3 + 1, (leader+1)%3 + 1
}

// model returns a model of a few chunks, whose bytes follow from the seed.
func (c *cluster) model(seed string) *modelstore.Upload {
	var key [32]byte
	copy(key[:], seed)
	weights := make([]byte, 3<<19)
	must(rand.NewChaCha8(key).Read(weights))
	dir := c.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, "weights.bin"), weights, 0o600))
	return must(modelstore.Scan(dir))
}

func (c *cluster) publish(v plan.Version) {
	must(c.admin.PublishAs(c.Context(), v, c.model(string(v)), api.PublishRequest{}, nil))
}

func (c *cluster) startRollout() {
	text := "version: v2\nwaves: [{on: [p01]}, {on: ['*']}]\n"
	must(c.admin.Start(c.Context(), api.File{Name: "rollout.yaml", Text: text}, api.Options{}))
}

// hasOnDisk reports whether the replica's disk has a sound copy of the model.
func (c *cluster) hasOnDisk(n int, model plan.Model) bool {
	matches := must(filepath.Glob(filepath.Join(c.data(n), "models", model.Digest.String(), "*", "weights.bin")))
	if len(matches) != 1 {
		return false
	}
	found, err := modelstore.Scan(filepath.Dir(matches[0]))
	return err == nil && found.Model.Digest == model.Digest
}

func (c *cluster) history() []string {
	var lines []string
	for _, e := range must(c.admin.History(c.Context(), api.HistoryQuery{})) {
		lines = append(lines, e.Summary)
	}
	return lines
}

// raw makes one plain HTTP call to a replica as the admin.
func (c *cluster) raw(n int, method, path, id string, body io.Reader) (status int, text string) {
	c.Helper()
	client := rpc.NewBulkClient(must(pki.OperatorTLS(filepath.Join(c.dir, pki.CAFile), pki.HQ)), nil)
	defer client.CloseIdleConnections()
	req := must(http.NewRequestWithContext(c.Context(), method, "https://"+c.addrs[n-1]+path, body))
	req.Header.Set("Authorization", "Bearer "+c.token)
	req.Header.Set(api.HeaderRequestID, id)
	resp, err := client.Do(req)
	if err != nil {
		c.Fatal(err)
	}
	defer resp.Body.Close()
	text = string(must(io.ReadAll(resp.Body)))
	if !json.Valid([]byte(text)) {
		c.Errorf("%s %s gave %q, which is not JSON", method, path, text)
	}
	return resp.StatusCode, text
}

func (c *cluster) wantRefusal(err error, status int, words string) {
	c.Helper()
	if refusal, ok := errors.AsType[*rpc.Error](err); !ok || refusal.Status != status || !strings.Contains(refusal.Message, words) {
		c.Errorf("got %#v, want a refusal with status %d and the words %q", err, status, words)
	}
}

// front relays a replica's port. It outlives restarts, so no other test can take the address meanwhile.
type front struct {
	listener net.Listener
	mu       sync.Mutex
	changed  sync.Cond
	target   string
	frozen   bool
	// firewalls counts the times that the open connections were forgotten.
	firewalls atomic.Int32
}

func newFront(t *testing.T) *front {
	f := &front{listener: must(net.Listen("tcp", "127.0.0.1:0"))}
	f.changed.L = &f.mu
	t.Cleanup(func() {
		f.freeze(false)
		_ = f.listener.Close()
	})
	go func() {
		for {
			conn, err := f.listener.Accept()
			if err != nil {
				return
			}
			go f.relay(conn)
		}
	}()
	return f
}

func (f *front) pointAt(target string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.target = target
}

// freeze holds back every byte of the connections to the replica, without closing any.
func (f *front) freeze(frozen bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.frozen = frozen
	f.changed.Broadcast()
}

func (f *front) awaitThaw() (target string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for f.frozen {
		f.changed.Wait()
	}
	return f.target
}

func (f *front) relay(outer net.Conn) {
	defer outer.Close()
	target := f.awaitThaw()
	if target == "" {
		return
	}
	inner, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	opened := f.firewalls.Load()
	pump := func(to, from net.Conn) {
		defer to.Close()
		for buf := make([]byte, 32<<10); ; {
			n, err := from.Read(buf)
			f.awaitThaw()
			if f.firewalls.Load() != opened {
				n = 0
			}
			if _, failed := to.Write(buf[:n]); err != nil || failed != nil {
				return
			}
		}
	}
	go pump(inner, outer)
	pump(outer, inner)
}

func jsonBody(v any) io.Reader { return bytes.NewReader(must(json.Marshal(v))) }
