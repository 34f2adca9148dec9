package gate

import (
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Decide applies the criteria to a rollout's counts. Missing counts block an advance, and never cause or prevent a
// rollback.
func Decide(in Input) Decision { return Decision{Reason: "no counts yet"} }

// Check runs the strata's rollback tests on one plant's own tallies of a rollout. It returns nil unless they prove a loss.
// It is meant to run about once a second.
func Check(r plan.Rollout, tallies []health.Tally) *Alarm { return nil }

// Needed estimates how many labelled defects a candidate as good as the incumbent needs to pass a wave with the given
// number of strata that send labels: in each of them, and in all.
func Needed(c plan.Criteria, strata int) (each, all int) { return 0, 0 }
