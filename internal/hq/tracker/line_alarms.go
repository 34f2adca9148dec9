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
	var said []health.Alarm
	if newest == never || !slices.ContainsFunc(speakers, func(g *agent) bool { return !g.AlarmsUnknown }) {
		said = slices.Clone(s.LineAlarms[id])
	}
	for _, g := range speakers {
		for _, a := range g.Alarms {
			hears := func(g *agent) bool { return !slices.Contains(g.Unwatched, a.Line) }
			if hears(g) || !slices.ContainsFunc(speakers, hears) {
				said = append(said, a)
			}
		}
	}
	unlisted := func(a health.Alarm) bool { return a.Line.Plant() != id || !s.Fleet.Has(fleet.Scope(a.Line)) }
	slices.SortFunc(said, health.Alarm.Compare)
	return slices.Compact(slices.DeleteFunc(said, unlisted)), heard
}

// addLineAlarms adds those of the plant's lines that are on show.
func (t *Tracker) addLineAlarms(to *api.Account, s *rollout.State, id fleet.PlantID, within map[fleet.LineID]fleet.Scope, now time.Duration) {
	alarms, _ := t.LineAlarms(s, id, now)
	to.Alarms = append(to.Alarms, slices.DeleteFunc(alarms, func(a api.LineAlarm) bool { return within[fleet.LineID(a.Scope)] == "" })...)
}
