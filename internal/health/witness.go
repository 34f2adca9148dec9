package health

import (
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Start is one start of a node.
type Start struct {
	// Boot is its journal's random number.
	Boot uint64 `json:"boot"`
	// Reached is the first epoch of the newest version that it has heard of. An image of a running node has the same Boot.
	Reached plan.Epoch `json:"reached,omitempty"`
}

// Starts has one start of each node.
type Starts map[fleet.NodeID]Start

// MissedStart is a start that HQ has named and a plant's records lack. By is an epoch after which it judged nothing.
type MissedStart struct {
	Start
	Node fleet.NodeID `json:"node"`
	By   plan.Epoch   `json:"by"`
}

// Witnessed is what HQ keeps for a plant. A plant whose records lack one of these starts has been put back from images,
// which nothing within the plant could show.
type Witnessed struct {
	Latest Starts `json:"latest,omitempty"`
	// Missed tells an agent that starts late of what Latest no longer has.
	Missed []MissedStart `json:"missed,omitempty"`
}

// Sum tells one set of starts from another. It is zero for none.
func (w Witnessed) Sum() (sum uint64) {
	for _, s := range w.Latest {
		sum += s.Boot + uint64(s.Reached)
	}
	for _, m := range w.Missed {
		sum += m.Boot
	}
	return sum
}

// Witness says which of HQ's starts an agent has looked for in its records, and asks HQ to keep newer ones in their place.
// With those it gives all that it has not found.
type Witness struct {
	Seen   uint64        `json:"seen,omitempty"`
	Starts Starts        `json:"starts,omitempty"`
	Missed []MissedStart `json:"missed,omitempty"`
}
