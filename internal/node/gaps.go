package node

import (
	"slices"
	"time"
)

const (
	// recentParts is how many parts a node's idea of its line's rhythm rests on.
	recentParts = 32
	// leastIdle is the shortest silence that counts as a stop of the line, and longestGap the longest that does not.
	leastIdle, longestGap = time.Second, 30 * time.Second
	// starveAfter is how long a node looks for a gap before it turns to its line mates. It outlasts the trace of one stall.
	starveAfter = 10 * time.Second
	// lineMatesLoad is the share of their time that line mates may be busy, once they have taken this node's parts too.
	lineMatesLoad = 0.75
)

// gaps finds the time that live parts leave. A model cannot be interrupted, so a reference may begin only if it will
// have ended before the next part is due. It takes as long as a live part does.
type gaps struct {
	// inHand counts the parts that are at the node, until their last opinion has ended.
	inHand int
	// last is when the last part came, if any has.
	last time.Duration
	seen bool
	// between has the times from one part to the next, and took how long the models had each.
	between, took recent
	// lastReference is how long the last reference took.
	lastReference time.Duration
	search
}

// search is how the looking for gaps has gone in one spell of scoring.
type search struct {
	// looked is when the node last looked, and inVain for how long it has since a reference fitted.
	looked, inVain time.Duration
	// stepsOut says that this was once too long, so that the node leaves its parts to its line mates.
	stepsOut bool
}

func (g *gaps) arrived(now time.Duration) {
	if gap := now - g.last; g.seen && gap < longestGap {
		g.between.add(gap)
	}
	g.last, g.seen = now, true
}

// usual returns how long the models take over a part. Three parts in four take no longer.
func (g *gaps) usual() time.Duration { return g.took.quantile(0.75) }

// slack returns how long a part can wait for a reference, and still be judged in time.
func (g *gaps) slack(deadline time.Duration) time.Duration {
	return max(0, min(deadline/2, deadline*7/8-g.usual()))
}

// patience returns how long a part should wait for a reference that has been running for so long, before it goes to a line mate.
func (g *gaps) patience(running, deadline time.Duration) time.Duration {
	if slack := g.slack(deadline); max(g.usual(), g.lastReference)-running <= slack {
		return slack
	}
	return 0
}

// open reports whether a reference may begin now. line mates is how many nodes could take this one's parts, if they must.
func (g *gaps) open(now, deadline time.Duration, mates int) bool {
	g.inVain += min(now-g.looked, idleLook)
	g.looked = now
	if g.inHand > 0 {
		return false
	}
	if g.fits(now, deadline) {
		g.inVain = 0
		return true
	}
	if g.inVain > starveAfter && !g.stepsOut {
		// This stands, since a node that steps out gets fewer parts and could no longer tell.
		load := float64(g.usual()) / float64(g.between.quantile(0.5)) * float64(mates+1) / float64(mates)
		g.stepsOut = load <= lineMatesLoad
	}
	return g.stepsOut && mates > 0
}

// fits reports whether the next part will be in time if a reference begins now.
func (g *gaps) fits(now, deadline time.Duration) bool {
	quiet, takes, slack, shortest := now-g.last, g.usual(), g.slack(deadline), g.between.quantile(0)
	switch {
	case !g.seen || quiet > max(leastIdle, 2*g.between.quantile(1)):
		return true
	case takes <= deadline/8:
		// No part would notice the wait.
		return true
	case 2*takes <= shortest:
		return quiet+takes <= shortest
	case takes <= slack:
		// No gap holds a part and a reference, but the next part can wait for one that follows a part at once.
		return quiet < takes*5/4
	}
	return quiet+takes-slack <= shortest
}

// recent holds the latest durations of a series.
type recent struct{ all []time.Duration }

func (r *recent) add(d time.Duration) {
	r.all = append(r.all[max(0, len(r.all)+1-recentParts):], d)
}

// quantile returns zero for an empty series.
func (r *recent) quantile(q float64) time.Duration {
	if len(r.all) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(r.all))[int(q*float64(len(r.all)-1))]
}
