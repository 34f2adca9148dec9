package gate

import (
	"slices"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

func TestALineThatHasSentNoCountsWaitsForItsOwnLabels(t *testing.T) {
	const unheard = "p02/l02"
	r := with(lastWave(lines{"p01/l01": sound, "p02/l01": sound, unheard: health.Counts{}}),
		eachLineOf(unheard, func(l *Line) { l.Optional, l.Shadow = true, true }))
	for i := range r.tallies {
		r.tallies[i].Epoch = 7
	}
	r.tallies = slices.DeleteFunc(r.tallies, func(tally health.Tally) bool { return tally.Counts.Parts() == 0 })
	d := r.decide()
	if d.Outcome != Advance {
		t.Fatalf("%v, since %s", d.Outcome, d.Reason)
	}
	if !slices.Equal(d.Untried, []fleet.LineID{unheard}) {
		t.Errorf("the wave passes with %v untried", d.Untried)
	}
	r.Holds = []plan.HoldRecord{{Hold: plan.Hold{Scope: unheard}, Ground: plan.GroundUntried}}
	if d = r.decide(); d.Outcome != Advance {
		t.Errorf("its hold keeps the wave back: %s", d.Reason)
	}
}
