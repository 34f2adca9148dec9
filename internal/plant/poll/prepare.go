package poll

import "kestrel/internal/fleet"

// Prepare passes a changeover's announcement from a site agent to a node.
type Prepare struct {
	Line   fleet.LineID      `json:"line"`
	Models []fleet.ModelName `json:"models"`
	ID     string            `json:"id,omitempty"`
	// Check, in place of Models, only asks whether these names are still loaded. A node of release 4 sees an announcement of
	// nothing, and repeats its "ready".
	Check []fleet.ModelName `json:"check,omitempty"`
}
