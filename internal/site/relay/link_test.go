package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

const onlyNode fleet.NodeID = "p01/l01/n1"

// reporting returns an agent with one node, which HQ has answered once.
func reporting(boot uint64, answer health.Confirmation) *Agent {
	a := New(0, 1, 2, boot, Memory{})
	line := plan.Line{Line: fleet.Line{ID: onlyNode.Line(), Nodes: []fleet.Node{{ID: onlyNode}}}}
	a.Take(0, &plan.Plan{Epoch: 1, Settings: fleet.DefaultSettings(), Lines: []plan.Line{line}}, &plan.Signed{})
	a.Confirmed(0, a.Begin(0, nil, nil), answer)
	return a
}

// exchangeAt has the node and 24 tallies change, and returns the report. The second is also the beacon that dates the tallies.
func exchangeAt(a *Agent, second int, answer health.Confirmation) health.Report {
	now := time.Duration(second) * time.Second
	a.Hear(now, poll.Poll{Statement: poll.Statement{Report: health.Node{ID: onlyNode, Boot: 1, Seq: uint64(second)}}})
	tallies := make([]health.Tally, 24)
	for i := range tallies {
		tallies[i] = health.Tally{Key: health.Key{Scope: fleet.Scope(fmt.Sprintf("p01/l%02d", i))}, Labels: int64(second)}
	}
	e := a.Begin(now, map[fleet.NodeID]health.Beacon{onlyNode: health.Beacon(second)}, tallies)
	a.Confirmed(now, e, answer)
	return e.Report
}

func TestCountsThatWaitForTheirTurnAreNotCalledComplete(t *testing.T) {
	answer := health.Confirmation{Tenure: 1, Gap: 2 * time.Second}
	const period = 24 * 2 / countsPerGap
	firstTurns := map[int]bool{}
	for agent := range uint64(period) {
		a := reporting(1+agent*uint64(time.Second), answer)
		var turns []int
		var sent health.Beacon
		for second := 1; second <= 3*period; second++ {
			report := exchangeAt(a, second, answer)
			if len(report.Tallies) > 0 {
				turns, sent = append(turns, second), health.Beacon(second)
			}
			if nodes := slices.Collect(report.AllNodes()); len(nodes) != 1 || nodes[0].Counted != sent {
				t.Fatalf("after %d s HQ has the tallies of beacon %d, and is told %+v", second, sent, nodes)
			}
		}
		if len(turns) != 3 || turns[2]-turns[0] != 2*period {
			t.Fatalf("the tallies went after %v s, and should every %d s", turns, period)
		}
		firstTurns[turns[0]] = true
	}
	if len(firstTurns) != period {
		t.Errorf("%d agents share the turns %v", period, firstTurns)
	}
}

func TestASmallFleetsCountsNeverWait(t *testing.T) {
	answer := health.Confirmation{Tenure: 1, Gap: 48 * time.Millisecond}
	a := reporting(1, answer)
	for second := 1; second <= 5; second++ {
		if report := exchangeAt(a, second, answer); len(report.Tallies) != 24 || len(slices.Collect(report.AllNodes())) != 1 {
			t.Fatalf("after %d s: %+v", second, report)
		}
	}
}

func TestNoGapMakesAnAgentSlowerThanAtRest(t *testing.T) {
	if gap, pace := reporting(1, health.Confirmation{Tenure: 1, Gap: time.Hour, Rush: time.Hour}).Pace(); gap != restPace || pace != restPace {
		t.Errorf("the gap is %v and the pace %v", gap, pace)
	}
}

func TestOneExchangeThatWasHeldUpIsNotTheRoundTrip(t *testing.T) {
	answer := health.Confirmation{Tenure: 1}
	a := reporting(1, answer)
	const usual = 30 * time.Millisecond
	a.Confirmed(time.Second+usual, a.Begin(time.Second, nil, nil), answer)
	a.Confirmed(13*time.Second, a.Begin(2*time.Second, nil, nil), answer)
	if got := a.Begin(14*time.Second, nil, nil).Report.Agent.RoundTrip; got != usual {
		t.Errorf("after an outage, HQ is told of a round trip of %v", got)
	}
}

