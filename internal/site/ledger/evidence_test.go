package ledger

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/knownissue"
)

// onTrial returns a plan in which v2 is the candidate of both lines, each of which has two nodes.
func onTrial() *plan.Plan {
	release := plan.Release{Version: "v2", Since: 9}
	p := &plan.Plan{Plant: "p01", Epoch: 9, Rollouts: []plan.Rollout{{Release: release, Criteria: plan.DefaultCriteria()}}}
	for _, id := range []fleet.LineID{"p01/l01", "p01/l02"} {
		nodes := []fleet.Node{{ID: fleet.NodeID(id + "/n1")}, {ID: fleet.NodeID(id + "/n2")}}
		p.Lines = append(p.Lines, plan.Line{Line: fleet.Line{ID: id, Nodes: nodes}, Candidate: &plan.Candidate{Release: release, Wave: 1}})
	}
	return p
}

// defects counts n labelled defects on p01/l01 in shadow, which the incumbent rejects.
func (e *evidence) defects(n int, candidate gate.Opinion, change func(*gate.Observation)) {
	for i := range n {
		o := gate.Observation{
			Line: "p01/l01", Wave: 1, At: shift.Add(time.Duration(i) * 3 * time.Second), Shadow: true,
			Candidate: candidate, Incumbent: gate.Reject, Label: gate.Defective, Views: 2,
		}
		change(&o)
		e.watchOf(trial{Rollout: 9}).UpdateMany(&gate.Observation{}, &o, 1)
	}
}

func (e *evidence) watchOf(t trial) *gate.Watch {
	if len(e.watches) == 0 {
		e.watches = map[trial]*gate.Watch{t: {}}
	}
	return e.watches[t]
}

func TestASkippedLinesLabelsWithdrawNothing(t *testing.T) {
	var e evidence
	e.defects(100, gate.Pass, func(*gate.Observation) {})
	p := onTrial()
	if len(e.decisions(p)) == 0 {
		t.Fatal("no decision while the line is in the rollout")
	}
	p.Lines[0].Candidate = nil
	if due := e.decisions(p); len(due) > 0 {
		t.Errorf("got %+v", due)
	}
}

func TestMissesWaitForTheViewsOfANodeThatIsBehind(t *testing.T) {
	var e evidence
	e.defects(100, gate.Reject, func(*gate.Observation) {})
	e.defects(100, gate.Pass, func(o *gate.Observation) { o.Views = 1 })
	e.noteShipped("p01/l01/n1", shift.Add(time.Hour))
	e.noteShipped("p01/l01/n2", shift)
	if due := e.decisions(onTrial()); len(due) > 0 {
		t.Errorf("while n2 is behind: %+v", due)
	}
	if e.noteShipped("p01/l01/n2", shift.Add(time.Hour)); len(e.decisions(onTrial())) == 0 {
		t.Error("no decision once it has sent all")
	}
}

func TestHQHearsOfAnUnlistedClassWithoutItsName(t *testing.T) {
	var e evidence
	crack := func(o *gate.Observation) { o.Class = "crack" }
	e.defects(5000, gate.Reject, func(o *gate.Observation) { o.At = shift })
	e.defects(20, gate.Pass, crack)
	tallies := e.tallies(onTrial())
	if !slices.ContainsFunc(tallies, func(t health.Tally) bool {
		return slices.Equal(t.Doubts, []health.Doubt{{Ground: plan.GroundUnlistedClass}})
	}) {
		t.Errorf("HQ gets %+v", tallies)
	}
	e.defects(30, gate.Pass, crack)
	if due := e.decisions(onTrial()); len(due) != 1 || due[0].local.Ground != plan.GroundUnlistedClass || due[0].local.Class != "" {
		t.Errorf("got %+v", due)
	}
}

// lenientOnOneLine has v2 good on both lines, and only the file of p01/l02 allowed a loss.
func lenientOnOneLine(lost, caught int64) (due []decision) {
	p := onTrial()
	p.Rollouts = nil
	var e evidence
	for i := range p.Lines {
		p.Lines[i].Candidate, p.Lines[i].Good = nil, []plan.Release{{Version: "v2", Since: 9, AllowedLoss: 0.28 * float64(i)}}
	}
	for candidate, n := range map[gate.Opinion]int64{gate.Pass: lost, gate.Reject: caught} {
		o := gate.Observation{Line: "p01/l01", At: shift, Candidate: candidate, Incumbent: gate.Reject, Label: gate.Defective}
		e.watchOf(trial{Candidate: "v2"}).UpdateMany(&gate.Observation{}, &o, n)
	}
	return e.decisions(p)
}

func TestOneLinesAllowedLossLoosensNoOtherLine(t *testing.T) {
	if len(lenientOnOneLine(300, 1200)) == 0 {
		t.Error("a loss of a fifth stands")
	}
}

