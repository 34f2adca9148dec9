package rollout

import (
	"maps"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

// LineAlarms has the alarms of each plant's line watches, in order. It is never modified.
type LineAlarms map[fleet.PlantID][]health.Alarm

// WithLineAlarms returns the state with these plants' alarms replaced. They decide no command and enter no plan, so Seq stays.
func (s *State) WithLineAlarms(changed LineAlarms) *State {
	next := *s
	next.LineAlarms = LineAlarms{}
	maps.Copy(next.LineAlarms, s.LineAlarms)
	maps.Copy(next.LineAlarms, changed)
	maps.DeleteFunc(next.LineAlarms, func(_ fleet.PlantID, alarms []health.Alarm) bool { return len(alarms) == 0 })
	return &next
}
