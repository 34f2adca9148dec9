package rollout

import (
	"cmp"
	"fmt"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
)

// Relearn takes back what a plant's machines remember HQ to have ended. They keep that in their identity folders, so it may
// have outlived every plan and every copy of the log that had it.
type Relearn struct {
	Revoked plan.Revocations
	PlanKey int
}

func (c Relearn) decide(d *draft) error { //nolint:unparam // Command needs the result
	d.say(api.ActionBury, "", "took the revocations of another history, which %s remembers", c.Revoked.Plant)
	var tokens []plan.EndedToken
	for hash := range c.Revoked.Tokens {
		tokens = append(tokens, plan.EndedToken{Hash: hash, Plant: c.Revoked.Plant})
	}
	d.endAgain(c.ended(d, tokens))
	return nil
}

// ended makes up the records that HQ may lack. Without one, a backup that has the token or key would bring it back.
func (c Relearn) ended(d *draft, tokens []plan.EndedToken) Ended {
	e := Ended{Tokens: map[plan.Digest]api.Token{}, Machines: map[plan.KeyID]trust.Revocation{}, Barred: c.Revoked.Barred, PlanKey: c.PlanKey}
	for key := range c.Revoked.Keys {
		e.Machines[key] = trust.Revocation{Plant: c.Revoked.Plant, Epoch: d.Epoch + 1, Time: d.entry.Time}
	}
	for _, t := range tokens {
		nameless := plan.Token{Name: fmt.Sprintf("~%.12s", t.Hash), Hash: t.Hash}
		e.Tokens[t.Hash] = api.Token{Token: nameless, Plant: t.Plant, Revoked: cmp.Or(t.Time, d.entry.Time), Ousted: t.Ousted, Relearnt: t.Time.IsZero()}
	}
	return e
}

// endAsIn ends the trust that the plan of another history has ended.
func (d *draft) endAsIn(p *plan.Plan) {
	if len(laterThan(p.Ended.SignedOut, d.SignedOut)) > 0 {
		d.raise()
		d.trust().BuryEndings(&trust.Records{SignedOut: p.Ended.SignedOut})
	}
	ended := Relearn{p.Revocations(), p.Key}.ended(d, p.Ended.Tokens)
	ended.SignedOut = p.Ended.SignedOut
	d.endAgain(ended)
	d.endUsurped(d.before.partingAt(unite(p.Runs, plan.Runs{p.Run: p.Epoch}), ended))
}

// PlanKeyFor returns the oldest plan key that a new machine of the plant is to take. If the plant may have the plan of
// another history, the machine must take that too.
func (s *State) PlanKeyFor(plant fleet.PlantID) int {
	if s.HasDiverged(plant) || s.Unreached(plant) {
		return s.Unconfirmed[plant].PlanKey
	}
	return s.PlanKey
}