// The loss is enough for a plant's proof, and too little for a line's.
func TestOneLinesAllowedLossLoosensNoPooledTest(t *testing.T) {
	if len(lenientOnOneLine(22, 60)) == 0 {
		t.Error("22 lost defects of 82 raise no alarm")
	}
}

func TestAWatchKeepsItsWindowsForThePlantsRetention(t *testing.T) {
	var e evidence
	e.defects(1, gate.Reject, func(*gate.Observation) {})
	p := onTrial()
	p.Site.Retention = 10 * day
	e.decisions(p)
	if got := e.watchOf(trial{Rollout: 9}).Retained; got != 1440 {
		t.Errorf("it keeps %d windows of ten minutes", got)
	}
}

// countedAgain returns an agent some of whose records of v2 expired before it could count them.
func countedAgain(t *testing.T) (*plant, *machine) {
	p := newPlant(t, 1, 0)
	a := p.agents[0]
	p.await("the end of the replay", func() bool { return !a.ledger.freshness.isBehind() })
	p.inTurn(a, func(l *Ledger) {
		l.evidence.mu.Lock()
		l.evidence.defects(100, gate.Reject, func(*gate.Observation) {})
		l.evidence.mu.Unlock()
		l.history.noteExpired("v2", shift, shift)
		l.noteUncounted()
		l.evidence.noteUncounted(l.state.Services)
		l.SetPlan(onTrial())
	})
	return p, a
}

func (p *plant) shipBlock(a *machine, seq uint64, age time.Duration) {
	h := part.Header{Node: "p01/l01/n1", Boot: 1, Seq: seq, Sealed: a.now().Add(-age)}
	s := part.Shipment{Boot: 1, Blocks: [][]byte{part.EncodeBlock(h, []part.Record{verdict(int(seq))})}, Complete: true}
	p.inTurn(a, func(l *Ledger) { p.check(l.take(h.Node, s)) })
}

func recounted(a *machine) bool {
	return slices.ContainsFunc(a.ledger.Tallies(), func(t health.Tally) bool { return t.Recounted })
}

func TestAnAgentSaysThatItHasCountedAgainOnlyOnceItIsRefilled(t *testing.T) {
	t.Parallel()
	p, a := countedAgain(t)
	shipLabel := func(l *Ledger) { p.check(l.take("p01/l01/n1", part.Shipment{Labels: legacy(truth(0, 1))})) }
	if p.shipBlock(a, 1, -time.Hour); !recounted(a) {
		t.Error("it takes new records for a refill")
	}
	if p.shipBlock(a, 0, backlogPause); recounted(a) {
		t.Error("it says so while a node is sending old records")
	}
	f := a.ledger.freshness
	if at := f.backlogAt; !f.isRefilling(at.Add(backlogPause-time.Second)) || f.isRefilling(at.Add(backlogPause)) {
		t.Errorf("the backlog is dated %v", at)
	}
	a.ahead.Add(int64(backlogPause))
	if p.inTurn(a, shipLabel); recounted(a) {
		t.Error("it says so while a node is sending labels that it had lost")
	}
	a.ahead.Add(int64(backlogPause))
	if p.inTurn(a, shipLabel); !recounted(a) {
		t.Error("it takes a node's copy of its own labels for a refill")
	}
}

// HQ makes up for what such an agent lacks, so it must hear of every backlog.
func TestHQHearsOfABacklogThatCameWhileThePlantWasCutOff(t *testing.T) {
	t.Parallel()
	p, a := countedAgain(t)
	afterACut := func(ship func()) int64 {
		a.ahead.Add(int64(time.Hour))
		ship()
		a.ahead.Add(int64(time.Minute))
		tallies := a.ledger.Tallies()
		i := slices.IndexFunc(tallies, func(t health.Tally) bool { return t.Recounted })
		if i < 0 {
			t.Fatal("the agent no longer says that it has counted again")
		}
		return tallies[i].RefillMark
	}
	if afterACut(func() { p.shipBlock(a, 1, 30*time.Minute) }) != 0 {
		t.Error("a late block that HQ cannot have made up for would cost it the parts of the whole cut")
	}
	records := afterACut(func() { p.shipBlock(a, 0, day) })
	if records == 0 {
		t.Error("the first report after the cut passes the backlog off as new parts")
	}
	old := truth(0, 1)
	old[0].Received = a.now().Add(-day).UnixMilli()
	shipLabel := func(l *Ledger) { p.check(l.take("p01/l01/n1", part.Shipment{Labels: legacy(old)})) }
	if afterACut(func() { p.inTurn(a, shipLabel) }) == records {
		t.Error("it passes a label that only a node had off as a new one")
	}
}

