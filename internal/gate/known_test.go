package gate

import (
	"slices"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/platform/knownissue"
)

// Two inspectors each send a label to another agent at the same moment, and it is the tenth at both.
func TestTwoAgentsTotalsHideLabelsThatCameInAnotherOrder(t *testing.T) {
	var defects [2]int64
	for agent, last := range [][]Observation{{caughtDefect, jointReject}, {jointReject, caughtDefect}} {
		l := newLine(&Watch{}, "p01/l01")
		l.add(health.Batch-1, 400, caughtDefect)
		l.add(1, 400, last[0])
		l.add(1, 400, last[1])
		defects[agent] = plantTally(t, l.Watch).Counts.Both.Defective
	}
	knownissue.Expect(t, defects[0] == defects[1], "the agents' totals at ten labels have %v defects", defects)
}

func TestLabelsCountAfterEightDays(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	lots, first := []lot{{100, caughtDefect}, {80, lostDefect}}, l.next
	l.judgeLots(lots...)
	for range 8 * dayOfWindows {
		l.next.At = l.next.At.Add(windowLength)
		l.quiet(1)
	}
	l.next = first
	l.labelLots(1, Defective, lots...)
	knownissue.Expect(t, l.Loss() != nil, "80 lost defects of 180 raise no alarm")
}

func TestASplitLinePassesOnceItsPlantsTripwireIsCleared(t *testing.T) {
	r := lastWave(lines{"p01/l01": sound, "p02/l01": sound, "p02/l02": halves(2, 2)})
	trip := health.Doubt{Ground: plan.GroundPassesRejects, Wave: 2}
	r.Trips = map[fleet.PlantID][]health.Doubt{"p02": {trip}}
	trip.Cleared = true
	r.tallies = append(r.tallies, health.Tally{Key: health.Key{Scope: "p02", Rollout: 7}, Labels: 1 << 20, Doubts: []health.Doubt{trip}})
	basis := r.decide().Evidence.Bases[0]
	if !basis.Holds || !slices.Equal(basis.Lines, []fleet.LineID{"p02/l02"}) {
		t.Fatalf("got %+v", basis)
	}
	knownissue.Expect(t, !basis.NeedsPerson, "the line is %s", basis.Words)
}

// The recall is 0.98, one part in 1,000 is defective, and one audit in 1,000 is wrong.
func TestASplitLineShowsMinRecallWithoutSecondLooks(t *testing.T) {
	r := canary(with(halves(98000, 98000), func(c *health.Counts) { c.Passed, c.KeptPassed = cellOf(1e8, 2e6, 2040), cellOf(1e8, 0, 0) }))
	if d := r.decide(); d.Outcome != Advance {
		t.Fatalf("without min_recall: %s", d.Reason)
	}
	r.Criteria.MinRecall = new(0.93)
	d := r.decide()
	if d.Outcome != Wait && d.Outcome != Advance {
		t.Fatalf("%v: %s", d.Outcome, d.Reason)
	}
	knownissue.Expect(t, d.Outcome == Advance, "it waits: %s", d.Reason)
}
