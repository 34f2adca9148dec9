package gate

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Under the hold 4% of the lost parts are labelled defective in both plants. In one, so were the gained parts while they were rejects.
func TestAHoldsSumAllowsOnlyForTheLeanThatItsLabMayHave(t *testing.T) {
	for onRejects, want := range map[int64][]string{0: {"hold p01", "withdraw p01"}, 40: {"hold p01"}} {
		s := newSite(1)
		common := []lot{{300, caughtDefect}, {240000, cleanPass}}
		serving := append([]lot{{onRejects, gainedDefect}, {1000 - onRejects, addedReject}}, common...)
		s.run(144, 1, append(serving, lot{1000, droppedReject})...)
		s.run(1, 1, append(serving, lot{960, droppedReject}, lot{40, lostDefect})...)
		if s.run(144, 1, append(common, lot{1000, addedReject}, lot{960, droppedReject}, lot{40, lostDefect})...); !slices.Equal(s.story, want) {
			t.Errorf("with %d in 1,000 gained rejects called defective: got %q, want %q", onRejects, s.story, want)
		}
	}
}

// The hold is for fewer rejects alone, and the inspectors who come after it lean by four points.
func TestALeanThatBeginsUnderAHoldWithdrawsNothing(t *testing.T) {
	s := newSite(1)
	common := []lot{{300, caughtDefect}, {240000, cleanPass}}
	s.run(144, 1, append(common, lot{1000, addedReject}, lot{1000, droppedReject})...)
	s.run(1, 1, append(common, lot{1000, droppedReject})...)
	if s.run(144, 1, append(common, lot{1000, addedReject}, lot{960, droppedReject}, lot{40, lostDefect})...); !slices.Equal(s.story, []string{"hold p01"}) {
		t.Errorf("got %q", s.story)
	}
}

// Inspectors call 8% of false rejects defective, and no good part that they see as a pass. While the version serves, the gained
// parts show that lean. Under a hold for fewer rejects it moves to the lost parts.
func TestALeanThatShowedBeforeAHoldWithdrawsNoEqualVersion(t *testing.T) {
	s := newSite(1)
	common := []lot{{300, caughtDefect}, {240000, cleanPass}}
	s.run(144, 1, append(common, lot{920, addedReject}, lot{80, gainedDefect}, lot{1000, droppedReject})...)
	if s.run(1, 1, append(common, lot{1000, droppedReject})...); !slices.Equal(s.story, []string{"hold p01"}) {
		t.Fatalf("got %q", s.story)
	}
	s.run(144, 1, append(common, lot{1000, addedReject}, lot{920, droppedReject}, lot{80, lostDefect})...)
	if !slices.Equal(s.story, []string{"hold p01"}) {
		t.Errorf("got %q", s.story)
	}
	hq := Fleet{Plants: [][]health.Tally{s.tallies(isPromoted, func(r *Release) { r.Holds = s.holds })}}
	if v := hq.Judge(); v.Withdraw != nil {
		t.Errorf("HQ withdraws it: %s", v.Withdraw.Reason)
	}
}

// The same lab, in a wave that served for a tenth of its time. Without a hold, the version lost those defects in shadow.
func TestALeanThatShowedBeforeAHoldEndsNoRollout(t *testing.T) {
	counts := health.Counts{
		Both: cellOf(3000, 3000, 3000), OnlyIncumbent: cellOf(10000, 10000, 720), OnlyCandidate: cellOf(10000, 10000, 80),
		Neither: cellOf(2400000, 0, 0), PassedOver: 1000,
	}
	hold := []plan.HoldRecord{{Hold: plan.Hold{Scope: "p01/l01"}, Ground: plan.GroundSurge}}
	for name, change := range map[string]func(*rollout){
		"held": func(r *rollout) { r.Holds = hold }, "lifted": func(r *rollout) { r.Lifted = hold }, "never held": func(*rollout) {},
	} {
		if d := with(canary(counts), change).decide(); d.Outcome == Advance || (d.Outcome == RollBack) != (name == "never held") {
			t.Errorf("%s: %s, since %s", name, d.Outcome, d.Reason)
		}
	}
}

// While the version serves, 8% of its gained parts are labelled defective. Then it loses defects.
func TestWhatLooksLikeALeanShieldsOnlyALossThatALeanCouldFeign(t *testing.T) {
	common := []lot{{300, caughtDefect}, {240000, cleanPass}}
	for name, held := range map[string][]lot{
		"the gains go on, so they are no lean": {{920, addedReject}, {80, gainedDefect}, {850, droppedReject}, {150, lostDefect}},
		"the loss is past the lean":            {{1000, addedReject}, {850, droppedReject}, {150, lostDefect}},
	} {
		s := newSite(1)
		s.run(144, 1, append(common, lot{920, addedReject}, lot{80, gainedDefect}, lot{1000, droppedReject})...)
		s.run(1, 1, append(common, lot{1000, droppedReject})...)
		if s.run(144, 1, append(common, held...)...); !slices.Equal(s.story, []string{"hold p01", "withdraw p01"}) {
			t.Errorf("%s: got %q", name, s.story)
		}
	}
}

