package linewatch

import (
	"cmp"
	"time"
)

// trialLasts is the least production that bears an acceptance out, if it has firstLesson values too. The first parts may still
// show the fault, as while a lamp warms up or an engineer jogs the line.
const trialLasts = time.Minute

// trial tests whether what a person has accepted goes on. An alarm outlasts its fault, and whoever ends it after the repair
// must not make the fault usual. Only the parts that come afterwards can tell a repair from a new product.
type trial struct {
	// Accepted is the share that was accepted, and Repaired what it is expected to be if that was a fault.
	Accepted float64 `json:"accepted"`
	Repaired float64 `json:"repaired"`
	// Lead is the evidence for a repair, in units of a proof, from so many Values. Began is the track's age at the first.
	Values float64       `json:"values,omitempty"`
	Lead   float64       `json:"lead,omitempty"`
	Began  time.Duration `json:"began,omitempty"`
}

// trialOfNews is for a share of values that hardly came before.
func trialOfNews(accepted rate) *trial {
	return &trial{Accepted: accepted.likely(), Repaired: accepted.likely() / 10}
}

// add waits for every node's next Counts, since only one may have the camera concerned. A nil trial is never over.
func (t *trial) add(age time.Duration, seen rate) (over, repaired bool) {
	if t == nil || seen.Chances == 0 {
		return false, false
	}
	t.Began = cmp.Or(t.Began, age)
	t.Lead += bet(t.Accepted, t.Repaired/t.Accepted, seen)
	t.Values += seen.Chances
	repaired = t.Lead >= 1 && age-t.Began >= 2*CountEvery
	return repaired || t.Lead <= -1 && age-t.Began >= trialLasts && t.Values >= firstLesson, repaired
}
