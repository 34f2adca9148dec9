package ledger

import (
	"bytes"
	"encoding/binary"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/durable"
)

func (p *plant) expectTrace(a *machine, q part.Query, parts int, causes ...part.GapCause) {
	p.Helper()
	ids, gaps := p.trace(a, q)
	if len(ids) != parts || !slices.EqualFunc(gaps, causes, func(g part.Gap, c part.GapCause) bool { return g.Cause == c }) {
		p.Fatalf("%+v gives %d parts and the gaps %v, want %d and %v", q, len(ids), gaps, parts, causes)
	}
}

// crashOnceStarted lets a node's journal note its start first. A crash before that leaves a gap of another cause.
func (p *plant) crashOnceStarted(m *machine) {
	if m.journal != nil {
		var boot uint64
		p.check(durable.Load(filepath.Join(m.identity(), "last-start.json"), 1, &boot))
		p.await("the boot's first block to be written", func() bool {
			return slices.ContainsFunc(must(filepath.Glob(filepath.Join(m.dir, "records/*"))), func(path string) bool {
				return bytes.Contains(must(os.ReadFile(path)), binary.AppendUvarint(nil, boot))
			})
		})
	}
	p.crash(m)
}

var v2 = part.Query{Version: "v2"}

func TestTraceSelectsAndIsUpToDate(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 3)
	p.settle(p.agents...)
	p.judge(0, 100)
	p.judge(100, 110, func(_ int, r *part.Record) { r.OtherReject = true })
	p.judge(110, 120, func(_ int, r *part.Record) { r.Other = "" })
	p.judge(120, 130, func(_ int, r *part.Record) { r.Version, r.Other, r.Candidate = "v1", "v2", part.OtherSide })
	a := p.agents[1]
	p.expectTrace(a, v2, 108)
	p.expectTrace(a, part.Query{Version: "v1"}, 9)
	p.expectTrace(a, part.Query{Version: "v2", Suspect: true}, 18)
	p.expectTrace(a, part.Query{Version: "v2", Part: id(7)}, 1)
	p.expectTrace(a, part.Query{Version: "v2", From: verdict(11).Time, To: verdict(15).Time}, 5)
	resp := p.post(a, part.PathTrace, plan.PlantOperator, []byte(`{"version":"v22"}`))
	if resp.Body.Close(); resp.StatusCode != http.StatusNotFound {
		t.Errorf("an unknown version: got %s", resp.Status)
	}
}

// The plan has lost the version, which HQ never withdrew, and only the plant's own order still names it.
func TestAVersionThatThePlantRolledBackHasATraceAfterItsRecordsAreLost(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n, recalled := p.agents[0], p.nodes[0], part.Query{Version: "v0"}
	p.judge(0, 10, func(_ int, r *part.Record) { r.Version = recalled.Version })
	p.settle(a)
	p.wipe(n)
	p.wipe(a)
	p.start(a, n)
	p.inTurn(a, func(l *Ledger) { l.Withdrawn = func() []plan.Version { return []plan.Version{recalled.Version} } })
	p.settle(a)
	p.expectTrace(a, recalled, 0, part.Lost)
}

func TestMissingRecordsShowAsGaps(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		fault  func(p *plant, agent, node *machine)
		parts  int
		causes []part.GapCause
	}{
		"node restarts":    {func(p *plant, _, n *machine) { p.judge(100, 200); n.stop(); p.start(n) }, 180, nil},
		"node is off":      {func(_ *plant, _, n *machine) { n.stop() }, 90, []part.GapCause{part.Unreachable}},
		"node crashes":     {func(p *plant, _, n *machine) { p.crashOnceStarted(n); p.start(n) }, 90, []part.GapCause{part.Crashed}},
		"node loses disk":  {func(p *plant, _, n *machine) { p.wipe(n); p.start(n) }, 90, []part.GapCause{part.Lost}},
		"agent loses disk": {func(p *plant, a, _ *machine) { p.wipe(a); p.start(a) }, 90, nil},
		"both lose theirs": {func(p *plant, a, n *machine) { p.wipe(n); p.wipe(a); p.start(a, n) }, 40, []part.GapCause{part.Lost}},
		"agent's disk rots": {func(p *plant, a, _ *machine) {
			path := must(filepath.Glob(filepath.Join(a.dir, "records/*")))[0]
			file := must(os.OpenFile(path, os.O_WRONLY, 0))
			must(file.WriteAt([]byte("rot"), 12)) // in a block 0, which has no records
			p.check(file.Close())
		}, 90, []part.GapCause{part.Damaged}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, 1, 2)
			p.judge(0, 100)
			p.settle(p.agents...)
			test.fault(p, p.agents[0], p.nodes[1])
			p.expectTrace(p.agents[0], v2, test.parts, test.causes...)
		})
	}
}

func TestGapsConcernOnlyTheVersionsThatCouldHaveServed(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	p.judge(0, 100)
	p.settle(p.agents...)
	p.crashOnceStarted(p.nodes[0])
	p.start(p.nodes[0])
	p.expectTrace(p.agents[0], v2, 90, part.Crashed)
	p.expectTrace(p.agents[0], part.Query{Version: "v2", To: verdict(9).Time}, 9)
	p.setPlan(func(next *plan.Plan) {
		next.Withdrawn = []plan.Version{"v1"}
		next.Lines[0].Good = []plan.Release{{Version: "v3", Since: next.Epoch}}
		next.Models, next.First = map[plan.Version]plan.Model{"v2": {}, "v3": {}}, []plan.Epoch{1, rollout, next.Epoch}
	})
	p.expectTrace(p.agents[0], part.Query{Version: "v3"}, 0)
	p.nodes[0].stop()
	p.expectTrace(p.agents[0], part.Query{Version: "v1"}, 0, part.Crashed)
}

