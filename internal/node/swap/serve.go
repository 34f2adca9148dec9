package swap

import (
	"slices"

	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// offered returns the line's candidate, which is in shadow on a node that the wave keeps on the baseline. A node that the
// wave spares has none.
func (t *Track) offered() (plan.Candidate, bool) {
	c, ok := t.fence().Candidate()
	if slices.Contains(c.FallbackKeepers, t.id) {
		return plan.Candidate{}, false
	}
	c.Shadow = c.Shadow || slices.Contains(c.Kept, t.id)
	return c, ok
}

// candidate returns the line's candidate if this node takes part in it. One that serves it already stays in, even if
// its line can no longer spare it for a swap. So does any once the rollout has passed, since an operator may let it stop.
func (t *Track) candidate() (plan.Candidate, bool) {
	f := t.fence()
	c, ok := t.offered()
	self, listed := f.Node(t.id)
	if !ok || !listed || c.Same(t.respite.from) || self.OneSlot && c.Shadow || t.cramped && (c.Shadow || c.Version != t.serving) {
		return plan.Candidate{}, false
	}
	if c.Version != t.serving && !c.Late && !f.Roster().CanSwap(self, t.obeyed.Plan.Settings) {
		return plan.Candidate{}, false
	}
	return c, true
}

// declined returns the candidate that the line's wave asks for and that this node cannot swap to, if any, and why.
func (t *Track) declined() (plan.Version, health.Cause) {
	c, offered := t.offered()
	switch _, taken := t.candidate(); {
	case !offered || taken || c.Same(t.respite.from):
	case t.cramped && t.needed(t.model):
		return c.Version, health.NoFreeSlot
	case !t.cramped && !c.Shadow:
		return c.Version, health.LineTooSmall
	}
	return "", ""
}

// next returns the newer release that the node should move to, if any.
func (t *Track) next() (next plan.Release, shadow bool) {
	offer, _ := t.candidate()
	inStep := offer.Version == "" && t.serving != "" && t.fence().Releases().Head().Same(t.history.Served) && t.onSound()
	if inStep || t.onCandidate() && t.fit() {
		return plan.Release{}, false
	}
	resting := func(v plan.Version) bool {
		// One that fails on many parts needs its fallback beside it, which leaves no slot for the offer.
		return t.versions.failed(v) && (t.resting(v) || v == t.parts.givenUp && offer.Version != "") || t.failedOnLineMate(v)
	}
	next = t.choice().next(t.current(), wish{offer: offer, named: t.lease(), resting: resting})
	return next, offer.Shadow && next.Same(offer.Release)
}

// current returns the release that the node serves, or is falling back to.
func (t *Track) current() plan.Release {
	if t.fit() {
		return t.served()
	}
	return t.lastKnownGood()
}

// served returns the release that the node served last, as the plan has it now.
func (t *Track) served() plan.Release { return t.fence().Place(t.history.Served) }

// needsNoLease reports whether the node may move forward to the version without HQ: it has served it before, a rollback
// has named it, or the node has nothing sound to stay on.
func (t *Track) needsNoLease(v plan.Version) bool {
	c := t.lineage()
	r := c.track.Place(plan.Release{Version: v})
	if !c.sound(r) || !c.free(r) && c.sound(t.current()) {
		return false
	}
	next, _ := t.next()
	return next.Same(r)
}

// onCandidate reports whether the node serves its version as the line's offer, on HQ's lease. A version that is rolled out
// again is an older taken one too, and a node serves it as one or the other.
func (t *Track) onCandidate() bool {
	c, ok := t.candidate()
	return ok && c.Version == t.serving && t.history.Invited == c.Since
}

// onSound reports whether the node serves a sound release as such, and not as an offer of its version that has ended.
func (t *Track) onSound() bool {
	served := t.served()
	return served.Version == t.serving && served.Since >= t.history.Served.Since && t.lineage().sound(served)
}

// onLastResort reports whether the node serves a release that nothing vouches for, because it has no other.
func (t *Track) onLastResort() bool { return t.fit() && !t.onCandidate() && !t.onSound() }

// fit reports whether the serving version may go on serving. If not, the node falls back.
func (t *Track) fit() bool {
	if t.onCandidate() {
		c, _ := t.candidate()
		return !c.Shadow && t.confirmed() && !t.versions.failed(t.serving)
	}
	return t.onSound() || t.serving != "" && t.lastKnownGood().Same(t.history.Served)
}

// invited reports whether the node gives unmarked verdicts with a release that HQ's lease has named.
func (t *Track) invited() bool {
	return t.history.Invited == t.served().Since && t.fit() && !t.onLastResort()
}

// voidInvitation keeps a node that has missed a hold from leading its line back to the release once a plan lifts that.
func (t *Track) voidInvitation(p *plan.Plan) {
	missed := func(h plan.HoldRecord) bool {
		return h.Ended > t.highest() && h.Covers(t.id.Line(), t.history.Served, p)
	}
	if slices.ContainsFunc(p.Lifted, missed) {
		t.history.Invited = 0
	}
}

// onWithdrawn reports whether the serving version is withdrawn, by the node's plan or one that it has notice of.
func (t *Track) onWithdrawn() bool {
	return t.serving != "" && (t.notice != nil && t.notice.suspect || t.fence().Withdrawn(t.serving))
}

// knownWithdrawn reports whether any plan or order that the node has received withdraws the version.
func (t *Track) knownWithdrawn(v plan.Version) bool { return t.newestFence().Withdrawn(v) }

// rolledBack reports whether the serving version is withdrawn or suspended.
func (t *Track) rolledBack() bool {
	return t.onWithdrawn() || t.serving != "" && t.fence().Suspended(t.serving)
}

// choose switches among the versions that are loaded.
func (t *Track) choose() {
	t.dropImpostors()
	f := t.fence()
	if _, listed := f.Node(t.id); !listed || !t.ready() || !t.isLoaded(t.serving) {
		t.serving = ""
		if !listed || !t.ready() {
			return
		}
	}
	next, shadow := t.next()
	fallback := t.lastKnownGood()
	switch {
	case !shadow && t.notice == nil && slices.Contains(t.confirm.loaded, next.Version) && t.cleared(next.Version) && !t.versions.failed(next.Version):
		t.serve(next, true)
	case t.notice == nil && t.isLoaded(next.Version) && t.needsNoLease(next.Version) && t.canStamp(next.Version) && t.stampFor(next):
		t.serve(next, false)
	case t.fit():
	case t.isLoaded(fallback.Version) && t.canStamp(fallback.Version) && (t.notice == nil || t.retire.asked || !f.MayStamp(t.serving)):
		// Any other notice says that the newer plan allows none of the loaded versions, so the fallback is no improvement.
		t.serve(fallback, false)
	case !f.MayStamp(t.serving):
		t.serving = ""
	}
	t.unload(func(s plan.Item) bool { return s.Version != t.serving && t.versions.failed(s.Version) })
	// A node that came to its release for want of another is invited as soon as its line could have begun it.
	if served := t.served(); t.history.Invited != served.Since && t.onSound() && (served.Stage() == plan.Chosen || t.clearedByHQ(t.serving)) {
		if c, _ := f.Candidate(); c.Version != t.serving {
			t.history.Invited = served.Since
			t.disk.changeMinor(t.now)
		}
	}
}

// serve switches to the release. onWord says that HQ has just named it.
func (t *Track) serve(r plan.Release, onWord bool) {
	if t.serving == "" {
		// The parts that it turned away meanwhile say nothing of the line from now on.
		t.returned, t.parts.unjudged = t.now, 0
	}
	t.serving, t.switched = r.Version, t.now
	t.turn.end()
	if onWord && r.Lifted > t.history.Returned {
		t.history.Returned = t.obeyed.Epoch()
		t.disk.change()
	}
	var invited plan.Epoch
	if onWord || t.history.Invited == r.Since && t.lineage().sound(r) {
		invited = r.Since
	}
	if !t.history.Served.Same(r) || t.history.Invited != invited {
		t.changeFrom(t.now, t.history.Served.Version)
		t.history.Own = t.lineage().own
		t.history.Served, t.history.Invited = r, invited
	}
}
