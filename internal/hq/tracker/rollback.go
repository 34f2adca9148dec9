package tracker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// Rollback returns the progress of a version's withdrawal.
func (t *Tracker) Rollback(s *rollout.State, v plan.Version, now time.Duration) (api.RollbackStatus, error) {
	t.follow(s)
	if !s.IsWithdrawn(v) {
		return api.RollbackStatus{}, rollout.BadInput("%.80q has not been rolled back", v)
	}
	return t.rollback(s, v, now), nil
}

// latestRollbacks is how many a node that joins the fleet must confirm, although they had finished. It may be one that
// left unheard. To ask it for all would put every rollback ever made on show until a new node is switched on.
const latestRollbacks = 3

// followed returns the rollbacks that may be open, newest first: those that never finished, the latest few, and any
// whose version is reported.
func followed(s *rollout.State, reported map[plan.Version]bool) (versions []plan.Version) {
	newestFirst := slices.SortedFunc(maps.Keys(s.Withdrawn), func(a, b plan.Version) int {
		return cmp.Or(cmp.Compare(s.Withdrawn[b].Epoch, s.Withdrawn[a].Epoch), cmp.Compare(a, b))
	})
	for i, v := range newestFirst {
		if s.Withdrawn[v].Finished == 0 || i < latestRollbacks || reported[v] {
			versions = append(versions, v)
		}
	}
	return versions
}

// rollbacks returns those that are not done.
func (t *Tracker) rollbacks(s *rollout.State, now time.Duration) []api.RollbackStatus {
	if len(s.Withdrawn) == 0 {
		return nil
	}
	reported := map[plan.Version]bool{}
	for _, n := range t.nodes {
		reported[n.Serving] = true
	}
	var open []api.RollbackStatus
	for _, v := range followed(s, reported) {
		if view := t.rollback(s, v, now); !view.Done {
			open = append(open, view)
		}
	}
	return open
}

// survey is one pass over the nodes for a rollback.
type survey struct {
	*Tracker
	api.RollbackStatus
	s *rollout.State
	// remembered covers those that the state has as confirmed.
	exposed, remembered fleet.Scopes
	now                 time.Duration
}

func (t *Tracker) survey(s *rollout.State, v plan.Version, now time.Duration) *survey {
	w := s.Withdrawn[v]
	return &survey{t, api.RollbackStatus{Version: v, Epoch: w.Epoch}, s, fleet.NewScopes(w.Exposed...), fleet.NewScopes(w.Confirmed...), now}
}

// confirmed goes by the node's report to this leader, and without one by what it has told an earlier leader.
func (u *survey) confirmed(id fleet.NodeID, n *node) bool {
	if n.ID == "" {
		return u.remembered.CoversNode(id)
	}
	return n.Epoch >= u.Epoch && n.Serving != u.Version
}

func (t *Tracker) rollback(s *rollout.State, v plan.Version, now time.Duration) api.RollbackStatus {
	u := t.survey(s, v, now)
	for _, p := range s.Fleet.Plants {
		before := u.RollbackStatus
		for _, line := range p.Lines {
			u.countLine(line)
		}
		taken, epoch := t.plant(p.ID).newest()
		if epoch < u.Epoch && u.Confirmed == before.Confirmed && len(u.Waiting) > len(before.Waiting) {
			u.Waiting = append(u.Waiting[:len(before.Waiting)], api.Obstacle{Scope: fleet.Scope(p.ID), Reason: u.unconfirmed(taken)})
		}
	}
	u.Done = u.Confirmed == u.Nodes
	return u.RollbackStatus
}

func (u *survey) countLine(line fleet.Line) {
	exposed, before := u.exposed.CoversLine(line.ID), u.RollbackStatus
	var waiting []fleet.NodeID
	refusal := ""
	for _, roster := range line.Nodes {
		n := u.node(roster.ID)
		serves, fresh := n.Serving == u.Version, n.taken > freshSince(u.s, u.now)
		if counts := serves && fresh || !roster.Maintenance && (exposed || serves); !counts {
			continue
		}
		u.Nodes++
		if serves {
			u.Serving++
		}
		switch {
		case u.confirmed(roster.ID, n):
			u.Confirmed++
		case serves && u.s.Held(line.ID):
			refusal = heldReason(u.s, line.ID)
		case serves && fresh && n.State == health.Refused && n.Cause == health.LineMinimum && !u.overtaken(line, roster):
			refusal = u.lately(roster.ID, n, trouble(u.s, n), u.now)
		default:
			waiting = append(waiting, roster.ID)
		}
	}
	if refusal != "" {
		u.Refused = append(u.Refused, api.Obstacle{Scope: fleet.Scope(line.ID), Reason: refusal})
	}
	if len(waiting) > 1 && len(waiting) == u.Nodes-before.Nodes {
		u.Waiting = append(u.Waiting, api.Obstacle{Scope: fleet.Scope(line.ID), Reason: u.why(waiting[0])})
		return
	}
	for _, id := range waiting {
		u.Waiting = append(u.Waiting, api.Obstacle{Scope: fleet.Scope(id), Reason: u.why(id)})
	}
}

// overtaken reports whether a mate has come into service since the node, which refuses to swap, last asked around.
func (u *survey) overtaken(line fleet.Line, refuser fleet.Node) bool {
	// noticeWithin is the longest that such a node takes to find a mate.
	const noticeWithin = 2 * time.Second
	asked := u.node(refuser.ID).taken - noticeWithin
	return line.CanSwap(refuser, u.s.Fleet.Settings) && slices.ContainsFunc(line.Nodes, func(roster fleet.Node) bool {
		mate := u.node(roster.ID)
		return roster.ID != refuser.ID && mate.Serving != "" && mate.moved > asked
	})
}

func (u *survey) why(id fleet.NodeID) string {
	n := u.node(id)
	if n.Cause == health.LineMinimum && n.Serving == u.Version && n.taken > freshSince(u.s, u.now) {
		return "has yet to notice that a line mate is back"
	}
	if n.State == health.Pending && n.Cause.Words() != "" && n.taken > freshSince(u.s, u.now) {
		return u.lately(id, n, trouble(u.s, n), u.now)
	}
	return u.unconfirmed(n.taken)
}

func (u *survey) unconfirmed(taken time.Duration) string {
	const usual = 3 * time.Second
	if age := u.age(taken, u.now); age > usual {
		return "has not confirmed; no report for " + roughly(age)
	}
	return "has not confirmed yet"
}
