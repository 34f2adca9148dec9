package tracker

import (
	"cmp"
	"fmt"
	"slices"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// blindSpot is why a fall in recall on a line would go unnoticed. The zero value is none.
type blindSpot struct {
	// words has a %s for the version, if there is one.
	words   string
	version plan.Version
}

const (
	noLabels       = "the plant sends no labels"
	noEarlier      = "%s has no earlier version there to be compared with"
	notCompared    = "%s was chosen without a comparison: by a rollback, or by a rollout file with max_recall_drop off"
	sentBack       = "a rollout went back to %s, and it is not compared with its successor"
	oneSlot        = "each node has one slot, so none gives a second opinion"
	oneSlotVariant = "a variant of %s has only nodes with one slot there, so it gets no second opinion"
	noSlot         = "%s has no second opinion for want of a slot: raise slots in the fleet file"
	noSecond       = "no node gives a second opinion on %s: that takes one that came to it from the version before, and has not fallen back since"
	inShadow       = "no node gives a second opinion on %s while the next version runs in shadow there"
	notHeard       = "there is no fresh report, so HQ cannot tell: a plant that is cut off watches alone"
	tooFewLabels   = "fewer than ten labels that count have come in the last day of production since %s was promoted: label the parts that either version rejects, good ones too"
	notServingYet  = "no node serves %s"
)

// blindSpot says why nothing watches a line that may be judging parts.
func (t *Tracker) blindSpot(s *rollout.State, p *fleet.Plant, line *account.Line) blindSpot {
	state, good := line.State(), s.Fallbacks(line.Model.On(line.ID))
	if len(good) == 0 || state == api.LineStopped || state.Resting() {
		return blindSpot{} // it has an alarm of its own, or judges nothing
	}
	some := func(test func(n *account.Node) bool) bool {
		for i := range line.Nodes {
			if n := &line.Nodes[i]; !n.Maintenance && test(n) {
				return true
			}
		}
		return false
	}
	r, place := s.Occupant(line.Model.On(line.ID))
	release := good[0]
	// candidate is what the line runs in shadow, or serves if live is set.
	var candidate plan.Version
	live := false
	if r != nil && place.First <= r.WaveIn(p.ID) && !s.WithdrawnIn(p.ID, r.Version) {
		candidate, live = r.Version, place.Live <= r.WaveIn(p.ID) && !s.HeldOn(line.ID, r.Release)
		// A pause, a window or references can keep the line on its version after its wave has begun.
		live = live && (line.Serves(candidate) || !line.Serves(release.Version))
	} else if offer, due := s.LateOffer(line.Model.On(line.ID)); due && s.HeldOn(line.ID, offer) {
		candidate = offer.Version
	}
	compares := func(n *account.Node) bool {
		return n.Serves(release.Version) && n.Report.Second != "" && n.Report.Second != candidate
	}
	switch {
	case p.NoLabels:
		return blindSpot{words: noLabels}
	case live && place.Back:
		return blindSpot{sentBack, candidate}
	case live:
		return blindSpot{} // the rollout's gate accounts for it
	case s.HeldOn(line.ID, release):
		return blindSpot{} // status names the hold
	case release.SentBack:
		return blindSpot{sentBack, release.Version}
	case release.Unwatched:
		return blindSpot{notCompared, release.Version}
	case len(good) == 1:
		return blindSpot{noEarlier, release.Version}
	case !some(func(n *account.Node) bool { return !n.OneSlot }):
		return blindSpot{words: oneSlot}
	case hasUncomparedVariant(s, release.Version, p, line.ID):
		return blindSpot{oneSlotVariant, release.Version}
	case line.NoSlot():
		return blindSpot{noSlot, release.Version}
	case some(compares):
		if slices.ContainsFunc(t.totals.Plants(s.Quality, release.Version)[p.ID], func(t health.Tally) bool { return slices.Contains(t.Labelled, line.ID) }) {
			return blindSpot{}
		}
		return blindSpot{tooFewLabels, release.Version}
	case some(func(n *account.Node) bool { return n.Awaited() }):
		return blindSpot{} // a new leader will know in a moment
	case !some(func(n *account.Node) bool { return n.State() != health.Unknown }):
		return blindSpot{words: notHeard}
	case !line.Serves(release.Version):
		return blindSpot{notServingYet, release.Version}
	case candidate != "" && some(func(n *account.Node) bool { return n.Report.Second == candidate }):
		return blindSpot{inShadow, release.Version}
	}
	return blindSpot{noSecond, release.Version}
}

// blindSpots gathers lines by why nothing watches them.
type blindSpots map[blindSpot]map[fleet.LineID]bool

func (b blindSpots) add(why blindSpot, line fleet.LineID) {
	if why == (blindSpot{}) {
		return
	}
	if b[why] == nil {
		b[why] = map[fleet.LineID]bool{}
	}
	b[why][line] = true
}

// view lists the reasons, the one with most lines first.
func (b blindSpots) view(f *fleet.File) (list []api.Unwatched) {
	for why, lines := range b {
		reason := why.words
		if why.version != "" {
			reason = fmt.Sprintf(why.words, why.version)
		}
		list = append(list, api.Unwatched{Reason: reason, Lines: len(lines), On: f.CoverSet(lines)})
	}
	slices.SortFunc(list, func(a, b api.Unwatched) int {
		return cmp.Or(cmp.Compare(b.Lines, a.Lines), cmp.Compare(a.Reason, b.Reason))
	})
	return list
}
