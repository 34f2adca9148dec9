package plan

import "kestrel/internal/fleet"

// Hold sets a release aside in one scope, where its baseline serves until a plan lifts the hold.
type Hold struct {
	Version Version `json:"version"`
	Since   Epoch   `json:"since"`
	// Scope is a line, a plant or the fleet. Class narrows the evidence, not the effect, to one class of defect.
	Scope fleet.Scope `json:"scope"`
	Class string      `json:"class,omitempty"`
	// Round is how many holds of this release, scope and class its issuer knew to be lifted. So both agents of a plant
	// issue the same hold, and an order that arrives after its lift holds nothing.
	Round int `json:"round,omitempty"`
}

// Covers reports whether the hold sets the release aside on the line.
func (h Hold) Covers(line fleet.LineID, r Release) bool {
	return r.Same(Release{Version: h.Version, Since: h.Since}) && h.Scope.Covers(string(line))
}

// Lifts reports whether lifting h has ended the other hold too.
func (h Hold) Lifts(other Hold) bool {
	round := other.Round
	other.Round = h.Round
	return h == other && round <= h.Round
}
