package api

import (
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// PathPlantReplace is on a site agent. It takes a posted ReplaceRequest and gives a Replacement. Sending it again is safe.
const PathPlantReplace = "/v1/replacements"

// ReplaceNode is the kind of the audit entry that a ReplaceRequest leaves.
const ReplaceNode plan.LocalKind = "replace_node"

// ReplaceRequest lets a spare take a silent node's name.
type ReplaceRequest struct {
	Node   fleet.NodeID `json:"node"`
	Reason string       `json:"reason"`
}

// Replacement is the order that stands for a node.
type Replacement struct {
	Audit
	// Done says that a spare has taken the name and answers, so the request changed nothing.
	Done bool `json:"done"`
}
