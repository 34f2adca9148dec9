package gate

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
)

func TestAHintOfALossOnACanaryKeepsTheLastWaveForSomeHours(t *testing.T) {
	for name, tc := range map[string]struct {
		canary, other int64
		age           time.Duration
		want          Outcome
	}{
		"no loss":               {4, 4, time.Hour, Advance},
		"a hint":                {15, 4, time.Hour, Wait},
		"on another line":       {4, 15, time.Hour, Advance},
		"that has not grown":    {15, 4, hintsCount, Advance},
		"that is now suspicion": {40, 4, hintsCount, Wait},
	} {
		r := canary(compared(0, 0, 0)).count(2, lines{"p01/l01": compared(400, tc.canary, 4), "p01/l02": compared(400, tc.other, 4), "p01/l03": compared(9000, 90, 90), "p02/l01": sound})
		r.Wave, r.Waves[0].Probe, r.Age = 2, true, tc.age
		d := r.decide()
		if d.Outcome != tc.want || tc.age < hintsCount && slices.ContainsFunc(d.Evidence.Bases, func(b Basis) bool { return b.NeedsPerson }) {
			t.Errorf("%s: %s, since %s; %+v", name, d.Outcome, d.Reason, d.Evidence.Bases)
		}
	}
}

func TestALineWithAHintOfALossTakesTheVersionLate(t *testing.T) {
	for lost, late := range map[int64]bool{1: false, 11: true} {
		r := with(lastWave(lines{"p01/l01": sound, "p02/l01": sound, "p02/l02": compared(90, lost, 1)}),
			eachLineOf("p02/l02", func(l *Line) { l.Optional, l.Shadow = true, true }))
		for i := range r.tallies {
			r.tallies[i].Epoch = 7
		}
		if d := r.decide(); d.Outcome != Advance || slices.Contains(d.Untried, "p02/l02") != late {
			t.Errorf("%d lost: %s, since %s, with %v untried", lost, d.Outcome, d.Reason, d.Untried)
		}
	}
}

func TestAPlantKeepsAnUntriedLineOverAHintOnlyForSomeHours(t *testing.T) {
	untried := func(r *Release) {
		r.Holds = []plan.HoldRecord{{Hold: plan.Hold{Scope: "p01/l01"}, Ground: plan.GroundUntried, Began: 12}}
	}
	l := newLine(&Watch{}, "p01/l01")
	l.shift(lot{5, lostDefect}, lot{60, caughtDefect}, lot{24000, cleanPass})
	if v := l.verdict(isPromoted, untried); len(v.Lifts) > 0 {
		t.Errorf("at first: %+v", v)
	}
	l.next.At = l.next.At.Add(hintsCount)
	l.shift(lot{24000, cleanPass})
	if v := l.verdict(isPromoted, untried); len(v.Lifts) != 1 {
		t.Errorf("hours later: %+v", v)
	}
}

// A part's label comes a moment after the part, and a wave passes at the first look that finds nothing against it.
func TestALabelThatIsUnderWayEndsNoWaitOnAHint(t *testing.T) {
	for underWay := range int64(3) {
		var line record
		line.Counts.Both = health.Cell{Judged: 56, Labelled: 56, Defective: 56}
		line.Counts.OnlyIncumbent = health.Cell{Judged: 6, Labelled: 6, Defective: 4, Confirmed: 4}
		line.Counts.OnlyCandidate = health.Cell{Judged: 8 + underWay, Labelled: 8}
		if odds := line.oddsOfLoss(lineLevel); odds < hint {
			t.Errorf("with %d labels under way, the ln odds are %.2f", underWay, odds)
		}
	}
}
