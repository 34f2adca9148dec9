package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// Ended is the trust that HQ has ended. Each replica keeps it apart from its log, to refuse callers while that is old or
// empty. It is never modified.
type Ended struct {
	Tokens   map[plan.Digest]api.Token       `json:"tokens,omitempty"`
	Machines map[plan.KeyID]trust.Revocation `json:"machines,omitempty"`
	// Barred and SignedOut are those of State.
	Barred    map[string]plan.Epoch `json:"barred,omitempty"`
	SignedOut map[string]plan.Epoch `json:"signed_out,omitempty"`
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
	barred, signedOut := laterThan(s.Barred, e.Barred), laterThan(s.SignedOut, e.SignedOut)
	next := Ended{
		overlay(e.Tokens, tokens), overlay(e.Machines, missing(s.Revoked, e.Machines)), overlay(e.Barred, barred),
		overlay(e.SignedOut, signedOut), max(e.PlanKey, s.PlanKey), e.Epoch,
	}
	if s.Epoch >= e.Epoch+epochStride {
		next.Epoch = s.Epoch
	}
	return next, len(tokens)+len(barred)+len(signedOut) > 0 || len(next.Machines) > len(e.Machines) || next.PlanKey > e.PlanKey || next.Epoch > e.Epoch
}

// laterThan returns those of the epochs that are later than the known ones.
func laterThan[K comparable](epochs, known map[K]plan.Epoch) map[K]plan.Epoch {
	later := map[K]plan.Epoch{}
	for name, epoch := range epochs {
		if epoch > known[name] {
			later[name] = epoch
		}
	}
	return later
}

// beyond reports whether the state trusts something that has been ended, and so has lost a part of its history.
func (e Ended) beyond(s *State) bool {
	probe := &draft{State: *s}
	probe.endAgain(e)
	return probe.raised
}

// HasToken reports whether the token with that hash has been revoked.
func (e Ended) HasToken(hash plan.Digest) bool {
	_, revoked := e.Tokens[hash]
	return revoked
}

// endAgain repeats the revocations and rotations that the state lacks.
func (d *draft) endAgain(e Ended) {
	lost := trust.Records{Revoked: missing(e.Machines, d.Revoked), Barred: laterThan(e.Barred, d.Barred), SignedOut: laterThan(e.SignedOut, d.SignedOut), PlanKey: e.PlanKey}
	if len(lost.Revoked)+len(lost.Barred)+len(lost.SignedOut) > 0 || e.PlanKey > d.PlanKey {
		d.raise()
		d.put(Patch{Records: lost})
	}
	if len(lost.Revoked) > 0 {
		d.trust().JoinMachines(nil)
		d.detail("the revocation of %s still holds", prose.Count(len(lost.Revoked), "machine"))
	}
	tokens := maps.Clone(e.Tokens)
	for _, held := range d.Tokens {
		if !held.Revoked.IsZero() {
			delete(tokens, held.Hash)
		}
	}
	news := slices.SortedFunc(maps.Values(tokens), func(a, b api.Token) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), slices.Compare(a.Hash[:], b.Hash[:]))
	})
	for i := range news {
		news[i].Relearnt = true
	}
	d.revokeAgain(news...)
}

// revokeAgain also keeps a token that the state has never had, since a diverged plant may still take it.
// If its name has been given again, it gets one that no other token can have.
func (d *draft) revokeAgain(tokens ...api.Token) {
	names, changed := map[plan.Digest]string{}, map[string]api.Token{}
	for name, held := range d.Tokens {
		names[held.Hash] = name
	}
	for _, t := range tokens {
		switch held, known := d.Tokens[names[t.Hash]]; {
		case !known:
			if d.Tokens[t.Name].Name != "" || changed[t.Name].Name != "" {
				t.Name = fmt.Sprintf("%s~%.12s", t.Name, t.Hash)
			}
			changed[t.Name] = t
		case held.Revoked.IsZero():
			held.Revoked, held.Ousted, held.Relearnt = t.Revoked, t.Ousted, t.Relearnt
			changed[held.Name] = held
			d.detail("token %s stays revoked", held.Name)
		}
	}
	if len(changed) > 0 {
		d.raise()
		d.put(Patch{Records: trust.Records{Tokens: changed}})
	}
}
