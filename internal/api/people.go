package api

// The actions of the setting two_people.
const (
	ActionApproveFleet Action = "approve_fleet"
	ActionVouch        Action = "vouch_token"
)

// FleetApproval approves a fleet file for another person to apply.
type FleetApproval struct {
	Options
	File File `json:"file"`
}
