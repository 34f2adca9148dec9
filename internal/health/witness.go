package health

import "kestrel/internal/plan"

// Claim is what a site agent asks HQ to remember of its ledger of parts. It is zero until the plant has judged a part.
type Claim struct {
	// Start names the agent's present run, and is on its disk.
	Start int64 `json:"start"`
	// Founded is when the last of the plant's first nodes started, in Unix milliseconds. No part was judged before it.
	Founded int64 `json:"founded,omitempty"`
}

// Witness is what HQ remembers of a plant that has judged parts. By it an agent learns that its disk is new or has been
// put back, even if the same has happened to every other disk in the plant.
type Witness struct {
	// Founded is from the first claim.
	Founded int64 `json:"founded,omitempty"`
	// Starts has the latest start that each agent has claimed, by its number.
	Starts map[int]int64 `json:"starts,omitempty"`
	// Retired is the epoch at which a node last left the roster, taking its records with it.
	Retired plan.Epoch `json:"retired,omitempty"`
}
