package swap

import (
	"slices"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// Duty says how to judge the next part.
type Duty struct {
	// Version gives the verdict. While it is empty the node answers 503.
	Version plan.Version
	Epoch   plan.Epoch
	// Reinspect marks every verdict, because the node is about to fall back from Version, serves it for want of
	// a better one, or cannot tell whether it has been rolled back.
	Reinspect bool
	// Unpassed says that Reinspect is set because the node's variant of Version has passed no gate.
	Unpassed bool
	// Fallback is an older taken release that is loaded too. It may judge a frame that Version cannot read.
	Fallback plan.Version
	// Second gives the second opinion, if there is one.
	Second plan.Version
	// ReinspectCap is the share of parts that the second opinion may send to re-inspection, and Marking says whether that
	// applies now. Zero is no limit.
	ReinspectCap float64
	Marking      Marking
	// Newer is the version on trial: the offer, or the newer of two taken releases. It is neither Version nor Second on
	// a node that stays on the baseline while its line mates try the candidate.
	Newer plan.Version
	// Baseline is set while Version is the offer. It is the release before that, loaded or not.
	Baseline plan.Version
	// Rollout and Wave are set while Newer is in a running rollout.
	Rollout  plan.Epoch
	Wave     int
	Deadline time.Duration
}

func (t *Track) duty() Duty {
	if t.serving == "" {
		return Duty{}
	}
	c, served := t.lineage(), t.served()
	d := Duty{Version: t.serving, Epoch: t.stamped.Epoch, Deadline: t.obeyed.Plan.Settings.VerdictDeadline}
	d.Unpassed = t.servesUnpassed()
	d.Reinspect = d.Unpassed || !t.fit() || t.onLastResort() || c.farBehind(served) || t.standsInOnParts() || !t.start.caughtUp ||
		t.notice != nil && (t.notice.suspect || !t.onSound() || t.newestFence().Held(served))
	d.Fallback = first(c.older(served), among(t.loaded())).Version
	offer, takesPart := t.candidate()
	offered, isOffered := t.offered()
	baseline, _ := c.track.Baseline(served)
	held := c.held(served)
	switch {
	case takesPart && t.confirmed() && t.isLoaded(offer.Version):
		d.try(offer)
		d.Second = offer.Version
		if offer.Version == t.serving {
			d.Second, d.Baseline = d.Fallback, newest(c.older(served)).Version
			// A stand-in's opinion cannot mark the defects that only the baseline finds, so every verdict is marked. That leaves
			// the opinion no use, and the candidate would be held to the speed of a version that it does not replace.
			if d.Second != "" && d.Second != d.Baseline && slices.Contains(t.history.GivenUp, d.Baseline) {
				d.Second, d.Reinspect = "", true
			}
		}
		if offer.Unwatched {
			d.ReinspectCap, d.Marking = offer.MaxReinspect(), MarkByLot
		}
	case isOffered && !takesPart && offered.Shadow && offered.Version != t.serving:
		d.try(offered)
	case t.isLoaded(held.Version):
		d.Newer, d.Second = held.Version, held.Version
	case d.Fallback != "" && d.Fallback == baseline.Version && served.Compared():
		d.Newer, d.Second, d.ReinspectCap = t.serving, d.Fallback, served.MaxReinspect()
		if c.track.Uncovered(served) {
			d.ReinspectCap = 0
		} else if t.mayCap(poll.Comparison{Version: served.Version, Since: served.Since, Baseline: d.Second}) {
			d.Marking = MarkHighest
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

// Epoch returns the highest that the duties stamp, or zero.
func (o Orders) Epoch() (epoch plan.Epoch) {
	for _, d := range o.Duties {
		epoch = max(epoch, d.Epoch)
	}
	return epoch
}
