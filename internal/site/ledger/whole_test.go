package ledger

import (
	"errors"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

// traceOfBoth returns what the command makes of both agents' answers.
func (p *plant) traceOfBoth(q part.Query) (rows int, gaps []part.Gap) {
	for _, a := range p.agents {
		p.trace(a, q) // until it answers
	}
	trace := must(p.openTrace(q, p.agents...))
	defer trace.Close()
	p.check(trace.Each(func(fleet.NodeID, *part.Record) error { rows++; return nil }))
	return rows, trace.Gaps
}

// setPlanWithout keeps a new plan from one machine.
func (p *plant) setPlanWithout(m *machine, change func(*plan.Plan)) {
	agents, nodes := p.agents, p.nodes
	isIt := func(other *machine) bool { return other == m }
	others := &plant{TB: p.TB, plan: p.plan, agents: slices.DeleteFunc(slices.Clone(agents), isIt), nodes: slices.DeleteFunc(slices.Clone(nodes), isIt)}
	others.setPlan(change)
	p.plan = others.plan
}

// The name that has no fallback keeps its old epoch, and so does the node's journal.
func TestAnotherModelsNewerEpochHidesNoGapOfAWithdrawnVersion(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	p.judge(0, 100)
	p.settle(a)
	p.setPlanWithout(n, withdrawV2)
	n.journal.Record(part.Record{ID: "H-1", Time: time.Now(), Epoch: p.plan.Epoch, Model: "hub", Version: "hub-v1"})
	p.expectTrace(a, v2, 90)
	p.crashOnceStarted(n)
	p.expectTrace(a, v2, 90, part.Unreachable)
	p.start(n)
	p.expectTrace(a, v2, 90, part.Crashed)
	p.awaitServed(a, 90, false)
}

func TestANodeThatWentBackToAWithdrawnVersionOnAnotherDiskLeavesAGap(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n, old := p.agents[0], p.nodes[0], p.plan
	p.setPlan(withdrawV2)
	p.expectTrace(a, v2, 0)
	n.stop()
	p.check(os.RemoveAll(n.dir))
	p.plan = old
	p.start(n)
	p.judge(0, 100)
	p.expectTrace(a, v2, 90)
	p.crashOnceStarted(n)
	p.expectTrace(a, v2, 90, part.Unreachable)
}

func TestAGapCountsByEitherAgentsClock(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	n := p.nodes[0]
	n.ahead.Store(int64(2 * time.Hour))
	p.agents[0].ahead.Store(int64(2 * time.Hour))
	p.judge(0, 10, at(n.now()))
	q := part.Query{Version: "v2", From: time.Now().Add(-time.Hour), To: time.Now().Add(time.Hour)}
	p.traceOfBoth(q)
	p.crashOnceStarted(n)
	if rows, gaps := p.traceOfBoth(q); rows != 9 || len(gaps) != 1 || gaps[0].Cause != part.Unreachable {
		t.Errorf("got %d rows and the gaps %v", rows, gaps)
	}
}

func TestAnAgentThatHeardLateOfARollbackTakesTheHeldPassesBack(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	p.judge(0, 100)
	p.settle(a, b)
	b.deaf.Store(true)
	p.await("a pull to fail", a.ledger.freshness.isApart)
	p.runFor(a, 8*day)
	p.setPlan(withdrawV2)
	p.runFor(b, 8*day)
	b.deaf.Store(false)
	p.awaitTrace(a, v2, 90, false)
}

func TestAStartThatOnlyAnotherNodeHeardOfIsAGap(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 2)
	a, n, mate := p.agents[0], p.nodes[0], p.nodes[1]
	p.judge(0, 100)
	p.expectTrace(a, v2, 90)
	n.stop()
	putBack := p.image(n)
	records := filepath.Join(n.dir, "records")
	p.check(errors.Join(os.RemoveAll(records), os.Symlink("nowhere/at/all", records))) // it takes no write
	a.stop()
	p.start(n)
	p.await("the mate to keep the start", func() bool { _, err := os.Stat(filepath.Join(mate.dir, "starts.json")); return err == nil })
	putBack()
	mate.stop()
	p.start(a, n, mate)
	p.expectTrace(a, v2, 90, part.Lost)
	p.trace(a, v2) // the node is heard after its line mate, which ends the gap
	p.expectTrace(a, part.Query{Version: "v2", From: time.Now().Add(time.Second)}, 0)
	p.release("v3")
	p.expectTrace(a, part.Query{Version: "v3"}, 0)
}

