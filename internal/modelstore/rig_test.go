package modelstore

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

const (
	patience = time.Minute
	// chunkSize is the length of every chunk in most tests, so that they can count them.
	chunkSize = 256 << 10
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !ok(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", what)
		}
	}
}

func writeFiles(t testing.TB, files map[string][]byte) string {
	dir := t.TempDir()
	for name, data := range files {
		must(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
		must(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
	return dir
}

// rig is a cluster with one model to move: weights.bin, in the given number of chunks, after a few small files.
type rig struct {
	t         testing.TB
	authority *pki.Authority
	files     map[string][]byte
	upload    *Upload
	cuts      cuts
	model     plan.Model
	// kind has what all sources have in common.
	kind Source
}

func newRig(t testing.TB, chunks int) *rig {
	weights := make([]byte, chunks*chunkSize-100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(weights)
	r := &rig{kind: Source{Expected: true}, t: t, files: map[string][]byte{"weights.bin": weights, "model.json": []byte("{}"), "a b/é.txt": []byte("x"), "a b/empty": {}}}
	var err error
	r.authority, err = pki.NewAuthority()
	must(t, err)
	r.cuts = cuts{chunkSize, chunkSize}
	r.setWeights(weights)
	return r
}

// setWeights makes the rig's model another one.
func (r *rig) setWeights(weights []byte) {
	var err error
	r.files["weights.bin"] = weights
	r.upload, err = scan(writeFiles(r.t, r.files), r.cuts)
	must(r.t, err)
	r.model = r.upload.Model
}

// machine is a store behind a TLS port.
type machine struct {
	*Store
	r        *rig
	addr     string
	identity *pki.Identity
	client   *http.Client
	limits   []Limit
	// fault, if set, answers in place of the store.
	fault atomic.Pointer[fault]
	// sent counts the bytes of its streams, and asked its requests.
	sent, asked atomic.Int64

	have    atomic.Int64
	trouble atomic.Pointer[error]
}

type fault func(w http.ResponseWriter, r *http.Request, store http.Handler)

func (r *rig) machine(role pki.Role) *machine {
	m, dir := &machine{r: r}, r.t.TempDir()
	must(r.t, r.authority.Issue(dir, pki.Name{Role: role, ID: "p01/site/1"}))
	var err error
	m.identity, err = pki.Load(dir)
	must(r.t, err)
	m.dial(nil)
	m.open(filepath.Join(dir, "models"))
	return m
}

func (m *machine) dial(proxy *url.URL) {
	m.client = rpc.NewFarClient(m.identity.ClientTLS(pki.HQ, pki.Site), proxy)
	m.r.t.Cleanup(m.client.CloseIdleConnections)
}

func listen(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	return listener
}

// open starts the machine's store on a new port, as after a restart.
func (m *machine) open(dir string) {
	t := m.r.t
	s, err := Open(dir)
	must(t, err)
	// A busy test machine must not make a source look slow or silent. The tests of those shorten the times again.
	s.times.stall, s.times.dead, s.times.window, s.times.beat = patience, patience, patience, 20*time.Millisecond
	s.cuts, s.times.grace, s.times.strain = m.r.cuts, 0, patience
	listener, handler := listen(t), s.Handler(func(*http.Request, plan.Digest) []Limit { return m.limits })
	m.Store, m.addr = s, listener.Addr().String()
	counted := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		tapped(func(_ int, data []byte) []byte {
			m.sent.Add(int64(len(data)))
			return data
		})(w, r, handler)
	})
	var wg sync.WaitGroup
	wg.Go(func() {
		_ = rpc.Serve(t.Context(), listener, m.identity.ServerTLS(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			m.asked.Add(1)
			if f := m.fault.Load(); f != nil {
				(*f)(w, r, counted)
			} else {
				counted(w, r)
			}
		}))
	})
	t.Cleanup(wg.Wait)
}

// holder returns a machine to which the model has been published.
func (r *rig) holder(role pki.Role) *machine {
	m := r.machine(role)
	m.publish()
	return m
}

func (m *machine) publish() {
	body := m.r.upload.Open()
	defer body.Close()
	model, err := m.Receive(m.r.t.Context(), body)
	if err != nil || model != m.r.model {
		m.r.t.Fatalf("received %v, %v; want %v", model, err, m.r.model)
	}
}

func (m *machine) inject(f fault) *machine {
	m.fault.Store(&f)
	return m
}

func (m *machine) heal() { m.fault.Store(nil) }

// tapped passes each write of a stream through change, with the number of bytes before it.
func tapped(change func(at int, data []byte) []byte) fault {
	return func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		if strings.HasSuffix(r.URL.Path, "/chunks") {
			w = &tap{ResponseWriter: w, change: change}
		}
		store.ServeHTTP(w, r)
	}
}

