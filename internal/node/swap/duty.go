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
	// Reinspect marks every verdict, because the node is about to fall back from Version, or serves it as a last resort.
	Reinspect bool
	// Fallback is an older taken release that is loaded too. It may judge a frame that Version cannot read.
	Fallback plan.Version
	// Second gives the second opinion, if there is one.
	Second plan.Version
	// ReinspectCap is the share of parts that the second opinion may send to re-inspection. Zero is no limit.
	ReinspectCap float64
	// Newer is the version on trial: the offer, or the newer of two taken releases. It is neither Version nor Second on
	// a node that stays on the incumbent while its mates try the candidate.
	Newer plan.Version
	// Rollout and Wave are set while Newer is in a running rollout.
	Rollout  plan.Epoch
	Wave     int
	Deadline time.Duration
}

func (n *Node) duty() Duty {
	if n.serving == "" {
		return Duty{}
	}
	c, served := n.lineage(), n.served()
	d := Duty{Version: n.serving, Epoch: n.stamp.epoch(), Deadline: n.memory.Plan.Settings.VerdictDeadline}
	d.Reinspect = !n.fit() || n.onLastResort() || n.notice != nil && (n.notice.suspect || !n.onSound())
	d.Fallback = first(c.older(served), among(n.loaded())).Version
	offer, takesPart := n.candidate()
	offered, isOffered := n.offered()
	baseline, _ := c.track.Baseline(served)
	held := c.held(served)
	switch {
	case takesPart && n.confirmed() && n.isLoaded(offer.Version):
		d.try(offer)
		d.Second = offer.Version
		if offer.Version == n.serving {
			d.Second = d.Fallback
		}
		if offer.Unwatched {
			d.ReinspectCap = offer.MaxReinspect()
		}
	case isOffered && !takesPart && offered.Shadow && offered.Version != n.serving:
		d.try(offered)
	case n.isLoaded(held.Version):
		d.Newer, d.Second = held.Version, held.Version
	case d.Fallback != "" && d.Fallback == baseline.Version && served.Compared():
		d.Newer, d.Second, d.ReinspectCap = n.serving, d.Fallback, served.MaxReinspect()
		if c.track.Uncovered(served) {
			d.ReinspectCap = 0
		}
	}
	return d
}

func (d *Duty) try(offer plan.Candidate) {
	d.Newer = offer.Version
	if !offer.Late {
		d.Rollout, d.Wave = offer.Since, offer.Wave
	}
}
