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
	for _, g := range speakers {
		for _, a := range g.Alarms {
			hears := func(g *agent) bool { return !slices.Contains(g.Unwatched, a.Line) }
			if hears(g) || !slices.ContainsFunc(speakers, hears) {
				said = append(said, a)
			}
		}
	}
	unlisted := func(a health.Alarm) bool { return a.Line.Plant() != id || !s.Fleet.Has(fleet.Scope(a.Line)) }
	return account.LineAlarms(slices.DeleteFunc(said, unlisted)), heard
}

// addLineAlarms adds those of the plant's lines that are on show.
func (t *Tracker) addLineAlarms(to *api.Account, s *rollout.State, id fleet.PlantID, within map[fleet.LineID]fleet.Scope, now time.Duration) {
	alarms, _ := t.LineAlarms(s, id, now)
	to.Alarms = append(to.Alarms, slices.DeleteFunc(alarms, func(a api.LineAlarm) bool { return within[fleet.LineID(a.Scope)] == "" })...)
}
