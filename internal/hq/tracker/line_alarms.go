package tracker

import (
	"slices"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
)

// alarmsLag is how far an agent's report may lag the other's, and still show that no alarm stands. It is two reports at rest.
// A dead agent stays fresh for longer, in which an alarm can begin and its line be switched off.
const alarmsLag = 7 * time.Second

// LineAlarms returns the alarms of a plant's line watches, and whether any of its agents has a fresh report. Once none has,
// the last word stands: silence does not mend a camera. An agent that does not hear a line gives way to one that does.
func (t *Tracker) LineAlarms(s *rollout.State, id fleet.PlantID, now time.Duration) (_ []api.LineAlarm, heard bool) {
	alarms, heard := t.lineAlarms(s, id, now)
	return account.LineAlarms(alarms), heard
}

// UnsavedLineAlarms returns all alarms of the plants for which the state has others.
func (t *Tracker) UnsavedLineAlarms(s *rollout.State, now time.Duration) rollout.LineAlarms {
	changed := rollout.LineAlarms{}
	for _, plant := range s.Fleet.Plants {
		if alarms, _ := t.lineAlarms(s, plant.ID, now); !slices.Equal(alarms, s.LineAlarms[plant.ID]) {
			changed[plant.ID] = alarms
		}
	}
	return changed
}

func (t *Tracker) lineAlarms(s *rollout.State, id fleet.PlantID, now time.Duration) (_ []health.Alarm, heard bool) {
	p := t.plant(id)
	newest, _ := p.newest()
	var speakers []*agent
	for _, g := range p.agents {
		fresh := t.contact(s, p, g.taken, now).Fresh()
		if heard = heard || fresh; fresh || g.taken == newest {
			speakers = append(speakers, g)
		}
	}
	// An agent that boots may have a plan without the line.
	knows := func(g *agent, line fleet.LineID) bool {
		return !g.Booting && !g.AlarmsUnknown && !slices.Contains(g.Unwatched, line) && newest != never && newest-g.taken < alarmsLag
	}
	known := func(line fleet.LineID) bool {
		return slices.ContainsFunc(speakers, func(g *agent) bool { return knows(g, line) })
	}
	// One agent can speak for a line by its nodes alone, unless those have changed.
	outdated := func(a health.Alarm) bool {
		if line, listed := lineOf(s.Fleet, a.TrackID); !listed || !a.NodesChanged(line) {
			return known(a.Line)
		}
		knowing := slices.DeleteFunc(slices.Clone(speakers), func(g *agent) bool { return !knows(g, a.Line) })
		return len(knowing) >= max(1, len(t.enrolment(s).agents[id]))
	}
	// A saved alarm stands until agents that know its line lack it, or one has seen it end.
	said := slices.DeleteFunc(slices.Clone(s.LineAlarms[id]), func(a health.Alarm) bool {
		return outdated(a) || slices.ContainsFunc(speakers, func(g *agent) bool { return p.sawEnd(g, a) })
	})
	for _, g := range speakers {
		for _, a := range g.Alarms {
			if !slices.Contains(g.Unwatched, a.Line) || !known(a.Line) {
				said = append(said, a)
			}
		}
	}
	unlisted := func(a health.Alarm) bool {
		_, listed := lineOf(s.Fleet, a.TrackID)
		return a.Line.Plant() != id || !listed
	}
	slices.SortFunc(said, health.Alarm.Compare)
	return slices.Compact(slices.DeleteFunc(said, unlisted)), heard
}

func lineOf(f *fleet.File, id fleet.TrackID) (_ fleet.Line, listsTrack bool) {
	for line := range f.Lines(fleet.Scope(id.Line)) {
		if line.ID == id.Line && line.Lists(id.Model) {
			return line, true
		}
	}
	return fleet.Line{}, false
}

// sawEnd reports whether the agent has seen the alarm end since any agent last reported it. An earlier end may be that of
// an earlier alarm.
func (p *plant) sawEnd(g *agent, a health.Alarm) bool {
	i := slices.IndexFunc(g.Ended, func(e health.EndedAlarm) bool { return e.SameSign(a) })
	return i >= 0 && !slices.ContainsFunc(p.agents, func(other *agent) bool {
		return slices.ContainsFunc(other.Alarms, a.SameSign) && other.taken > g.taken-g.Ended[i].Age
	})
}

// addLineAlarms adds those of the plant's lines that are on show.
func (t *Tracker) addLineAlarms(to *api.Account, s *rollout.State, id fleet.PlantID, within map[fleet.LineID]fleet.Scope, now time.Duration) {
	alarms, _ := t.LineAlarms(s, id, now)
	to.Alarms = append(to.Alarms, slices.DeleteFunc(alarms, func(a api.LineAlarm) bool { return within[fleet.LineID(a.Scope)] == "" })...)
}

// hasBadFrames reports whether an alarm on a track's frames stands. Its parts then reach no count.
func hasBadFrames(s *rollout.State, track fleet.TrackID) bool {
	return slices.ContainsFunc(s.LineAlarms[track.Line.Plant()], func(a health.Alarm) bool { return a.TrackID == track && a.Sign.OfFrames() })
}
