package rollout

import (
	"cmp"
	"slices"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/plan"
)

// A rollback takes effect before it is committed. Any replica whose own state would accept it suspends the version
// with a stop order, and the leader settles that order by withdrawing the version or by refusing the request.

// Plain reports whether the request is a rollback that depends on nothing but the version, as an order can.
func (req Request) Plain() bool {
	c, isRollback := req.Command.(Rollback)
	return isRollback && c.To == "" && !c.WithoutFallback && req.Expect == nil && req.ExpectMark == 0
}

// anticipate returns the suspension that a replica with this state, which may be behind, issues for an authorized request.
// The standing orders count as withdrawals, since HQ will decide them first. Those for other model names cannot take v's
// fallback, and to decide them all again for each request would stall the replica.
func (s *State) anticipate(req Request, standing plan.Orders) (plan.Decision, bool) {
	if !req.Plain() {
		return plan.Decision{}, false
	}
	v := req.Command.(Rollback).Version
	if s.IsWithdrawn(v) {
		return plan.Decision{}, false
	}
	after := s
	for _, o := range standing {
		earlier := s.nameFor(o.Version, o.Files())
		if o.Files().Same(s.Files(v)) || s.namesDiffer(earlier, v) {
			continue
		}
		if next, _, err := after.Enact(Request{By: o.By, Time: o.Time, Command: Rollback{Version: earlier}}); err == nil {
			after = next
		}
	}
	change, _, _ := after.Decide(req) // a refusal has no change
	if change == nil {
		return plan.Decision{}, false
	}
	d := plan.Decision{
		Local: plan.Local{Kind: plan.Suspension, Version: v},
		Epoch: s.Epoch, By: req.By, Time: req.Time.UTC(), Reason: req.Reason, Request: req.ID, TokenMade: s.Tokens[req.By].Created,
	}.Stopping(s.Files(v))
	// After a restore, a refusal may cover epochs that are still to come.
	return d, !s.Settles(d)
}

// namesDiffer reports whether HQ knows both versions, under different model names.
func (s *State) namesDiffer(a, b plan.Version) bool {
	first, knowsA := s.Models[a]
	second, knowsB := s.Models[b]
	return knowsA && knowsB && first.Name != second.Name
}

// Settles reports whether the state has decided the suspension.
func (s *State) Settles(d plan.Decision) bool {
	return s.fulfils(d) || slices.ContainsFunc(s.Refusals, func(r plan.Refusal) bool { return r.Voids(d) })
}

// fulfils reports whether HQ has withdrawn both the suspension's name and its files.
func (s *State) fulfils(d plan.Decision) bool {
	return s.IsWithdrawn(d.Version) && s.IsWithdrawn(s.nameFor(d.Version, d.Files()))
}

// Settle returns the request by which the leader decides a suspension, if that is due. refusal is what HQ has
// answered to its request already, or "".
func (s *State) Settle(d plan.Decision, refusal string) (Request, bool) {
	v := s.nameFor(d.Version, d.Files())
	// A version that a restore has forgotten comes back with the plant's plan. Until then the order stands.
	if _, known := s.Models[v]; !known || s.Settles(d) {
		return Request{}, false
	}
	req := Request{ID: d.Request, By: d.By, Reason: d.Reason, Command: Rollback{Version: v}}
	if s.IsWithdrawn(v) {
		// Plants hold the order against the name too, until a refusal lifts it.
		refusal = "the order meant other files, which are rolled back as " + string(v)
	} else if s.tokenRevoked(d) {
		refusal = "the token is revoked"
	} else if s.SessionEnded(d.By, cmp.Or(d.Ending, d.Epoch)) {
		refusal = "the session has been ended"
	} else if _, _, err := s.Decide(req); err != nil {
		refusal = err.Error()
	}
	if refusal != "" {
		req = Request{By: d.By, Reason: d.Reason, Command: Refuse{Version: d.Version, Why: refusal, Issued: d.Epoch, Suspended: true}}
	}
	return req, true
}

// tokenRevoked reports whether the order was given with a token that is revoked. Another may have that one's name by now.
func (s *State) tokenRevoked(d plan.Decision) bool {
	for name, t := range s.Tokens {
		if strings.HasPrefix(name, d.By+"~") && t.Created.Equal(d.TokenMade) {
			return true
		}
	}
	return !s.Tokens[d.By].Revoked.IsZero()
}

// Refuse lifts the suspensions of a version that the request's token has caused so far, on whichever replica.
type Refuse struct {
	Version plan.Version
	Why     string
	// Suspended says that such an order is known to exist, and Issued is its epoch.
	Suspended bool
	Issued    plan.Epoch
}

func (c Refuse) decide(d *draft) error { //nolint:unparam // Command needs the result
	if d.withdrawnInAllSenses(c.Version) {
		return nil
	}
	refusal := plan.Refusal{Token: d.entry.By, Version: c.Version, Epoch: max(d.raise(), c.Issued+1)}
	var others []plan.Refusal
	for _, r := range d.Refusals {
		if r.Token == refusal.Token && r.Version == refusal.Version {
			refusal.Epoch = max(refusal.Epoch, r.Epoch)
		} else if !d.withdrawnInAllSenses(r.Version) {
			others = append(others, r)
		}
	}
	d.put(Patch{Refusals: append(others, refusal)})
	d.say(api.ActionRefuse, c.Version, "refused to roll back %s", c.Version)
	if c.Suspended {
		d.say(api.ActionLift, c.Version, "refused to roll back %s, which a replica had suspended: it returns to service", c.Version)
	}
	d.detail("%s", c.Why)
	return nil
}

// withdrawnInAllSenses reports whether v is withdrawn, and each lost version of that name too. No order for it then needs a refusal.
func (s *State) withdrawnInAllSenses(v plan.Version) bool {
	for own := range s.Models {
		if !s.IsWithdrawn(own) && s.nameFor(v, s.Files(own)) == own {
			return false
		}
	}
	return s.IsWithdrawn(v)
}
