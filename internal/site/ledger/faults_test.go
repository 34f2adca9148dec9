package ledger

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/rpc"
)

var (
	faultSeeds     = flag.Int("fault-seeds", 8, "how many seeds TestTracesAndLabelsUnderRandomFaults runs")
	firstFaultSeed = flag.Int("first-fault-seed", 1, "the first of them")
)

// shot is a part as its camera saw it.
type shot struct {
	id      string
	node    fleet.NodeID
	at      time.Time
	version plan.Version
	reject  bool
	// labelled says that an agent has acknowledged its label, and losses counts the disks lost since both agents had that.
	labelled bool
	losses   int
}

// ordeal is a plant under random faults, with the cameras' own record.
type ordeal struct {
	*plant
	rand    *rand.Rand
	version plan.Version
	shots   []*shot
	// wrongClocks are the machines whose clocks may be set: the nodes or the agents, since one of the two must be right.
	wrongClocks []*machine
	// checked and missing count the parts that traces should have had, and those of them that were in a gap instead.
	checked, missing int
	// lost, if set, is told of each lost disk. undated, if set, chooses the parts for which no clock may have been right.
	lost    func(*machine)
	undated func(*shot) bool
}

func TestTracesAndLabelsUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstFaultSeed; seed < *firstFaultSeed+*faultSeeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			o := &ordeal{plant: newPlant(t, 2, 4), rand: rand.New(rand.NewPCG(uint64(seed), 0)), version: "v2"}
			o.wrongClocks = [][]*machine{o.agents, o.nodes, o.nodes}[seed%3]
			for range 60 {
				o.produce()
				o.step()
			}
			o.heal()
			o.checkTraces()
			o.checkLabels()

			// Whatever has happened, it does not spoil the trace of a later version.
			o.ship()
			o.produce()
			if _, gaps := o.trace(o.agents[0], part.Query{Version: o.version}); len(gaps) > 0 {
				t.Errorf("%s came after all faults, and has the gaps %v", o.version, gaps)
			}
			t.Logf("%d of %d parts were in gaps", o.missing, o.checked)
		})
	}
}

func (o *ordeal) pick(machines []*machine) *machine { return machines[o.rand.IntN(len(machines))] }

func up(m *machine) bool { return m.serves.Load() != nil }

func (m *machine) node() fleet.NodeID { return fleet.NodeID(m.name.ID) }

func (o *ordeal) listed(m *machine) bool {
	_, ok := roster(o.plan)[m.node()]
	return ok || m.name.Role == pki.Site
}

func (o *ordeal) running(machines []*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return !up(m) || !o.listed(m) })
}

func (o *ordeal) produce() {
	for _, n := range o.running(o.nodes) {
		stuck := n.stuck != nil && o.rand.IntN(2) == 0
		for range o.rand.IntN(8) {
			s := &shot{id: id(len(o.shots)), node: n.node(), at: time.Now(), version: o.version, reject: o.rand.IntN(5) == 0}
			o.shots = append(o.shots, s)
			r := part.Record{ID: s.id, Time: n.now(), Epoch: o.plan.Epoch, Version: s.version, Reject: s.reject}
			if stuck {
				s.version, r.Version, r.Epoch, r.Model = n.stuck.Version, n.stuck.Version, n.stuck.Since, "shaft"
			}
			n.journal.Record(r)
		}
	}
	// Steps take milliseconds, so the nodes' own pace would ship next to nothing.
	for _, a := range o.running(o.agents) {
		if o.rand.IntN(2) == 0 {
			a.ledger.flush(o.Context(), part.Flush{}, func(fleet.NodeID) bool { return true })
		}
	}
}

func (o *ordeal) step() {
	m := o.pick(slices.Concat(o.agents, o.nodes))
	steps := []struct {
		name string
		do   func()
	}{
		{"stop", m.stop},
		{"kill", func() { o.kill(m) }},
		{"wipe", func() { o.lose(m) }},
		{"snapshot", func() { o.snapshot(m) }},
		{"rewind", func() { o.rewind(m) }},
		{"replace", func() { o.replace(m) }},
		{"retire or return", func() { o.retireOrReturn(m) }},
		{"set a clock", o.setClock},
		{"ship a version", o.ship},
		{"label", o.sendLabels},
		{"label", o.sendLabels},
		{"trace", o.checkTraces},
		{"heal", o.heal},
		{"start", func() { o.revive(m) }},
		{"start the nodes", func() { o.revive(o.nodes...) }},
		{"start an agent", func() { o.revive(o.pick(o.agents)) }},
	}
	step := steps[o.rand.IntN(len(steps))]
	o.Logf("%s: %s, %s", time.Now().Format("05.000"), step.name, m.name.ID)
	step.do()
}