// No part is gained, so nothing measures wrong labels. Of the lost parts, 6% may be wrongly called defective, but not 9%.
func TestAVersionThatPassesEverythingIsWithdrawnOnDefectsPastTheMostWrongLabels(t *testing.T) {
	for defects, want := range map[int64][]string{33: {"hold p01"}, 50: {"hold p01", "withdraw p01"}} {
		s := newSite(1)
		if s.run(4, 1, lot{defects, lostDefect}, lot{550 - defects, droppedReject}, lot{9450, cleanPass}); !slices.Equal(s.story, want) {
			t.Errorf("%d defects: got %q", defects, s.story)
		}
	}
}

func TestACarelessShiftHoldsNothing(t *testing.T) {
	s := newSite(1)
	for _, wrong := range []int64{10, 50} {
		s.run(48, 1, lot{300, caughtDefect}, lot{wrong, lostDefect}, lot{1000 - wrong, droppedReject}, lot{wrong, gainedDefect}, lot{1000 - wrong, addedReject})
	}
	if len(s.story) > 0 {
		t.Errorf("got %q", s.story)
	}
}

// The lab has labelled the first half of the parts, which show a loss of 4%. The other half has four times the defects.
func TestABadBatchThatHasNoLabelsYetHidesNoLoss(t *testing.T) {
	counts := health.Counts{Both: cellOf(5*9600, 9600, 9600), OnlyIncumbent: cellOf(2*50000+5*400, 50400, 400), OnlyCandidate: cellOf(2*50000, 50000, 0)}
	if w := rulesOutLoss(0.03, sumOf(&health.Tally{Counts: counts})); w.odds > 0 {
		t.Errorf("%+v speaks for a loss under 3%%", w)
	}
}

func TestARequiredLineWaitsWhileItSeemsToLoseAnything(t *testing.T) {
	for lost, want := range map[int64]Outcome{22: Advance, 50: Wait} {
		if d := canary(compared(20000, 400, 400), compared(1000, lost, 20)).decide(); d.Outcome != want {
			t.Errorf("%d lost against 20 gained: %s, since %s", lost, d.Outcome, d.Reason)
		}
	}
}

// The plant has lifted the line's first hold on labels that have yet to make a batch for HQ.
func TestALineThatHasLeftItsShadowHoldsNoLaterWaveForItsOwnLabels(t *testing.T) {
	for shadow, want := range map[bool]Outcome{true: Advance, false: Wait} {
		r := with(lastWave(lines{"p01/l01": sound, "p02/l01": sound, "p02/l02": {Both: cellOf(50, 1, 1), Neither: cellOf(1000, 0, 0)}}),
			eachLineOf("p02/l02", func(l *Line) { l.Optional, l.First = true, 1 }))
		r.Waves[0].Shadow = shadow
		if d := r.decide(); d.Outcome != want {
			t.Errorf("after a shadow (%t): %s, since %s", shadow, d.Outcome, d.Reason)
		}
	}
}

// The line's 30 nodes take turns, and each sends a second's records at once. A broken tool spoils every fourth of 80 parts.
func TestARunOfTwentyCountsAboutOnceOnALineOfManyNodes(t *testing.T) {
	const nodes, each, perSecond = 30, 20, 30 * 20
	l := newLine(&Watch{}, "p01/l01")
	for i := range 100 * perSecond {
		place := i/perSecond*perSecond + i%each*nodes + i%perSecond/each
		part := l.placed(cleanPass)
		if n := place % 6000; n >= 5000 && n < 5080 && n%4 == 0 {
			part = l.placed(lostDefect)
		}
		part.At = part.At.Add(time.Duration(place) * time.Second / perSecond)
		l.Update(Observation{}, part)
	}
	if w := showsLoss(0, sumOf(new(plantTally(t, l.Watch)))); w.against != 200 || w.runs < 18 {
		t.Errorf("ten runs of 20 count as %+v", w)
	}
}

// By chance the version loses four runs, and gains none.
func TestALongRunCountsAboutOnce(t *testing.T) {
	for _, length := range []int{50, 100, 400} {
		l := newLine(&Watch{}, "p01/l01")
		for range 4 {
			l.work(1, 0, 0)
			l.add(length, 3, lostDefect)
		}
		if w := showsLoss(0, sumOf(new(plantTally(t, l.Watch)))); w.runs < 0.9*float64(length) {
			t.Errorf("runs of %d count as %+v", length, w)
		}
	}
}
