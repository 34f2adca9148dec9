package swap

import (
	"slices"

	"kestrel/internal/health"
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
// its line can no longer spare it for a swap.
func (n *Node) candidate() (plan.Candidate, bool) {
	f := n.fence()
	c, ok := n.offered()
	self, listed := f.Node(n.id)
	if !ok || !listed || self.OneSlot && c.Shadow {
		return plan.Candidate{}, false
	}
	if c.Version != n.serving && !f.Roster().CanSwap(self, n.memory.Plan.Settings) {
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

// next returns the newer version that the node should move to, if any. A node that is behind first takes the newest good
// version that works on its line, since that is the incumbent that the candidate must be compared with.
func (n *Node) next() (next plan.Release, shadow bool) {
	f := n.fence()
	current, good := n.current(), f.Good()
	c, onTrial := n.candidate()
	arrived := n.arrived(current)
	// The version that it has lost comes first. Without HQ it can take no other, even if that one has failed.
	// A shadow would be compared with the stand-in, so it waits for one more try.
	lost := n.memory.Lost
	hopeful := !n.failed(lost.Version) || onTrial && c.Shadow && n.failedOnce(lost.Version)
	if n.regains(lost.Version) && lost.Since > current.Since && (!arrived && hopeful || !n.confirmed()) {
		return f.Place(lost), false
	}
	for _, r := range good {
		if !r.Missed && n.worthTaking(r, current) {
			return r, false
		}
	}
	newest := slices.IndexFunc(good, func(r plan.Release) bool { return !r.Missed })
	switch {
	case onTrial && (!n.onCandidate() || !n.fit()) && n.missed() == "" && !n.awaitsDisplaced():
		return c.Release, c.Shadow
	case newest >= 0 && good[newest].Since > current.Since:
		return good[newest], false
	}
	return plan.Release{}, false
}

// current returns the release that the node serves, or is falling back to. One that it leaves as passed over
// still counts, or it would be the next to take.
func (n *Node) current() plan.Release {
	if _, returns := n.displaced(); n.fit() || returns {
		return n.fence().Place(n.memory.Served)
	}
	return n.lastKnownGood()
}

// arrived reports whether a node that is being sent back has the candidate already, as an older good version.
func (n *Node) arrived(current plan.Release) bool {
	c, onTrial := n.candidate()
	return onTrial && !c.Shadow && c.Version == current.Version
}

// worthTaking reports whether the good version is newer than the node's, and nothing shows that it does not work on the line.
func (n *Node) worthTaking(r, current plan.Release) bool {
	return r.Since > current.Since && !n.arrived(current) && !n.failed(r.Version) && !n.failedOnMate(r.Version) &&
		!n.provenWorse(r.Version) && !n.leftBehind(r)
}

// missed returns the good version that the node would move to if its plant had not missed the promotion, or "".
func (n *Node) missed() plan.Version {
	for _, r := range n.fence().Good() {
		if r.Missed && n.worthTaking(r, n.current()) {
			return r.Version
		}
	}
	return ""
}

// failedMissed returns the newest good version, if the plant has missed its promotion and it has failed on the line or on its
// references, and how.
func (n *Node) failedMissed() (plan.Version, health.Cause) {
	good := n.fence().Good()
	switch {
	case len(good) == 0 || !good[0].Missed || good[0].Since <= n.current().Since:
	case n.provenWorse(good[0].Version):
		return good[0].Version, health.WorseOnReferences
	case n.failed(good[0].Version):
		return good[0].Version, health.LoadFailed
	case n.failedOnMate(good[0].Version):
		return good[0].Version, health.FailedOnMate
	}
	return "", ""
}

// regains reports whether the version is the one that the node has lost, and is still good.
func (n *Node) regains(v plan.Version) bool {
	f := n.fence()
	return v != "" && v == n.memory.Lost.Version && f.IsGood(v) && f.Place(plan.Release{Version: v}).Since == n.memory.Lost.Since
}

// onCandidate reports whether the node serves its version as the line's candidate. A version that is rolled out again
// is an older good one too, and a node serves it as one or the other.
func (n *Node) onCandidate() bool {
	c, ok := n.candidate()
	return ok && c.Version == n.serving && n.fence().Place(n.memory.Served).Since == c.Since
}

// fit reports whether the serving version may go on serving. If not, the node falls back.
func (n *Node) fit() bool {
	if n.onCandidate() {
		c, _ := n.candidate()
		return !c.Shadow && n.confirmed()
	}
	_, canReturn := n.displaced()
	return n.fence().IsGood(n.serving) && !n.tookAgain() && !canReturn
}

// tookAgain reports whether the node took its version as a candidate that is an earlier good one too, and that rollout has not
// been promoted. The earlier place is no reason to go on with it: it ends like any other candidate.
func (n *Node) tookAgain() bool {
	f, served := n.fence(), n.memory.Served
	return n.memory.Left.Version != "" && f.IsGood(served.Version) && f.Place(plan.Release{Version: served.Version}).Since < served.Since
}

// onWithdrawn reports whether the serving version is withdrawn, by the node's plan or one that it has notice of.
func (n *Node) onWithdrawn() bool {
	return n.serving != "" && (n.notice != nil && n.notice.suspect || n.fence().Withdrawn(n.serving))
}

// knownWithdrawn reports whether any plan or order that the node has received withdraws the version.
func (n *Node) knownWithdrawn(v plan.Version) bool {
	newest := n.toSave()
	return newest.Line(n.id.Line()).Withdrawn(v)
}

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
		n.serve(next, false)
	case n.notice == nil && n.regains(next.Version) && next.Since == n.memory.Lost.Since && n.isLoaded(next.Version) && n.canStamp(next.Version):
		n.serve(next, false)
	case n.fit():
	case n.isLoaded(fallback.Version) && n.canStamp(fallback.Version) && (n.notice == nil || n.retire.asked || !f.MayStamp(n.serving)):
		// Any other notice says that the newer plan allows none of the loaded versions, so the fallback is no improvement.
		n.serve(fallback, true)
	case !f.MayStamp(n.serving):
		n.serving = ""
	}
}

// serve switches to the release.
func (n *Node) serve(r plan.Release, fallsBack bool) {
	replaced := n.replacing(r)
	if fallsBack {
		replaced = n.returningTo(r)
	}
	if n.passesOver(n.memory.Served) {
		// An agent that took the line to run that version has not held it.
		n.confirm.loaded = nil
	}
	var left plan.Release
	if n.fence().Place(plan.Release{Version: r.Version}).Since < r.Since {
		left = n.current()
	}
	if n.serving == "" {
		// The parts that it turned away meanwhile say nothing of the line from now on.
		n.returned, n.parts.unjudged = n.now, 0
	}
	n.serving, n.switched = r.Version, n.now
	n.turn = turn{nonce: n.turn.nonce}
	if r.Version == n.memory.Served.Version {
		replaced = n.replaced()
	}
	if n.memory.Served != r || !slices.Equal(n.replaced(), replaced) {
		n.changeFrom(n.now, n.memory.Served.Version)
		n.noteLoss(r)
		n.notePassedOver(r, fallsBack)
		n.memory.Served, n.memory.Left = r, left
		n.setReplaced(replaced)
	}
}

// noteLoss keeps Memory.Lost up to date when the node is about to serve the release.
func (n *Node) noteLoss(r plan.Release) {
	f := n.fence()
	left := f.Place(n.memory.Served)
	if (!slices.Contains(f.Good(), left) || n.tookAgain()) && n.failedFallback().Version != "" {
		left = n.failedFallback()
	}
	switch {
	case r.Since >= max(left.Since, n.memory.Lost.Since):
		n.memory.Lost = plan.Release{}
	case slices.Contains(f.Good(), left) && left.Since > n.memory.Lost.Since && !n.passesOver(left):
		n.memory.Lost = left
	}
}
