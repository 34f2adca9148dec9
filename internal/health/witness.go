package health

import "kestrel/internal/fleet"

// Start names one start of a node by its journal's random number. HQ keeps one for each plant, from after the latest start
// of an agent. A plant whose records lack it has been put back from images, which nothing within the plant could show.
type Start struct {
	Node fleet.NodeID `json:"node"`
	Boot uint64       `json:"boot"`
}

// Witness asks HQ to keep a start in the place of the one that the agent has looked for in its records.
type Witness struct {
	Start    Start `json:"start"`
	Replaces Start `json:"replaces,omitzero"`
}
