package ledger

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

func TestPlantThatHasForgottenPartsSaysSo(t *testing.T) {
	t.Parallel()
	// detour runs the plant for 100 more parts from a copy of its disks, and then loses the copy.
	detour := func(p *plant, a, n *machine) {
		for _, m := range []*machine{n, a} {
			m.stop()
			p.check(os.CopyFS(m.dir+".old", os.DirFS(m.dir)))
		}
		p.start(a, n)
		p.judge(100, 200)
		p.settle(a)
		for _, m := range []*machine{n, a} {
			p.wipe(m)
			p.check(os.Rename(m.dir+".old", m.dir))
		}
	}
	replaceAll := func(p *plant, a, n *machine) {
		p.wipe(n)
		p.wipe(a)
		p.check(os.Remove(filepath.Join(n.identity(), "last-start.json")))
		p.setPlan(func(next *plan.Plan) { next.Replaced = with(nil, n.node(), next.Epoch) })
	}
	aNodeHadLeft := func(p *plant, a, n *machine) {
		n.stop()
		p.wipe(a)
		p.setPlan(func(next *plan.Plan) { next.Former = with(nil, fleet.NodeID("p01/l09/n1"), next.Epoch) })
	}
	for name, test := range map[string]struct {
		fault  func(p *plant, agent, node *machine)
		parts  int
		causes []part.GapCause
	}{
		"all restart":          {func(_ *plant, a, n *machine) { n.stop(); a.stop() }, 90, nil},
		"all disks are new":    {func(p *plant, a, n *machine) { p.wipe(n); p.wipe(a) }, 0, []part.GapCause{part.Lost}},
		"all disks are old":    {detour, 90, []part.GapCause{part.Lost}},
		"all machines are new": {replaceAll, 0, []part.GapCause{part.Lost}},
		"agent's disk is new":  {func(p *plant, a, n *machine) { p.wipe(a); p.start(a); p.settle(a); n.stop(); a.stop() }, 90, nil},
		"a node had left":      {aNodeHadLeft, 90, []part.GapCause{part.Retired}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, 1, 1)
			a, n := p.agents[0], p.nodes[0]
			p.judge(0, 100)
			p.expectTrace(a, v2, 90)
			test.fault(p, a, n)
			p.start(a, n)
			p.expectTrace(a, v2, test.parts, test.causes...)
		})
	}
}

func TestARetiredNodeLeavesAGapOnlyWhereItCouldHaveJudged(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 3)
	a, b := p.agents[0], p.agents[1]
	p.judge(0, 300)
	p.settle(a, b)
	p.retireInOrder(p.nodes[1])
	p.expectTrace(a, v2, 270)
	p.crash(p.nodes[2])
	p.retire(p.nodes[2])
	p.expectTrace(a, v2, 270, part.Retired)
	p.expectTrace(a, part.Query{Version: "v2", From: time.Now().Add(time.Second)}, 0)
	p.setPlan(func(next *plan.Plan) {
		next.Models, next.First = with(next.Models, "v3", plan.Model{}), append(slices.Clone(next.First), next.Epoch)
	})
	p.expectTrace(a, part.Query{Version: "v3"}, 0)
}

func TestAnAgentThatWasOffCannotVouchForANodeThatLeftMeanwhile(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b, n := p.agents[0], p.agents[1], p.nodes[0]
	p.judge(0, 100)
	p.settle(a, b)
	n.stop()
	a.stop()
	p.start(n)
	p.judge(100, 200)
	p.settle(b)
	p.retireInOrder(n)
	p.expectTrace(b, v2, 180)
	b.stop()
	p.start(a)
	p.expectTrace(a, v2, 90, part.Retired)
	p.start(b)
	p.awaitPull(a, b)
	p.expectTrace(a, v2, 180)
}

func TestASpareFromAnotherNodesImageShipsItsOwnRecords(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 2)
	donor, spare := p.nodes[0], p.nodes[1]
	p.judge(0, 100)
	p.settle(p.agents...)
	donor.stop()
	spare.stop()
	p.check(os.RemoveAll(spare.dir))
	p.check(os.CopyFS(spare.dir, os.DirFS(donor.dir)))
	p.start(donor, spare)
	p.judge(100, 200)
	p.expectTrace(p.agents[0], v2, 180)
}

