package ledger

import (
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/knownissue"
)

// plantWithAPast has 300 parts in three sealed files, and labels for half of them. The second agent has lost its disk.
func plantWithAPast(t *testing.T, forget bool) (_ *plant, a, b *machine) {
	p := newPlant(t, 2, 1)
	a, b = p.agents[0], p.agents[1]
	p.awaitPull(a, b)
	p.wipe(b)
	for from := 0; from < 300; from += 100 {
		p.judge(from, from+100)
		p.settle(a)
		p.label(a, truth(from, from+50))
		p.inTurn(a, func(l *Ledger) { p.check(l.save()) })
		p.runFor(a, day)
	}
	if forget {
		p.forget(a)
	}
	return p, a, b
}

// byHand opens an agent's ledger without its background work. joined counts the labels that it joins to their parts.
func (p *plant) byHand(m *machine) (_ *puller, joined *int) {
	o, joined := m.ledger.Options, new(int)
	o.Client, o.Labelled = m.client(), func(fleet.LineID, part.Finding) { *joined++ }
	l := must(Open(o))
	l.SetPlan(p.plan)
	l.countAtOnce, l.free = 1, func(string) int64 { return m.free.Load() }
	p.check(l.maintain(p.Context()))
	l.fallBehind() // as with the first whole file that it copies
	<-l.turn
	return &puller{Ledger: l, otherAgent: l.otherAgents[0]}, joined
}

// finish counts what is left, and starts the agent in the usual way.
func (p *plant) finish(m *machine, l *puller) {
	l.recount(p.Context())
	l.turn <- struct{}{}
	p.check(l.close())
	p.start(m)
}

func TestANewAgentCountsOnlyWhatTheOthersSeedLacks(t *testing.T) {
	t.Parallel()
	p, a, b := plantWithAPast(t, true)
	var asked atomic.Int64
	intercept(a, pathSeed, func(w http.ResponseWriter, seed []byte) {
		if asked.Add(1) == 1 {
			seed = seed[:len(seed)/2]
		} else {
			p.judge(300, 310)
			p.label(a, truth(300, 310))
		}
		_, _ = w.Write(seed)
	})
	l, joined := p.byHand(b)
	p.await("the seed", func() bool {
		l.seedAfter = 0
		l.catchUp(t.Context())
		return l.state.Seeded != nil
	})
	p.finish(b, l)
	if *joined > 10 {
		t.Errorf("the agent has joined %d labels, and only ten came after the seed", *joined)
	}
	p.expect(310, 160, 16, a, b)
	a.stop()
	if saved := p.label(b, truth(0, 300)); saved.Unmatched > 0 {
		t.Errorf("labels for old parts got %+v", saved)
	}
	p.expect(310, 310, 31, b)
	if found := must(b.ledger.LabelsOf(t.Context(), id(200))); len(found.Labels) == 0 {
		t.Error("an old label is not found")
	}
}

func TestASeedLeavesTheRecordsTheirAge(t *testing.T) {
	t.Parallel()
	p, a, b := plantWithASealedFile(t)
	p.runFor(a, 5*day)
	l, _ := p.byHand(b)
	p.await("the seed", func() bool { l.catchUp(t.Context()); return l.state.Seeded != nil })
	p.finish(b, l)
	p.expectAllOnce(b)
	p.runFor(b, day)
	p.expectTrace(b, v2, 1800)
	p.runFor(b, day+time.Minute)
	p.expectTrace(b, v2, 0, part.Expired)
}

func TestARestoredAgentCountsOnlyWhatTheBackupsSeedLacks(t *testing.T) {
	t.Parallel()
	for name, inUse := range map[string]bool{"an empty disk": false, "a ledger in use": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, a, _ := plantWithAPast(t, inUse)
			saved := p.extractedBackup(a)
			p.judge(300, 310)
			p.label(a, truth(300, 310))
			a.stop()
			if !inUse {
				p.wipe(a)
			}
			p.check(Restore(saved, a.dir))
			l, joined := p.byHand(a)
			p.finish(a, l)
			if *joined > 10 {
				t.Errorf("the agent has joined %d labels, and only ten came after the backup", *joined)
			}
			p.expect(310, 160, 16, a)
			for range 2 { // the index forgets the seed's oldest tables
				p.inTurn(a, func(l *Ledger) { p.check(l.expireIndex(limits{retention: 7 * day})) })
			}
			p.label(a, truth(0, 300))
			p.expect(310, 310, 31, a)
		})
	}
}

