package ledger

import (
	"slices"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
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

func TestHQsWatchGetsNoLossFromARolloutWithoutAComparison(t *testing.T) {
	var e evidence
	lose := func(in trial, line fleet.LineID, wave, n int) {
		for range n {
			e.update(in, gate.Observation{}, gate.Observation{Line: line, Wave: wave, At: shift, Candidate: gate.Pass, Incumbent: gate.Reject, Label: gate.Defective, Class: "crack"})
		}
	}
	lose(trial{Candidate: "v2"}, "p01/l01", 0, 20)
	lose(trial{Candidate: "v2", Rollout: 9}, "p01/l02", 1, 50)
	p := &plan.Plan{Plant: "p01", Lines: []plan.Line{
		{Line: fleet.Line{ID: "p01/l01"}, Good: []plan.Release{{Version: "v2", Since: 5}}},
		{Line: fleet.Line{ID: "p01/l02"}, Good: []plan.Release{{Version: "v2", Since: 9, Unwatched: true}}},
	}}
	p.Site.Classes = []string{"crack"}
	tally := e.tallies(p)[0]
	if watched := gate.RecallByClass(&tally); tally.Sums.Recall.Against != 70 || watched.Class("").Against != 20 || watched.Class("crack").Against != 20 {
		t.Errorf("the figures have %+v, and the watch %+v", tally.Sums.Recall, watched)
	}
}

func TestARolloutThatSentOneLineBackProvesNoLossAfterItsPromotion(t *testing.T) {
	p := &plan.Plan{Lines: []plan.Line{
		{Good: []plan.Release{{Version: "v2", Since: 9}}}, {Good: []plan.Release{{Version: "v2", Since: 9, SentBack: true}}},
	}}
	_, rollout := trial{Rollout: 9}.compared(p)
	if _, watch := (trial{Candidate: "v2"}).compared(p); rollout || !watch {
		t.Errorf("the rollout's pooled counts may withdraw it: %t; those of the other line's watch: %t", rollout, watch)
	}
}