func (o *ordeal) revive(machines ...*machine) {
	for _, m := range machines {
		if !up(m) && o.listed(m) {
			o.start(m)
		}
	}
}

func (o *ordeal) kill(m *machine) {
	if _, err := os.Stat(m.dir); up(m) && err == nil {
		o.crash(m)
	}
}

func (o *ordeal) lose(m *machine) {
	o.wipe(m)
	if o.lost != nil {
		o.lost(m)
	}
	for _, s := range o.shots {
		if s.labelled {
			s.losses++
		}
	}
}

func (o *ordeal) snapshot(m *machine) {
	if _, err := os.Stat(m.dir); err == nil {
		o.check(os.RemoveAll(m.dir + ".old"))
		o.copyDisk(m, m.dir+".old")
	}
}

func (o *ordeal) rewind(m *machine) {
	if _, err := os.Stat(m.dir + ".old"); err == nil {
		o.lose(m)
		o.check(os.CopyFS(m.dir, os.DirFS(m.dir+".old")))
	}
}

// replace puts a new machine in the place of the old one, whose key HQ revokes.
func (o *ordeal) replace(m *machine) {
	o.lose(m)
	o.check(errors.Join(os.RemoveAll(m.dir+".old"), os.RemoveAll(filepath.Join(m.identity(), "last-start.json"))))
	o.setPlan(func(next *plan.Plan) {
		if next.Replaced[m.node()] == 0 {
			next.Replaced = with(next.Replaced, m.node(), next.Epoch)
		}
	})
}

func with[K comparable, V any](m map[K]V, key K, value V) map[K]V {
	next := map[K]V{}
	maps.Copy(next, m)
	next[key] = value
	return next
}

func (p *plant) retire(n *machine) {
	p.setPlan(func(next *plan.Plan) {
		next.Lines[0].Nodes = slices.DeleteFunc(slices.Clone(next.Lines[0].Nodes), func(listed fleet.Node) bool { return listed.ID == n.node() })
		next.Former = with(next.Former, n.node(), next.Epoch)
	})
}

// retireInOrder removes a node from the roster, and switches it off once the agents have heard from it.
func (p *plant) retireInOrder(n *machine) {
	p.retire(n)
	for _, a := range p.agents {
		if up(a) {
			p.await("the node's last records", func() bool {
				return a.ledger.flush(p.Context(), part.Flush{}, func(id fleet.NodeID) bool { return id == n.node() })[n.node()]
			})
		}
	}
	n.stop()
}

func (o *ordeal) retireOrReturn(m *machine) {
	switch {
	case m.name.Role == pki.Site:
	case o.listed(m):
		o.retire(m)
		o.lose(m)
	default:
		o.setPlan(func(next *plan.Plan) {
			next.Lines[0].Nodes = append(slices.Clone(next.Lines[0].Nodes), fleet.Node{ID: m.node()})
		})
	}
}

func (o *ordeal) setClock() {
	errors := []time.Duration{0, 0, 24 * time.Hour, -24 * time.Hour, 365 * day, -365 * day}
	o.pick(o.wrongClocks).ahead.Store(int64(errors[o.rand.IntN(len(errors))]))
}

// ship has a new version take over, and withdraws the old one.
func (o *ordeal) ship() {
	old := o.version
	o.setPlan(func(next *plan.Plan) {
		first := map[plan.Version]plan.Epoch{}
		for i, v := range next.Versions() {
			first[v] = next.First[i]
		}
		o.version = plan.Version(fmt.Sprint("w", next.Epoch))
		first[o.version] = next.Epoch
		next.Withdrawn, next.Models = append(slices.Clone(next.Withdrawn), old), map[plan.Version]plan.Model{o.version: {}}
		next.First = nil
		for _, v := range next.Versions() {
			next.First = append(next.First, first[v])
		}
	})
}

// heal starts all machines, and waits until each agent has all that the others have.
func (o *ordeal) heal() {
	o.revive(slices.Concat(o.agents, o.nodes)...)
	for _, a := range o.agents {
		o.trace(a, part.Query{Version: o.version})
	}
	o.awaitPull(o.agents[0], o.agents[1])
	o.awaitPull(o.agents[1], o.agents[0])
	for _, s := range o.shots {
		if s.losses == 1 {
			s.losses = 0
		}
	}
}

func labelOf(s *shot, defective bool) part.Label {
	return part.Label{Part: s.id, Line: "l01", Defective: defective}
}

