package swap

import "math"

const (
	// maxCredit is how many marks a node may save up, so that a short run of disagreements is marked in full.
	maxCredit = 50
	// recentParts is about how many parts the rate of disagreement is measured over.
	recentParts = 200
)

// Sampler decides which disagreements with the second opinion are marked for re-inspection. It marks all of them up to a
// share of the parts, and above that a random sample. The zero value is ready. It is not safe for concurrent use.
type Sampler struct {
	// credit is how many more parts may be marked for certain.
	credit float64
	// parts and disagreements are counts in which older parts weigh less.
	parts, disagreements float64
	limit                float64
}

// Part takes each part that got a second opinion. limit is Duty.ReinspectCap, and draw is uniform in [0, 1).
// The weight is k if the part had a chance of 1 in k to be marked, and zero if nothing was left to chance.
func (s *Sampler) Part(limit float64, disagrees bool, draw float64) (mark bool, weight int) {
	const decay = 1 - 1.0/recentParts
	s.limit = limit
	s.credit = min(maxCredit, s.credit+limit)
	s.parts = s.parts*decay + 1
	s.disagreements *= decay
	if !disagrees {
		return false, 0
	}
	s.disagreements++
	if limit == 0 {
		return true, 0
	}
	if s.credit < 1 {
		// Marks that chance has brought early make the next ones rarer, so the cap holds over any long stretch.
		overdrawn := max(0, -s.credit)
		weight = int(math.Ceil(s.disagreements / s.parts / limit * (1 + overdrawn/4)))
	}
	if weight <= 1 {
		s.credit--
		return true, 0
	}
	if mark = draw*float64(weight) < 1; mark {
		s.credit--
	}
	return mark, weight
}

// Sampling reports whether disagreements have lately come faster than they may be marked.
func (s *Sampler) Sampling() bool {
	// Right after a mark the credit is low whatever the rate, and a single disagreement makes no rate.
	return s.limit > 0 && s.credit < 2 && s.disagreements > max(1, s.limit*s.parts)
}
