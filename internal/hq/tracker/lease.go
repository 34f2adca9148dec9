package tracker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// lease is HQ's permission for one plant's lines to start serving releases.
type lease struct {
	given    map[plan.Version][]fleet.LineID
	withheld map[plan.Version]health.Cause
}

// giveLease adds the lease for the plant's offers and taken releases to a confirmation. A line gets it while the plant may
// change, or once one of its nodes has begun on that lease, so that a window never ends with a line split.
func (t *Tracker) giveLease(c *health.Confirmation, s *rollout.State, p *fleet.Plant, now time.Duration) {
	w := lease{map[plan.Version][]fleet.LineID{}, map[plan.Version]health.Cause{}}
	closed := t.closed(s, p, now)
	admits := t.admitsOnce(s, p, now)
	weighTrack := func(line fleet.Line, track fleet.TrackID) {
		weigh := func(r plan.Release, closed health.Cause) {
			if track.Model != "" {
				// Parked tracks are not weighed, so the lease must name its lines.
				w.withheld[r.Version] = cmp.Or(w.withheld[r.Version], health.Unconfirmed)
			}
			if closed != "" && !t.hasBegun(s, line, r, now) {
				w.withheld[r.Version] = closed
				return
			}
			w.given[r.Version] = append(w.given[r.Version], line.ID)
		}
		var offer plan.Release
		closedToTaken := closed
		r, place := s.Occupant(track)
		late, due := s.LateOffer(track)
		switch {
		case r != nil && place.First <= r.WaveIn(p.ID):
			offer = r.Release
			if r.Spec.Emergency && r.Phase == api.Running {
				closedToTaken = "" // a node goes to its line's head before it runs a shadow
			}
			if !admits(r) || t.mayStopAlike(s, line.ID, r.Version) {
				w.withheld[r.Version] = health.Unconfirmed
			} else if live(s, r, line.ID) || closed == "" || r.Spec.Emergency {
				weigh(offer, t.closedToWave(s, r, line.ID, closed, now))
			}
		case due && t.stopsOffer(s, line.ID, late.Version):
			offer, w.withheld[late.Version] = late, cmp.Or(w.withheld[late.Version], health.Unconfirmed)
		case due:
			offer = late
			weigh(offer, closedToLate(s, track, late, closed))
		}
		releases := s.Releases(track)
		for _, stocked := range releases.Stocked() {
			switch {
			case stocked.Version == offer.Version:
			case closed != "" && mayLagBehind(releases, stocked) && t.isOn(s, line, stocked):
				weigh(stocked, "")
			case stocked.Taken():
				weigh(stocked, closedToTaken)
			case w.withheld[stocked.Version] == "":
				// A plant that has withdrawn the line's head may still hold a plan that offers this one.
				w.withheld[stocked.Version] = health.Unconfirmed
			}
		}
	}
	for _, line := range p.Lines {
		for _, model := range t.loaded(line) {
			weighTrack(line, model.On(line.ID))
		}
	}
	w.addTo(c)
}

// admitsOnce returns admits for a caller that asks on behalf of each line.
func (t *Tracker) admitsOnce(s *rollout.State, p *fleet.Plant, now time.Duration) func(*rollout.Rollout) bool {
	admitted := map[*rollout.Rollout]bool{}
	return func(r *rollout.Rollout) bool {
		if _, asked := admitted[r]; !asked {
			admitted[r] = t.admits(s, r, p, now)
		}
		return admitted[r]
	}
}

// mayLagBehind reports whether a line has taken the release, and has an older one that a node could still be on.
func mayLagBehind(releases plan.Releases, r plan.Release) bool {
	return r.Taken() && r.Since > releases[len(releases)-1].Since
}

func (w lease) addTo(c *health.Confirmation) {
	for _, v := range slices.Sorted(maps.Keys(w.given)) {
		if w.withheld[v] == "" {
			c.Starts = append(c.Starts, v)
			delete(w.given, v)
		}
	}
	maps.DeleteFunc(w.withheld, func(_ plan.Version, why health.Cause) bool { return why == health.Unconfirmed })
	if len(w.given) > 0 {
		c.StartsOn = w.given
	}
	if len(w.withheld) > 0 {
		c.Withheld = w.withheld
	}
}

// closed says why the plant may not change now, or returns "".
func (t *Tracker) closed(s *rollout.State, p *fleet.Plant, now time.Duration) health.Cause {
	switch {
	case s.Frozen() != nil:
		return health.WaitingForUnfreeze
	case len(p.Calendar.Windows) > 0 && !t.Clocks(s, now).Open(p.Calendar):
		return health.WaitingForWindow
	}
	return ""
}

