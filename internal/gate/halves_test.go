package gate

import (
	"math/rand/v2"
	"testing"
	"time"

	"kestrel/internal/plan"
)

// Defects at the start of a window count as one run, so the proof takes longest if a window ends early in the wave.
func TestHalvesOfALineProveALossWhereverAWindowEnds(t *testing.T) {
	const rate, mostParts = 40, 4800
	criteria := plan.Criteria{MaxRecallDrop: new(0.01)}
	for _, untilNextWindow := range []time.Duration{spell, time.Minute, 25 * time.Second, 15 * time.Second, 5 * time.Second} {
		random, w := rand.New(rand.NewPCG(1, 1)), &Watch{}
		began := time.Unix(0, 0).Add(2*spell - untilNextWindow)
		var alarms []Charge
		for n := 0; n < mostParts && len(alarms) == 0; n++ {
			part := Observation{Line: "p01/l01", Trial: inRollout, Wave: 1, At: began.Add(time.Duration(n) * time.Second / rate), Label: Good}
			oldRejects, newRejects := 0.1, 0.002
			if random.Float64() < 0.4 {
				part.Label, oldRejects, newRejects = Defective, 0.8, 0.3
			}
			if n%2 == 0 {
				part.Candidate = OpinionOf(random.Float64() < newRejects)
			} else {
				part.Baseline = OpinionOf(random.Float64() < oldRejects)
			}
			w.Update(Observation{}, part)
			alarms = w.charges(criteria)
		}
		if len(alarms) != 1 || alarms[0].Ground != plan.GroundFewerCatches {
			t.Errorf("with a new window after %s, %d alarms: %+v", untilNextWindow, len(alarms), alarms)
		}
	}
}

func TestAGrossLossEndsAWaveOfOnlySplitLines(t *testing.T) {
	for name, c := range map[string]struct {
		rollout
		want Outcome
	}{
		"a third fewer":                {canary(split(4000, 6000)), Cancel},
		"as uneven dealing could give": {canary(split(50000, 60000)), Wait},
		"beside a line that compares":  {canary(split(4000, 6000), sound), Wait},
		"as many":                      {canary(split(20000, 20000)), Advance},
	} {
		if d := c.decide(); d.Outcome != c.want {
			t.Errorf("%s: %s, since %s", name, d.Outcome, d.Reason)
		}
	}
}
