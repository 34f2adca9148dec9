package poll

import (
	"slices"

	"kestrel/internal/plan"
)

// Revocations passes HQ's signed lists from machine to machine, in both directions. A machine of release 4 sends none.
type Revocations struct {
	// Known names the sender's lists, and Lists has those of them that the receiver did not name last.
	Known []plan.ListID `json:"held,omitempty"`
	Lists []plan.Signed `json:"lists,omitempty"`
}

// Differs reports whether an answer is due at once, because its sender has a list to show, or has yet to be shown one.
func (r *Revocations) Differs(theirs *Revocations) bool {
	lacks := func(id plan.ListID) bool { return !slices.Contains(r.Known, id) }
	return theirs != nil && (len(r.Lists) > 0 || len(theirs.Lists) == 0 && slices.ContainsFunc(theirs.Known, lacks))
}
