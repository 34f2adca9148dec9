package relay

import (
	"cmp"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// Asking is an agent's poll for a plan from HQ.
type Asking struct {
	// After is the epoch that the plan must exceed.
	After plan.Epoch
	// Has is the plan in force, and Strays those of nodes that it does not cover. HQ must know them before it gives another.
	Has    plan.Point
	Strays []plan.Point
	// InSections says that the plant can take a plan in sections, and Base is the one from which the agent would complete it.
	InSections bool
	Base       *plan.Signed
	// Versions lists the plan's versions that HQ is not known to have withdrawn.
	Versions []plan.Version
	// Orders has the suspensions that stand, as they arrived.
	Orders plan.Orders
}

// Ask returns the agent's next poll for a plan. It is not ready while the agent has just booted and may be behind its
// plant: an HQ that is behind too would find the old plan in its history, and overtake the plant's newest.
func (a *Agent) Ask(now time.Duration) (_ Asking, ready bool) {
	asking := Asking{After: a.Offered(), Has: a.memory.Plan.Point(), Strays: a.strays(), Orders: a.suspensions()}
	if p := a.memory.Plan; p != nil {
		asking.Versions = slices.DeleteFunc(sortedKeys(p.Models), func(v plan.Version) bool { return slices.Contains(a.memory.Withdrawn, v) })
	}
	a.addForm(&asking)
	return asking, !a.booting(now)
}

func (a *Agent) booting(now time.Duration) bool {
	if now >= a.Settles() {
		return false
	}
	heard, newest := len(a.nodes) > 0, plan.Epoch(0)
	for _, n := range a.nodes {
		newest = max(newest, n.said.Report.Epoch, n.said.Stamped)
	}
	for _, p := range a.otherAgents {
		heard, newest = heard || p.said.Epoch > 0, max(newest, p.said.Epoch)
	}
	return !heard || newest > a.memory.Epoch()
}

// Answered hands over the verified plan that HQ gave for a poll. If another machine has shown the agent a plan
// meanwhile, HQ may not know that one, so its answer does not count.
func (a *Agent) Answered(now time.Duration, asked Asking, p *plan.Plan, signed *plan.Signed) {
	if a.memory.Plan.Point() == asked.Has && !a.takeInOnePiece(p, signed) {
		a.Offer(now, p, signed)
	}
}

// maxStrays bounds the places that an agent names to HQ. Any one of them is enough to hold the plant.
const maxStrays = 8

// stray reports whether a node has a plan from another history than the agent's, and so will not take the agent's.
// A node's plan that follows the agent's is none for long, since the agent takes it.
func (a *Agent) stray(s poll.Statement) bool {
	own := a.memory.Plan
	if own == nil || s.Place.Epoch == 0 {
		return false
	}
	return !own.Covers(s.Place) && (s.Place.Epoch <= own.Epoch || a.refused[s.Place]) || s.Place.Epoch == own.Epoch && s.Place.Mark != own.Point().Mark
}

// strays returns the places of the stray nodes' plans, newest first.
func (a *Agent) strays() (points []plan.Point) {
	for _, n := range a.nodes {
		if a.stray(n.said) && !slices.Contains(points, n.said.Place) {
			points = append(points, n.said.Place)
		}
	}
	slices.SortFunc(points, func(x, y plan.Point) int { return cmp.Or(cmp.Compare(y.Epoch, x.Epoch), cmp.Compare(x.Mark, y.Mark)) })
	return points[:min(len(points), maxStrays)]
}

// planToShow returns the agent's plan and those of the stray nodes in turn, so that HQ learns what each has ended.
func (a *Agent) planToShow() *plan.Signed {
	plans := []*plan.Signed{a.memory.Signed}
	for _, at := range a.strays() {
		if signed := a.strayPlans[at]; signed != nil {
			plans = append(plans, signed)
		}
	}
	return plans[a.link.answers%uint64(len(plans))]
}

// recallFor queues a stop order for each withdrawn version that a stray node has, since no plan can tell it.
func (a *Agent) recallFor(s poll.Statement) {
	for _, v := range slices.Concat([]plan.Version{s.Report.Serving}, s.Loaded, s.Report.OnDisk) {
		d := plan.Decision{Local: plan.Local{Kind: plan.Remembered, Version: v}}
		queued := slices.ContainsFunc(a.unsigned, func(other plan.Decision) bool { return other.Local == d.Local })
		if slices.Contains(a.memory.Withdrawn, v) && !queued && !a.forStrays.Has(d.ID()) && !a.memory.Orders.Has(d.ID()) {
			a.unsigned = append(a.unsigned, d)
		}
	}
}

// recallForStrays is recallFor for each stray node.
func (a *Agent) recallForStrays() {
	for _, id := range sortedKeys(a.nodes) {
		if said := a.nodes[id].said; a.stray(said) || a.cannotRead(said) {
			a.recallFor(said)
		}
	}
}

// repeatAlarms issues HQ's holds as the plant's own, since no plan brings them to a plant that has diverged.
func (a *Agent) repeatAlarms(c health.Confirmation) {
	p := a.memory.Plan
	for _, h := range c.Holds {
		if p == nil || p.Round(h.Hold) > h.Round {
			continue // the plant's history has the lift that HQ has lost
		}
		h = p.Reach(h)
		for _, line := range p.Lines {
			f := a.memory.Track(h.Files.Model.On(line.ID))
			releases := f.Releases()
			if offer, offered := f.Candidate(); offered {
				releases = append(slices.Clip(releases), offer.Release)
			}
			for _, r := range releases {
				// A name may stand for other files in the plant's history.
				if h.Covers(line.ID, r, p) && h.Files.Same(p.Files(r.Version)) && !f.Held(r) {
					a.Decide(plan.Decision{Local: ownHold(p, h, r).Local(h.Ground), By: api.ByGate, Time: time.Unix(c.ClockUnix, 0).UTC(), Reason: "HQ holds it"})
				}
			}
		}
	}
}

// ownHold returns the hold by which a plant sets one of its releases aside where HQ's would.
func ownHold(p *plan.Plan, h plan.HoldRecord, r plan.Release) plan.Hold {
	own := plan.Hold{Version: r.Version, Since: r.Since, Scope: h.Scope, Class: h.Class}
	if h.Scope == fleet.Everything {
		own.Scope = fleet.Scope(p.Plant)
	}
	own.Round = p.Round(own)
	return own
}