// closedToWave is closed for one line of a rollout.
func (t *Tracker) closedToWave(s *rollout.State, r *rollout.Rollout, line fleet.LineID, closed health.Cause, now time.Duration) health.Cause {
	if cause := paused(r, closed); cause != "" || t.laterAlarm(s, r, line, now) == nil {
		return cause
	}
	// An agent of level 0 would drop the cause from its nodes' reports, and the gate would not see that the line is kept back.
	if slices.ContainsFunc(t.plant(line.Plant()).agents, func(g *agent) bool { return g.Level < 1 }) {
		return health.Unconfirmed
	}
	return health.WaitingForLift
}

func (t *Tracker) stopsOffer(s *rollout.State, line fleet.LineID, v plan.Version) bool {
	return t.mayStopAlike(s, line, v) || s.StoppedAlike(line, v)
}

// mayStopAlike reports whether the plant has brought a rollback or hold that is not committed yet, of a version that judges like v on the line.
func (t *Tracker) mayStopAlike(s *rollout.State, line fleet.LineID, v plan.Version) bool {
	return slices.ContainsFunc(t.plant(line.Plant()).unheard, func(l plan.Local) bool {
		return (l.Withdraws() || l.Kind == plan.Held) && s.JudgesAlike(line, l.Version, v)
	})
}

// laterAlarm returns an alarm on other lines that the wave waits for, and that has rung since the gate let this line serve.
// A line that is held itself keeps its lease, which it needs to run the shadow.
func (t *Tracker) laterAlarm(s *rollout.State, r *rollout.Rollout, line fleet.LineID, now time.Duration) *plan.HoldRecord {
	if !live(s, r, line) || s.HeldOn(line, r.Release) {
		return nil
	}
	admitted := r.Began[min(s.Targets[r.Version].Lines[line].Live, r.Wave())-1]
	for i := range s.Holds {
		h := &s.Holds[i]
		if h.Began > admitted && h.Since == r.Since && h.Unanswered() && slices.Contains(t.decide(s, r, now).Blocking, h.Hold) {
			return h
		}
	}
	return nil
}

// closedToLate is closed for a late offer. A rollout takes the offer's place if it brings the same files, or those that the line has.
func closedToLate(s *rollout.State, track fleet.TrackID, offer plan.Release, closed health.Cause) health.Cause {
	r, _ := s.Occupant(track)
	replaced := r != nil && (s.SameFiles(r.Version, offer.Version) || s.StaysOn(track.Line, r.Version))
	if replaced || len(s.MayHaveRolledBack(offer)) > 0 {
		return cmp.Or(closed, health.Unconfirmed)
	}
	return closed
}

// paused is closed for a rollout's release.
func paused(r *rollout.Rollout, closed health.Cause) health.Cause {
	if r.Phase == api.Paused {
		return health.WaitingForResume
	}
	if r.Spec.Emergency {
		return ""
	}
	return closed
}

// closedTo says what keeps a line from beginning to serve a wave that it was given while it was cut off or still
// downloading, or returns "".
func (t *Tracker) closedTo(s *rollout.State, r *rollout.Rollout, id fleet.LineID, now time.Duration) string {
	p := s.Fleet.Plant(id.Plant())
	cause := paused(r, t.closed(s, p, now))
	begun := func(line fleet.Line) bool { return line.ID == id && t.hasBegun(s, line, r.Release, now) }
	switch alarm := t.laterAlarm(s, r, id, now); {
	case cause == "" && alarm == nil || !live(s, r, id) || slices.ContainsFunc(p.Lines, begun):
		return ""
	case cause == "":
		return fmt.Sprintf("%s does not serve %s now, and waits for the end of a hold: %s", id, r.Version, rollout.DescribeHold(alarm.Hold, alarm.Ground))
	case cause == health.WaitingForResume:
		return fmt.Sprintf("%s did not begin to serve %s before the pause, and waits for kestrel rollout resume", id, r.Version)
	case cause == health.WaitingForUnfreeze:
		return fmt.Sprintf("%s did not begin to serve %s before the freeze, and waits for kestrel fleet unfreeze", id, r.Version)
	case p.Calendar.Opens(t.wall(now)).Equal(t.wall(now)):
		return fmt.Sprintf("the change window of %s is open by the clock of HQ's leader, but by no site agent's: set the clocks right", p.ID)
	}
	return fmt.Sprintf("%s did not begin to serve %s in its change window, and waits for the next, which opens %s",
		id, r.Version, p.Calendar.In(p.Calendar.Opens(t.wall(now))).Format(api.WindowTime))
}
