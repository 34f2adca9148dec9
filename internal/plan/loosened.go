package plan

import (
	"math"
	"reflect"
)

// Loosened returns the name of a criterion that asks for less than its default, or "".
func (c Criteria) Loosened() string {
	def := DefaultCriteria()
	limit := func(x *float64) float64 {
		if x == nil {
			return math.Inf(1)
		}
		return *x
	}
	switch {
	case c.MinSoak < def.MinSoak:
		return "min_soak"
	case c.MinLabelledDefects < def.MinLabelledDefects:
		return "min_labelled_defects"
	case c.Confidence < def.Confidence:
		return "confidence"
	case limit(c.MaxRecallDrop) > limit(def.MaxRecallDrop):
		return "max_recall_drop"
	case limit(c.MaxFalseRejectRate) > limit(def.MaxFalseRejectRate):
		return "max_false_reject_rate"
	case c.FalseRejectRise() > def.FalseRejectRise():
		return "max_false_reject_rise"
	case limit(c.MaxLateFraction) > limit(def.MaxLateFraction):
		return "max_late_fraction"
	case c.RelaxWhenScarce:
		return "scarce_defects"
	}
	return ""
}

// OwnLimits reports whether a limit that can withdraw a version differs from its default.
func (c Criteria) OwnLimits() bool {
	limits := func(c Criteria) []*float64 {
		return []*float64{c.MaxRecallDrop, c.MinRecall, c.MaxFalseRejectRate, c.MaxLateFraction, new(c.FalseRejectRise()), &c.Confidence}
	}
	return !reflect.DeepEqual(limits(c), limits(DefaultCriteria()))
}
