package gate

import (
	"testing"

	"kestrel/internal/health"
	"kestrel/internal/plan"
)

func TestAHeldLineWithoutLabelsLetsItsWavePass(t *testing.T) {
	const held = "p01/l02"
	beside := func(counts health.Counts) Decision {
		r := with(canary().count(1, lines{"p01/l01": sound, held: counts}), eachLineOf(held, func(l *Line) { l.Optional, l.Shadow = true, true }))
		r.Waves = []Wave{{Strata: []Stratum{{Scope: "p01/l01"}}}}
		r.Holds = []plan.HoldRecord{{Hold: plan.Hold{Scope: held}, Ground: plan.GroundPassesRejects}}
		for i := range r.tallies {
			r.tallies[i].Epoch = 7
		}
		return r.decide()
	}
	if d := beside(health.Counts{}); d.Outcome != Advance {
		t.Fatalf("beside a held line that is idle: %v, %s", d.Outcome, d.Reason)
	}
	for _, labels := range []int64{0, 10} {
		blind := health.Counts{OnlyIncumbent: cellOf(2140, labels, labels), Neither: cellOf(100000, 0, 0)}
		if d := beside(blind); d.Outcome != Advance {
			t.Errorf("beside a held line with %d labels: %v, %s", labels, d.Outcome, d.Reason)
		}
	}
	proven := health.Counts{OnlyIncumbent: cellOf(2140, 2140, 1000), Neither: cellOf(100000, 0, 0)}
	if d := beside(proven); d.Outcome != RollBack {
		t.Errorf("beside a held line whose labels prove the loss: %v, %s", d.Outcome, d.Reason)
	}
}