type tap struct {
	http.ResponseWriter
	at     int
	change func(int, []byte) []byte
}

func (t *tap) Unwrap() http.ResponseWriter { return t.ResponseWriter }

func (t *tap) Write(data []byte) (int, error) {
	changed := t.change(t.at, data)
	t.at += len(data)
	n, err := t.ResponseWriter.Write(changed)
	if len(changed) < len(data) {
		_ = http.NewResponseController(t.ResponseWriter).Flush()
		panic(http.ErrAbortHandler)
	}
	return n, err
}

// stallAfter makes the machine's streams stop after about so many chunks, until release is called.
func (m *machine) stallAfter(chunks int) (release func()) {
	ctx, release := context.WithCancel(m.r.t.Context())
	m.inject(tapped(func(at int, data []byte) []byte {
		if at >= (chunks-1)*chunkSize+chunkSize/2 {
			<-ctx.Done()
		}
		return data
	}))
	return release
}

func (m *machine) awaitChunks(n int) {
	m.r.t.Helper()
	eventually(m.r.t, "chunks have arrived", func() bool { return m.have.Load() >= int64(n*chunkSize) })
}

func (m *machine) awaitTrouble(text string) {
	m.r.t.Helper()
	eventually(m.r.t, "the trouble is "+text, func() bool {
		err := m.trouble.Load()
		return err != nil && *err != nil && strings.Contains((*err).Error(), text)
	})
}

func (m *machine) sources(from ...*machine) (sources []Source) {
	for _, other := range from {
		sources = append(sources, Source{Addr: other.addr, Client: m.client, Expected: m.r.kind.Expected, Far: m.r.kind.Far})
	}
	return sources
}

// fetching is a Fetch in the background.
type fetching struct {
	m      *machine
	cancel context.CancelFunc
	wait   func() error
}

func (m *machine) fetch(from ...*machine) fetching {
	sources := m.sources(from...)
	return m.fetchFrom(func() []Source { return sources })
}

func (m *machine) fetchFrom(sources func() []Source) fetching {
	ctx, cancel := context.WithTimeout(m.r.t.Context(), 2*patience)
	done, s := make(chan error, 1), m.Store
	go func() {
		done <- s.Fetch(ctx, m.r.model, FetchOptions{Sources: sources, Progress: func(have int64, trouble error) {
			m.have.Store(have)
			m.trouble.Store(&trouble)
		}})
	}()
	f := fetching{m, cancel, sync.OnceValue(func() error { return <-done })}
	m.r.t.Cleanup(func() {
		cancel()
		_ = f.wait()
	})
	return f
}

func (f fetching) fails(want error) {
	f.m.r.t.Helper()
	if err := f.wait(); !errors.Is(err, want) || f.m.Has(f.m.r.model.Digest) {
		f.m.r.t.Fatalf("Fetch gave %v, want %v and no model", err, want)
	}
}

func (f fetching) succeeds() {
	f.m.r.t.Helper()
	must(f.m.r.t, f.wait())
	f.m.hasModel()
}

// hasModel compares the folder with what was published, without the store's help.
func (m *machine) hasModel() {
	t := m.r.t
	t.Helper()
	folder, count := os.DirFS(m.Dir(m.r.model.Digest)), 0
	must(t, fs.WalkDir(folder, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		count++
		got, err := fs.ReadFile(folder, name)
		if want, ok := m.r.files[name]; !ok || !entry.Type().IsRegular() || !bytes.Equal(got, want) {
			t.Errorf("%s is not as published", name)
		}
		return err
	}))
	if count != len(m.r.files) || !m.Has(m.r.model.Digest) {
		t.Errorf("%d files of %d; Has is %v", count, len(m.r.files), m.Has(m.r.model.Digest))
	}
}

// sentAbout checks that the machine's streams carried so many chunks, give or take the frames and the small files.
func (m *machine) sentAbout(chunks int) {
	m.r.t.Helper()
	if off := m.sent.Load() - int64(chunks*chunkSize); max(off, -off) > chunkSize/8 {
		m.r.t.Errorf("sent %.2f chunks, want %d", float64(m.sent.Load())/chunkSize, chunks)
	}
}

func (m *machine) weights() string { return filepath.Join(m.Dir(m.r.model.Digest), "weights.bin") }

func (m *machine) flipBit(chunk int) {
	data, err := os.ReadFile(m.weights())
	must(m.r.t, err)
	data[chunk*chunkSize+7] ^= 1
	must(m.r.t, os.WriteFile(m.weights(), data, 0o600))
}