// The agent starts on a disk that has its recount, and lacks a later block, as an old disk would.
func TestHQHearsOfABacklogThatAnOldDiskLostAfterARecount(t *testing.T) {
	t.Parallel()
	p, a := countedAgain(t)
	a.stop()
	a.ahead.Add(int64(2 * time.Hour))
	p.start(a)
	p.shipBlock(a, 0, time.Hour)
	knownissue.Expect(t, a.ledger.refillMark.Load() != 0, "after a cut, nothing would tell HQ of the backlog")
}

// The twin of the test above: the agent was only off, so HQ has never had the block.
func TestAPlainRestartAfterARecountCostsHQNoPartsOfACut(t *testing.T) {
	t.Parallel()
	p, a := countedAgain(t)
	a.stop()
	a.ahead.Add(int64(2 * time.Hour))
	p.start(a)
	if p.shipBlock(a, 0, time.Minute); a.ledger.refillMark.Load() != 0 {
		t.Error("HQ would take all parts since it last heard the plant for a backlog")
	}
}

func TestAClockThatIsSetBackAfterARecountMakesNoBacklogOfNewRecords(t *testing.T) {
	t.Parallel()
	p, a := countedAgain(t)
	a.ahead.Add(-int64(day))
	p.shipBlock(a, 0, time.Second)
	mark := a.ledger.refillMark.Load()
	a.ahead.Add(int64(time.Minute))
	p.shipBlock(a, 1, time.Second)
	if a.ledger.refillMark.Load() != mark {
		t.Error("HQ would never make up for what the agent has forgotten")
	}
}

func TestAVersionsTotalsNameTheRolloutsThatTheyHold(t *testing.T) {
	var e evidence
	e.defects(10, gate.Reject, func(o *gate.Observation) { o.Class = "unlisted" })
	p := onTrial()
	p.Lines[1].Candidate, p.Lines[1].Good = nil, []plan.Release{{Version: "v2", Since: 5}, {Version: "v1", Since: 1}}
	tallies := e.tallies(p)
	if got := tallies[len(tallies)-1]; got.Version != "v2" || got.AsOf != 9 || !slices.Equal(got.Rollouts, []plan.Epoch{5, 9}) {
		t.Errorf("got %+v", got)
	}
	if got := tallies[len(tallies)-1].Trial; got == nil || got.Rollout != 9 || got.Labels != 10 || len(got.Classes) > 0 {
		t.Errorf("the running rollout's share is %+v", got)
	}
}

// A rebuild counts all records and then all labels, before anything asks the plan for the retention.
func TestARebuildCountsTheLabelsOfALongRetention(t *testing.T) {
	var e evidence
	lost := func(at time.Duration, label gate.Label) gate.Observation {
		return gate.Observation{Line: "p01/l01", Wave: 1, At: shift.Add(at), Candidate: gate.Pass, Incumbent: gate.Reject, Label: label}
	}
	for at := time.Duration(0); at < 9*day; at += 10 * time.Minute {
		e.update(trial{Rollout: 9}, gate.Observation{}, lost(at, gate.Unlabelled))
	}
	for at := time.Duration(0); at < day; at += 10 * time.Minute {
		e.update(trial{Rollout: 9}, lost(at, gate.Unlabelled), lost(at, gate.Defective))
	}
	p := onTrial()
	p.Site.Retention = 10 * day
	if got := e.tallies(p)[0].Labels; got != 140 {
		t.Errorf("%d labels count, of the first day's 144", got)
	}
}

func TestAVersionsTotalsSayWithHowManyLabelsTheirRunBegan(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	runs := map[uint64]bool{0: true}
	begins := func(when string, want int64) {
		t.Helper()
		p.settle(a, b)
		tallies := a.ledger.Tallies()
		got := tallies[slices.IndexFunc(tallies, func(t health.Tally) bool { return t.Version == "v2" })]
		if runs[got.Run] || got.Resumed != want || got.Labels != 100 {
			t.Errorf("%s the run %d began with %d of %d labels", when, got.Run, got.Resumed, got.Labels)
		}
		runs[got.Run] = true
	}
	produce := func(from int) {
		p.settle(a, b)
		a.ledger.Tallies()
		p.judge(from, from+100)
		p.settle(a, b)
		p.label(a, truth(from, from+100))
	}
	produce(0)
	begins("at first", 0)
	p.crash(a)
	p.start(a)
	begins("after a crash", 100)
	p.wipe(a)
	p.start(a)
	begins("on a new disk", 100)
	for _, m := range []*machine{p.nodes[0], a, b} {
		p.wipe(m)
	}
	p.start(a, b, p.nodes[0])
	produce(100)
	begins("after the loss of all records", 0)
}
