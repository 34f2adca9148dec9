package gate

import (
	"slices"
	"strings"
	"testing"
	"time"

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

func TestLabelsCountAfterFiveWeeks(t *testing.T) {
	knownissue.Expect(t, lateLabelsCount(90, 35), "80 lost defects of 180 raise no alarm")
}

// The line has 0.01% defects, and 2% of labels are wrong. The versions agree on the plant's other line, so nothing measures that.
// A faultless version gives the same counts on a line without defects, if 6% are wrong.
func TestABlindLineIsStoppedWhereNothingMeasuresWrongLabels(t *testing.T) {
	w := &Watch{}
	blind, busy := newLine(w, "p01/l01"), newLine(w, "p01/l02")
	for i := range int64(7 * dayOfWindows) {
		blind.shift(lot{3 + i%2, lostDefect}, lot{59, droppedReject}, lot{24000, cleanPass})
		busy.shift(lot{100, caughtDefect}, lot{60, jointReject}, lot{24000, cleanPass})
	}
	if w.Loss() == nil && !slices.Contains(VersionTally("p01", "v2", w).Unclear, "p01/l01") {
		t.Fatal("status does not ask for second looks")
	}
	knownissue.Expect(t, w.Loss() != nil, "the version is in service after a week")
}

func TestABatchDoesNotTellWhatEachOfItsLabelsSaid(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	l.add(health.Batch, 400, with(caughtDefect, func(o *Observation) { o.Class = "crack" }))
	got := plantTally(t, l.Watch)
	if got.Labels != health.Batch {
		t.Fatalf("got %+v", got)
	}
	knownissue.Expect(t, got.Counts.Both.Defective != got.Labels, "HQ learns that all ten said defective, and the classes %+v", got.Classes)
}

// The line's recall has fallen from 0.98 to 0.90, and it has had 50 labelled defects.
func TestALossOfAFewPointsOnOneLineHoldsItsWave(t *testing.T) {
	d := lastWave(lines{"p01/l01": sound, "p02/l01": sound, "p02/l02": compared(45, 5, 1)}).decide()
	knownissue.Expect(t, d.Outcome != Advance, "%s", d.Reason)
}

// An agent of release 2 reports the trip, and never that it is cleared.
func TestLabelsClearTheTripwireOfAgentsOfRelease2(t *testing.T) {
	decide := func(cleared bool) Decision {
		r := canary(sound)
		trip := health.Doubt{Ground: plan.GroundPassesRejects, Wave: 1, Cleared: cleared}
		r.tallies = append(r.tallies, health.Tally{Key: health.Key{Scope: "p01", Rollout: 7}, Labels: 1 << 20, Doubts: []health.Doubt{trip}})
		return r.decide()
	}
	if d := decide(true); d.Outcome != Advance {
		t.Fatalf("with upgraded agents: %s", d.Reason)
	}
	d := decide(false)
	if d.Outcome != Advance && !strings.Contains(d.Reason, "upgraded site agent") {
		t.Fatalf("the wait does not name the upgrade: %s", d.Reason)
	}
	knownissue.Expect(t, d.Outcome == Advance, "%s", d.Reason)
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

// judgeFast judges 2,000 parts in one second on five nodes, whose clocks are so far apart in all, and labels the defects.
func (l *line) judgeFast(skew time.Duration, like func(place int) Observation) {
	var labelled []Observation
	for i := range 2000 {
		part := l.placed(like(i))
		part.At = part.At.Add(time.Duration(i)*time.Second/2000 + time.Duration(i%5)*skew/4)
		l.Update(Observation{}, part.labelledAs(&Observation{}))
		if part.Label != Unlabelled {
			labelled = append(labelled, part)
		}
	}
	for _, part := range labelled {
		l.Update(part.labelledAs(&Observation{}), part)
	}
}

// One part in 50 is defective, and the version loses two defects in five.
func TestALossInBurstsIsProvenAsSoonAsAtASteadyPace(t *testing.T) {
	proven := func(period time.Duration) bool {
		l := newLine(&Watch{}, "p01/l01")
		for range 5 {
			l.judgeFast(0, func(place int) Observation {
				switch {
				case place%50 != 0:
					return cleanPass
				case place%250 == 0 || place%250 == 100:
					return lostDefect
				}
				return caughtDefect
			})
			l.next.At = l.next.At.Add(period)
		}
		return l.Loss() != nil
	}
	if !proven(time.Second) {
		t.Fatal("at a steady pace 80 lost defects of 200 raise no alarm")
	}
	knownissue.Expect(t, proven(50*time.Second), "with breaks between the bursts they raise none")
}

// By chance the version loses six runs of 20 defects, and gains none.
func TestClocksThatDifferCutNoRunOfAFastLine(t *testing.T) {
	proven := func(skew time.Duration) bool {
		l := newLine(&Watch{}, "p01/l01")
		for range 6 {
			l.judgeFast(skew, func(place int) Observation {
				if place < 20 {
					return lostDefect
				}
				return cleanPass
			})
			l.next.At = l.next.At.Add(time.Second)
		}
		return l.Loss() != nil
	}
	if proven(0) {
		t.Fatal("with equal clocks six runs are taken for proof")
	}
	knownissue.Expect(t, !proven(800*time.Millisecond), "six runs are taken for proof")
}

// In shadow the lab has sent the defects among the station's rejects, and among a fifth of the parts that carry reinspect.
func TestALabThatPicksByVerdictAndSendsItsDefectsFirstWithdrawsNoBetterModel(t *testing.T) {
	proven := func(says ...Label) bool {
		l := newLine(&Watch{}, "p01/l01")
		for _, each := range versions(900, 1200, 12000, 2000) {
			share := 1.0
			if each.like.Incumbent == Pass {
				share = 0.2
			}
			l.judgeLots(each)
			for _, label := range says {
				l.labelLots(share, label, each)
			}
		}
		return l.Loss() != nil
	}
	if proven(Defective, Good) {
		t.Fatal("with the good parts too, the version is withdrawn")
	}
	knownissue.Expect(t, !proven(Defective), "a version that loses 900 defects and gains 1,200 is withdrawn")
}

// One plant has a line whose file allowed a loss of 30%, and another that loses 0.8% of its defects. That is too little
// for the plant's own watch.
func TestOneLinesAllowedLossLoosensNoFleetsTestOfAPlantOnRelease2(t *testing.T) {
	var w FleetWatch
	look := func(b health.Balance, now time.Duration) Decision {
		tally := health.Tally{Key: health.Key{Scope: "p01"}, Sums: health.Sums{Recall: b}}
		return w.Look(PromotedTotals(map[fleet.PlantID]float64{"p01": 0.28}, tally), now)
	}
	look(health.Balance{}, 0)
	d := look(health.Balance{Against: 800, Base: 100_000}, poolStep)
	knownissue.Expect(t, d.Outcome == RollBack, "%s", d.Reason)
}
