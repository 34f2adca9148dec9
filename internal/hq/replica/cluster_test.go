package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrel/internal/pki"
	"kestrel/internal/rpc"
)

// patience bounds every wait for something that must happen.
const patience = 60 * time.Second

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

// list is a machine that appends each entry once, and answers with its place.
type list struct {
	mu    sync.Mutex
	items []string
	// encoding lets a test hold snapshots up.
	encoding sync.Mutex
}

func (l *list) Apply(entry []byte) any {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.Contains(l.items, string(entry)) {
		l.items = append(l.items, string(entry))
	}
	return slices.Index(l.items, string(entry))
}

func (l *list) Snapshot() func() ([]byte, error) {
	items := l.read()
	return func() ([]byte, error) {
		l.encoding.Lock()
		defer l.encoding.Unlock()
		return json.Marshal(items)
	}
}

func (l *list) Restore(snapshot []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.items = nil
	return json.Unmarshal(snapshot, &l.items)
}

func (l *list) read() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.items)
}

// process is one life of a replica.
type process struct {
	*Replica
	list *list
	addr string
	kill func()
}

// cluster runs replicas in this process, on real TLS sockets and files. Replicas count from 1.
type cluster struct {
	testing.TB
	*network
	dir       string
	addrs     []string
	authority *pki.Authority
	tune      func(*Replica)

	mu    sync.Mutex
	procs map[int]*process
}

// newCluster starts nothing.
func newCluster(t testing.TB, size int) *cluster {
	c := &cluster{TB: t, dir: t.TempDir(), procs: map[int]*process{}, tune: func(r *Replica) { r.tuning.snapshotEntries = 16 }}
	var err error
	c.authority, err = pki.NewAuthority()
	c.must(err)
	for n := 1; n <= size; n++ {
		c.addrs = append(c.addrs, fmt.Sprintf("hq%d.invalid:443", n))
	}
	c.network = newNetwork(t, c.addrs)
	t.Cleanup(func() { c.stop(c.all()...) })
	return c
}

func startCluster(t testing.TB, size int) *cluster {
	c := newCluster(t, size)
	c.start(c.all()...)
	c.settle()
	return c
}

func (c *cluster) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *cluster) all() []int { return absent(len(c.addrs), nil) }

func (c *cluster) others(but ...int) []int {
	return slices.DeleteFunc(c.all(), func(n int) bool { return slices.Contains(but, n) })
}

// at returns nil for a replica that is down.
func (c *cluster) at(n int) *process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.procs[n]
}

func (c *cluster) identity(name pki.Name) *pki.Identity {
	dir := filepath.Join(c.dir, "identity", name.ID)
	if _, err := os.Stat(dir); err != nil {
		c.must(c.authority.Issue(dir, name))
	}
	id, err := pki.Load(dir)
	c.must(err)
	return id
}

func (c *cluster) file(n int) string { return filepath.Join(c.dir, fmt.Sprint(n), "log.db") }

func (c *cluster) options(n int) Options {
	return Options{
		Dir: filepath.Dir(c.file(n)), Identity: c.identity(pki.ReplicaName(n)), Replicas: c.addrs, Proxy: c.proxies[n], Machine: &list{},
	}
}

func (c *cluster) start(numbers ...int) {
	for _, n := range numbers {
		c.startWith(c.options(n))
	}
}

func (c *cluster) startWith(o Options) {
	r, err := Open(o)
	c.must(err)
	c.tune(r)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.must(err)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := r.Run(ctx); err != nil {
			c.Errorf("hq/%d: %v", r.self, err)
		}
	})
	running.Go(func() { _ = rpc.Serve(ctx, listener, o.Identity.ServerTLS(), r.Handler()) })
	p := &process{r, o.Machine.(*list), listener.Addr().String(), func() { cancel(); running.Wait() }}
	c.route(r.self, p.addr)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.procs[r.self] = p
}

// stop is a crash: whatever is not yet synced is lost.
func (c *cluster) stop(numbers ...int) {
	for _, n := range numbers {
		if p := c.at(n); p != nil {
			c.mu.Lock()
			delete(c.procs, n)
			c.mu.Unlock()
			c.route(n, "")
			p.kill()
		}
	}
}

// copyDisk returns a stopped replica's disk, which is nil if empty.
func (c *cluster) copyDisk(n int) []byte {
	data, err := os.ReadFile(c.file(n))
	if !errors.Is(err, fs.ErrNotExist) {
		c.must(err)
	}
	return data
}

func (c *cluster) setDisk(n int, data []byte) {
	c.must(os.RemoveAll(c.file(n)))
	if data != nil {
		c.must(os.MkdirAll(filepath.Dir(c.file(n)), 0o700))
		c.must(os.WriteFile(c.file(n), data, 0o600))
	}
}

// stallDisk blocks a running replica's writes, by taking bbolt's one write transaction.
func (c *cluster) stallDisk(n int) (resume func()) {
	tx, err := c.at(n).disk.db.Begin(true)
	c.must(err)
	resume = sync.OnceFunc(func() { _ = tx.Rollback() })
	c.Cleanup(resume)
	return resume
}

func (c *cluster) await(what string, done func() bool) {
	c.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, n := range c.all() {
				if p := c.at(n); p != nil {
					c.Logf("%+v", p.Status())
				}
			}
			c.Fatalf("gave up waiting for %s", what)
		}
	}
}

// settle waits until all replicas that are up follow one leader, and returns it.
func (c *cluster) settle() (leader int) {
	c.Helper()
	c.await("one leader", func() bool {
		seen := map[int]bool{}
		for _, n := range c.all() {
			if p := c.at(n); p != nil {
				leader = p.Status().Leader
				seen[leader] = true
			}
		}
		return len(seen) == 1 && c.at(leader) != nil
	})
	return leader
}

func (c *cluster) within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), d)
	c.Cleanup(cancel)
	return ctx
}

func (c *cluster) write(n int, items ...string) {
	c.Helper()
	for _, item := range items {
		_, err := c.at(n).Propose(c.within(patience), []byte(item))
		c.must(err)
	}
}

func (c *cluster) read(n int) []string {
	c.Helper()
	c.must(c.at(n).Barrier(c.within(patience)))
	return c.at(n).list.read()
}

// expect checks every replica that is up.
func (c *cluster) expect(want ...string) {
	c.Helper()
	for _, n := range c.all() {
		if c.at(n) == nil {
			continue
		}
		if got := c.read(n); !slices.Equal(got, want) {
			c.Fatalf("hq/%d holds %q, want %q", n, got, want)
		}
	}
}

func numbered(prefix string, count int) []string {
	items := make([]string, count)
	for i := range items {
		items[i] = fmt.Sprint(prefix, i)
	}
	return items
}
