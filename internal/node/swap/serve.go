package swap

import (
	"slices"

	"kestrel/internal/plan"
)

// offered returns the line's candidate, which is in shadow on a node that the wave keeps on the incumbent. A node that the
// wave spares has none.
func (n *Node) offered() (plan.Candidate, bool) {
	c, ok := n.fence().Candidate()
	if slices.Contains(c.Spared, n.id) {
		return plan.Candidate{}, false
	}
	c.Shadow = c.Shadow || slices.Contains(c.Kept, n.id)
	return c, ok
}

// candidate returns the line's candidate if this node takes part in it. One that serves it already stays in, even if
// its line can no longer spare it for a swap. So does any once the rollout has passed, since an operator may let it stop.
func (n *Node) candidate() (plan.Candidate, bool) {
	f := n.fence()
	c, ok := n.offered()
	self, listed := f.Node(n.id)
	if !ok || !listed || self.OneSlot && c.Shadow {
		return plan.Candidate{}, false
	}
	if c.Version != n.serving && !c.Late && !f.Roster().CanSwap(self, n.memory.Plan.Settings) {
		return plan.Candidate{}, false
	}
	return c, true
}

// declined returns the candidate that the line's wave asks for and that this node can never swap to, or "".
func (n *Node) declined() plan.Version {
	c, offered := n.offered()
	if _, taken := n.candidate(); !offered || taken || c.Shadow {
		return ""
	}
	return c.Version
}

// next returns the newer release that the node should move to, if any.
func (n *Node) next() (next plan.Release, shadow bool) {
	offer, _ := n.candidate()
	inStep := offer.Version == "" && n.serving != "" && n.fence().Releases().Head().Same(n.memory.Served) && n.onSound()
	if inStep || n.onCandidate() && n.fit() {
		return plan.Release{}, false
	}
	resting := func(v plan.Version) bool {
		// One that fails on many parts needs its fallback beside it, which leaves no slot for the offer.
		return n.versions.failed(v) && (n.resting(v) || v == n.parts.givenUp && offer.Version != "") || n.failedOnMate(v)
	}
	next = n.choice().next(n.current(), wish{offer: offer, named: n.word(), resting: resting})
	return next, offer.Shadow && next.Same(offer.Release)
}

// current returns the release that the node serves, or is falling back to.
func (n *Node) current() plan.Release {
	if n.fit() {
		return n.served()
	}
	return n.lastKnownGood()
}

// served returns the release that the node served last, as the plan has it now.
func (n *Node) served() plan.Release { return n.fence().Place(n.memory.Served) }

// needsNoWord reports whether the node may move forward to the version without HQ: it has served it before, a rollback
// has named it, or the node has nothing sound to stay on.
func (n *Node) needsNoWord(v plan.Version) bool {
	c := n.lineage()
	r := c.track.Place(plan.Release{Version: v})
	if !c.sound(r) || !c.free(r) && c.sound(n.current()) {
		return false
	}
	next, _ := n.next()
	return next.Same(r)
}

// onCandidate reports whether the node serves its version as the line's offer, on HQ's word. A version that is rolled out
// again is an older taken one too, and a node serves it as one or the other.
func (n *Node) onCandidate() bool {
	c, ok := n.candidate()
	return ok && c.Version == n.serving && n.memory.Invited == c.Since
}

// onSound reports whether the node serves a sound release as such, and not as an offer of its version that has ended.
func (n *Node) onSound() bool {
	served := n.served()
	return served.Version == n.serving && served.Since >= n.memory.Served.Since && n.lineage().sound(served)
}

// onLastResort reports whether the node serves a release that nothing vouches for, because it has no other.
func (n *Node) onLastResort() bool { return n.fit() && !n.onCandidate() && !n.onSound() }

// fit reports whether the serving version may go on serving. If not, the node falls back.
func (n *Node) fit() bool {
	if n.onCandidate() {
		c, _ := n.candidate()
		return !c.Shadow && n.confirmed()
	}
	return n.onSound() || n.serving != "" && n.lastKnownGood().Same(n.memory.Served)
}

// invited reports whether the node gives unmarked verdicts with a release that HQ's word has named.
func (n *Node) invited() bool {
	return n.memory.Invited == n.served().Since && n.fit() && !n.onLastResort()
}

// voidInvitation keeps a node that has missed a hold from leading its line back to the release once a plan lifts that.
func (n *Node) voidInvitation(p *plan.Plan) {
	missed := func(h plan.HoldRecord) bool { return h.EndedAfter(n.highest(), n.id.Line(), n.memory.Served) }
	if slices.ContainsFunc(p.Lifted, missed) && n.fence().IsGood(n.memory.Served.Version) && !n.onCandidate() {
		n.memory.Invited = 0
	}
}

// onWithdrawn reports whether the serving version is withdrawn, by the node's plan or one that it has notice of.
func (n *Node) onWithdrawn() bool {
	return n.serving != "" && (n.notice != nil && n.notice.suspect || n.fence().Withdrawn(n.serving))
}

// knownWithdrawn reports whether any plan or order that the node has received withdraws the version.
func (n *Node) knownWithdrawn(v plan.Version) bool { return n.newestFence().Withdrawn(v) }

// rolledBack reports whether the serving version is withdrawn or suspended.
func (n *Node) rolledBack() bool {
	return n.onWithdrawn() || n.serving != "" && n.fence().Suspended(n.serving)
}

// choose switches among the versions that are loaded.
func (n *Node) choose() {
	n.dropImpostors()
	f := n.fence()
	if _, listed := f.Node(n.id); !listed || !n.ready() || !n.isLoaded(n.serving) {
		n.serving = ""
		if !listed || !n.ready() {
			return
		}
	}
	next, shadow := n.next()
	fallback := n.lastKnownGood()
	switch {
	case !shadow && n.notice == nil && slices.Contains(n.confirm.loaded, next.Version) && n.cleared(next.Version):
		n.serve(next, true)
	case n.notice == nil && n.isLoaded(next.Version) && n.needsNoWord(next.Version) && n.canStamp(next.Version):
		n.serve(next, false)
	case n.fit():
	case n.isLoaded(fallback.Version) && n.canStamp(fallback.Version) && (n.notice == nil || n.retire.asked || !f.MayStamp(n.serving)):
		// Any other notice says that the newer plan allows none of the loaded versions, so the fallback is no improvement.
		n.serve(fallback, false)
	case !f.MayStamp(n.serving):
		n.serving = ""
	}
	// A node that came to its release for want of another is invited as soon as its line could have begun it.
	if served := n.served(); n.memory.Invited != served.Since && n.onSound() && (served.Chosen || n.clearedByHQ(n.serving)) {
		if c, _ := f.Candidate(); c.Version != n.serving {
			n.memory.Invited = served.Since
			n.disk.changeMinor(n.now)
		}
	}
}

// serve switches to the release. onWord says that HQ has just named it.
func (n *Node) serve(r plan.Release, onWord bool) {
	if n.serving == "" {
		// The parts that it turned away meanwhile say nothing of the line from now on.
		n.returned, n.parts.unjudged = n.now, 0
	}
	n.serving, n.switched = r.Version, n.now
	n.turn.end()
	var invited plan.Epoch
	if onWord || n.memory.Invited == r.Since && n.lineage().sound(r) {
		invited = r.Since
	}
	if !n.memory.Served.Same(r) || n.memory.Invited != invited {
		n.changeFrom(n.now, n.memory.Served.Version)
		n.memory.Own = n.lineage().own
		n.memory.Served, n.memory.Invited = r, invited
	}
}
