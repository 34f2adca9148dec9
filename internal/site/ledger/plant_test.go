package ledger

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/node/journal"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

const (
	rollout  plan.Epoch = 5
	patience            = time.Minute
)

var shift = time.Date(2026, 3, 2, 6, 0, 0, 0, time.UTC)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// machine is an agent or node with a real TLS port, which outlives its restarts.
type machine struct {
	name   pki.Name
	id     *pki.Identity
	dir    string
	addr   string
	serves atomic.Pointer[http.Handler]
	// frozen holds requests unanswered, deaf refuses those of agents, and mute fails those that it sends.
	frozen, deaf, mute atomic.Bool
	isolated           atomic.Bool
	stop               func()
	// ahead is the error of its wall clock, and free the room on its disk.
	ahead, free atomic.Int64
	// slowBy is how long a node's disk takes over a label's second copy.
	slowBy atomic.Int64

	ledger  *Ledger
	journal *journal.Journal
	// stuck is the version and epoch that one of a node's model names cannot leave until the node starts again, or nil.
	stuck *plan.Release
}

func (m *machine) now() time.Time { return time.Now().Add(time.Duration(m.ahead.Load())) }

func (m *machine) identity() string { return filepath.Join(filepath.Dir(m.dir), "id") }

func (m *machine) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	for m.frozen.Load() && r.Context().Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	if r.URL.Path == part.PathKeep {
		time.Sleep(time.Duration(m.slowBy.Load()))
	}
	h := m.serves.Load()
	if h == nil || r.Context().Err() != nil || m.deaf.Load() && pki.Peer(r.TLS).Role == pki.Site {
		panic(http.ErrAbortHandler)
	}
	(*h).ServeHTTP(w, r)
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func (m *machine) client() *http.Client {
	inner := rpc.NewClient(m.id.ClientTLS(pki.Site, pki.Node), nil).Transport
	return &http.Client{Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
		if m.mute.Load() || m.frozen.Load() {
			return nil, net.ErrClosed
		}
		return inner.RoundTrip(r)
	})}
}

// processClient returns a client that sends nothing after exit. A handler can outlive its machine's stop, as it cannot
// outlive a process, and would then ship the orderly last block of a node that is meant to have crashed.
func (m *machine) processClient() (client *http.Client, exit func()) {
	var exited atomic.Bool
	inner := m.client().Transport
	return &http.Client{Transport: roundTripper(func(r *http.Request) (*http.Response, error) {
		if exited.Load() {
			return nil, net.ErrClosed
		}
		return inner.RoundTrip(r)
	})}, func() { exited.Store(true) }
}

// plant is p01, whose candidate is v2. It has a line for every eight nodes.
type plant struct {
	// earlierTotals is what HQ answers to an agent that starts. It is nil for a new leader whose log lacks the number.
	earlierTotals *uint64
	testing.TB
	plan          *plan.Plan
	agents, nodes []*machine
	person        *http.Client
	beacon        health.Beacon
	// cutOff says that an agent which starts gets no answer from HQ.
	cutOff bool
	// spares is how many have taken the first node's name.
	spares atomic.Int32
	// beside, if set, adds to a machine that starts, and returns the background work for that.
	beside func(*machine, *http.Client, *http.ServeMux) (run func(context.Context))

	mu        sync.Mutex
	decisions []plan.Local
}

