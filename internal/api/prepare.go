package api

import "kestrel/internal/fleet"

// PathPlantPrepare takes a posted Prepare and gives a Preparation within seconds. Repeat it while a node is loading.
const PathPlantPrepare = "/v1/prepare"

// Prepare announces that a line is about to get parts under these model names.
type Prepare struct {
	Line   fleet.LineID      `json:"line"`
	Models []fleet.ModelName `json:"models"`
	// ID tells a new announcement from the repeat of an earlier one with the same models. A repeat keeps its place in the order.
	ID string `json:"id,omitempty"`
}

// Preparation is how far the line's nodes have come.
type Preparation struct {
	// Ready says that every node that answers has all the names loaded, but for those in its OnLineMates.
	Ready bool           `json:"ready"`
	Nodes []PreparedNode `json:"nodes"`
}

// PreparedNode is one node's part in a Preparation.
type PreparedNode struct {
	ID     fleet.NodeID `json:"id"`
	State  PrepareState `json:"state"`
	Reason string       `json:"reason,omitempty"`
	// Displaced lists the other announced names for which the node has no slot now.
	Displaced []fleet.ModelName `json:"displaced,omitempty"`
	// OnLineMates lists the names for which it has no slot until the last product stops, and a line mate has.
	OnLineMates []fleet.ModelName `json:"on_line_mates,omitempty"`
}

// PrepareState says whether a node has the names loaded.
type PrepareState string

// The states of a node in a preparation.
const (
	PrepareReady   PrepareState = "ready"
	PrepareLoading PrepareState = "loading"
	PrepareRefused PrepareState = "refused"
	PrepareSilent  PrepareState = "silent"
)
