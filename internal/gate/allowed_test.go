package gate

import (
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

// The file of p01/l01 allowed a loss of 30%. That of p01/l02 had the default.
func TestOneLinesAllowedLossLoosensNoFleetsTestOfItsPlant(t *testing.T) {
	crack := func(o *Observation) { o.Class = "crack" }
	for name, c := range map[string]struct {
		on        fleet.LineID
		lots      []lot
		release2  bool
		withdrawn bool
	}{
		"0.8% on the strict line":           {"p01/l02", []lot{{800, lostDefect}, {99_200, caughtDefect}}, false, true},
		"a fifth on the lenient line":       {"p01/l01", []lot{{200, lostDefect}, {800, caughtDefect}}, false, false},
		"the same, by release 2":            {"p01/l01", []lot{{200, lostDefect}, {800, caughtDefect}}, true, false},
		"a fifth of a class, strict line":   {"p01/l02", []lot{{200, with(lostDefect, crack)}, {800, with(caughtDefect, crack)}, {99_000, caughtDefect}}, false, true},
		"a fifth of a class, lenient line":  {"p01/l01", []lot{{200, with(lostDefect, crack)}, {800, with(caughtDefect, crack)}}, false, false},
		"a fifth of a class, by release 2":  {"p01/l01", []lot{{200, with(lostDefect, crack)}, {800, with(caughtDefect, crack)}}, true, false},
		"over half, also on a lenient line": {"p01/l01", []lot{{600, lostDefect}, {400, caughtDefect}}, false, true},
	} {
		var w Watch
		var hq FleetWatch
		look := func(now time.Duration) Decision {
			tally := VersionTally("p01", "v2", &w)
			if !c.release2 {
				tally.Run = 1
			}
			return hq.Look(PromotedTotals(map[fleet.PlantID]float64{"p01": 0.28}, tally), now)
		}
		look(0)
		newLine(&w, c.on).shift(c.lots...)
		if !c.release2 {
			w.Follow(0.28, func(id fleet.LineID) LineTerms {
				return LineTerms{Has: true, AllowedLoss: 0.28 * float64(one(id == "p01/l01"))}
			})
		}
		if d := look(poolStep); (d.Outcome == RollBack) != c.withdrawn {
			t.Errorf("%s: %s", name, d.Reason)
		}
	}
}

// A lenient file stops applying to p01, in the minute in which p02 brings a loss that its own file allows.
func TestOnePlantsFallingAllowanceTakesNoneFromAnother(t *testing.T) {
	var hq FleetWatch
	look := func(p01, p02 health.Balance, now time.Duration) Decision {
		tally := func(plant fleet.Scope, b health.Balance) health.Tally {
			return health.Tally{Key: health.Key{Scope: plant}, Run: 1, Sums: health.Sums{Recall: b}}
		}
		return hq.Look(PromotedTotals(map[fleet.PlantID]float64{"p02": 0.28}, tally("p01", p01), tally("p02", p02)), now)
	}
	look(health.Balance{Base: 1000, Allowed: 280}, health.Balance{}, 0)
	if d := look(health.Balance{Base: 1000}, health.Balance{Against: 200, Base: 1000, Allowed: 280}, poolStep); d.Outcome == RollBack {
		t.Error(d.Reason)
	}
}
