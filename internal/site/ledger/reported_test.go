package ledger

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
)

func TestTheLastLabelsLeaveAfterARollbackOrACancellation(t *testing.T) {
	t.Parallel()
	for _, withdrawn := range [][]plan.Version{nil, {"v2"}} {
		p := newPlant(t, 1, 1)
		a := p.agents[0]
		p.judge(0, 30, justNow)
		p.told(a)
		p.label(a, truth(0, 10))
		p.awaitTold(a, 10)
		p.setPlan(func(next *plan.Plan) {
			next.Rollouts, next.Lines[0].Candidate, next.Withdrawn = nil, nil, withdrawn
			next.Models, next.First = map[plan.Version]plan.Model{"v1": {}}, next.First[:1+len(withdrawn)]
		})
		p.told(a)
		a.ledger.evidence.tidy(p.plan, a.now())
		p.label(a, truth(10, 20))
		p.awaitTold(a, 20)

		a.ledger.evidence.mu.Lock()
		a.ledger.evidence.reported[""][1].ended -= lateLabelsFor
		a.ledger.evidence.mu.Unlock()
		for _, tally := range a.ledger.Tallies() {
			if tally.Labels > 0 {
				t.Errorf("an hour later, this still leaves: %+v", tally)
			}
		}
	}
}

func TestTheLastLabelsOfARollbackOutliveTheAgentsRestart(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 30, justNow)
	p.told(a)
	p.label(a, truth(0, 10))
	p.awaitTold(a, 10)
	p.setPlan(func(next *plan.Plan) {
		next.Rollouts, next.Lines[0].Candidate, next.Withdrawn = nil, nil, []plan.Version{"v2"}
		next.Models = map[plan.Version]plan.Model{"v1": {}}
	})
	a.stop()
	p.start(a)
	p.told(a)
	var labels int64
	for _, tally := range a.ledger.Tallies() {
		labels += tally.Labels
	}
	if labels != 10 {
		t.Errorf("%d of 10 labels leave", labels)
	}
}

func TestTheCountsOfAPromotedReleaseStillLeaveOnceThePlanDropsIt(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 30, justNow)
	p.told(a)
	p.label(a, truth(0, 10))
	p.awaitTold(a, 10)
	p.setPlan(func(next *plan.Plan) {
		line := &next.Lines[0]
		next.Rollouts, line.Candidate, line.Good = nil, nil, append([]plan.Release{line.Candidate.Release}, line.Good...)
	})
	p.told(a)
	// The next promotion does so after the plant's own rollback.
	p.setPlan(func(next *plan.Plan) { next.Lines[0].Good = next.Lines[0].Good[1:] })
	var labels int64
	for _, tally := range a.ledger.Tallies() {
		labels += tally.Labels
	}
	if labels != 10 {
		t.Errorf("%d of 10 labels leave", labels)
	}
}

func TestAnEndedReleasesTotalsWaitUnchangedUntilHQHasCommittedThem(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 30, justNow)
	p.told(a)
	p.label(a, truth(0, 10))
	p.awaitTold(a, 10)
	p.setPlan(func(next *plan.Plan) {
		next.Rollouts, next.Lines[0].Candidate, next.Withdrawn = nil, nil, []plan.Version{"v2"}
		next.Models = map[plan.Version]plan.Model{"v1": {}}
	})
	p.told(a)
	e := &a.ledger.evidence
	e.mu.Lock()
	e.reported[""][1].ended -= 30 * 24 * time.Hour
	e.reportedUnsaved = true
	e.mu.Unlock()
	p.label(a, truth(10, 20))
	p.told(a)
	e.tidy(p.plan, a.now())
	a.stop()
	p.start(a)
	p.told(a)

	var sent []int64
	for _, answer := range []error{errors.New("the link is cut"), nil, nil} {
		deliverFinalTotals(t.Context(), a.ledger, func(_ context.Context, final health.FinalTotals) error {
			var labels int64
			for _, tally := range final.Tallies {
				labels += tally.Labels
			}
			sent = append(sent, labels)
			return answer
		})
	}
	if !slices.Equal(sent, []int64{10, 10}) {
		t.Errorf("HQ is sent totals of %v labels", sent)
	}
}