// withdrawV3 rolls back a version whose rollout began at the epoch before.
func withdrawV3(next *plan.Plan) {
	next.Rollouts, next.Withdrawn, next.First = nil, []plan.Version{"v3"}, []plan.Epoch{next.Epoch - 1, 1, rollout}
}

func TestGapsFromBeforeAVersionStayOutAfterAPowerCut(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	p.judge(0, 100)
	p.settle(a)
	p.crashOnceStarted(n)
	p.start(n)
	p.expectTrace(a, v2, 90, part.Crashed)
	p.setPlan(func(next *plan.Plan) {
		next.Rollouts = []plan.Rollout{{Release: plan.Release{Version: "v3", Since: next.Epoch}}}
	})
	p.setPlan(withdrawV3)
	p.expectTrace(a, part.Query{Version: "v3"}, 0)
	p.await("a save", func() (saved bool) {
		return a.ledger.withTurn(t.Context(), func() error { saved = !a.ledger.saveSoon; return nil }) == nil && saved
	})
	p.crash(a)
	p.start(a)
	p.expectTrace(a, part.Query{Version: "v3"}, 0)
	p.expectTrace(a, v2, 90, part.Crashed)
}

// The node's journal is gone too, so that it cannot mend the loss.
func TestAFileOfRecordsThatIsEmptiedOrRemovedShowsAsAGap(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(string) error{"emptied": func(path string) error { return os.Truncate(path, 0) }, "removed": os.Remove} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, 1, 1)
			a, n := p.agents[0], p.nodes[0]
			for from := 0; from < 200; from += 100 {
				p.judge(from, from+100)
				p.settle(a)
				a.stop()
				p.start(a)
			}
			p.settle(a)
			n.stop()
			p.setPlan(func(next *plan.Plan) { next.Lines[0].Nodes = nil })
			a.stop()
			p.check(lose(must(filepath.Glob(filepath.Join(a.dir, "records/*")))[0]))
			p.start(a)
			p.expectTrace(a, v2, 90, part.Lost)
		})
	}
}

// A record waits for its second opinion, so it can be older than the last block that left the node.
func TestAGapMayHidePartsFromJustBeforeIt(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	p.judge(0, 100)
	p.settle(p.agents...)
	p.nodes[0].stop()
	stopped := time.Now()
	_, gaps := p.trace(p.agents[0], v2)
	if len(gaps) != 1 {
		t.Fatalf("got the gaps %v", gaps)
	}
	p.expectTrace(p.agents[0], part.Query{Version: "v2", To: stopped.Add(-2 * time.Second)}, 90, part.Unreachable)
}

func TestPowerCutsLeaveNoEmptyGapAndNoneForALaterVersion(t *testing.T) {
	t.Parallel()
	const cuts = 4
	p := newPlant(t, 2, 2)
	all := slices.Concat(p.agents, p.nodes)
	for i := range cuts {
		p.judge(100*i, 100*i+100)
		p.settle(p.agents...)
		for _, m := range all {
			p.crashOnceStarted(m)
		}
		p.start(all...)
	}
	p.settle(p.agents...)
	p.setPlan(func(next *plan.Plan) {
		next.Rollouts = []plan.Rollout{{Release: plan.Release{Version: "v3", Since: next.Epoch}}}
	})
	p.setPlan(withdrawV3)
	for version, want := range map[plan.Version]int{"v2": cuts * len(p.nodes), "v3": 0} {
		trace := must(p.openTrace(part.Query{Version: version}, p.agents...))
		trace.Close()
		if len(trace.Gaps) != want || slices.ContainsFunc(trace.Gaps, func(g part.Gap) bool { return g.From.Equal(g.To) }) {
			t.Errorf("%s has the gaps %v, want %d with a length", version, trace.Gaps, want)
		}
	}
}

func TestNodeWithoutADiskShipsFromMemory(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	n, a := p.nodes[0], p.agents[0]
	a.stop()
	p.wipe(n)
	p.check(os.MkdirAll(n.dir, 0o700))
	p.check(os.Symlink("nowhere", filepath.Join(n.dir, "records"))) // reads as empty, and cannot be made
	p.start(n, a)
	p.judge(0, 100)
	p.expect(100, 0, 0, a)

	a.stop()
	p.judge(100, 99_999, func(n int, r *part.Record) { r.ID = strings.Repeat(uuid(n), 3) }) // more than its memory takes
	p.judge(99_999, 100_000)
	p.start(a)
	p.settle(a)
	ids, gaps := p.trace(a, v2)
	if len(ids) >= 90_000 || !slices.Contains(ids, id(99_999)) || !slices.ContainsFunc(gaps, func(g part.Gap) bool { return g.Cause == part.Lost && !g.From.IsZero() }) {
		t.Errorf("after an overflow the trace has %d parts and the gaps %v", len(ids), gaps)
	}
}

func TestExpiredRecordsShowAsAGap(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 100)
	p.label(a, truth(0, 100))
	p.expect(100, 100, 10, a)
	p.setPlan(func(next *plan.Plan) { next.Site.Retention = time.Millisecond })
	p.await("old files to go", func() bool {
		return len(must(filepath.Glob(filepath.Join(a.dir, "*/0000000001*")))) == 0
	})
	a.stop()
	p.start(a)
	p.expectTrace(a, v2, 0, part.Expired)
	p.expectTrace(a, part.Query{Version: "v2", From: shift.Add(time.Hour)}, 0)
	p.expect(100, 100, 10, a)
}
