package gate

import (
	"fmt"
	"math"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

func rounded(x float64) int64 { return int64(math.Round(x)) }

func provenLoss(scope fleet.Scope, class string, b balance) *Charge {
	return &Charge{
		Scope: scope, Class: class, Ground: plan.GroundRecall, Reason: accuse(scope, plan.GroundRecall, class, &b),
		Proof: health.Proof{Scope: scope, Class: class, Defects: rounded(b.base()), Lost: rounded(b.against), Gained: rounded(b.favour)},
	}
}

// provenFault is for a ground that withdraws the version by one of the rollout file's floors.
func provenFault(scope fleet.Scope, ground plan.Ground, b balance) *Charge {
	c := &Charge{Scope: scope, Ground: ground, Reason: accuse(scope, ground, "", &b), Proof: health.Proof{Scope: scope}}
	if ground == plan.GroundLowRecall {
		c.Proof.Defects, c.Proof.Missed = rounded(b.base()), rounded(b.against-b.favour)
	} else {
		c.Proof.Good, c.Proof.Rejected = rounded(b.base()), rounded(b.against)
	}
	return c
}

// accuse words a ground for a quality engineer, with its figures if there is a balance.
func accuse(scope fleet.Scope, ground plan.Ground, class string, b *balance) string {
	words := fmt.Sprintf("%s, the new version %s", where(scope), ground.Words(class))
	if b == nil {
		return words
	}
	const levelled = " (at one rate of labelling)"
	switch ground {
	case plan.GroundRecall, plan.GroundDoubtfulLoss:
		return fmt.Sprintf("%s: of %.0f labelled defects it missed %.0f that the old one caught, and caught %.0f that the old one missed%s",
			words, b.base(), b.against, b.favour, levelled)
	case plan.GroundLowRecall, plan.GroundManyMisses:
		return fmt.Sprintf("%s: it missed at least %s of %.0f labelled defects%s", words, percent(b.harm()), b.base(), levelled)
	case plan.GroundFalseRejects, plan.GroundFalseRejectRate:
		return fmt.Sprintf("%s: it rejects %s of the good parts", words, percent(b.harm()))
	case plan.GroundFalseRejectRise:
		return fmt.Sprintf("%s: it rejects %s more of the good parts", words, percent(b.harm()))
	case plan.GroundFewerCatches:
		return fmt.Sprintf("%s: %.0f labelled defects against %.0f, in equally many parts%s", words, b.favour, b.against, levelled)
	}
	return words
}

func percent(share float64) string { return fmt.Sprintf("%.3g%%", 100*share) }

// where names a scope at the head of a sentence.
func where(scope fleet.Scope) string {
	switch {
	case scope == fleet.Everything:
		return "on all lines together"
	case scope.Kind() == "line":
		return "on " + string(scope)
	}
	return "in " + string(scope)
}
