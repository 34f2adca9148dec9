package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
)

// Relearn takes back what a plant's machines remember HQ to have ended. They keep that in their identity folders, so it may
// have outlived every plan and every copy of the log that had it.
type Relearn struct {
	Plant   fleet.PlantID
	Lists   []plan.Revocations
	PlanKey int
}

func (c Relearn) decide(d *draft) error { //nolint:unparam // Command needs the result
	d.say(api.ActionBury, "", "took the revocations of another history, which %s remembers", c.Plant)
	d.relearn(c.PlanKey, c.Lists...)
	return nil
}

// endAsIn ends the trust that the plan of another history has ended.
func (d *draft) endAsIn(p *plan.Plan) { d.relearn(p.Key, p.Revocations()) }

func (d *draft) relearn(planKey int, lists ...plan.Revocations) {
	d.endAgain(Ended{PlanKey: planKey})
	for _, list := range lists {
		ended := d.recordsOf(list)
		unsettled := d.unsettled(ended)
		if len(laterThan(list.AtHQ.SignedOut, d.SignedOut)) > 0 {
			d.raise()
			d.trust().BuryEndings(&trust.Records{SignedOut: list.AtHQ.SignedOut})
		}
		d.endAgain(ended)
		d.endUsurped(d.before.partingAt(list.Runs, unsettled, !opensRun(&d.entry)))
	}
}

// unsettled leaves out the revocations of the histories that this change has buried. Their entries tell more than a list does.
func (d *draft) unsettled(e Ended) Ended {
	e.Tokens, e.SignedOut = maps.Clone(e.Tokens), d.OtherEndings(e.SignedOut)
	maps.DeleteFunc(e.Tokens, func(_ plan.Digest, t api.Token) bool {
		return slices.ContainsFunc(d.notes, func(note *api.Entry) bool { return note.Time.Equal(t.Revoked) })
	})
	return e
}

// recordsOf makes up the records that HQ may lack. Without one, a backup that has the token or key would bring it back.
func (d *draft) recordsOf(list plan.Revocations) Ended {
	e := Ended{Tokens: map[plan.Digest]api.Token{}, Machines: map[plan.KeyID]trust.Revocation{}, Barred: list.Barred, SignedOut: list.AtHQ.SignedOut}
	for key := range list.Keys {
		e.Machines[key] = trust.Revocation{Plant: list.Plant, Epoch: d.Epoch + 1, Time: d.entry.Time}
	}
	tokens := slices.Clone(list.AtHQ.Tokens)
	for hash := range list.Tokens {
		tokens = append(tokens, plan.EndedToken{Hash: hash, Plant: list.Plant})
	}
	for _, t := range tokens {
		nameless := plan.Token{Name: fmt.Sprintf("~%.12s", t.Hash), Hash: t.Hash}
		e.Tokens[t.Hash] = api.Token{Token: nameless, Plant: t.Plant, Revoked: cmp.Or(t.Time, d.entry.Time), Ousted: t.Ousted, Relearnt: t.Time.IsZero()}
	}
	return e
}

// steadyRuns returns an epoch of each run that has begun one. It changes only with the run, and so does a list that has it.
func (s *State) steadyRuns() plan.Runs {
	last := plan.Epoch(0)
	for _, epoch := range s.Runs.Earlier {
		last = max(last, epoch)
	}
	if i, _ := s.opening(last + 1); i < len(s.History) {
		return s.Runs.withEpoch(s.History[i].Epoch)
	}
	return nil
}

// PlanKeyFor returns the oldest plan key that a new machine of the plant is to take. If the plant may have the plan of
// another history, the machine must take that too.
func (s *State) PlanKeyFor(plant fleet.PlantID) int {
	if s.HasDiverged(plant) || s.Unreached(plant) {
		return s.Unconfirmed[plant].PlanKey
	}
	return s.PlanKey
}
