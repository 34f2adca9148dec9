package account

import (
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

// LineAlarms returns a row for each alarm that any of a plant's agents has.
func LineAlarms(said []health.Alarm) (rows []api.LineAlarm) {
	for _, a := range slices.CompactFunc(slices.SortedFunc(slices.Values(said), health.Alarm.Compare), health.Alarm.SameSign) {
		row := api.LineAlarm{Obstacle: api.Obstacle{Scope: fleet.Scope(a.Line), Reason: a.Sign.Words()}, Model: a.Model, Sign: a.Sign}
		if a.Model != "" {
			row.Reason = "model " + string(a.Model) + ": " + row.Reason
		}
		rows = append(rows, row)
	}
	return rows
}
