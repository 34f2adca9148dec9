package ledger

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/part"
)

func TestLabelsWithdrawNoVersionThatALineWasSentBackTo(t *testing.T) {
	t.Parallel()
	for name, sentBack := range map[string]bool{"sent back": true, "new": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, 1, 1)
			a := p.agents[0]
			p.settle(a)
			p.setPlan(func(next *plan.Plan) {
				promote(next)
				next.Lines[0].Good[0].SentBack = sentBack
			})
			labels := p.judgePromoted()
			p.trace(a, part.Query{Version: "v1"}) // flushes
			p.label(a, labels)
			if p.look(a); raised(a) == sentBack {
				t.Errorf("a rollback was raised: %t", raised(a))
			}
		})
	}
}

func TestALineWithoutAComparisonEndsNoOtherLinesWatch(t *testing.T) {
	t.Parallel()
	for name, release := range map[string]plan.Release{"chosen": {Version: "v2", Since: 1, Unwatched: true}, "sent back": {Version: "v2", Since: 1, SentBack: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, 1, 1)
			a := p.agents[0]
			p.settle(a)
			p.setPlan(func(next *plan.Plan) {
				promote(next)
				next.Lines = slices.Insert(next.Lines, 0, plan.Line{Line: fleet.Line{ID: "p01/l00"}, Good: []plan.Release{release}})
			})
			labels := p.judgePromoted()
			p.trace(a, part.Query{Version: "v1"}) // flushes
			p.label(a, labels)
			if p.look(a); !raised(a) {
				t.Error("no rollback was raised")
			}
		})
	}
}

func TestHQsWatchGetsNoLossFromALineWithoutAComparison(t *testing.T) {
	var e evidence
	e.defects(20, gate.Pass, func(o *gate.Observation) { o.Rollout, o.Wave, o.Class = 0, 0, "crack" })
	e.defects(50, gate.Pass, func(o *gate.Observation) { o.Line, o.Class = "p01/l02", "crack" })
	m := afterTrial()
	m.Plan.Site.Classes, m.Plan.Lines[1].Good[0].Unwatched = []string{"crack"}, true
	var sum health.Tally
	for _, tally := range e.tallies(m, nil) {
		sum.Add(&tally)
	}
	if sum.Counts.Total().Defective != 70 || sum.Counts.OnlyIncumbent.Defective != 20 || sum.Class("crack").OnlyIncumbent.Defective != 20 {
		t.Errorf("HQ gets %+v", sum)
	}
}

func TestALateOfferEndsNoWatchInItsPlant(t *testing.T) {
	v1, v2 := plan.Release{Version: "v1", Since: 1}, plan.Release{Version: "v2", Since: 2}
	offered := v2
	offered.SentBack = true // as HQ sends it, for release 3
	p := &plan.Plan{Plant: "p01", Rollouts: []plan.Rollout{{Release: offered, Late: true}}, Lines: []plan.Line{
		{Line: fleet.Line{ID: "p01/l01"}, Good: []plan.Release{v2, v1}},
		{Line: fleet.Line{ID: "p01/l02"}, Ahead: []plan.Release{v2.WithTaken(false)}, Good: []plan.Release{v1}, Candidate: &plan.Candidate{Release: offered, Late: true}},
	}}
	got := gate.Releases(&fence.Memory{Plan: p}, "", nil)[0]
	if got.Running != nil || got.ReliedOn || len(got.Lines) != 2 || got.Lines[1].Unwatched || got.Lines[1].Baseline != "v1" {
		t.Errorf("the gate sees %+v", got)
	}
}

func TestAVersionThatOtherLinesRelyOnIsHeldAndNotWithdrawn(t *testing.T) {
	for name, c := range map[string]struct {
		change     func(*gate.Observation)
		back, held bool
	}{
		"labels prove a loss in shadow": {func(*gate.Observation) {}, false, true},
		"it passes everything":          {func(o *gate.Observation) { o.Shadow, o.Label = false, gate.Unlabelled }, false, true},
		"the line itself goes back":     {func(o *gate.Observation) { o.Shadow = false }, true, false},
	} {
		var e evidence
		e.defects(100, gate.Pass, c.change)
		m := onTrial()
		m.Plan.Rollouts[0].SentBack, m.Plan.Lines[0].Candidate.Back = true, c.back
		for _, line := range m.Plan.Lines {
			line.Candidate.SentBack = true
		}
		due := e.decisions(m, shift.Add(5*time.Minute))
		if len(due) > 0 != c.held || slices.ContainsFunc(due, func(d decision) bool { return d.local.Kind != plan.Held }) {
			t.Errorf("%s: the plant decides %+v", name, due)
		}
	}
}
