package tracker

import (
	"slices"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

const (
	// confirmationPace is the time between two looks for confirmations that the state lacks.
	confirmationPace = 2 * time.Second
	// stragglerPatience is how long those wait for the rest, so that a slow rollback makes few entries in the history.
	stragglerPatience = time.Minute
)

// confirmations paces the commits of who has confirmed a rollback. Without them a new leader would show a finished
// rollback as open until it had heard every node, which for a plant that is cut off can take days.
type confirmations struct {
	next time.Duration
	// since has, for each rollback, when a confirmation that the state lacks was first seen.
	since map[plan.Version]time.Duration
}

func (t *Tracker) confirmationsDue(s *rollout.State, now time.Duration) (due []rollout.Request) {
	before := t.confirmations
	due = t.clonesDue(s)
	if now < before.next {
		return due
	}
	t.confirmations = confirmations{now + confirmationPace, map[plan.Version]time.Duration{}}
	if heard := t.heardInMaintenance(s); len(heard) > 0 {
		due = append(due, rollout.Request{By: api.ByNodes, Command: rollout.AtWork{Nodes: heard}})
	}
	due = append(due, t.releasesDue(s, now)...)
	for _, v := range followed(s, nil) {
		on, grown := t.survey(s, v, now).cleared()
		if !grown && s.Withdrawn[v].Finished != 0 {
			continue
		}
		r := t.rollback(s, v, now)
		if !grown && !r.Done {
			continue
		}
		since, waiting := before.since[v]
		if !waiting {
			since = now
		}
		if r.Done || now-since >= stragglerPatience {
			due = append(due, rollout.Request{By: api.ByNodes, Command: rollout.Confirmed{Version: v, On: on, Count: r.Confirmed, Nodes: r.Nodes, Epoch: s.Epoch}})
		} else {
			t.confirmations.since[v] = since
		}
	}
	return due
}

// heardInMaintenance returns the epochs of the nodes that the state has as off, and whose reports show that they are not.
func (t *Tracker) heardInMaintenance(s *rollout.State) map[fleet.NodeID]plan.Epoch {
	heard := map[fleet.NodeID]plan.Epoch{}
	for _, n := range t.resting {
		id := n.roster.ID
		if epoch := max(n.Epoch, n.Unsaved); s.DeclaredOff(*n.roster) && s.ShowsAtWork(id, epoch) {
			heard[id] = epoch
		}
	}
	return heard
}

// takenOff reports whether a fleet file has declared the node off, and neither the state nor its report says otherwise.
func takenOff(s *rollout.State, n *account.Node) bool {
	return s.DeclaredOff(n.Node) && !s.ShowsAtWork(n.ID, max(n.Report.Epoch, n.Report.Unsaved))
}

// cleared covers the nodes that have confirmed or never had the version, and says whether the state lacks a confirmation.
// It names plants and never "*", which would speak for a plant that joins later.
func (u *survey) cleared() (on []fleet.Scope, grown bool) {
	for _, p := range u.s.Fleet.Plants {
		if u.remembered[fleet.Scope(p.ID)] {
			on = append(on, fleet.Scope(p.ID))
			continue
		}
		var inPlant []fleet.Scope
		// A node that has left the roster is spoken for only as part of its plant.
		whole := len(u.stillRunning(u.s, p.ID)) == 0 && !slices.ContainsFunc(u.enrolment(u.s).unlisted[p.ID], u.retiresWithIt)
		for _, line := range p.Lines {
			var inLine []fleet.Scope
			exposed := u.mayHaveRun(line.ID)
			for _, n := range line.Nodes {
				known := !exposed || u.remembered.CoversNode(n.ID)
				if known || u.confirmed(new(u.Node(u.s, n.ID, u.now))) {
					inLine, grown = append(inLine, fleet.Scope(n.ID)), grown || !known
				}
			}
			if len(inLine) == len(line.Nodes) {
				inLine = []fleet.Scope{fleet.Scope(line.ID)}
			} else {
				whole = false
			}
			inPlant = append(inPlant, inLine...)
		}
		if whole {
			inPlant = []fleet.Scope{fleet.Scope(p.ID)}
		}
		on = append(on, inPlant...)
	}
	return on, grown
}
