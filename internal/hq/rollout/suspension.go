package rollout

import (
	"cmp"
	"slices"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// A rollback takes effect before it is committed. Any replica whose own state would accept it suspends the version
// with a stop order, and the leader settles that order by withdrawing the version or by refusing the request.

// Plain reports whether the request is a rollback that depends on nothing but its versions, as an order can.
func (req Request) Plain() bool {
	c, isRollback := req.Command.(Rollback)
	return isRollback && c.To == "" && !c.WithoutFallback && req.Expect == nil && req.ExpectMark == 0
}

// anticipate returns the suspension that a replica with this state, which may be behind, issues for an authorized request.
// For a set it is that of the first version, and suspensionsOf gives them all.
// The standing orders count as withdrawals, since HQ will decide them first.
func (s *State) anticipate(req Request, standing plan.Orders) (plan.Decision, bool) {
	if !req.Plain() {
		return plan.Decision{}, false
	}
	c := req.Command.(Rollback)
	members := toSuspend(s, c)
	if len(members) == 0 {
		return plan.Decision{}, false
	}
	req.Command = WithoutArchived(s, c)
	change, _, _ := afterOrders(s, standing, members).Decide(unworded(req)) // a refusal has no change
	if change == nil {
		return plan.Decision{}, false
	}
	d := plan.Decision{
		Local: plan.Local{Kind: plan.Suspension, Version: members[0]},
		Epoch: s.Epoch, By: req.By, Time: req.Time.UTC(), Reason: req.Reason, Request: req.ID, TokenMade: s.Tokens[req.By].Created,
	}.Stopping(s.Files(members[0]))
	if c.IsSet() {
		d.Set = &plan.OrderSet{Request: req.ID, Size: len(members), Versions: c.Versions, Meta: c.Meta}
	}
	// After a restore, a refusal may cover epochs that are still to come.
	return d, !s.Settles(d)
}

// afterOrders returns the state once HQ has decided those of the orders that could take a fallback of the versions. To decide
// them all again for each request would stall the replica.
func afterOrders(s *State, standing plan.Orders, versions []plan.Version) *State {
	if len(standing) == 0 {
		return s
	}
	type anyGeneration struct {
		model  fleet.ModelName
		digest plan.Digest
	}
	own, models, good := map[anyGeneration]bool{}, map[fleet.ModelName]bool{}, map[anyGeneration]bool{}
	for _, v := range versions {
		m := s.Models[v]
		own[anyGeneration{m.Name, m.Digest}], models[m.Name] = true, true
	}
	for _, m := range s.Models {
		if m.Proven && models[m.Name] {
			good[anyGeneration{m.Name, m.Digest}] = true
		}
	}
	isOwn := func(o plan.Order) bool { return own[anyGeneration{o.Model, o.Digest}] }
	matters := func(o plan.Order) bool {
		// A diverged plant's good versions need not be HQ's.
		m, known := s.Models[s.nameFor(o.Version, o.Files())]
		return !isOwn(o) && (!known || good[anyGeneration{m.Name, m.Digest}] || hasDiverged(s, m.Name))
	}
	after := s
	for _, earlier := range standing.Rollbacks() {
		if !slices.ContainsFunc(earlier, matters) {
			continue
		}
		command := Rollback{unworded: true}
		for _, o := range without(earlier, isOwn) {
			command.Versions = append(command.Versions, s.nameFor(o.Version, o.Files()))
		}
		if earlier[0].Set == nil {
			command = Rollback{Version: command.Versions[0]}
		}
		if next, _, err := after.Enact(Request{By: earlier[0].By, Time: earlier[0].Time, Command: command}); err == nil {
			after = next
		}
	}
	return after
}

// hasDiverged reports whether a diverged plant has good versions of the model name.
func hasDiverged(s *State, model fleet.ModelName) bool {
	for _, u := range s.Unconfirmed {
		if len(u.Good[model]) > 0 {
			return true
		}
	}
	return false
}

// toSuspend returns the versions that a rollback has yet to withdraw, in the sequence of their orders.
func toSuspend(s *State, c Rollback) []plan.Version {
	return oldestFirst(s, without(WithoutArchived(s, c).Members(s), s.IsWithdrawn))
}

// WithoutArchived leaves out the versions of a set that are in the archive. No line serves them, so they need no order.
func WithoutArchived(s *State, c Rollback) Rollback {
	c.Versions = without(c.Versions, func(v plan.Version) bool {
		left, _ := archived(s, v, plan.Files{})
		return left
	})
	return c
}

// suspensionsOf returns all the decisions for a rollback, given the one from anticipate. Those of a set each have a request
// id of their own, since a leader of release 5 decides them one by one.
func suspensionsOf(s *State, c Rollback, first plan.Decision) (all []plan.Decision) {
	if first.Set == nil {
		return []plan.Decision{first}
	}
	rest := plan.OrderSet{Request: first.Set.Request, Size: first.Set.Size}
	for i, v := range toSuspend(s, c) {
		d := first.Stopping(s.Files(v))
		d.Version, d.Request = v, fingerprint([]any{first.Request, v}).String()[:32]
		if i > 0 {
			d.Set = &rest
		}
		all = append(all, d)
	}
	return all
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
// answered to its request already, or "". set has the standing orders of its set, which are decided with it.
func (s *State) Settle(d plan.Decision, refusal string, set ...plan.Order) (Request, bool) {
	if !isDue(s, d) {
		return Request{}, false
	}
	v := s.nameFor(d.Version, d.Files())
	req := Request{ID: d.Request, By: d.By, Reason: d.Reason, Command: Rollback{Version: v}}
	refuse := Refuse{Version: d.Version, Issued: d.Epoch, Suspended: true}
	if d.Set != nil && !s.IsWithdrawn(v) {
		req, refuse.Also = settleSet(s, d, set)
	}
	if s.IsWithdrawn(v) {
		// Plants hold the order against the name too, until a refusal lifts it.
		refusal = "the order meant other files, which are rolled back as " + string(v)
	} else if s.tokenRevoked(d) {
		refusal = "the token is revoked"
	} else if s.SessionEnded(d.By, cmp.Or(d.Ending, d.Epoch)) {
		refusal = "the session has been ended"
	} else if _, _, err := s.Decide(unworded(req)); err != nil {
		refusal = err.Error()
	}
	if refuse.Why = refusal; refusal != "" {
		req = Request{By: d.By, Reason: d.Reason, Command: refuse}
	}
	return req, true
}

// isDue reports whether the leader can decide the suspension, and has yet to. A version that a restore has forgotten comes
// back with the plant's plan. Until then its order stands.
func isDue(s *State, d plan.Decision) bool {
	_, known := s.Models[s.nameFor(d.Version, d.Files())]
	return known && !s.Settles(d)
}

// settleSet returns the rollback of a set's orders, with the versions that they name besides d's. That is the operator's own
// request if its names still mean the same, so that a retry gets its answer and its metadata selects what a replica that
// was behind has missed. Orders that are left over then go back together, under no request's id.
func settleSet(s *State, d plan.Decision, set plan.Orders) (req Request, others []plan.Version) {
	versions, asked := []plan.Version{s.nameFor(d.Version, d.Files())}, Rollback{Versions: d.Set.Versions, Meta: d.Set.Meta}
	for _, o := range set {
		if name := s.nameFor(o.Version, o.Files()); o.Version != d.Version && isDue(s, o.Decision) && !s.IsWithdrawn(name) {
			versions, others = append(versions, name), append(others, o.Version)
		}
	}
	req = Request{By: d.By, Reason: d.Reason, Command: Rollback{Versions: versions}}
	whole := len(versions) == d.Set.Size && versions[0] == d.Version && slices.Equal(versions[1:], others)
	if whole && asked.IsSet() && s.MadeBy(d.Set.Request) == nil {
		if _, err := asked.checkSet(&draft{State: *s, before: s}); err == nil {
			req.ID, req.Command = d.Set.Request, asked
		}
	}
	return req, others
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
	// Also has the rest of a set.
	Also []plan.Version `json:",omitempty"`
	Why  string
	// Suspended says that such an order is known to exist, and Issued is its epoch.
	Suspended bool
	Issued    plan.Epoch
}

func (c Refuse) decide(d *draft) error { //nolint:unparam // Command needs the result
	versions := without(append([]plan.Version{c.Version}, c.Also...), d.withdrawnInAllSenses)
	if len(versions) == 0 {
		return nil
	}
	lifted, earlier := plan.SetOf(versions...), map[plan.Version]plan.Epoch{}
	var refusals []plan.Refusal
	for _, r := range d.Refusals {
		if r.Token == d.entry.By && lifted[r.Version] {
			earlier[r.Version] = r.Epoch
		} else if !d.withdrawnInAllSenses(r.Version) {
			refusals = append(refusals, r)
		}
	}
	for _, v := range versions {
		refusals = append(refusals, plan.Refusal{Token: d.entry.By, Version: v, Epoch: max(d.raise(), c.Issued+1, earlier[v])})
	}
	d.put(Patch{Refusals: refusals})
	d.say(api.ActionRefuse, versions[0], "refused to roll back %s", prose.Some(versions))
	if len(versions) > 1 {
		d.entry.Versions = versions
	}
	if c.Suspended && len(versions) == 1 {
		d.say(api.ActionLift, versions[0], "refused to roll back %s, which a replica had suspended: it returns to service", versions[0])
	} else if c.Suspended {
		d.say(api.ActionLift, versions[0], "refused to roll back %s, which a replica had suspended: they return to service", prose.Some(versions))
	}
	d.detail("%s", c.Why)
	return nil
}

// withdrawnInAllSenses reports whether v is withdrawn, and each lost version of that name too. No order for it then needs a refusal.
func (s *State) withdrawnInAllSenses(v plan.Version) bool {
	if !s.IsWithdrawn(v) {
		return false
	}
	for own := range s.Models {
		if !s.IsWithdrawn(own) && s.nameFor(v, s.Files(own)) == own {
			return false
		}
	}
	return true
}
