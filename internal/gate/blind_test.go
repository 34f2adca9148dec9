package gate

import (
	"slices"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// watched reports whether HQ hears that the line has labels that count.
func (l *line) watched(changes ...func(*Release)) bool {
	return slices.ContainsFunc(l.tallies(append(changes, isPromoted)...), func(t health.Tally) bool {
		return slices.Equal(t.Labelled, []fleet.LineID{l.next.Line})
	})
}

// The line has two cameras, and the second sends its frames to one node only.
func TestALineThatADeadNodeBlindsIsNotCalledWatched(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	work := func(views int, lots ...lot) {
		for i := range lots {
			lots[i].like.Views = views
		}
		for range 30 {
			l.shift(lots...)
		}
	}
	work(2, lot{20000, cleanPass}, lot{200, caughtDefect})
	died := l.next.At
	dead := eachLine(func(terms *LineTerms) { terms.Complete = died })
	if !l.watched(dead) {
		t.Fatal("the line is not watched before the node has died")
	}
	work(1, lot{20000, cleanPass}, lot{100, caughtDefect}, lot{100, lostDefect})
	if v := l.verdict(isPromoted, dead); v.Withdraw != nil || len(v.Holds) == 0 && l.watched(dead) {
		t.Errorf("3,000 of 6,000 labelled defects lack a view and seem lost: the verdict is %+v, and the line is watched: %t", v, l.watched(dead))
	}
	if l.loss(isPromoted) == nil {
		t.Error("the loss is not found once the node is in maintenance")
	}
}

// In shadow a plant labels a fifth of its rejects and a twentieth of its passes. Of the 50 parts that only the candidate
// rejects, that leaves none or one with a label in one case of four. Even if all 50 were defects, the loss would be 10%.
func TestAClearLossIsProvenWithOneLabelOnTheCandidatesOwnRejects(t *testing.T) {
	for labels := range int64(4) {
		d := canary(health.Counts{
			Both: cellOf(4000, 800, 800), OnlyIncumbent: cellOf(600, 120, 110), OnlyCandidate: cellOf(50, labels, 0), Neither: cellOf(4500, 225, 0),
		}).decide()
		if d.Outcome != RollBack {
			t.Errorf("with %d labels: %s", labels, d.Reason)
		}
	}
}

// One plant returns with six hours of a loss of 5%, in which the other has lost 0.4%.
func TestAPlantsBacklogHidesNoLossOfTheFleet(t *testing.T) {
	all := newPlants(2)
	all[:1].run(36, lot{1195, caughtDefect}, lot{5, lostDefect}, lot{24000, cleanPass})
	all[1:].run(36, lot{570, caughtDefect}, lot{30, lostDefect}, lot{24000, cleanPass})
	if v := all.fleet().Judge(); v.Withdraw == nil {
		t.Errorf("got %+v", v)
	}
}

// The parts under the hold are few when labels lift it, so they must not drag its limit along as the version gets worse.
func TestALiftedTripGoesOffAgainHoweverSoonOrSlowlyTheVersionGoesBlind(t *testing.T) {
	for name, roundsAtEach := range map[string]int{"at once": 0, "slowly": 20} {
		l := newLine(&Watch{}, "p01/l01")
		work := func(rounds, dropped int, label Label) {
			for range rounds {
				l.add(dropped, 100, with(droppedReject, func(o *Observation) { o.Label = label }))
				l.add(10-dropped, 100, with(jointReject, func(o *Observation) { o.Label = label }))
			}
		}
		for rounds := 0; len(l.verdict().Holds) == 0; rounds++ {
			if work(1, 5, Unlabelled); rounds > 100 {
				t.Fatalf("%s: no trip", name)
			}
		}
		hold := plan.HoldRecord{Hold: plan.Hold{Scope: l.verdict().Holds[0].Scope}, Began: 8, Ended: 9}
		lifted := func(r *Release) { r.Lifted = []plan.HoldRecord{hold} }
		l.next.Epoch, l.next.Shadow = hold.Began, true
		work(16, 5, Good)
		l.next.Epoch, l.next.Shadow = hold.Ended, false
		if v := l.verdict(lifted); len(v.Holds) > 0 {
			t.Fatalf("%s: the same disagreement gives %+v", name, v)
		}
		for dropped := 6; dropped < 10; dropped++ {
			work(roundsAtEach, dropped, Unlabelled)
		}
		if work(40, 10, Unlabelled); len(l.verdict(lifted).Holds) != 1 {
			t.Errorf("%s: the version passes every part, and serves on", name)
		}
	}
}

func TestDisagreementAlarmIsQuietForLongAndThenQuick(t *testing.T) {
	const sound = 500000
	for always, within := range map[Opinion]int64{Pass: 1500, Reject: 30} {
		var w Watch
		for at := range sound + within {
			if at%10000 == 0 && at > 0 && at <= sound && len(w.verdict().Holds) > 0 {
				t.Fatalf("at part %d a sound version gets %+v", at, w.verdict())
			}
			p := partAt(at, 1)
			if at >= sound {
				p.Candidate = always
			}
			w.Update(Observation{}, p)
		}
		if len(w.verdict().Holds) == 0 {
			t.Errorf("a version whose opinion is always %d is not held within %d parts", always, within)
		}
	}
}

func TestARolloutWithoutTheComparisonKeepsItsDisagreementAlarmOnLostRejects(t *testing.T) {
	floor := func(r *Release) { r.Running.MaxRecallDrop, r.Running.MinRecall = nil, new(0.5) }
	l := newLine(&Watch{}, "p01/l01")
	if l.add(300, 9, addedReject); len(l.verdict(floor).Holds) > 0 {
		t.Error("a version with more false rejects is held")
	}
	l = newLine(&Watch{}, "p01/l01")
	l.add(30, 100, with(lostDefect, func(o *Observation) { o.Label = Unlabelled }))
	holds := l.verdict(floor).Holds
	if len(holds) != 1 {
		t.Fatalf("a version that passes everything gets %+v", holds)
	}
	held := func(r *Release) { r.Holds = []plan.HoldRecord{{Hold: plan.Hold{Scope: holds[0].Scope}, Began: 8}} }
	l.next.Epoch, l.next.Shadow = 8, true
	for range 100 {
		l.add(3, 0, caughtDefect)
		l.add(1, 0, lostDefect)
		l.add(500, 0, with(cleanPass, func(o *Observation) { o.Label = Good }))
	}
	if v := l.verdict(floor, held); v.Withdraw != nil || len(v.Lifts) != 1 {
		t.Errorf("labels that show a recall of 0.75 give %+v", v)
	}
}

// No label comes, and the versions agree on all that they reject until then.
func TestALossThatBeginsEarlyOrGrowsSlowlyBecomesNoUsualShare(t *testing.T) {
	both, onlyOld := Observation{Candidate: Reject, Baseline: Reject}, Observation{Candidate: Pass, Baseline: Reject}
	for name, lostAt := range map[string]func(shift int64) int64{
		"early":  func(int64) int64 { return 20 },
		"slowly": func(shift int64) int64 { return min(20, 1+shift/20) },
	} {
		l := newLine(&Watch{}, "p01/l01")
		l.add(10, 100, both)
		for shift := int64(0); len(l.verdict(isPromoted).Holds) == 0; shift++ {
			if l.shift(lot{lostAt(shift), onlyOld}, lot{20 - lostAt(shift), both}, lot{24000, cleanPass}); shift > 600 {
				t.Fatalf("%s: it passes every part, and serves on", name)
			}
		}
	}
}

func TestAVersionThatDroppedMostRejectsInItsRolloutIsNotHeldForThatLater(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	l.judgeLots(lot{95, droppedReject}, lot{5, caughtDefect})
	for range 100 {
		l.shift(lot{95, droppedReject}, lot{5, caughtDefect}, lot{24000, cleanPass})
	}
	if v := l.verdict(isPromoted); len(v.Holds) > 0 {
		t.Errorf("got %+v", v)
	}
}

func TestAPromotedVersionIsHeldAsQuicklyLateInAMinuteAsEarly(t *testing.T) {
	passed := func(second int) (n int) {
		l := newLine(&Watch{}, "p01/l01")
		work := func(seconds int) {
			for range seconds * 4 / 3 {
				l.add(8, 2, caughtDefect)
				l.add(1, 2, lostDefect)
				l.add(1, 2, gainedDefect)
			}
		}
		work(60)
		l.next.Trial, l.next.Wave, l.next.Epoch = promoted, 0, 8
		for work(60 + second); len(l.verdict(isPromoted).Holds) == 0 && n < 2000; n++ {
			l.add(1, 2, with(lostDefect, func(o *Observation) { o.Label = Unlabelled }))
		}
		return n
	}
	early := passed(0)
	for _, second := range []int{20, 40, 58} {
		if late := passed(second); late > 2*early {
			t.Errorf("it passes %d defects early in a minute, and %d from second %d", early, late, second)
		}
	}
}

func TestARunOfDroppedRejectsLateInAMinuteHoldsNoPromotedVersion(t *testing.T) {
	l := newLine(&Watch{}, "p01/l01")
	l.add(720, 9, caughtDefect) // three minutes
	l.next.Trial, l.next.Wave, l.next.Epoch = promoted, 0, 8
	l.add(400, 9, caughtDefect)
	for n := range 100 {
		if l.add(1, 0, with(droppedReject, func(o *Observation) { o.Label = Unlabelled })); len(l.verdict(isPromoted).Holds) > 0 {
			t.Fatalf("a run of %d holds it", n+1)
		}
	}
}