func TestATraceAllowsForANodesClock(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	judge := func(from int, ahead time.Duration) {
		n.ahead.Store(int64(ahead))
		p.judge(from, from+10, at(n.now()))
	}
	around := func(t time.Time) part.Query {
		return part.Query{Version: "v2", From: t.Add(-time.Hour), To: t.Add(time.Hour)}
	}
	p.settle(a)
	judge(0, 0)
	judge(10, -day) // the clock is set twice before anything is shipped
	judge(20, 3*day)
	p.expectTrace(a, around(time.Now()), 27)
	p.expectTrace(a, around(time.Now().Add(-day)), 9)
	p.expectTrace(a, around(time.Now().Add(day)), 0)
	p.awaitWarning(a, "the clock of p01/l01/n1 is 72h0m0s ahead")

	// No agent hears from this boot, so its parts could be of any time.
	n.stop()
	a.stop()
	p.start(n)
	judge(30, -7*day)
	n.stop()
	n.ahead.Store(0)
	p.start(a, n)
	p.expectTrace(a, around(time.Now()), 36)
}

func TestATraceWaitsForSecondOpinionsAndTrustsNoWithdrawnOne(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, suspect := p.agents[0], part.Query{Version: "v2", Suspect: true}
	p.settle(a)
	alone := func(n int) part.Record { r := verdict(n); r.Other = ""; return r }
	finish := p.nodes[0].journal.RecordLater(alone(1))
	time.AfterFunc(200*time.Millisecond, func() { finish(verdict(1)) })
	tooLate := p.nodes[0].journal.RecordLater(alone(2))
	p.expectTrace(a, v2, 2)
	tooLate(verdict(2))
	p.expectTrace(a, v2, 2)
	p.expectTrace(a, suspect, 1)
	p.setPlan(func(next *plan.Plan) {
		next.Withdrawn, next.Models = []plan.Version{"v1"}, map[plan.Version]plan.Model{"v2": {}}
	})
	p.expectTrace(a, suspect, 2)
}

func TestATraceOfOneIDTellsASafePartFromAnUnknownOne(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	p.judge(0, 10, func(_ int, r *part.Record) { r.ID += "  \r" })
	p.judge(10, 20, outsideARollout)
	p.expectTrace(p.agents[0], part.Query{Version: "v2", Part: id(1)}, 1)
	for n, others := range map[int]int{0: 1, 1: 0, 11: 1, 99: 0} {
		trace := must(p.openTrace(part.Query{Version: "v2", Part: id(n), Others: true}, p.agents...))
		p.check(trace.Each(func(fleet.NodeID, *part.Record) error { return nil }))
		trace.Close()
		if len(trace.Others) != others {
			t.Errorf("part %d has the other verdicts %+v", n, trace.Others)
		}
	}
}

func TestANodeThatWasOffWhenItLeftMayHaveRunUnheard(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	p.judge(0, 100)
	p.settle(a)
	n.stop()
	n.mute.Store(true)
	p.start(n)
	p.judge(100, 200)
	n.stop()
	p.retire(n)
	p.expectTrace(a, v2, 90, part.Retired)
}

func TestACrashAfterAPlantsOwnRollbackIsNoGapInThatVersionsTrace(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 2)
	a, heard, cutOff := p.agents[0], p.nodes[0], p.nodes[1]
	p.judge(0, 100)
	p.settle(a)
	p.crashOnceStarted(cutOff)
	p.setPlan(func(next *plan.Plan) { next.Locals = plan.Locals{{Kind: plan.OperatorRollback, Version: "v2"}} })
	p.start(cutOff)
	p.expectTrace(a, v2, 90, part.Crashed)
	heard.journal.Record(part.Record{ID: id(100), Time: time.Now(), Epoch: p.plan.Epoch, Version: "v1"})
	heard.journal.Serves("v1")
	p.await("the node to say that it has left v2", func() (said bool) {
		p.inTurn(a, func(l *Ledger) { said = l.state.Stored.Life(heard.node(), 0, l.clockError).Since.Cleared != 0 })
		return said
	})
	p.crashOnceStarted(heard)
	p.start(heard)
	p.expectTrace(a, part.Query{Version: "v1"}, 1, part.Crashed, part.Crashed)
	p.expectTrace(a, v2, 90, part.Crashed)
	a.stop()
	p.check(os.RemoveAll(filepath.Join(a.dir, indexName)))
	p.start(a)
	p.expectTrace(a, v2, 90, part.Crashed)
}