func TestAFeedThatMeetsDamageSaysSo(t *testing.T) {
	t.Parallel()
	p := plantWithoutNodes(t, 2)
	a := p.agents[0]
	p.rot(a, "records/*", 0)
	if parts, feed := p.follow(a, ""); len(parts) != 100 && !feed.Partial {
		t.Errorf("the feed has %d of 100 records, and is not partial", len(parts))
	}
}

func TestLabelsArePartialWhileTheOtherAgentIsSilentAndNotRevoked(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	partial := func() bool { return must(a.ledger.LabelsOf(t.Context(), id(0))).Partial }
	p.await("the first copy", func() bool { return !partial() })
	b.stop()
	p.await("a pull to fail", a.ledger.freshness.isApart)
	if found, status := p.labelsOf(a, url.Values{"part": {id(0)}}); !found.Partial || status != http.StatusOK {
		t.Fatalf("got %d, %+v", status, found)
	}
	p.setPlan(func(next *plan.Plan) { next.Agents, next.Revoked = []string{a.name.ID}, make([]plan.KeyID, 1) })
	p.wipe(a)
	p.start(a)
	p.await("the agent to go on alone", func() bool { return !partial() && !a.ledger.neverCopied.Load() })
}

func TestABackupThatMeetsDamageFailsUntilThatIsRepaired(t *testing.T) {
	t.Parallel()
	for _, log := range []string{"records", "labels", "held/v2"} {
		t.Run(log, func(t *testing.T) {
			t.Parallel()
			p := plantWithoutNodes(t, 2)
			a, b := p.agents[0], p.agents[1]
			if log == "held/v2" {
				p.runFor(a, 8*day)
				p.runFor(b, 8*day)
			}
			p.label(a, truth(0, 100))
			p.awaitPull(a, b)
			p.runFor(a, 0)
			p.rot(a, log+"/*", 0)
			p.restoreAfterLosingBoth(a)
			if ids, _ := p.trace(a, v2); len(ids) != 90 || len(must(a.ledger.LabelsOf(t.Context(), id(0))).Labels) != 1 {
				t.Errorf("the backup brings back %d of 90 passes, and %d entries of labels", len(ids), len(storedLabels(a)))
			}
		})
	}
}

func TestASpareThatJudgedBeforeHQRatifiedItIsNotTakenForTheFirstMachine(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	p.judge(0, 100)
	p.wipe(n)
	p.wipe(a)
	p.check(os.Remove(filepath.Join(n.identity(), "last-start.json")))
	p.start(n)
	p.judge(100, 110)
	p.start(a)
	p.setPlan(func(next *plan.Plan) { next.Replaced = with(nil, n.node(), next.Epoch) })
	p.expectTrace(a, v2, 9, part.Lost)
}

func TestASpareThatHQHasNotRatifiedIsNotTakenForTheFirstMachine(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	p.judge(0, 100)
	p.expectTrace(a, v2, 90)
	p.wipe(n)
	p.check(os.Remove(filepath.Join(n.identity(), "last-start.json")))
	p.spares.Add(1)
	p.start(n)
	p.judge(100, 110)
	p.expectTrace(a, v2, 99, part.Lost) // only the dead machine's last seconds
	p.wipe(a)
	p.start(a)
	p.expectTrace(a, v2, 9, part.Lost)
}

func TestABlockOfRelease4HidesNoGapOfAnotherModelsWithdrawnVersion(t *testing.T) {
	t.Parallel()
	for _, bounded := range []bool{false, true} {
		p := newPlant(t, 1, 1)
		a, n := p.agents[0], p.nodes[0]
		p.wipe(n)
		p.wipe(a)
		p.start(a)
		p.setPlan(withdrawV2)
		p.setPlan(func(next *plan.Plan) { next.Models = with(next.Models, "w1", plan.Model{Name: "hub"}) })
		p.inTurn(a, func(l *Ledger) {
			l.history.noteVersion("v2", lifetime{Withdrawn: p.plan.Epoch - 1})
			h := part.Header{Node: n.node(), Boot: 7, Sealed: time.Now(), Uptime: time.Second, Bounded: bounded}
			p.check(l.addBlock(part.EncodeBlock(h, []part.Record{verdict(1)})))
			h.Seq++
			p.check(l.addBlock(part.EncodeBlock(h, []part.Record{{ID: "H-1", Time: time.Now(), Epoch: p.plan.Epoch, Model: "hub", Version: "w1"}})))
		})
		if bounded { // the block would have a floor if the node were still on v2
			p.expectTrace(a, v2, 1)
		} else {
			p.expectTrace(a, v2, 1, part.Unreachable)
		}
	}
}
