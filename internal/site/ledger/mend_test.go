package ledger

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
)

// rot overwrites the first file that matches with zeros, from the given share of its length on.
func (p *plant) rot(a *machine, pattern string, from float64) {
	path := must(filepath.Glob(filepath.Join(a.dir, pattern)))[0]
	data := must(os.ReadFile(path))
	clear(data[int(from*float64(len(data))):])
	p.check(os.WriteFile(path, data, 0o600))
}

func (p *plant) awaitTrace(a *machine, q part.Query, parts int, whole bool) {
	p.Helper()
	p.await("the trace to be mended", func() bool {
		ids, gaps := p.trace(a, q)
		return len(ids) == parts && (len(gaps) == 0 || !whole)
	})
}

// plantWithoutNodes has 90 passes of v2, which only its agents have, in a segment that has ended.
func plantWithoutNodes(t *testing.T, agents int) *plant {
	p := newPlant(t, agents, 1)
	p.judge(0, 100)
	p.settle(p.agents...)
	p.setPlan(withdrawV2)
	p.retireInOrder(p.nodes[0])
	for i, a := range p.agents {
		if agents > 1 {
			p.awaitPull(a, p.agents[1-i])
		}
		p.runFor(a, 0)
	}
	return p
}

func TestDamagedRecordsAreFetchedAgain(t *testing.T) {
	t.Parallel()
	for name, notice := range map[string]func(p *plant, a *machine){
		"by a trace":   func(p *plant, a *machine) { p.trace(a, v2) },
		"by the scrub": func(p *plant, a *machine) { a.stop(); p.start(a) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := plantWithoutNodes(t, 2)
			a := p.agents[0]
			p.rot(a, "records/*", 0.5)
			notice(p, a)
			p.await("the passes to be on the disk again", func() bool { return passesOn(a.ledger.records) == 90 })
			p.agents[1].stop()
			p.awaitTrace(a, v2, 90, true)
		})
	}
}

func passesOn(log seglog.Reader) (n int) {
	var decoder part.Decoder
	for entry, err := range log.Read(seglog.Position{}) {
		_, records, _ := decoder.Decode(must(entry, err).Data)
		n += len(slices.DeleteFunc(records, func(r part.Record) bool { return r.Reject }))
	}
	return n
}

func TestDamagedHeldPassesAreFetchedAgain(t *testing.T) {
	t.Parallel()
	p := plantWithoutNodes(t, 2)
	a, b := p.agents[0], p.agents[1]
	p.runFor(a, 8*day)
	p.runFor(b, 8*day)
	p.runFor(a, 0)
	p.awaitPull(a, b)
	a.stop()
	p.rot(a, "held/v2/*", 0)
	p.start(a)
	p.awaitTrace(a, v2, 90, false)
}

// The agent that was off has the passes among its records, while the other's history says that they have left those.
func TestAnAgentThatWasOffHoldsWhatTheOtherHolds(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b, n := p.agents[0], p.agents[1], p.nodes[0]
	p.judge(0, 100)
	p.settle(a, b)
	p.setPlan(withdrawV2)
	p.runFor(a, 0)
	a.stop()
	p.judge(100, 110, func(_ int, r *part.Record) { r.Version, r.Other, r.Epoch = "v1", "", p.plan.Epoch })
	p.settle(b)
	p.retireInOrder(n)
	p.runFor(b, 8*day)
	p.start(a)
	p.awaitPull(a, b)
	p.expectTrace(a, v2, 90)

	b.stop()
	var run uint64
	p.inTurn(a, func(l *Ledger) { run = l.run })
	p.rot(a, "records/*", 0)
	p.trace(a, v2)
	p.await("the loss to be noted", func() (noted bool) {
		_ = a.ledger.withTurn(p.Context(), func() error { noted = a.ledger.run != run; return nil })
		return noted
	})
	p.expectTrace(a, v2, 90)
}

func TestPassesThatRelease2TookForDroppedAreHeld(t *testing.T) {
	t.Parallel()
	p := plantWithoutNodes(t, 1)
	a := p.agents[0]
	p.inTurn(a, func(l *Ledger) {
		l.history.Dropped.Merge(l.state.Stored)
		l.history.revision++
	})
	for range 2 {
		a.stop()
		p.start(a)
		p.check(errors.Join(a.ledger.scrubRecalls(p.Context()), a.ledger.scrubRecords(p.Context())))
		p.inTurn(a, func(l *Ledger) {
			if hold := l.recalls["v2"]; hold == nil || passesOn(hold.Log) != 90 {
				t.Error("the hold does not have each pass once")
			}
		})
	}
}

