package tracker

import (
	"fmt"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/platform/prose"
)

// SetWall gives the tracker a reading of the leader's wall clock. Only change windows go by it.
func (t *Tracker) SetWall(wall time.Time, now time.Duration) { t.wallAtZero = wall.Round(0).Add(-now) }

func (t *Tracker) wall(now time.Duration) time.Time { return t.wallAtZero.Add(now) }

// Clocks returns those by which change windows open.
func (t *Tracker) Clocks(s *rollout.State, now time.Duration) rollout.Clocks {
	c := rollout.Clocks{Leader: t.wall(now)}
	if !s.Fleet.HasWindows() {
		return c
	}
	if len(t.plants) == 0 {
		c.Agents = []time.Time{}
	}
	var silent []time.Time
	for _, p := range t.plants {
		for _, g := range p.agents {
			switch {
			case g.ClockUnix == 0:
			case g.taken == never, t.contact(s, p, g.taken, now).Fresh(): // an agent's first report to a leader has no date
				c.Agents = append(c.Agents, g.wallAtZero.Add(now))
			default:
				silent = append(silent, g.wallAtZero.Add(now))
			}
		}
	}
	if c.Agents == nil {
		c.Agents = silent
	}
	return c
}

// blockedAtWindow says why the plants whose window has opened may not begin the wave, or returns "". They may have waited for
// days since the gate admitted them.
func (t *Tracker) blockedAtWindow(s *rollout.State, r *rollout.Rollout, o rollout.Opening, d gate.Decision, now time.Duration) string {
	holds, _ := s.HoldsOn(r.Release)
	for _, h := range holds {
		if len(o.Open) > 0 && h.Alarm() && slices.Contains(d.Blocking, h.Hold) && hasReached(s, r, h.Scope) {
			return fmt.Sprintf("the change window of %s is open, but a hold stands: %s", prose.Some(o.Open), rollout.DescribeHold(h.Hold, h.Ground))
		}
	}
	for _, plant := range o.Open {
		if t.awaitsCounts(s, plant, now) {
			return fmt.Sprintf("the counts of %s have yet to reach HQ's new leader", plant)
		}
		for _, b := range d.Evidence.Bases {
			i := slices.IndexFunc(b.Lines, func(line fleet.LineID) bool { return line.Plant() == plant })
			if i >= 0 && b.BlocksWave && r.Waived != r.Wave() && s.Targets[r.Version].Lines[b.Lines[i]].First < r.Wave() {
				return fmt.Sprintf("the change window of %s is open, but %s is %s", plant, b.Lines[i], b.Words)
			}
		}
	}
	return ""
}

// hasReached reports whether a line of the scope runs the candidate. Until one does, no labels can answer a hold from an earlier rollout.
func hasReached(s *rollout.State, r *rollout.Rollout, scope fleet.Scope) bool {
	for line := range s.Fleet.Lines(scope) {
		if place, member := s.Targets[r.Version].Lines[line.ID]; member && place.First <= r.WaveIn(line.ID.Plant()) {
			return true
		}
	}
	return false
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
