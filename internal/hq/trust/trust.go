// Package trust is the part of HQ's state that says whom it deals with: tokens, people's sessions, machines and their keys,
// and webhooks. It holds the rules that change them, does no I/O and reads no clock. Package rollout commits the changes.
package trust

import (
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Records is never modified. As a change, it sets only the keys that its maps have, and the plan key only if that is higher.
type Records struct {
	// Tokens has every token by name, revoked ones too.
	Tokens map[string]api.Token `json:"tokens,omitempty"`
	// SignedOut has, for people who sign on through the identity provider, the number of the last ending of their sessions.
	SignedOut map[string]plan.Epoch `json:"signed_out,omitempty"`
	// Webhooks has every webhook by name, removed ones too.
	Webhooks map[string]Webhook `json:"webhooks,omitempty"`
	// Machines has each name that has been enrolled, and Revoked every key that has been ended.
	Machines map[string]api.MachineRecord `json:"machines,omitempty"`
	Revoked  map[plan.KeyID]Revocation    `json:"revoked,omitempty"`
	// Barred has the epoch at which a release before 4 revoked a name whose keys it may have lost. That ends every earlier key.
	Barred map[string]plan.Epoch `json:"barred,omitempty"`
	// PlanKey is the number of the key that signs plans.
	PlanKey int `json:"plan_key,omitempty"`
}

// View adds the roster, which says what machines and tokens there may be.
type View struct {
	*Records
	Fleet *fleet.File
	// Closed has the plants that have left the fleet.
	Closed map[fleet.PlantID]fleet.Site
}

func (s View) knows(plant fleet.PlantID) bool {
	_, closed := s.Closed[plant]
	return closed || s.Fleet.Plant(plant) != nil
}

// Command is a change to the records. Its errors match those of package refusal.
type Command interface{ Decide(*Draft) error }

// Draft is a change being decided.
type Draft struct {
	View
	// Entry is the change's in the history, and Epoch the fleet's before it.
	Entry *api.Entry
	Epoch plan.Epoch
	// LastEnding is the highest number that an ending of anybody's sessions has had.
	LastEnding plan.Epoch
	// Put adds to the change, and the view then shows that.
	Put func(Records)
	// Raise gives the change an epoch of its own, as any must that alters a plan, and returns it.
	Raise func() plan.Epoch
	// Say states what the command did, and Detail what followed from it.
	Say    func(action api.Action, format string, args ...any)
	Detail func(format string, args ...any)
	// NeedReason returns an error unless the request gives one.
	NeedReason func() error
	// Descends reports whether a token is the ancestor, or stems from it.
	Descends func(token, ancestor string) bool
}
