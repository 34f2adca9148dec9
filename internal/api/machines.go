package api

import (
	"time"
)

// Machine is a site agent or node that has enrolled.
type Machine struct {
	MachineRecord
	Revoked time.Time `json:"revoked,omitzero"`
	// InFleet is false once the fleet file has no place for it.
	InFleet bool `json:"in_fleet"`
}

// RevokeRequest revokes machines.
type RevokeRequest struct {
	Options
	Names []string `json:"names" minItems:"1" maxItems:"1000"`
}
