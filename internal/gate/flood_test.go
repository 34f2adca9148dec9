package gate

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// flood feeds a watch with at most so many labelled parts, of which four in ten are defective, and reports whether
// decided came true. Such a flood looks like one long run until a window has about a minute of parts, so a decision takes
// longest if a window ends shortly before it. This one ends after the given number of parts.
func flood(windowEnds, most int, judge func(part int, opinion func(recall, falseRejects float64) Opinion) Observation, decided func(*Watch) bool) bool {
	w, random := &Watch{}, rand.New(rand.NewPCG(1, uint64(windowEnds)))
	end := time.Unix(1_800_000_000, 0).Truncate(spell)
	for i := range most {
		defective := random.Float64() < 0.4
		part := judge(i, func(recall, falseRejects float64) Opinion {
			if defective {
				return OpinionOf(random.Float64() < recall)
			}
			return OpinionOf(random.Float64() < falseRejects)
		})
		part.Line, part.Trial, part.Wave, part.At, part.Label = "p01/l01", inRollout, 1, end.Add(time.Duration(i-windowEnds)*partTime), LabelOf(defective)
		w.Update(Observation{}, part)
		if i%20 == 0 && decided(w) {
			return true
		}
	}
	return false
}

func TestABetterVersionPassesInAFloodOfDefectsWheneverAWindowEnds(t *testing.T) {
	const most = 2400
	shadow := func(_ int, opinion func(recall, falseRejects float64) Opinion) Observation {
		return Observation{Shadow: true, Baseline: opinion(0.8, 0.1), Candidate: opinion(0.92, 0.002)}
	}
	passed := func(w *Watch) bool {
		r := canary(health.Counts{})
		r.tallies = w.tallies()
		return r.decide().Outcome == Advance
	}
	for ends := 0; ends < most; ends += 100 {
		if !flood(ends, most, shadow, passed) {
			t.Errorf("%d parts do not pass it if a window ends after %d", most, ends)
		}
	}
}

func TestABlindHalfTripsInAFloodOfDefectsWheneverAWindowEnds(t *testing.T) {
	const most = 1700
	split := func(part int, opinion func(recall, falseRejects float64) Opinion) Observation {
		if part%2 == 0 {
			return Observation{Baseline: opinion(0.8, 0.1)}
		}
		return Observation{Candidate: opinion(0, 0.002)}
	}
	tripped := func(w *Watch) bool {
		return slices.ContainsFunc(w.charges(plan.DefaultCriteria()), func(a Charge) bool { return a.Ground == plan.GroundFewerCatches })
	}
	for ends := 0; ends < most; ends += 100 {
		if !flood(ends, most, split, tripped) {
			t.Errorf("%d parts do not trip it if a window ends after %d", most, ends)
		}
	}
}
