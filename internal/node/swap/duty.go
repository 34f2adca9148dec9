package swap

import (
	"time"

	"kestrel/internal/plan"
)

// Duty says how to judge the next part.
type Duty struct {
	// Version gives the verdict. While it is empty the node answers 503.
	Version plan.Version
	Epoch   plan.Epoch
	// Reinspect marks every verdict, because the node is about to fall back from Version, that is for a former product,
	// or the line has passed it over.
	Reinspect bool
	// Fallback is an older good version that is loaded too, and not for a former product. It may judge a frame that Version cannot read.
	Fallback plan.Version
	// Second gives the second opinion, if there is one.
	Second plan.Version
	// ReinspectCap is the share of parts that the second opinion may send to re-inspection. Zero is no limit.
	ReinspectCap float64
	// Newer is the version on trial: the candidate, or the newer of two good versions. It is neither Version nor Second on
	// a node that stays on the incumbent while its mates try the candidate.
	Newer plan.Version
	// Rollout and Wave are set while Newer is a candidate.
	Rollout  plan.Epoch
	Wave     int
	Deadline time.Duration
}

func (n *Node) duty() Duty {
	if n.serving == "" {
		return Duty{}
	}
	f := n.fence()
	d := Duty{Version: n.serving, Epoch: n.epoch(), Deadline: n.memory.Plan.Settings.VerdictDeadline}
	served := f.Place(n.memory.Served)
	passedOver := !n.onCandidate() && (n.passesOver(served) || n.lastResort(n.serving))
	d.Reinspect = !n.fit() || f.IsFormer(n.serving) || passedOver || n.notice != nil && (n.notice.suspect || !f.IsGood(n.serving) || n.tookAgain())
	older := n.fallback(served)
	if !n.isLoaded(older) {
		older = ""
	}
	if !f.IsFormer(older) {
		d.Fallback = older
	}
	c, takesPart := n.candidate()
	onTrial := takesPart && n.confirmed() && n.isLoaded(c.Version)
	offered, isOffered := n.offered()
	watched, untested := n.watchedAgainst()
	switch {
	case onTrial:
		d.Newer, d.Rollout, d.Wave, d.Second = c.Version, c.Since, c.Wave, c.Version
		if c.Version == n.serving {
			d.Second = older
		}
		if c.Version == n.serving && n.failedOnce(n.failedFallback().Version) {
			d.Second = "" // the gate would take a stand-in for the incumbent
		}
		if c.Unwatched {
			d.ReinspectCap = c.MaxReinspect()
		}
	case isOffered && !takesPart && offered.Shadow && offered.Version != n.serving:
		d.Newer, d.Rollout, d.Wave = offered.Version, offered.Since, offered.Wave
	case d.Fallback != "" && d.Fallback == watched:
		d.Newer, d.Second = n.serving, d.Fallback
		if !untested {
			d.ReinspectCap = served.MaxReinspect()
		}
	}
	return d
}
