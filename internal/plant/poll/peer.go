package poll

import (
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Peer is what one site agent says to the other, both as a question and as an answer.
type Peer struct {
	Boot uint64 `json:"boot"`
	// Seq rises whenever anything else changes but a download's progress.
	Seq   uint64     `json:"seq"`
	Epoch plan.Epoch `json:"epoch"`
	// Plan is shown to an agent that is behind.
	Plan *plan.Signed `json:"plan,omitempty"`
	// Locals are in the order in which the agent learned them, and the first SavedLocals of them are on its disk.
	Locals      plan.Locals    `json:"locals,omitempty"`
	SavedLocals int            `json:"saved_locals,omitempty"`
	Holds       []plan.Version `json:"holds,omitempty"`
	Fetch       health.Fetch   `json:"fetch,omitzero"`
	// Connected says that HQ answers this agent, and Pulling that its download crosses the plant's link.
	Connected bool `json:"connected,omitempty"`
	Pulling   bool `json:"pulling,omitempty"`
}
