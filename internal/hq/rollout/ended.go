package rollout

import (
	"cmp"
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// Ended is the trust that HQ has ended. Each replica keeps it apart from its log, so that a restore to empty disks or a
// forced start cannot bring a token, a key or an epoch back. It is never modified.
type Ended struct {
	Tokens   map[plan.Digest]api.Token `json:"tokens,omitempty"`
	Machines map[plan.KeyID]Revocation `json:"machines,omitempty"`
	// PlanKey is the number of the oldest plan key that has not been retired.
	PlanKey int `json:"plan_key,omitempty"`
	// Epoch is less than epochStride below the highest that the replica has seen.
	Epoch plan.Epoch `json:"epoch,omitempty"`
}

// With adds what the state has ended, and reports whether any of that is new.
func (e Ended) With(s *State) (_ Ended, grown bool) {
	tokens := map[plan.Digest]api.Token{}
	for _, t := range s.Tokens {
		if _, known := e.Tokens[t.Hash]; !known && !t.Revoked.IsZero() {
			tokens[t.Hash] = t
		}
	}
	next := Ended{overlay(e.Tokens, tokens), overlay(e.Machines, missing(s.Revoked, e.Machines)), max(e.PlanKey, s.PlanKey), e.Epoch}
	if s.Epoch >= e.Epoch+epochStride {
		next.Epoch = s.Epoch
	}
	return next, len(tokens) > 0 || len(next.Machines) > len(e.Machines) || next.PlanKey > e.PlanKey || next.Epoch > e.Epoch
}

// Ends reports whether the state's token of that name has been revoked. As in a restore, the state's last admin token is
// spared, or nobody could bring HQ back.
func (e Ended) Ends(s *State, name string) bool {
	t := s.Tokens[name]
	_, revoked := e.Tokens[t.Hash]
	return revoked && !s.lastAdmin(t)
}

// endAgain repeats the revocations and rotations that the state has lost.
func (d *draft) endAgain(e Ended) {
	machines := missing(e.Machines, d.Revoked)
	if len(machines) > 0 {
		d.detail("the revocation of %s still holds", prose.Count(len(machines), "machine"))
	}
	d.put(Patch{Revoked: machines, PlanKey: e.PlanKey})
	// The caller's token comes last, so that it is the one to be spared.
	tokens := slices.SortedFunc(maps.Values(e.Tokens), func(a, b api.Token) int {
		return cmp.Or(trueFirst(a.Name != d.entry.By, b.Name != d.entry.By), cmp.Compare(a.Name, b.Name), slices.Compare(a.Hash[:], b.Hash[:]))
	})
	unknown := map[string]api.Token{}
	for _, t := range tokens {
		switch held, known := d.Tokens[t.Name]; {
		case !known:
			unknown[t.Name] = t // or the plan of a plant that was cut off would bring it back
		case held.Hash != t.Hash || !held.Revoked.IsZero():
		case d.lastAdmin(held):
			d.detail("token %s had been revoked, but is the last admin token: create another, and revoke it again", t.Name)
		default:
			d.saveToken(t)
			d.detail("token %s stays revoked", t.Name)
		}
	}
	d.put(Patch{Tokens: unknown})
}
