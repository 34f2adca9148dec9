package plan

import (
	"cmp"
	"time"
)

// Criteria are what a candidate must show at each gate. A nil criterion is off.
type Criteria struct {
	MinSoak            time.Duration `json:"min_soak"`
	MinLabelledDefects int           `json:"min_labelled_defects"`
	Confidence         float64       `json:"confidence"`
	MaxRecallDrop      *float64      `json:"max_recall_drop,omitempty"`
	// MinRecall is a floor that does not depend on the baseline, so it also stops a version that is as bad as that.
	// It is off because a few wrong labels on audited passes make a recall of 0.98 look like 0.55, and hold a sound version.
	// Set it where plants give second looks. See journal/lines-in-doubt.md and journal/bugs/min-recall-passes-split-lines.md.
	MinRecall          *float64 `json:"min_recall,omitempty"`
	MaxFalseRejectRate *float64 `json:"max_false_reject_rate,omitempty"`
	MaxLateFraction    *float64 `json:"max_late_fraction,omitempty"`
	// RelaxWhenScarce lets a rollout that has had few defects for a week pass on wider limits than MaxRecallDrop.
	RelaxWhenScarce bool `json:"relax_when_scarce,omitempty"`
	// MaxFalseRejectRise is the exception: nil is its default, as in the rollouts of earlier releases, and off is 1.
	MaxFalseRejectRise *float64 `json:"max_false_reject_rise,omitempty"`
}

// FalseRejectRise returns the share of good parts that a candidate may reject more than the baseline.
func (c Criteria) FalseRejectRise() float64 {
	if c.MaxFalseRejectRise == nil {
		return 0.001
	}
	return *c.MaxFalseRejectRise
}

// RecallFloor is what labels must show of a version that is not compared with the one before it.
type RecallFloor struct {
	MinRecall  float64 `json:"min_recall"`
	Confidence float64 `json:"confidence"`
}

// SoleFloor returns min_recall if that is the only limit on recall, or else zero.
func (c Criteria) SoleFloor() RecallFloor {
	if c.MaxRecallDrop != nil || c.MinRecall == nil {
		return RecallFloor{}
	}
	return RecallFloor{MinRecall: *c.MinRecall, Confidence: c.Confidence}
}

// Limits are the criteria other than a comparison of recall that outlast a rollout, for the lines that take its version late.
// A limit on false rejects that is off is 1. The zero value stands for the defaults.
type Limits struct {
	MinRecall          float64 `json:"min_recall,omitempty"`
	MaxFalseRejectRate float64 `json:"max_false_reject_rate"`
	MaxFalseRejectRise float64 `json:"max_false_reject_rise"`
	Confidence         float64 `json:"confidence"`
}

// Limits returns those of the criteria.
func (c Criteria) Limits() Limits {
	of := func(c Criteria) Limits {
		return Limits{*cmp.Or(c.MinRecall, new(0.0)), *cmp.Or(c.MaxFalseRejectRate, new(1.0)), c.FalseRejectRise(), c.Confidence}
	}
	if of(c) == of(DefaultCriteria()) {
		return Limits{}
	}
	return of(c)
}

// Criteria returns the default criteria with these limits.
func (l Limits) Criteria() Criteria {
	c := DefaultCriteria()
	if l != (Limits{}) {
		c.MaxFalseRejectRate, c.MaxFalseRejectRise, c.Confidence = &l.MaxFalseRejectRate, &l.MaxFalseRejectRise, l.Confidence
	}
	if l.MinRecall > 0 {
		c.MinRecall = &l.MinRecall
	}
	return c
}

// DefaultCriteria returns the criteria of a rollout file that states none.
func DefaultCriteria() Criteria {
	return Criteria{
		MinSoak: 5 * time.Minute, MinLabelledDefects: 100, Confidence: 0.95,
		MaxRecallDrop: new(0.02), MaxFalseRejectRate: new(0.05), MaxLateFraction: new(0.01),
	}
}
