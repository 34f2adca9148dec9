package tracker

import (
	"fmt"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// SetWall gives the tracker a reading of the leader's wall clock. Only change windows go by it.
func (t *Tracker) SetWall(wall time.Time, now time.Duration) { t.wallAtZero = wall.Round(0).Add(-now) }

func (t *Tracker) wall(now time.Duration) time.Time { return t.wallAtZero.Add(now) }

// closedTo says what keeps a plant from beginning to serve a wave that it was given while it was cut off or still
// downloading, or returns "". Once one of its nodes has begun, the others follow.
func (t *Tracker) closedTo(s *rollout.State, r *rollout.Rollout, p *fleet.Plant, now time.Duration) string {
	wall := t.wall(now)
	opens, freeze := p.Calendar.Opens(wall), s.Frozen()
	if freeze == nil && opens.Equal(wall) && r.Phase != api.Paused {
		return ""
	}
	latest, begun := 0, true
	for _, line := range p.Lines {
		live := s.Targets[r.Version].Lines[line.ID].Live
		if live > r.WaveIn(p.ID) || live < max(1, latest) {
			continue
		}
		serves := slices.ContainsFunc(line.Nodes, func(n fleet.Node) bool {
			return t.node(n.ID).Serving == r.Version && new(t.Node(s, n.ID, now)).Known()
		})
		latest, begun = live, serves || begun && live == latest
	}
	switch {
	case begun:
		return ""
	case r.Phase == api.Paused:
		return fmt.Sprintf("%s did not begin to serve %s before the pause, and waits for kestrel rollout resume", p.ID, r.Version)
	case freeze != nil:
		return fmt.Sprintf("%s did not begin to serve %s before the freeze, and waits for kestrel fleet unfreeze", p.ID, r.Version)
	}
	return fmt.Sprintf("%s did not begin to serve %s in its change window, and waits for the next, which opens %s",
		p.ID, r.Version, p.Calendar.In(opens).Format(api.WindowTime))
}

// missedBy returns the plants in which no node is known to serve the rollout's version.
func (t *Tracker) missedBy(s *rollout.State, r *rollout.Rollout, now time.Duration) (plants []fleet.PlantID) {
	for _, p := range s.Fleet.Plants {
		begun := slices.ContainsFunc(p.Lines, func(line fleet.Line) bool {
			return s.Targets[r.Version].Lines[line.ID] != rollout.Place{} && new(t.Line(s, line, now)).Serves(r.Version)
		})
		if !begun {
			plants = append(plants, p.ID)
		}
	}
	return plants
}

// catchUpsDue returns the changes that let plants take the versions whose promotion they have missed.
func (t *Tracker) catchUpsDue(s *rollout.State, now time.Duration) (due []rollout.Request) {
	for _, p := range s.Fleet.Plants {
		var ready []plan.Release
		for _, line := range p.Lines {
			for _, r := range s.Good[line.ID] {
				if r.Missed && !slices.ContainsFunc(ready, r.Same) && t.readyFor(s, &p, line, r.Version, now) {
					ready = append(ready, r)
					due = append(due, rollout.Request{By: api.ByGate, Command: rollout.CatchUp{Plant: p.ID, Release: r}})
				}
			}
		}
	}
	return due
}

// readyFor reports whether the plant takes changes, and a node of the line has the current plan and the version's files.
// One that the version has failed on may have deleted those, and tries again only once the wait is over.
func (t *Tracker) readyFor(s *rollout.State, p *fleet.Plant, line fleet.Line, v plan.Version, now time.Duration) bool {
	if wall := t.wall(now); s.Frozen() != nil || !p.Calendar.Opens(wall).Equal(wall) || s.IsWithdrawn(v) {
		return false
	}
	return slices.ContainsFunc(line.Nodes, func(listed fleet.Node) bool {
		n := t.Node(s, listed.ID, now)
		failed := n.Report.About == v && (n.Report.Cause == health.LoadFailed || n.Report.Cause == health.FailedOnMate)
		return n.Known() && n.Report.Epoch == s.Epoch && (n.Report.Serving == v || slices.Contains(n.Report.Holds, v) || failed)
	})
}

// heldAtWindow says why the plants whose window has opened may not begin the wave, or returns "". They may have waited for
// days since the gate admitted them.
func (t *Tracker) heldAtWindow(s *rollout.State, r *rollout.Rollout, o rollout.Opening, e gate.Evidence, now time.Duration) string {
	for _, plant := range o.Open {
		if t.awaitsCounts(s, plant, now) {
			return fmt.Sprintf("the counts of %s have yet to reach HQ's new leader", plant)
		}
		for _, b := range e.Bases {
			i := slices.IndexFunc(b.Lines, func(line fleet.LineID) bool { return line.Plant() == plant })
			if i >= 0 && b.Holds && r.Waived != r.Wave() && s.Targets[r.Version].Lines[b.Lines[i]].First < r.Wave() {
				return fmt.Sprintf("the change window of %s is open, but %s is %s", plant, b.Lines[i], b.Words)
			}
		}
	}
	return ""
}

// schedule says when each wave could begin in each of its plants, if each gate takes its estimate, or else its soak.
func (f *forecast) schedule(spec rollout.Spec, at time.Time) {
	if freeze := f.s.Frozen(); freeze != nil {
		f.warn("no wave begins until kestrel fleet unfreeze: %s has frozen the fleet: %s", freeze.By, freeze.Reason)
	}
	if !f.s.Fleet.HasWindows() {
		return
	}
	at = at.Truncate(time.Second)
	for i := range f.Waves {
		w, last := &f.Waves[i], at
		for _, id := range f.targets.ChangedBy(&f.s.Fleet.Fleet, i+1, len(f.Waves)) {
			calendar := f.s.Fleet.Plant(id).Calendar
			opens := calendar.In(calendar.Opens(at))
			w.Begins = append(w.Begins, api.PlantStart{Plant: id, At: opens, Zone: calendar.Zone})
			if opens.After(last) {
				last = opens
			}
		}
		at = last.Add(spec.Soak(i + 1))
		if w.Seconds != nil {
			const century = 100 * 365 * 24 * time.Hour
			at = last.Add(time.Duration(min(*w.Seconds, century.Seconds())) * time.Second)
		}
	}
}
