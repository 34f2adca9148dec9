package check

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/plant/poll"
)

const (
	// promptly tells a refusal from a timeout.
	promptly = time.Second
	// hang tells a node that has stopped answering from a machine that is slow for a moment.
	hang = 5 * time.Second
	// recovery is how long after an overload a node may still have no time for a part.
	recovery = 5 * time.Second
)

// checkLines holds the fifth promise: swaps leave each line a serving node for each name in use, and no per-part data leaves a plant.
func (r *Record) checkLines(t *timeline) Finding {
	f := Finding{Promise: "lines keep serving, and parts stay in their plant"}
	excused := 0
	for _, part := range r.unjudged {
		line := r.line(part.Line)
		switch {
		case r.excuses(t, line, part):
			excused++
		case !slices.ContainsFunc(line.Nodes, func(n fleet.Node) bool { return r.wasServing(r.tracks[nodeTrack{n.ID, part.Model}], part) }):
			f.breach("%s had no serving node at %s: %s", named(line.ID, part.Model), stamped(part.Due), part.Error)
		}
	}
	swaps := 0
	for _, node := range r.tracks {
		for i := 1; node.OneSlot && i < len(node.verdicts); i++ {
			if node.verdicts[i].version != node.verdicts[i-1].version {
				swaps++
			}
		}
	}
	f.count(swaps, "swaps of one-slot nodes")
	f.note("%d parts unjudged through faults or unprepared changeovers and %d through delay", excused, len(r.unjudged)-excused-f.Breaches)
	r.leaks.report(&f)
	return f
}

// wasServing reports whether the node was serving while the part waited, so that only a delay can have cost the verdict.
func (r *Record) wasServing(node *seen, part traffic.Part) bool {
	if len(node.between(part.Due, part.Done)) > 0 || r.wasOverloaded(node, part) {
		return true
	}
	i, _ := slices.BinarySearch(node.refusals, part.Due)
	refused := i < len(node.refusals) && node.refusals[i] <= part.Done
	_, out := r.takenOut(node, part)
	return !refused && !out && len(node.between(part.Due-hang, part.Done+hang)) > 0
}

// wasOverloaded reports whether the node had no time while the part waited, and a fault explains that.
func (r *Record) wasOverloaded(node *seen, part traffic.Part) bool {
	explains := func(x Fault) bool {
		return x.Overloads && x.Began <= part.Done && part.Due <= x.Ended+recovery && x.hits(fleet.Scope(node.ID))
	}
	return slices.ContainsFunc(r.faults, explains) && slices.ContainsFunc(node.busy, func(at time.Duration) bool { return part.Due <= at && at <= part.Done })
}

// takenOut reports whether a fault had taken the node out while the part waited, and since when.
// A node that has been down is out until its next verdict. Another name's will do, if it came before the part's run began.
func (r *Record) takenOut(node *seen, part traffic.Part) (since time.Duration, out bool) {
	product, _ := r.runThrough(part.Model.On(part.Line), part.Due, part.Due)
	for _, x := range r.faults {
		if !x.Down || x.Began > part.Done || !x.hits(fleet.Scope(node.ID)) {
			continue
		}
		if !node.judgedWithin(x.Ending, part.Due) && !r.judgedAny(node.ID, x.Ending, product.At) {
			since, out = max(since, x.InForce), true
		}
	}
	return since, out
}

// excuses reports whether faults alone emptied the line, or an unprepared changeover.
// One node may be away for a swap as well, if it left while a line mate's word that it was serving still held.
// With two slots it may leave only a version that is rolled back.
func (r *Record) excuses(t *timeline, line fleet.Line, part traffic.Part) bool {
	var away []*seen
	var lastLoss time.Duration
	for _, n := range line.Nodes {
		node := r.tracks[nodeTrack{n.ID, part.Model}]
		if since, out := r.takenOut(node, part); out {
			lastLoss = max(lastLoss, since)
		} else if !r.changingOver(node, part) && !r.keepsRunningName(node, part) {
			away = append(away, node)
		}
	}
	if len(away) == 1 && len(line.Nodes) > 1 {
		earlier := away[0].between(0, part.Due)
		steppedAside := len(earlier) > 0 && r.rolledBack(t, away[0].ID, earlier[len(earlier)-1], part.Due)
		return (away[0].OneSlot || steppedAside) && len(away[0].between(lastLoss+poll.Window, part.Due)) == 0
	}
	return len(away) == 0
}
