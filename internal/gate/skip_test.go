package gate

import (
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// p02 is skipped after a step has taken its labels, and p01's labels come in the next. Only those may decide.
func TestASkippedPlantIsNoEvidence(t *testing.T) {
	for name, c := range map[string]struct {
		skipped, stays health.Balance
		proven         bool
	}{
		"its allowance goes":     {health.Balance{Against: 150, For: 250, Base: 900, Wrong: 300, Lean: 300}, health.Balance{Against: 150, Base: 2000, Wrong: 300}, false},
		"its gains go":           {health.Balance{For: 200, Base: 900}, health.Balance{Against: 100, For: 200, Base: 2000}, false},
		"its losses hide no one": {health.Balance{Against: 200, For: 200, Base: 900}, health.Balance{Against: 200, Base: 2000}, true},
	} {
		var p Pool
		take := func(plant fleet.Scope, b health.Balance) {
			tally := health.Tally{Key: health.Key{Scope: plant, Wave: 1}, Sums: health.Sums{Recall: b}, Classes: []health.ClassSums{{Class: "pit", Recall: b}}}
			if !p.Take(&tally) {
				t.Fatalf("%s: the pool refused %+v", name, tally)
			}
		}
		look := func(now time.Duration, lines ...Line) []finding {
			in := Input{Wave: 1, Waves: []Wave{{}}, Criteria: plan.DefaultCriteria(), Lines: lines}
			return p.detect(newHearing(in, p.tallies), now)
		}
		stays, skipped := Line{ID: "p01/l01", First: 1}, Line{ID: "p02/l01", First: 1}
		take("p02", c.skipped)
		look(0, stays, skipped)
		look(poolStep, stays, skipped)
		take("p01", c.stays)
		found := look(2*poolStep, stays)
		if found[0].Proven != c.proven || found[1].Proven && !c.proven {
			t.Errorf("%s: proven of the fleet: %v, of the class: %v", name, found[0].Proven, found[1].Proven)
		}
	}
}