func TestAnOutcomeThatTheLeaderMayLackNeverWaits(t *testing.T) {
	answer := health.Confirmation{Tenure: 1, Gap: 2 * time.Second}
	a, now := reporting(1, answer), time.Duration(0)
	lines := make([]health.References, 25)
	send := func(outcome health.ReferenceOutcome, answered bool) int {
		for i := range lines {
			lines[i] = health.References{Line: fleet.LineID(fmt.Sprintf("p01/l%02d", i)), Rollout: 1, Outcome: outcome}
		}
		now += time.Millisecond
		e := a.Begin(now, nil, nil)
		a.AddReferences(&e, lines)
		if answered {
			a.Confirmed(now, e, answer)
		}
		return len(e.Report.References)
	}
	got := []int{send(health.ReferencesDoubt, true), send(health.ReferencesDoubt, true), send(health.ReferencesPassed, false), send(health.ReferencesDoubt, true)}
	answer.Tenure++
	got = append(got, send(health.ReferencesDoubt, true), send(health.ReferencesDoubt, true))
	if want := []int{25, 0, 25, 25, 0, 25}; !slices.Equal(got, want) {
		t.Errorf("the exchanges had %v entries, want %v", got, want)
	}
}

func TestANewMissWaitsForNoTurn(t *testing.T) {
	answer := health.Confirmation{Tenure: 1, Gap: 10 * time.Second}
	a, now, counted := reporting(1, answer), time.Minute, map[fleet.NodeID]health.Beacon{}
	tally := health.Tally{Key: health.Key{Scope: "p01"}}
	a.Confirmed(now, a.Begin(now, counted, []health.Tally{tally}), answer)
	for i, cell := range []*health.Cell{&tally.Counts.Both, &tally.Counts.OnlyIncumbent, &tally.Counts.OnlyCandidate} {
		cell.Defective++
		_, before := a.News()
		a.NoteTallies([]health.Tally{tally})
		_, after := a.News()
		e := a.Begin(now, counted, []health.Tally{tally})
		if miss := i == 1; (after != before) != miss || e.Report.NewMisses != miss || (len(e.Report.Tallies) > 0) != miss {
			t.Errorf("a defect in cell %d is urgent: %t, and sends %+v", i, after != before, e.Report)
		}
		a.Confirmed(now, e, answer)
	}
}

func TestAReportGoesWholeOnlyWhileHQLacksIt(t *testing.T) {
	answer := health.Confirmation{Tenure: 1, Renews: true}
	a := reporting(1, answer)
	var last Exchange
	send := func(seq uint64) string {
		a.Hear(0, poll.Poll{Statement: poll.Statement{Report: health.Node{ID: onlyNode, Boot: 1, Seq: seq}}})
		last = a.Begin(0, nil, nil)
		return fmt.Sprint(len(last.Report.Groups), len(last.Report.Renewals))
	}
	for i, step := range []struct {
		seq    uint64
		whole  bool
		answer func()
	}{
		{1, true, nil}, // the answer is lost
		{1, true, func() {}},
		{1, false, func() {}},
		{2, true, func() {}},
		{2, false, func() { answer.Unknown = last.Report.Renewals[0].Marks }},
		{2, true, func() { answer.Unknown = nil }},
		{2, false, func() { answer.Tenure++ }},
		{2, true, func() { answer.Renews = false }}, // a leader of release 5
		{2, true, func() {}},
	} {
		if got := send(step.seq); got != map[bool]string{true: "1 0", false: "0 1"}[step.whole] {
			t.Fatalf("exchange %d has these numbers of groups and renewals: %s", i, got)
		}
		if step.answer != nil {
			step.answer()
			a.Confirmed(0, last, answer)
		}
	}
}