// The node has no fallback yet, so it stamps the version with the epoch of the plan that carries the rollback.
func TestACrashOnAVersionThatThePlantHasRolledBackIsAGap(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	p.setPlan(func(next *plan.Plan) { next.Locals = plan.Locals{{Kind: plan.OperatorRollback, Version: "v2"}} })
	n.journal.Serves("v2")
	time.Sleep(part.MaxRecordDelay + 2*time.Second) // after which a node on another version would say that it has left
	p.judge(0, 100, func(_ int, r *part.Record) { r.Epoch = p.plan.Epoch })
	p.settle(a)
	p.crashOnceStarted(n)
	p.expectTrace(a, v2, 90, part.Unreachable)
	p.start(n)
	p.expectTrace(a, v2, 90, part.Crashed)
}

func TestANodeThatEnrolledInMaintenanceIsAGapThoughNoPlanNamesIt(t *testing.T) {
	spare := fleet.Node{ID: "p01/l01/n1", Maintenance: true}
	p := &plan.Plan{Lines: []plan.Line{{Line: fleet.Line{ID: "p01/l01", Nodes: []fleet.Node{spare}}}}}
	for _, c := range []struct{ built, known, gap bool }{{true, true, true}, {false, true, false}, {true, false, false}} {
		l := &Ledger{history: newHistory(), Options: Options{Built: func(fleet.NodeID) (bool, bool) { return c.built, c.known }}}
		if _, holes := l.unreceived(p, nil); c.gap != (len(holes) > 0) {
			t.Errorf("%+v: got the holes %v", c, holes)
		}
	}
}

// The old machine may have started again where no agent heard it, so its orderly stop vouches for nothing afterwards.
func TestASpareLeavesAGapOnlyForTheVersionsOfItsChangeover(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	p.judge(0, 100)
	p.setPlan(withdrawV2)
	p.expectTrace(a, v2, 90)
	n.stop()
	p.wipe(n)
	p.check(os.Remove(filepath.Join(n.identity(), "last-start.json")))
	p.setPlan(func(next *plan.Plan) { next.Replaced = with(nil, n.node(), next.Epoch) })
	p.start(n)
	p.expectTrace(a, part.Query{Version: "v1"}, 0, part.Lost)
	p.expectTrace(a, v2, 90)
	p.release("v3")
	p.expectTrace(a, part.Query{Version: "v3"}, 0)
}

func TestTheGapOfARetiredNodeEndsByItsOwnClockToo(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 2)
	a, stays, leaves := p.agents[0], p.nodes[0], p.nodes[1]
	a.ahead.Store(-int64(day))
	stays.ahead.Store(-int64(day))
	q := part.Query{Version: "v2", From: time.Now().Add(-time.Hour), To: time.Now().Add(time.Hour)}
	leaves.journal.Record(part.Record{ID: id(1), Time: leaves.now(), Epoch: rollout, Version: "v2"})
	p.expectTrace(a, q, 1)
	p.wipe(leaves)
	p.retire(leaves)
	p.trace(a, q) // the other node's answer dates the departure
	p.expectTrace(a, q, 1, part.Retired)
}

// The agent that dates the departure is new, and has yet to get the node's records.
func TestTheGapOfARetiredNodeNeverEndsBeforeItsLastRecord(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 2)
	a, leaves := p.agents[0], p.nodes[1]
	a.ahead.Store(-int64(day))
	q := part.Query{Version: "v2", From: time.Now().Add(-time.Hour), To: time.Now().Add(time.Hour)}
	leaves.journal.Record(part.Record{ID: id(1), Time: leaves.now(), Epoch: rollout, Version: "v2"})
	p.expectTrace(a, q, 1)
	p.wipe(leaves)
	p.retire(leaves)
	other := newHistory()
	other.Departures[leaves.node()] = departure{Epoch: p.plan.Epoch, By: a.now()}
	p.inTurn(a, func(l *Ledger) { l.mergeHistory(other) })
	p.expectTrace(a, q, 1, part.Retired)
}

func TestARetiredNodeWithAFastClockLeavesNoGapBetweenTheTwoClocks(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 2)
	a, leaves := p.agents[0], p.nodes[1]
	leaves.ahead.Store(int64(365 * day))
	leaves.journal.Record(part.Record{ID: id(1), Time: leaves.now(), Epoch: rollout, Version: "v2"})
	p.expectTrace(a, v2, 1)
	p.wipe(leaves)
	p.retire(leaves)
	p.trace(a, v2)
	p.expectTrace(a, part.Query{Version: "v2", From: time.Now().Add(day), To: time.Now().Add(2 * day)}, 0)
}
