package swap

import (
	"slices"

	"kestrel/internal/plant/poll"
)

// Marking says which of the passes that the second opinion rejects are marked. The zero value is the safe one.
type Marking int

// The ways to mark. The last two keep to Duty.ReinspectCap.
const (
	MarkAll Marking = iota
	// MarkByLot is for a rollout that does not compare the versions. Its min_recall needs a fair sample.
	MarkByLot
	// MarkHighest takes those that the second opinion rejects most clearly. It is for a line whose labels have ruled out a loss.
	MarkHighest
)

// mayCap reports whether the line's labels let the node cap its marks. Some agent must have said so lately, and none
// may have said otherwise, since either may be the first to get the labels that raise a suspicion.
func (t *Track) mayCap(c poll.Comparison) bool {
	said := false
	for _, a := range t.agents {
		if !t.before(a.asked + 2*poll.MaxPollWait + poll.Window) {
			continue
		}
		if !slices.Contains(a.mayCap, c) {
			return false
		}
		said = true
	}
	return said
}
