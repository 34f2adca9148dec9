// Package nodelog has the messages by which a plant's people read a node's log. A log can hold part ids, so HQ may not import this.
package nodelog

import "kestrel/internal/fleet"

const (
	// Path is where a site agent gives the Log of the node that the parameter "node" names.
	Path = "/v1/logs"
	// PathOnNode takes a Query from a site agent, and gives the Log.
	PathOnNode = "/lan/v1/log"
)

// Query names the node, since another may have its address by now.
type Query struct {
	Node fleet.NodeID `json:"node"`
}

// Log has the latest lines that a node has logged since it started, oldest first.
type Log struct {
	Node  fleet.NodeID `json:"node"`
	Lines []string     `json:"lines"`
}