func newPlant(t testing.TB, agents, nodes int) *plant {
	p := &plant{TB: t}
	ca, root := must(pki.NewAuthority()), t.TempDir()
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	add := func(name pki.Name) *machine {
		dir := filepath.Join(root, name.ID)
		p.check(ca.Issue(filepath.Join(dir, "id"), name))
		listener := must(net.Listen("tcp", "127.0.0.1:0"))
		m := &machine{name: name, id: must(pki.Load(filepath.Join(dir, "id"))), dir: filepath.Join(dir, "data"), addr: listener.Addr().String(), stop: func() {}}
		m.free.Store(1 << 40)
		wg.Go(func() { _ = rpc.Serve(ctx, listener, m.id.ServerTLS(), m) })
		return m
	}
	v2 := plan.Release{Version: "v2", Since: rollout}
	for i := range agents {
		p.agents = append(p.agents, add(pki.AgentName("p01", i+1)))
	}
	p.plan = &plan.Plan{Plant: "p01", Epoch: rollout, Rollouts: []plan.Rollout{{Release: v2, Criteria: plan.DefaultCriteria()}}}
	p.plan.Models, p.plan.First = map[plan.Version]plan.Model{"v1": {}, "v2": {}}, []plan.Epoch{1, rollout}
	for i := range nodes {
		id := fleet.NodeID(fmt.Sprintf("p01/l%02d/n%d", i/8+1, i%8+1))
		if i%8 == 0 {
			p.plan.Lines = append(p.plan.Lines, plan.Line{
				Line: fleet.Line{ID: id.Line()}, Good: []plan.Release{{Version: "v1", Since: 1}}, Candidate: &plan.Candidate{Release: v2, Wave: 1},
			})
		}
		line := &p.plan.Lines[i/8]
		p.nodes, line.Nodes = append(p.nodes, add(pki.NodeName(id))), append(line.Nodes, fleet.Node{ID: id})
	}
	p.person = rpc.NewClient(must(pki.OperatorTLS(filepath.Join(root, "p01/site/1/id/ca.pem"), pki.Site)), nil)
	t.Cleanup(func() {
		for _, m := range slices.Concat(p.nodes, p.agents) {
			m.stop()
		}
		cancel()
		wg.Wait()
	})
	p.start(slices.Concat(p.agents, p.nodes)...)
	return p
}

func (p *plant) check(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

func (p *plant) start(machines ...*machine) {
	var agents []string
	for _, a := range p.agents {
		agents = append(agents, a.addr)
	}
	for _, m := range machines {
		var handler http.Handler
		var run func(context.Context) error
		client, exit := m.processClient()
		if m.name.Role == pki.Node {
			m.journal = must(journal.Open(journal.Options{Dir: m.dir, Identity: m.identity(), Node: fleet.NodeID(m.name.ID), Agents: agents, Client: client, Now: m.now, PlantNodes: p.plantNodesOf(m)}))
			m.stuck = nil
			m.journal.Serving()
			m.journal.SetPlan(p.plan)
			handler, run = m.journal.Handler(), m.journal.Run
		} else {
			m.ledger = must(Open(Options{
				Dir: m.dir, Self: m.name, Agents: agents, Client: client, NodeAddrs: p.nodeAddrs, Authorize: authorize, Decide: p.decide,
				Now: m.now, Withdrawn: func() []plan.Version { return nil }, Isolated: m.isolated.Load,
				Spares: func(map[fleet.NodeID]plan.Epoch) map[fleet.NodeID]int {
					return map[fleet.NodeID]int{"p01/l01/n1": int(p.spares.Load())}
				},
			}))
			m.ledger.SetPlan(p.plan)
			if !p.cutOff {
				m.ledger.Witnessed(nil, p.plan.Epoch)
				m.ledger.Told.HQAnswered(&health.Confirmation{Epoch: p.plan.Epoch, EarlierTotals: p.earlierTotals}, clock.Now())
			}
			m.ledger.free = func(string) int64 { return m.free.Load() }
			mux := http.NewServeMux()
			m.ledger.Mount(mux)
			handler, run = mux, m.ledger.Run
		}
		ctx, cancel := context.WithCancel(context.Background())
		var added sync.WaitGroup
		if p.beside != nil {
			mux := http.NewServeMux()
			mux.Handle("/", handler)
			work := p.beside(m, client, mux)
			added.Go(func() { work(ctx) })
			handler = mux
		}
		done := make(chan error)
		go func() { done <- run(ctx) }()
		m.serves.Store(&handler)
		m.stop = sync.OnceFunc(func() {
			m.serves.Store(nil)
			cancel()
			added.Wait()
			p.check(<-done)
			exit()
		})
	}
}

// copyDisk copies a machine's disk as it is at one moment.
func (p *plant) copyDisk(m *machine, to string) {
	turn := make(chan struct{}, 1)
	if m.ledger != nil { // a save in the middle of the copy would give a disk that no crash can
		turn = m.ledger.turn
	}
	turn <- struct{}{}
	err := os.CopyFS(to, os.DirFS(m.dir))
	for (p.beside != nil || m.ledger == nil) && errors.Is(err, os.ErrNotExist) { // that work, or a node, takes no turn, and has renamed or deleted a file
		err = errors.Join(os.RemoveAll(to), os.CopyFS(to, os.DirFS(m.dir)))
	}
	<-turn
	p.check(err)
}

// crash stops a machine, and leaves its disk and its neighbours as they were just before.
func (p *plant) crash(m *machine) {
	m.mute.Store(true)
	m.serves.Store(nil)
	p.copyDisk(m, m.dir+".crashed")
	p.wipe(m)
	p.check(os.Rename(m.dir+".crashed", m.dir))
}

func (p *plant) wipe(m *machine) {
	m.mute.Store(true)
	m.stop()
	m.mute.Store(false)
	p.check(os.RemoveAll(m.dir))
}

func (p *plant) setPlan(change func(next *plan.Plan)) {
	next := *p.plan
	next.Epoch, next.Lines = next.Epoch+1, slices.Clone(next.Lines)
	change(&next)
	p.plan = &next
	for _, m := range p.agents {
		m.ledger.SetPlan(p.plan)
	}
	for _, m := range p.nodes {
		if m.stuck == nil {
			m.journal.SetPlan(p.plan)
		}
	}
}

func (p *plant) nodeAddrs() map[fleet.NodeID]string {
	addrs := map[fleet.NodeID]string{}
	for _, m := range p.nodes {
		addrs[fleet.NodeID(m.name.ID)] = m.addr
	}
	return addrs
}

func (p *plant) plantNodesOf(m *machine) func() []string {
	addrs := p.nodeAddrs()
	delete(addrs, m.node())
	return func() []string { return slices.Collect(maps.Values(addrs)) }
}

// authorize takes a role's name for its token.
func authorize(r *http.Request, roles ...plan.Role) (string, error) {
	if token := pki.BearerToken(r.Header); slices.ContainsFunc(roles, plan.Role(token).Covers) {
		return token, nil
	}
	return "", rpc.Errorf(http.StatusForbidden, "wrong role")
}

func (p *plant) decide(l plan.Local, evidence string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if evidence == "" {
		p.Errorf("%v came without evidence", l)
	}
	p.decisions = append(p.decisions, l)
}

func (p *plant) decided(kind plan.LocalKind) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.ContainsFunc(p.decisions, func(l plan.Local) bool { return l.Kind == kind && l.Version == "v2" })
}