func TestDamagedRecordsLeaveAGapOnceTheyHaveExpired(t *testing.T) {
	t.Parallel()
	for name, from := range map[string]float64{"all of a node's": 0, "its last": 0.5, "sealed": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, 1, 1)
			a := p.agents[0]
			p.judge(0, 100)
			p.settle(a)
			p.setPlan(withdrawV2)
			p.retireInOrder(p.nodes[0])
			if name == "sealed" {
				p.runFor(a, 0)
			}
			a.ledger.sealing.Lock()
			defer a.ledger.sealing.Unlock()
			p.inTurn(a, func(l *Ledger) { p.check(errors.Join(l.records.RotateAfter(0), l.maintain(p.Context()))) })
			p.rot(a, "records/*", from)
			p.inTurn(a, func(l *Ledger) { l.state.Age += 8 * day })
			p.await("the file to expire", func() bool { return len(must(filepath.Glob(filepath.Join(a.dir, "records/0000000001*")))) == 0 })
			if ids, gaps := p.trace(a, v2); len(gaps) == 0 {
				t.Errorf("the trace has %d of 90 parts, and no gap", len(ids))
			}
		})
	}
}

func TestALoneAgentAcknowledgesNoLabelThatIsOnOneDisk(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	p.settle(p.agents...)
	p.nodes[0].deaf.Store(true)
	if _, status := p.tryLabels(p.agents[0], truth(0, 10)); status != http.StatusServiceUnavailable {
		t.Errorf("got %d", status)
	}
}

func TestALowDiskRefusesLabelsAndDeletesNoneNorHeldPasses(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 100)
	p.label(a, truth(0, 100))
	p.settle(a)
	p.setPlan(withdrawV2)
	p.runFor(a, time.Minute)
	p.inTurn(a, func(l *Ledger) {
		for range 3 {
			p.check(l.expire(limits{retention: 7 * day, index: maxIndex})) // there is room for nothing
			p.check(l.recalls["v2"].RotateAfter(0))
		}
	})
	if got := len(storedLabels(a)); got != 100 {
		t.Errorf("%d labels are left", got)
	}
	p.expectTrace(a, v2, 90)

	p.setPlan(func(next *plan.Plan) { next.Models = map[plan.Version]plan.Model{"v1": {Size: 800e6}} })
	a.free.Store(700e6)
	if _, status := p.tryLabels(a, truth(100, 110)); status != http.StatusServiceUnavailable {
		t.Errorf("with no room for a fallback, labels got %d", status)
	}
	p.awaitWarning(a, "takes no labels")
	a.free.Store(900e6)
	p.label(a, truth(100, 110))
}

func TestAnAgentThatRefusesNewLabelsStillCopiesAcknowledgedOnesAndCounts(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	b.free.Store(1 << 20)
	p.judge(0, 100)
	p.settle(a, b)
	p.label(a, truth(0, 100))
	p.expect(100, 100, 10, a, b)
}

func TestPassesStayInTheLogWhileTheyCannotBeHeld(t *testing.T) {
	t.Parallel()
	p := plantWithoutNodes(t, 1)
	a := p.agents[0]
	p.check(os.WriteFile(filepath.Join(a.dir, "held"), nil, 0o600)) // no folder can be made there
	p.inTurn(a, func(l *Ledger) {
		l.state.Age += 8 * day
		if l.expire(l.limits()) == nil {
			t.Error("the hold did not fail")
		}
	})
	p.expectTrace(a, v2, 90)
	p.check(os.Remove(filepath.Join(a.dir, "held")))
	p.runFor(a, 0)
	p.expectTrace(a, v2, 90)
}

// backUp copies an agent's ledger as the manual says, and returns the function that copies it back.
func (p *plant) backUp(a *machine) (restore func()) {
	backup := p.TempDir()
	a.stop()
	p.check(os.CopyFS(backup, os.DirFS(a.dir)))
	p.check(os.RemoveAll(filepath.Join(backup, indexName)))
	p.check(os.RemoveAll(filepath.Join(backup, totalsName)))
	return func() {
		a.stop()
		p.check(os.Remove(filepath.Join(a.dir, "history")))
		p.check(os.CopyFS(a.dir, os.DirFS(backup)))
		p.start(a)
	}
}

