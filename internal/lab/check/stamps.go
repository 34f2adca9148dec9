package check

import (
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// checkStamps holds the second promise: a verdict's version is the one that its epoch authorises, or last-known-good.
func (r *Record) checkStamps(t *timeline) Finding {
	f := Finding{Promise: "every verdict has an authorised version"}
	f.include(r.misjudged)
	verdicts, switches := 0, 0
	for _, node := range r.tracks {
		verdicts += len(node.verdicts)
		var last judged
		for i, v := range node.verdicts {
			if v.version != last.version || v.epoch != last.epoch {
				r.checkStamp(&f, t, node.ID, v)
			}
			if i > 0 && v.version != last.version {
				switches++
				r.checkStepBack(&f, t, node.ID, last, v)
			}
			last = v
		}
		r.checkOtherNamesEpochs(&f, t, node)
	}
	f.count(verdicts, "verdicts")
	f.count(switches, "switches of version")
	r.checkStandIns(&f)
	return f
}

func (r *Record) checkStamp(f *Finding, t *timeline, node fleet.NodeID, v judged) {
	version := v.version.Value()
	first := slices.IndexFunc(r.history, func(e *api.Entry) bool { return e.Epoch == v.epoch })
	switch {
	case first < 0 || t.earliest[r.history[first].Seq] > v.received:
		f.breach("%s stamped epoch %d at %s, which HQ had not committed", node, v.epoch, stamped(v.sent))
	case t.isWithdrawn(version, v.epoch):
		f.breach("%s stamped %s with epoch %d at %s, though epoch %d withdrew it", node, version, v.epoch, stamped(v.sent), t.withdrawn[version].Epoch)
	case !t.isGood(version, v.epoch) && !r.isCandidate(t, version, node.Line(), v.epoch):
		f.breach("%s stamped %s with epoch %d at %s, when it was neither good nor its line's candidate", node, version, v.epoch, stamped(v.sent))
	}
}

// checkOtherNamesEpochs holds a node to the withdrawals that it has stamped under any name. A track that has yet to obey
// one keeps its older epoch, and must mark its verdicts.
func (r *Record) checkOtherNamesEpochs(f *Finding, t *timeline, node *seen) {
	lastUnmarked := map[plan.Version]time.Duration{}
	for _, v := range node.verdicts {
		if !v.reinspect {
			lastUnmarked[v.version.Value()] = v.sent
		}
	}
	for version, sent := range lastUnmarked {
		knew := func(v judged) bool { return v.received < sent && t.isWithdrawn(version, v.epoch) }
		for _, model := range r.line(node.ID.Line()).Names() {
			if model != node.model && slices.ContainsFunc(r.tracks[nodeTrack{node.ID, model}].verdicts, knew) {
				f.breach("%s judged with %s at %s, unmarked, after it had stamped its withdrawal under %s", node, version, stamped(sent), model)
			}
		}
	}
}

// checkStepBack makes sure that last-known-good is not just any good version: a node leaves one for an older one only
// because it is rolled back or held, because a rollout sends its line back, or because a fault has cost the node what it had.
func (r *Record) checkStepBack(f *Finding, t *timeline, node fleet.NodeID, from, to judged) {
	left := from.version.Value()
	if to.sent <= from.received || !t.isGood(left, from.epoch) || !t.isGood(to.version.Value(), t.promoted[left]) {
		return
	}
	if r.isCandidate(t, to.version.Value(), node.Line(), to.epoch) || r.lostOffer(t, node.Line(), from, to) || r.wasHeld(t, node.Line(), from, to) {
		return
	}
	lost := func(x Fault) bool {
		return x.hits(fleet.Scope(node)) && x.Began < to.received && ((x.Down || x.Unloads) && x.Ended > from.sent || x.Lossy && x.Ended > r.releases[left].Time)
	}
	if !r.rolledBack(t, node, from, to.received) && !slices.ContainsFunc(r.faults, lost) {
		f.breach("%s left the good %s for the older %s at %s, without cause", node, left, to.version.Value(), stamped(to.sent))
	}
}

// wasHeld reports whether a hold of the first verdict's version may have stood on the line between the two.
// A plant obeys its own alarm at once, and tells HQ as soon as no fault hinders it. HQ records any other hold first.
func (r *Record) wasHeld(t *timeline, line fleet.LineID, from, to judged) bool {
	hinders := func(x Fault) bool { return x.separates(line) }
	v := from.version.Value()
	var since plan.Epoch
	var standing []plan.Hold
	alarms := map[plan.Hold]bool{}
	for _, e := range r.history {
		if e.Action == api.ActionStart && e.Version == v && e.Epoch <= from.epoch {
			since = e.Epoch
		}
		for _, h := range e.Held {
			alarm, recorded := e.Action == api.ActionHold, t.earliest[e.Seq]
			if recorded < to.received || alarm && h.Scope != fleet.Everything && r.undisturbed(to.received, recorded, hinders) < r.setup.MaxAge {
				standing, alarms[h] = append(standing, h), alarm
			}
		}
		if e.Epoch <= from.epoch {
			standing = slices.DeleteFunc(standing, func(h plan.Hold) bool { return slices.Contains(e.Lifted, h) })
		}
	}
	return slices.ContainsFunc(standing, func(h plan.Hold) bool {
		return h.Version == v && (alarms[h] || h.Since == since) && h.Scope.Covers(string(line))
	})
}

// separates reports whether the fault can keep the line from HQ. One that hits only the nodes of other lines cannot.
func (f Fault) separates(line fleet.LineID) bool {
	return f.hits("hq") || f.hits(fleet.Scope(line.Plant()+"/site")) || f.hits(fleet.Scope(line))
}

// lostOffer reports whether the line had a promoted version only as an offer, and lost that: to a later rollout, or for want of HQ's lease.
func (r *Record) lostOffer(t *timeline, line fleet.LineID, from, to judged) bool {
	v := from.version.Value()
	says := func(sentences []string, what string) bool {
		return slices.ContainsFunc(sentences, func(text string) bool {
			scopes, _, found := strings.Cut(text+" ", what+string(v)+" ")
			return found && slices.ContainsFunc(strings.Split(scopes, ", "), func(s string) bool { return fleet.Scope(s).Covers(string(line)) })
		})
	}
	offered, superseded := false, false
	for _, e := range r.history {
		switch {
		case e.Action == api.ActionPass && says(e.Details, " is not known to serve "):
			offered = true
		case e.Action == api.ActionTake && e.Epoch <= to.epoch && says(strings.Split(e.Summary, "; "), " took "):
			offered = false
		case e.Action == api.ActionStart && r.releases[e.Version].Name == r.releases[v].Name && t.earliest[e.Seq] < to.received:
			superseded = offered
		}
	}
	return offered && (superseded || slices.ContainsFunc(r.faults, func(x Fault) bool {
		return !x.Overloads && x.separates(line) && x.Began < to.received && x.Ended > from.sent-r.setup.MaxAge
	}))
}

// rolledBack reports whether the node may by then have heard that the version of its last verdict is to leave service.
func (r *Record) rolledBack(t *timeline, node fleet.NodeID, last judged, by time.Duration) bool {
	v := last.version.Value()
	if withdrawal := t.withdrawn[v]; withdrawal != nil && (t.earliest[withdrawal.Seq] < by || r.fromPlant(withdrawal)) {
		return true
	}
	// A replica suspends a version as soon as it is asked to roll it back, whatever HQ decides later. That ends for a node
	// once the call is over and the node has a plan from after HQ's refusal.
	return slices.ContainsFunc(r.calls, func(c Call) bool {
		rollback := c.Action == api.ActionRollback && c.Expect == nil || c.Action == LocalRollback && c.Plant == node.Plant()
		refusal := t.refused[c.ID]
		lifted := refusal != nil && last.epoch > refusal.Epoch && c.Received < last.sent
		return rollback && slices.Contains(c.named(), v) && c.Sent < by && !lifted
	})
}

// fromPlant reports whether a plant's counts made the entry, and so acted there before HQ knew.
func (r *Record) fromPlant(e *api.Entry) bool {
	return slices.ContainsFunc(r.setup.Lines, func(l fleet.Line) bool { return api.ByPlant(l.ID.Plant()) == e.By })
}