func (p *plant) await(what string, done func() bool) {
	p.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			p.Fatalf("timed out waiting for %s", what)
		}
	}
}

func id(n int) string { return fmt.Sprintf("A-%07d", n) }

// verdict is part n as v2 judged it in its rollout. Both versions reject every tenth part.
func verdict(n int) part.Record {
	return part.Record{
		ID: id(n), Time: shift.Add(time.Duration(n) * time.Millisecond), Epoch: rollout, Version: "v2", Reject: n%10 == 0,
		Other: "v1", OtherReject: n%10 == 0, Candidate: part.VerdictSide, Rollout: rollout, Wave: 1,
	}
}

// judge deals the parts from..to-1 to the nodes in turn.
func (p *plant) judge(from, to int, changes ...func(n int, r *part.Record)) {
	for n := from; n < to; n++ {
		r := verdict(n)
		for _, change := range changes {
			change(n, &r)
		}
		p.nodes[n%len(p.nodes)].journal.Record(r)
	}
}

// settle returns once the agents say that they have counted all that was judged.
func (p *plant) settle(agents ...*machine) {
	p.Helper()
	p.beacon++
	for _, a := range agents {
		for _, n := range p.nodes {
			n.journal.SetBeacon(a.name.Number()-1, p.beacon)
		}
	}
	for _, a := range agents {
		for _, n := range p.nodes {
			p.await("a fresh count", func() bool { return a.ledger.Counted(fleet.NodeID(n.name.ID)) == p.beacon })
		}
	}
}

// counts returns the agent's tallies with the labels as it has counted them itself, whoever's turn it is to tell them.
func (m *machine) counts() []health.Tally {
	if m.ledger.Tallies() == nil {
		return nil
	}
	return m.ledger.evidence.tallies(m.ledger.memory(m.ledger.plan.Load()), nil)
}

