package poll

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// PlantNode is what a node that boots or hears no agent says to another node of its plant, and what that node answers.
// The zero PlantNode is the answer of a node that has lost its disk, and counts as silence.
type PlantNode struct {
	ID fleet.NodeID `json:"id,omitempty"`
	// Nonce is the asking node's boot, and the answer repeats it.
	Nonce uint64 `json:"nonce,omitempty"`
	// Asked is when the question left, on the asking node's clock, and the answer repeats that too.
	Asked time.Duration `json:"asked,omitempty"`
	// Relay asks the other node to ask all the rest. In an answer it says that it does. The answer's plan and orders then
	// cover what each node but the Unheard has said since the first such question of this boot. Unreached are those of
	// them whose machines do not even take the relay's call.
	Relay     bool           `json:"relay,omitempty"`
	Unheard   []fleet.NodeID `json:"unheard,omitempty"`
	Unreached []fleet.NodeID `json:"unreached,omitempty"`
	// Relaying says that the node asks all the rest for some other already, so that one more costs little.
	Relaying bool `json:"relaying,omitempty"`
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
