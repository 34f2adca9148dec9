package tracker

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// referenceReports has what each of a plant's agents last said of its lines' reference sets, by the agent's number.
type referenceReports map[int]*agentReferences

type agentReferences struct {
	boot, exchange uint64
	taken          time.Duration
	lines          map[fleet.TrackID]health.References
}

// takeReferences keeps an agent's entries on its own plant's lines, and passes them on to the running rollouts.
func (t *Tracker) takeReferences(s *rollout.State, a Arrival, now time.Duration) {
	if t.references[a.Plant] == nil {
		t.references[a.Plant] = referenceReports{}
	}
	reports, taken := t.references[a.Plant], t.beacons.date(a.Report.Agent.Beacon)
	agent := reports[a.Agent]
	switch {
	case agent != nil && agent.boot != a.Report.Agent.Boot && taken != never && taken < agent.taken:
		return
	case agent == nil || agent.boot != a.Report.Agent.Boot:
		agent = &agentReferences{boot: a.Report.Agent.Boot, lines: map[fleet.TrackID]health.References{}}
		reports[a.Agent] = agent
	case a.Report.Agent.Exchange < agent.exchange:
		return
	}
	// An agent sends each entry once, so those of the first exchange after a cut count, although its beacon is forgotten.
	agent.exchange, agent.taken = a.Report.Agent.Exchange, taken
	for _, entry := range a.Report.References {
		if entry.Line.Plant() != a.Plant || !s.Fleet.Has(fleet.Scope(entry.Line)) || !s.Concerns(entry.Model.On(entry.Line)) {
			continue
		}
		track := entry.Model.On(entry.Line)
		agent.lines[track] = entry
		if r, _ := s.Occupant(track); r != nil {
			w := t.watch(r)
			was, is := w.references[entry.Line], reports.on(track, r.Since, freshSince(s, now))
			w.references[entry.Line], w.gate.outdated = is, true
			if is.Waits != was.Waits {
				w.gate.next = now // whether a person is needed has changed
			}
		}
	}
}

// on returns the track's standing in a rollout. The agents' entries differ for a while, and for good if one has died.
// A fresh agent counts before a silent one, and then the gravest final outcome.
func (reports referenceReports) on(track fleet.TrackID, rollout plan.Epoch, freshSince time.Duration) (best health.References) {
	order := []health.ReferenceOutcome{"", health.ReferencesScoring, health.ReferencesTooFew, health.ReferencesPassed, health.ReferencesDoubt, health.ReferencesLoss}
	top := -1
	for _, number := range slices.Sorted(maps.Keys(reports)) {
		entry, known := reports[number].lines[track]
		if !known {
			continue
		}
		if entry.Size == 0 && (entry.Rollout != rollout || entry.Outcome == health.ReferencesTooFew) {
			entry = health.References{} // it knows of no set, which outweighs only an agent that has died
		} else if entry.Rollout != rollout {
			entry = health.References{Line: track.Line, Model: track.Model, Size: entry.Size, Defects: entry.Defects, Outcome: health.ReferencesScoring}
		}
		rank := slices.Index(order, entry.Outcome)
		if reports[number].taken > freshSince {
			rank += len(order)
		}
		if rank > top {
			best, top = entry, rank
		}
	}
	return best
}

// referenceDefects returns the number of defects in a track's set.
func (t *Tracker) referenceDefects(track fleet.TrackID) (most int64) {
	for _, agent := range t.references[track.Line.Plant()] {
		most = max(most, agent.lines[track].Defects)
	}
	return most
}

// hasLoaded reports whether a node of the line is known to have the version in memory, or to be loading it.
func (t *Tracker) hasLoaded(s *rollout.State, id fleet.LineID, v plan.Version, now time.Duration) bool {
	for line := range s.Fleet.Lines(fleet.Scope(id)) {
		for _, listed := range line.Nodes {
			n := t.Node(s, listed.ID, now)
			n.Focus(s.NameOf(v))
			underWay := n.Report.About == v && (n.Report.Cause == health.Loading || n.Report.Cause == health.ScoringReferences)
			if n.Known() && !listed.Maintenance && (n.Report.Serving == v || n.Report.Second == v || underWay) {
				return true
			}
		}
	}
	return false
}
