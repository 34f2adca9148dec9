package tracker

import (
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
)

// parkingDue frees a wave of a required line that makes another product, and has judged no part in it. A line that is silent
// or merely idle still holds the wave.
func (t *Tracker) parkingDue(s *rollout.State, r *rollout.Rollout, a assessment, now time.Duration) []rollout.Request {
	w, model := t.watch(r), s.NameOf(r.Version)
	if r.Phase != api.Running || w.gate.unheard {
		return nil
	}
	for _, line := range a.unmet {
		if w.wave.judged[line.ID] == 0 && t.makesOnlyOthers(s, line, model, now) && rollout.MayPark(s, r, line.ID) {
			// One at a time, since each changes what the wave can spare.
			return []rollout.Request{{By: api.ByGate, Command: rollout.ParkLine{Rollout: r.Release, Wave: r.Wave(), Line: line.ID}}}
		}
	}
	return nil
}

// makesOnlyOthers reports whether each of the line's nodes freshly says that it is not asked for the name, and one runs another.
func (t *Tracker) makesOnlyOthers(s *rollout.State, line fleet.Line, model fleet.ModelName, now time.Duration) bool {
	unknown := func(n fleet.Node) bool { return !n.Maintenance && !new(t.Node(s, n.ID, now)).Known() }
	runs, said := t.lastSaid(line, model)
	return said && !runs && !slices.ContainsFunc(line.Nodes, unknown) &&
		slices.ContainsFunc(t.loaded(line), func(other fleet.ModelName) bool { return t.uses(line, other) })
}