func TestRestoredLabelsReachTheOtherAgent(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	p.label(a, truth(0, 100))
	restore := p.backUp(a)
	for _, m := range []*machine{a, b, p.nodes[0]} {
		p.wipe(m)
	}
	p.start(b, p.nodes[0])
	for from := 100; from < 130; from += 10 { // each start begins a segment
		a.stop()
		p.start(a)
		p.label(a, truth(from, from+10))
	}
	p.awaitPull(b, a)
	restore()
	p.awaitPull(b, a)
	if got := len(storedLabels(b)); got != 130 {
		t.Errorf("the other agent has %d of 130 labels", got)
	}
}

func TestARestoredBackupCountsNoVerdictTwiceAndExpires(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 200, func(_ int, r *part.Record) { r.ID = "" })
	p.settle(a)
	p.runFor(a, 0)
	p.runFor(a, 0)
	restore := p.backUp(a)
	p.wipe(a)
	p.start(a)
	p.settle(a)
	p.runFor(a, 0)
	restore()
	p.expect(200, 0, 0, a)
	p.runFor(a, 8*day)
	p.expectTrace(a, v2, 0, part.Expired)
}

func TestAnAgentIsCopyingUntilItHasHadAllThatTheOtherHas(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	p.label(b, truth(0, 10))
	p.wipe(a)
	b.deaf.Store(true)
	p.start(a)
	p.settle(a)
	p.inTurn(a, func(*Ledger) {})
	if !a.ledger.Status().Copying {
		t.Error("an agent that cannot reach the other does not say that it has copied nothing")
	}
	b.deaf.Store(false)
	p.await("the copy to end", func() bool { return !a.ledger.Status().Copying })
	if got := len(storedLabels(a)); got != 10 {
		t.Errorf("it ended with %d labels", got)
	}
}

// The new agent's log has several pages, all of which the sound one has. The test watches it between two of them.
func TestTheSoundAgentCountsOnWhileTheOtherIsReplaced(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	p.judge(0, 2000, func(n int, r *part.Record) { r.ID = uuid(n) + string(make([]byte, 900)) })
	p.settle(a, b)
	p.awaitPull(b, a)
	p.wipe(a)
	b.mute.Store(true)
	p.start(a)
	p.settle(a)
	p.awaitPull(a, b)
	inner := *a.serves.Load()
	var watching http.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == pathPull && b.ledger.Tallies() == nil {
			t.Error("the sound agent gives no counts")
		}
		inner.ServeHTTP(w, r)
	})
	a.serves.Store(&watching)
	b.mute.Store(false)
	p.awaitPull(b, a)
}

func TestForgottenBootsAreNotCountedAgain(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	p.judge(0, 100, func(_ int, r *part.Record) { r.ID = "" })
	for range keptBoots + 3 {
		p.settle(a)
		n.stop()
		p.start(n)
	}
	p.expect(100, 0, 0, a)
	p.runFor(a, 8*day)
	p.inTurn(a, func(l *Ledger) {
		if got := len(l.state.Stored[fleet.NodeID(n.name.ID)]); got > keptBoots+1 {
			t.Fatalf("the agent still has %d boots", got)
		}
	})
	n.stop()
	p.start(n)
	p.expect(100, 0, 0, a)
}

func TestABusyAgentCountsOnWhenAPageFindsNoTurn(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	p.judge(0, 100)
	p.settle(a, b)
	p.awaitPull(b, a)
	// Only the test's own pulls go to this name, so no other changes what b knows of it.
	alias := strings.Replace(a.addr, "127.0.0.1", "localhost", 1)
	inner := *a.serves.Load()
	var busy atomic.Bool
	var occupying http.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Host == alias && busy.CompareAndSwap(false, true) {
			b.ledger.turn <- struct{}{}
		}
		inner.ServeHTTP(w, r)
	})
	a.serves.Store(&occupying)
	p.await("a pull", func() bool {
		(&puller{Ledger: b.ledger, otherAgent: alias}).pull(p.Context())
		return busy.Load()
	})
	<-b.ledger.turn
	if b.ledger.Tallies() == nil {
		t.Error("the agent gives no counts, although it lacks nothing")
	}
}
