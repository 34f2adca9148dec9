package poll

import (
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Fellow is what a booting node says to another node of its plant, and what that node answers.
// The zero Fellow is the answer of a node that has lost its disk, and counts as silence.
type Fellow struct {
	ID fleet.NodeID `json:"id,omitempty"`
	// Nonce is the asking node's boot, and the answer repeats it.
	Nonce uint64 `json:"nonce,omitempty"`
	// Epoch is that of the newest plan received, and Saved that of the plan on disk.
	Epoch plan.Epoch `json:"epoch,omitempty"`
	Saved plan.Epoch `json:"saved,omitempty"`
	// DiskFailed says that the node will not save the plan.
	DiskFailed bool `json:"disk_failed,omitempty"`
	// Plan is left out of an answer if the question's is as new.
	Plan   *plan.Signed `json:"plan,omitempty"`
	Orders plan.Orders  `json:"orders,omitempty"`
}

// Start is an operator's command, given on a node's own machine, to start without word from any other.
type Start struct {
	By     string `json:"by"`
	Reason string `json:"reason"`
}
