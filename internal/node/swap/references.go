package swap

import (
	"cmp"
	"slices"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// ToScore returns the loaded versions that some agent has references left for.
func (n *Node) ToScore() (versions []plan.Version) {
	f := n.fence()
	candidate, _ := f.Candidate()
	if next, _ := n.next(); next.Version == "" && candidate.Version == "" && f.Prefetch() == "" {
		return nil
	}
	for _, v := range n.loaded() {
		asks := func(a agent) bool { return slices.Contains(a.references.Unscored, v) }
		if (v == candidate.Version || f.IsGood(v)) && slices.ContainsFunc(n.agents, asks) {
			versions = append(versions, v)
		}
	}
	return versions
}

// Scoring reports that the node has references to score, and that a mate is free to carry the line. A one-slot node stays
// out of service only while that is repeated.
func (n *Node) Scoring(now time.Duration) {
	if v := n.turn.leftFor; n.scoresFirst(v) && n.isLoaded(v) {
		n.turn.since = now
	}
}

// SentToMate reports that the node has turned a part away for a reference. The mate that gets it must judge it before it leaves.
// One that is asking for its turn already is not the one that the node counted on, and steady scoring must not keep it waiting.
func (n *Node) SentToMate(now time.Duration) {
	for _, last := range n.lastWords {
		if last.Leaving && now < last.heard+askLater+AskTimeout {
			return
		}
	}
	n.keepMatesUntil = now + handover
}

// JustSentToMate reports whether a part that the node has turned away for a reference may still be on its way.
func (n *Node) JustSentToMate(now time.Duration) bool { return now < n.keepMatesUntil }

// heldByReferences reports whether the line's references keep the node from starting to serve the version.
func (n *Node) heldByReferences(v plan.Version) bool {
	return n.confirm.references.Holds(v) || n.staysPassedOver(v)
}

// staysPassedOver reports whether the plan alone keeps the node from a version that its line has passed over. While the
// line's own version is rolled out again, the agents have nothing to compare that one with, and so do not hold it.
func (n *Node) staysPassedOver(v plan.Version) bool {
	f := n.fence()
	c, offered := f.Candidate()
	return offered && c.Version == n.memory.Served.Version && c.Version != v && f.Place(plan.Release{Version: v}).PassedOver
}

// leftBehind reports whether the line has passed over the good version, and may run a newer one. The agents try only those
// after the one that it runs, so their silence does not clear it.
func (n *Node) leftBehind(r plan.Release) bool {
	mayRun := func(newer plan.Release) bool { return newer.Since > r.Since && !newer.PassedOver }
	return n.linePassedOver(r) && slices.ContainsFunc(n.fence().Good(), mayRun)
}

// provenWorse reports whether some agent has found the good version worse than the one that the line runs, or in doubt.
// The node then passes it over, so that the line can still take a later one.
func (n *Node) provenWorse(v plan.Version) bool {
	return n.staysPassedOver(v) || n.anAgentLists(v, func(s poll.Scoring) []plan.Version { return s.Worse })
}

func (n *Node) anAgentLists(v plan.Version, list func(poll.Scoring) []plan.Version) bool {
	return slices.ContainsFunc(n.agents, func(a agent) bool {
		return slices.Contains(list(a.references), v) && n.before(a.asked+2*poll.MaxHold)
	})
}

// passesOver reports whether the line's references have turned the node away from the good version.
func (n *Node) passesOver(r plan.Release) bool {
	return slices.ContainsFunc(n.memory.PassedOver, r.Same)
}

// lastResort reports whether the line has passed over the good version and all before it, as when a rollback has taken
// the one that it stayed on. Nothing vouches for its verdicts.
func (n *Node) lastResort(v plan.Version) bool {
	good := n.fence().Good()
	i := slices.IndexFunc(good, func(r plan.Release) bool { return r.Version == v })
	return i >= 0 && !slices.ContainsFunc(good[i:], func(r plan.Release) bool { return !n.linePassedOver(r) })
}

// linePassedOver reports whether the plan says so of the good version, or has yet to. A mark that the node has seen in a plan,
// and that has since come off, means that its mates took the version after all.
func (n *Node) linePassedOver(r plan.Release) bool {
	return r.PassedOver || slices.ContainsFunc(n.memory.PassedOver, func(own plan.Release) bool { return own.Same(r) && !own.PassedOver })
}

// displaced returns the older good version that the node should run, if it has fallen back to one that its line has passed
// over. One that it can load now comes first.
func (n *Node) displaced() (r plan.Release, atHand bool) {
	f := n.fence()
	served := f.Place(n.memory.Served)
	if !n.passesOver(served) || !f.IsGood(served.Version) {
		return plan.Release{}, false
	}
	for _, own := range f.Good() {
		switch {
		case own.Since >= served.Since || n.linePassedOver(own) || f.IsFormer(own.Version):
		case slices.Contains(n.holds, own.Version) && !n.deadly(own.Version):
			return own, true
		default:
			r = cmp.Or(r, own)
		}
	}
	return r, false
}

// awaitsDisplaced reports whether that version rests after its first failure. A candidate waits for that minute, or the gate
// would compare it with the passed-over one.
func (n *Node) awaitsDisplaced() bool {
	own, _ := n.displaced()
	return n.failedOnce(own.Version) && n.resting(own.Version)
}

// noteWorse remembers the versions that an agent has turned the node away from. A rollback can end that trial, and its word.
// It also notes which of them a plan has marked.
func (n *Node) noteWorse() {
	for _, r := range n.fence().Good() {
		if !r.Unwatched && r.Version != n.memory.Served.Version && !n.passesOver(r) && n.provenWorse(r.Version) {
			n.memory.PassedOver = append(slices.Clip(n.memory.PassedOver), r)
			n.changes++
		}
		if i := slices.IndexFunc(n.memory.PassedOver, r.Same); i >= 0 && r.PassedOver && !n.memory.PassedOver[i].PassedOver {
			n.memory.PassedOver = slices.Replace(slices.Clone(n.memory.PassedOver), i, i+1, r)
			n.changes++
		}
	}
}

// passedOver returns those versions, for HQ to record in the plan. The fact then outlasts this node's disk.
func (n *Node) passedOver() (versions []plan.Version) {
	for _, r := range n.fence().Good() {
		if n.passesOver(r) {
			versions = append(versions, r.Version)
		}
	}
	return versions
}

// avoided returns the good versions that the node should not boot on or fall back to, beside those that the plan names.
// A node on an empty disk thus joins its mates, and does not bring them a version that they have yet to score, or wait for.
func (n *Node) avoided() (releases []plan.Release) {
	for _, r := range n.fence().Good() {
		if n.passesOver(r) || r.Missed && n.memory.Served.Version == "" || n.anAgentLists(r.Version, func(s poll.Scoring) []plan.Version { return s.HoldGood }) {
			releases = append(releases, r)
		}
	}
	return releases
}

// notePassedOver keeps Memory.PassedOver up to date when the node is about to serve the release. No agent need be there
// to tell it when it falls back. One that it serves for want of another stays listed, or HQ would take it that the line has accepted it after all.
func (n *Node) notePassedOver(next plan.Release, fallsBack bool) {
	failed := func(r plan.Release) bool { return n.failed(r.Version) }
	forced := fallsBack && n.linePassedOver(next) && slices.ContainsFunc(n.fence().Good(), failed)
	if next.Version == n.memory.Served.Version {
		forced = fallsBack && n.passesOver(next)
	}
	passed := slices.DeleteFunc(slices.Clone(n.memory.PassedOver), func(r plan.Release) bool {
		return r.Same(next) || n.newestPlace(r.Version).Since == 0
	})
	for _, r := range n.fence().Good() {
		held := n.heldByReferences(r.Version) || n.provenWorse(r.Version)
		if (held && r.Since < next.Since || r.Same(next) && (forced || n.lastResort(r.Version))) && !slices.ContainsFunc(passed, r.Same) {
			passed = append(passed, r)
		}
	}
	n.memory.PassedOver = passed
}

// scoresFirst reports whether a one-slot node must load the version in order to score the references, out of service. It
// waits until the incumbent has scored them, since its mates may have no time for that while it is gone.
func (n *Node) scoresFirst(v plan.Version) bool {
	unscored := n.confirm.references.Unscored
	return n.heldByReferences(v) && slices.Contains(unscored, v) && !slices.Contains(unscored, n.memory.Served.Version)
}

// OnlyNode reports whether the node's line has no other in service, so that to wait for a free mate would be to wait for ever.
func (n *Node) OnlyNode() bool { return n.fence().Roster().Mates(n.id) == 0 }
