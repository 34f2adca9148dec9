package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/prose"
)

// RestoreOver returns the state that a restore of s leaves. What HQ still knows of tokens, machines, webhooks, models and
// rollbacks outlives it: nobody is locked out or let back in, and a plant that was cut off still gets the rollback that it
// missed. Either state may be the newer, since current may come from an old disk.
func (s *State) RestoreOver(current *State, ended Ended, req Request) (*State, Result, error) {
	state := new(*s)
	state.assign(Patch{Revoked: current.Revoked, PlanKey: current.PlanKey})
	state.Tokens = combine(s.Tokens, current.Tokens, func(kept, now Token) bool { return kept.Hash == now.Hash && !kept.Revoked.IsZero() })
	state.Machines = combine(s.Machines, current.Machines, func(kept, now Machine) bool {
		_, replaced := state.Revoked[now.Key]
		_, revoked := state.Revoked[kept.Key]
		return replaced && !revoked || kept.Key == now.Key && kept.Expires.After(now.Expires)
	})
	state.Webhooks = combine(s.Webhooks, current.Webhooks, func(kept, now Webhook) bool {
		return kept.Created.After(now.Created) || kept.Created.Equal(now.Created) && kept.Removed
	})
	for name, w := range state.Webhooks {
		w.Since = min(w.Since, s.Seq+1) // the later numbers will be given out again
		state.Webhooks[name] = w
	}
	backupIsLater := cmp.Or(cmp.Compare(s.Epoch, current.Epoch), cmp.Compare(s.Seq, current.Seq)) > 0
	state.Witnesses = combine(s.Witnesses, current.Witnesses, func(_, _ health.Witness) bool { return backupIsLater })
	state.Models = combine(s.Models, current.Models, func(kept, now Model) bool { return !kept.Deleted || now.Deleted || kept.Digest != now.Digest })

	req.Command = Restore{Past: current.Epoch, Ended: ended}
	state, result, err := state.Enact(req)
	if err != nil {
		return nil, result, err
	}
	for _, v := range current.withdrawals() {
		if state.IsWithdrawn(v) {
			continue
		}
		req.Command, req.Reason = Rollback{Version: v}, "it was rolled back after the backup was taken"
		if state, _, err = state.Enact(req); err != nil {
			return nil, result, err
		}
		result.Details = append(slices.Clip(result.Details), fmt.Sprintf("%s stays rolled back", v))
	}
	result.Epoch = state.Epoch
	return state, result, nil
}

// combine returns a new map with the records of both. Of two with one key it takes the current, unless the backup's wins.
func combine[K comparable, V any](backup, current map[K]V, wins func(kept, now V) bool) map[K]V {
	both := map[K]V{}
	maps.Copy(both, current)
	for key, kept := range backup {
		if now, known := current[key]; !known || wins(kept, now) {
			both[key] = kept
		}
	}
	return both
}

// Ended is the trust that HQ has ended. Each replica keeps it apart from its log, so that a restore to empty disks or a
// forced start cannot bring a token or key back. It is never modified.
type Ended struct {
	Tokens   map[plan.Digest]Token     `json:"tokens,omitempty"`
	Machines map[plan.KeyID]Revocation `json:"machines,omitempty"`
	// PlanKey is the number of the oldest plan key that has not been retired.
	PlanKey int `json:"plan_key,omitempty"`
}

// With adds what the state has ended, and reports whether any of that is new.
func (e Ended) With(s *State) (_ Ended, grown bool) {
	tokens := map[plan.Digest]Token{}
	for _, t := range s.Tokens {
		if _, known := e.Tokens[t.Hash]; !known && !t.Revoked.IsZero() {
			tokens[t.Hash] = t
		}
	}
	next := Ended{overlay(e.Tokens, tokens), overlay(e.Machines, missing(s.Revoked, e.Machines)), max(e.PlanKey, s.PlanKey)}
	return next, len(tokens) > 0 || len(next.Machines) > len(e.Machines) || next.PlanKey > e.PlanKey
}

// missing returns the records of all whose keys known lacks.
func missing[K comparable, V any](all, known map[K]V) map[K]V {
	rest := map[K]V{}
	for key, value := range all {
		if _, ok := known[key]; !ok {
			rest[key] = value
		}
	}
	return rest
}

// endAgain repeats the revocations and rotations that the state has lost.
func (d *draft) endAgain(e Ended) {
	machines := missing(e.Machines, d.Revoked)
	if len(machines) > 0 {
		d.detail("the revocation of %s still holds", prose.Count(len(machines), "machine"))
	}
	d.put(Patch{Revoked: machines, PlanKey: e.PlanKey})
	// The caller's token comes last, so that it is the one to be spared.
	tokens := slices.SortedFunc(maps.Values(e.Tokens), func(a, b Token) int {
		return cmp.Or(trueFirst(a.Name != d.entry.By, b.Name != d.entry.By), cmp.Compare(a.Name, b.Name), slices.Compare(a.Hash[:], b.Hash[:]))
	})
	unknown := map[string]Token{}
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
