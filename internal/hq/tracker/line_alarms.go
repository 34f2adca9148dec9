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
// the last word stands: silence does not mend a camera.
func (t *Tracker) LineAlarms(s *rollout.State, id fleet.PlantID, now time.Duration) (_ []api.LineAlarm, heard bool) {
	p := t.plant(id)
	newest, _ := p.newest()
	var said []health.Alarm
	for _, g := range p.agents {
		fresh := t.contact(s, p, g.taken, now).Fresh()
		if heard = heard || fresh; fresh || g.taken == newest {
			said = append(said, g.Alarms...)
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
