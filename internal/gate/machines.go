package gate

import (
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Machine is where the new version scored a part: on which node, and as which of its variants. The zero value is unknown.
type Machine struct {
	Node    fleet.NodeID
	Variant plan.VariantName
}