func total(a *machine) (sum health.Cell) {
	for _, t := range a.counts() {
		if t.Scope.Kind() != "line" {
			continue
		}
		cell := t.Counts.Total()
		sum.Judged, sum.Labelled, sum.Defective = sum.Judged+cell.Judged, sum.Labelled+cell.Labelled, sum.Defective+cell.Defective
	}
	return sum
}

// expect checks the agents' counts at the first moment at which they claim to be fresh.
func (p *plant) expect(judged, labelled, defective int64, agents ...*machine) {
	p.Helper()
	p.settle(agents...)
	for _, a := range agents {
		if got, want := total(a), (health.Cell{Judged: judged, Labelled: labelled, Defective: defective}); got != want {
			p.Fatalf("%s counts %+v, want %+v", a.name, got, want)
		}
	}
}

func (p *plant) post(a *machine, path string, role plan.Role, body []byte) *http.Response {
	req := must(http.NewRequest(http.MethodPost, "https://"+a.addr+path, bytes.NewReader(body)))
	req.Header.Set("Authorization", "Bearer "+string(role))
	return must(p.person.Do(req))
}

// truth labels the parts from..to-1. Every tenth is defective.
func truth(from, to int) (labels []part.Label) {
	for n := from; n < to; n++ {
		labels = append(labels, part.Label{Part: id(n), Line: "l01", Defective: n%10 == 0})
	}
	return labels
}

// label sends the labels until they are acknowledged.
func (p *plant) label(a *machine, labels []part.Label) (saved part.Saved) {
	p.Helper()
	p.await("labels to be saved", func() bool {
		var status int
		saved, status = p.tryLabels(a, labels)
		if status != http.StatusOK && status != http.StatusServiceUnavailable {
			p.Fatalf("the labels got %d", status)
		}
		return status == http.StatusOK
	})
	return saved
}

// tryLabels sends the labels once.
func (p *plant) tryLabels(a *machine, labels []part.Label) (saved part.Saved, status int) {
	resp := p.post(a, part.PathLabels, plan.Labels, must(json.Marshal(part.Batch{Labels: labels})))
	defer resp.Body.Close()
	p.check(json.NewDecoder(resp.Body).Decode(&saved))
	return saved, resp.StatusCode
}

func (p *plant) openTrace(q part.Query, agents ...*machine) (*part.Trace, error) {
	var addrs []string
	for _, a := range agents {
		addrs = append(addrs, a.addr)
	}
	return part.OpenTrace(p.Context(), q, addrs, func(_ context.Context, addr string) (io.ReadCloser, error) {
		resp := p.post(&machine{addr: addr}, part.PathTrace, plan.PlantOperator, must(json.Marshal(q)))
		if resp.StatusCode != http.StatusOK {
			defer resp.Body.Close()
			return nil, rpc.ReadError(resp)
		}
		return resp.Body, nil
	})
}

func (p *plant) trace(a *machine, q part.Query) (ids []string, gaps []part.Gap) {
	p.Helper()
	p.await("a trace", func() bool {
		began := time.Now()
		trace, err := p.openTrace(q, a)
		if refusal, ok := errors.AsType[*rpc.Error](err); ok && refusal.Status == http.StatusServiceUnavailable {
			return false
		}
		p.check(err)
		defer trace.Close()
		ids = nil
		p.check(trace.Each(func(_ fleet.NodeID, r *part.Record) error {
			ids = append(ids, r.ID)
			return nil
		}))
		gaps = trace.Gaps
		return time.Since(began) < flushTimeout || !slices.ContainsFunc(gaps, p.isOfSlowNode)
	})
	slices.Sort(ids)
	return ids, gaps
}

// isOfSlowNode reports whether the gap is that of a node which did not answer in time, although no test keeps it from that.
func (p *plant) isOfSlowNode(g part.Gap) bool {
	return g.Cause == part.Unreachable && slices.ContainsFunc(p.nodes, func(n *machine) bool {
		return n.node() == g.Node && n.serves.Load() != nil && !n.frozen.Load() && !n.deaf.Load() && !n.mute.Load()
	})
}
