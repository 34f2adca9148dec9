package poll

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Mate is what a node says of itself to its line mates, both when it asks for its turn and when it answers.
type Mate struct {
	ID fleet.NodeID `json:"id"`
	// Boot and Said, a time on its own clock, order its words.
	Boot    uint64        `json:"boot,omitempty"`
	Said    time.Duration `json:"said,omitempty"`
	Serving bool          `json:"serving,omitempty"`
	// Version is the one that it serves.
	Version plan.Version `json:"version,omitempty"`
	// Leaving is set from the moment that the node asks for its turn until it has had it or gives way.
	Leaving bool `json:"leaving,omitempty"`
	// Quitting says that it has been told to stop, or has been retired, and so is cover only for others that were told so.
	Quitting bool `json:"quitting,omitempty"`
	// Untried says that it has judged no part with its serving version, and has no other loaded.
	Untried bool `json:"untried,omitempty"`
	// Unjudging says that its latest parts, many in a row, have had no verdict.
	Unjudging bool `json:"unjudging,omitempty"`
	// Returned says that it has only just begun to serve or sent a part on, so a station may have been turned away by it a moment ago.
	Returned bool `json:"returned,omitempty"`
	// FallingBack says that it serves a version that was rolled back, and has not given up on loading another.
	FallingBack bool `json:"falling_back,omitempty"`
	// LoadTime is how long its serving version took to load.
	LoadTime time.Duration `json:"load_time,omitempty"`
	// Claims is the version that it asks to be the first of its line to load.
	Claims plan.Version `json:"claims,omitempty"`
	// Works have loaded on it, and Failed have not. Fatal are those of the latter that killed it.
	// It is loading those in Trying, or has died on them once.
	Works  []plan.Version `json:"works,omitempty"`
	Failed []plan.Version `json:"failed,omitempty"`
	Fatal  []plan.Version `json:"fatal,omitempty"`
	Trying []plan.Version `json:"trying,omitempty"`
}

// Stays reports whether the line can rely on the node, which has this entry in the roster. A serving node risks its own
// service only while a mate stays.
func (m Mate) Stays(listed fleet.Node) bool {
	return m.Serving && !m.Leaving && !m.Returned && !m.Quitting && !listed.Maintenance
}