// A further view finds its part by the steady clock.
func TestASeedFromAnAgentWithAnotherClockCountsNoPartTwice(t *testing.T) {
	t.Parallel()
	p, a, b := plantWithAPast(t, false)
	p.inTurn(a, func(*Ledger) { a.ahead.Store(int64(2 * day)) })
	p.settle(a)
	b.ahead.Store(int64(-time.Hour))
	l, _ := p.byHand(b)
	p.await("the seed", func() bool { l.catchUp(t.Context()); return l.state.Seeded != nil })
	p.nodes[0].stop()
	p.finish(b, l)
	p.start(p.nodes[0])
	p.judge(0, 100, func(_ int, r *part.Record) { r.Time = r.Time.Add(time.Second) })
	p.expect(300, 150, 15, a, b)
}

func TestADamagedSeedCostsOnlyTheCounting(t *testing.T) {
	t.Parallel()
	p, a, _ := plantWithAPast(t, true)
	saved := p.extractedBackup(a)
	tables := must(filepath.Glob(filepath.Join(saved, indexName, "*")))
	p.check(os.Truncate(tables[1], 10))
	p.wipe(a)
	p.check(Restore(saved, a.dir))
	p.start(a)
	p.expect(300, 150, 15, a)
}

func TestAPlantWithNoIndexToCopyGivesTheGateItsNewestParts(t *testing.T) {
	t.Parallel()
	p, a, _ := plantWithAPast(t, false)
	a.stop()
	p.check(removeIndex(a.dir))
	l, _ := p.byHand(a)
	l.catchUp(t.Context())
	tallies := l.Tallies()
	p.finish(a, l)
	p.expect(300, 150, 15, a)
	knownissue.Expect(t, tallies != nil, "the gate gets nothing before the oldest records are counted")
}

func TestASeedTakesNoRoomThatRecordsNeed(t *testing.T) {
	t.Parallel()
	p, _, b := plantWithAPast(t, true)
	b.free.Store(modelRoom + 1000)
	l, _ := p.byHand(b)
	p.await("the copy", func() bool { l.catchUp(t.Context()); return !l.freshness.isCopying() })
	if l.state.Seeded != nil {
		t.Error("the agent has taken it")
	}
	p.finish(b, l)
	p.expect(300, 150, 15, b)
}

func TestAnAgentThatHasDeletedRecordsForRoomKnowsThatWithANewIndex(t *testing.T) {
	t.Parallel()
	p := plantWithoutNodes(t, 2)
	a := p.agents[0]
	p.inTurn(a, func(l *Ledger) { p.check(l.expireRecords(limits{retention: l.retention()})) })
	a.stop()
	p.check(removeIndex(a.dir))
	p.start(a)
	p.await("the copy", func() bool { return !a.ledger.MayLack(t.Context()) })
	if !a.ledger.BackupMayLack(t.Context()) {
		t.Error("its backup passes for whole without the records that the other agent has")
	}
	p.runFor(a, 8*day)
	p.await("a whole backup after the retention", func() bool { return !a.ledger.BackupMayLack(t.Context()) })
}

func TestAnAgentThatWasAwayTakesFromTheNodesWhatTheOtherHasDeletedForRoom(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	p.await("the first copy", func() bool { return !b.ledger.MayLack(t.Context()) })
	b.stop()
	p.judge(0, 100)
	p.settle(a)
	p.runFor(a, 0)
	p.inTurn(a, func(l *Ledger) { p.check(l.expireRecords(limits{retention: l.retention()})) })

	// The node reaches the agent only once that asks for it, so the pull comes first.
	l, _ := p.byHand(b)
	l.NodeAddrs = func() map[fleet.NodeID]string {
		mux := http.NewServeMux()
		l.Mount(mux)
		b.serves.Store(new(http.Handler(mux)))
		return p.nodeAddrs()
	}
	p.await("a pull", func() bool { return l.pull(t.Context()) })
	b.serves.Store(nil)
	p.finish(b, l)
	p.expectTrace(b, v2, 90)
}
