package gate

import (
	"math"

	"kestrel/internal/plan"
)

// level has the limits of one kind of scope. Each kind has its share of a 1% chance of withdrawing a sound version, which
// it spreads over the scopes that a fleet of 24 plants, 600 lines and 10 classes has.
type level struct {
	// tolerated is the loss that must be proven for a withdrawal, at the ln odds of proof.
	tolerated, proof float64
	// A lift rules out a loss of drops times max_recall_drop, or of lift if that is set.
	drops, lift float64
	// slack is how far the label alarm lets the lost share rise, and surge the same for the surge alarm.
	slack, surge float64
	// ofOneLine says that the labels may all be one inspector's.
	ofOneLine bool
	// allowed is by how much the release's file has raised max_recall_drop.
	allowed float64
}

var (
	fleetLevel      = level{tolerated: 0.005, proof: math.Log(1 / 0.003), drops: 1, slack: 0.005, surge: 0.01}
	plantLevel      = level{tolerated: 0.01, proof: math.Log(24 / 0.003), drops: stratumDrops, slack: 0.002, surge: 0.3}
	lineLevel       = level{tolerated: 0.01, proof: math.Log(600 / 0.003), drops: stratumDrops, surge: 0.3, ofOneLine: true}
	variantLevel    = level{tolerated: 0.01, proof: math.Log(24 * 8 / 0.0005)}
	nodeLevel       = level{lift: 0.2, ofOneLine: true}
	fleetClassLevel = level{tolerated: 0.1, proof: math.Log(10 / 0.0005), lift: 0.2, slack: 0.05}
	plantClassLevel = level{tolerated: 0.1, proof: math.Log(24 * 10 / 0.0005), lift: 0.2, slack: 0.05}
	lineClassLevel  = level{tolerated: 0.1, proof: math.Log(600 * 10 / 0.0005)}
)

var defaultDrop = *plan.DefaultCriteria().MaxRecallDrop

// allowing returns the level for a version whose file allows so much more loss than the default.
func (l level) allowing(loss float64) level {
	l.tolerated, l.slack, l.allowed = l.tolerated+loss, l.slack+loss, loss
	return l
}

// cleared returns the loss that a sum must rule out to lift a hold.
func (l level) cleared() float64 {
	if l.lift > 0 {
		return l.lift + l.allowed
	}
	return l.drops*defaultDrop + l.allowed
}

// AllowedLoss returns by how much the criteria raise max_recall_drop above its default. Every test that could hold or
// withdraw the version for a loss tolerates so much more, also after its promotion.
func AllowedLoss(c plan.Criteria) float64 {
	if c.MaxRecallDrop == nil {
		return 0
	}
	return max(0, math.Round(1e6*(*c.MaxRecallDrop-defaultDrop))/1e6)
}
