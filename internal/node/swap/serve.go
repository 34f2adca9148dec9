package swap

import (
	"slices"
	"time"

	"kestrel/internal/plan"
)

// Duty says how to judge the next part.
type Duty struct {
	// Version gives the verdict. While it is empty the node answers 503.
	Version plan.Version
	Epoch   plan.Epoch
	// Reinspect marks every verdict, because the node is about to fall back from Version.
	Reinspect bool
	// Second gives the second opinion, if there is one.
	Second plan.Version
	// Newer is the one of the two that is on trial: the candidate, or the newer of two good versions.
	Newer plan.Version
	// Rollout and Wave are set while Newer is a candidate.
	Rollout  plan.Epoch
	Wave     int
	Deadline time.Duration
}

// candidate returns the line's candidate if this node takes part in it.
func (n *Node) candidate() (plan.Candidate, bool) {
	f := n.fence()
	c, ok := f.Candidate()
	self, listed := f.Node(n.id)
	if !ok || !listed || self.OneSlot && c.Shadow || !f.Roster().CanSwap(self, n.memory.Plan.Settings) {
		return plan.Candidate{}, false
	}
	return c, true
}

// declined returns the candidate that the line's wave asks for and that this node can never swap to, or "".
func (n *Node) declined() plan.Version {
	c, offered := n.fence().Candidate()
	if _, taken := n.candidate(); !offered || taken || c.Shadow {
		return ""
	}
	return c.Version
}

func (n *Node) lastKnownGood() plan.Release {
	return n.fence().LastKnownGood(n.memory.Served, n.loaded(), n.holds)
}

// next returns the newer version that the node should move to, if any. A node that is behind takes the newest good
// version before the candidate, since that is the incumbent that the candidate must be compared with, unless
// that version does not work here.
func (n *Node) next() (next plan.Release, shadow bool) {
	f := n.fence()
	current := n.lastKnownGood()
	if n.fit() {
		current = f.Place(n.memory.Served)
	}
	c, onTrial := n.candidate()
	if good := f.Good(); len(good) > 0 && good[0].Since > current.Since && (!onTrial || n.strikes(good[0].Version) < failure) {
		return good[0], false
	}
	if onTrial && (c.Version != n.serving || !n.fit()) {
		return c.Release, c.Shadow
	}
	return plan.Release{}, false
}

// fit reports whether the serving version may go on serving. If not, the node falls back.
func (n *Node) fit() bool {
	if c, ok := n.candidate(); ok && c.Version == n.serving {
		return !c.Shadow && n.confirmed()
	}
	return n.fence().IsGood(n.serving)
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
		n.serve(next)
	case n.fit():
	case n.isLoaded(fallback.Version) && (n.notice == nil || !f.MayStamp(n.serving)):
		// A notice says that the newer plan allows none of the loaded versions, so the fallback is no improvement.
		n.serve(fallback)
	case !f.MayStamp(n.serving):
		n.serving = ""
	}
}

func (n *Node) serve(r plan.Release) {
	n.serving, n.switched = r.Version, n.now
	n.turn = turn{nonce: n.turn.nonce}
	if n.memory.Served != r {
		n.memory.Served = r
		n.changes++
	}
}

func (n *Node) duty() Duty {
	if n.serving == "" {
		return Duty{}
	}
	f := n.fence()
	d := Duty{Version: n.serving, Epoch: n.epoch(), Deadline: n.memory.Plan.Settings.VerdictDeadline}
	d.Reinspect = !n.fit() || n.notice != nil && (n.notice.Suspect || !f.IsGood(n.serving))
	c, onTrial := n.candidate()
	onTrial = onTrial && n.confirmed()
	for _, s := range n.slots {
		if s.Version != n.serving && (f.IsGood(s.Version) || onTrial && s.Version == c.Version) {
			d.Second = s.Version
		}
	}
	switch {
	case onTrial && (c.Version == d.Version || c.Version == d.Second):
		d.Newer, d.Rollout, d.Wave = c.Version, c.Since, c.Wave
	case d.Second != "" && f.Place(plan.Release{Version: d.Second}).Since < f.Place(n.memory.Served).Since:
		d.Newer = d.Version
	default:
		d.Second = ""
	}
	return d
}
