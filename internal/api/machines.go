package api

import (
	"time"

	"kestrel/internal/plan"
)

// Machine is a site agent or node that has enrolled.
type Machine struct {
	MachineRecord
	Revoked time.Time `json:"revoked,omitzero"`
	// Build is the version of kestrel that it last reported. It is empty if HQ's leader has not heard it.
	Build string `json:"build,omitempty"`
	// Level is that of the build. A node's is known only through an agent of level 1 or later.
	Level int `json:"level,omitempty"`
	// InFleet is false once the fleet file has no place for it.
	InFleet bool `json:"in_fleet"`
}

// RevokeRequest revokes machines.
type RevokeRequest struct {
	Options
	Names []string   `json:"names" minItems:"1" maxItems:"1000"`
	Key   plan.KeyID `json:"key,omitempty" required:"false" doc:"Revoke only this key of the one name."`
}
