package health

import "kestrel/internal/fleet"

// Starts names one start of each node by its journal's random number. HQ keeps the latest. A plant whose records lack one
// has been put back from images, which nothing within the plant could show.
type Starts map[fleet.NodeID]uint64

// Sum tells one set of starts from another. It is zero for none.
func (s Starts) Sum() (sum uint64) {
	for _, boot := range s {
		sum ^= boot
	}
	return sum
}

// Witness says which of HQ's starts an agent has looked for in its records, and asks HQ to keep newer ones in their place.
type Witness struct {
	Seen   uint64 `json:"seen,omitempty"`
	Starts Starts `json:"starts,omitempty"`
}