func (o *ordeal) sendLabels() {
	agents := o.running(o.agents)
	if len(agents) == 0 || len(o.shots) == 0 {
		return
	}
	var batch []*shot
	var labels []part.Label
	for range 20 {
		s := o.shots[o.rand.IntN(len(o.shots))]
		batch, labels = append(batch, s), append(labels, labelOf(s, s.reject))
	}
	switch saved, status := o.tryLabels(o.pick(agents), labels); {
	case status == http.StatusServiceUnavailable:
	case status != http.StatusOK || saved.Contradicted > 0:
		o.Fatalf("labels for ids that were used once got %d, %+v", status, saved)
	default:
		for _, s := range batch {
			s.labelled, s.losses = true, 0
		}
	}
}

// checkLabels looks for each acknowledged label that has not lost both its copies, and for any on the wrong part.
func (o *ordeal) checkLabels() {
	for _, a := range o.agents {
		o.check(a.ledger.withTurn(o.Context(), func() error {
			line := a.ledger.joiner("p01/l01")
			for _, s := range o.shots {
				if must(line.Place(part.Entry{Label: labelOf(s, s.reject)})).Contradicted {
					o.Errorf("%s has the wrong label on %+v", a.name, s)
				}
				if s.labelled && s.losses < 2 && !must(line.Place(part.Entry{Label: labelOf(s, !s.reject)})).Contradicted {
					o.Errorf("%s has lost the label of %+v", a.name, s)
				}
			}
			return nil
		}))
	}
}

// checkTraces asks each running agent alone and both together, for all time and for a random stretch.
func (o *ordeal) checkTraces() {
	agents := o.running(o.agents)
	if len(agents) == 0 || len(o.shots) == 0 {
		return
	}
	for range 4 {
		s := o.shots[o.rand.IntN(len(o.shots))]
		around := part.Query{Version: s.version, From: s.at.Add(-300 * time.Millisecond), To: s.at.Add(300 * time.Millisecond)}
		for _, q := range []part.Query{{Version: s.version}, around} {
			o.checkTrace(q, o.pick(agents))
			o.checkTrace(q, agents...)
		}
	}
}

func (o *ordeal) checkTrace(q part.Query, agents ...*machine) {
	var trace *part.Trace
	o.await("a trace", func() bool {
		var err error
		trace, err = o.openTrace(q, agents...)
		refusal, _ := errors.AsType[*rpc.Error](err)
		return refusal == nil || refusal.Status != http.StatusServiceUnavailable
	})
	if trace == nil {
		o.Fatalf("there is no trace of %s", q.Version)
	}
	defer trace.Close()
	rows := map[string]int{}
	o.check(trace.Each(func(_ fleet.NodeID, r *part.Record) error { rows[r.ID]++; return nil }))
	for _, s := range o.shots {
		passed := s.version == q.Version && !s.reject
		if rows[s.id] > 1 || rows[s.id] == 1 && !passed {
			o.Fatalf("%+v lists %+v %d times", q, s, rows[s.id])
		}
		// Records keep milliseconds, and the camera's clock is read a moment before the node's.
		if !passed || !q.Overlaps(s.at.Add(-50*time.Millisecond), s.at.Add(-50*time.Millisecond)) || !q.Overlaps(s.at.Add(100*time.Millisecond), s.at.Add(100*time.Millisecond)) {
			continue
		}
		o.checked++
		if rows[s.id] == 1 {
			continue
		}
		o.missing++
		if o.undated != nil && o.undated(s) {
			if q.From.IsZero() && !slices.ContainsFunc(trace.Gaps, func(g part.Gap) bool { return g.Node == "" || g.Node == s.node }) {
				o.Fatalf("%+v from %d agents lacks %+v, and its node has none of the gaps %v", q, len(agents), s, trace.Gaps)
			}
			continue
		}
		if !slices.ContainsFunc(trace.Gaps, s.liesIn) {
			o.Fatalf("%+v from %d agents lacks %+v, which is in none of the gaps %v", q, len(agents), s, trace.Gaps)
		}
		if slices.ContainsFunc(trace.Vouched, func(i part.Interval) bool {
			return i.Node == s.node && i.From.Before(s.at.Truncate(time.Millisecond)) && s.at.Add(time.Millisecond).Before(i.To)
		}) {
			o.Fatalf("%+v vouches for %+v, which it lacks: %v", q, s, trace.Vouched)
		}
	}
}

func (s *shot) liesIn(g part.Gap) bool {
	return (g.Node == "" || g.Node == s.node) && !s.at.Before(g.From) && (g.To.IsZero() || !s.at.Truncate(time.Millisecond).After(g.To))
}
