package rollout

import (
	"cmp"
	"fmt"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
)

// endAsIn ends the trust that the plan of another history has ended.
func (d *draft) endAsIn(p *plan.Plan) {
	ended := Ended{Tokens: map[plan.Digest]api.Token{}, Machines: map[plan.KeyID]trust.Revocation{}, Barred: p.Barred, PlanKey: p.Key}
	for _, key := range p.Revoked {
		ended.Machines[key] = trust.Revocation{Plant: p.Plant, Epoch: d.Epoch + 1, Time: d.entry.Time}
	}
	for _, t := range p.Ended.Tokens {
		// One that HQ has no record of gets one, under a name that no other can have, or a backup that has it would bring it back.
		lost := plan.Token{Name: fmt.Sprintf("~%.12s", t.Hash), Hash: t.Hash}
		ended.Tokens[t.Hash] = api.Token{Token: lost, Plant: t.Plant, Revoked: cmp.Or(t.Time, d.entry.Time)}
	}
	if len(laterThan(p.Ended.SignedOut, d.SignedOut)) > 0 {
		d.raise()
		d.trust().BuryEndings(&trust.Records{SignedOut: p.Ended.SignedOut})
	}
	d.endAgain(ended)
}

// PlanKeyFor returns the oldest plan key that a new machine of the plant is to take. If the plant may have the plan of
// another history, the machine must take that too, and learns the key from it.
func (s *State) PlanKeyFor(plant fleet.PlantID) int {
	if s.HasDiverged(plant) || s.Unreached(plant) {
		return 0
	}
	return s.PlanKey
}
