package account

import (
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Agent returns a site agent's row of the account. It has the plan of one epoch, and should have that of the other.
func Agent(number int, c Contact, has, intended plan.Epoch) api.AgentStatus {
	row := api.AgentStatus{Number: number, State: health.Unknown, Epoch: has, Age: Seconds(c.Age), Awaited: c.Awaited()}
	switch {
	case c.Fresh() && has >= intended:
		row.State = health.Current
	case c.Fresh():
		row.State = health.Pending
	}
	return row
}

// Warnings returns what the named site agent says is wrong with its records, labels and alarms, worst first.
func Warnings(agent string, g health.Agent) (all []api.Warning) {
	const catchingUp, diskSlow = "catching_up", "disk_slow"
	l := g.Ledger
	for _, c := range []struct {
		kind string
		only health.Ledger
	}{
		{"records_deleted", health.Ledger{Cuts: l.Cuts}},
		{"disk_low", health.Ledger{DiskLow: l.DiskLow, FreeMB: l.FreeMB, Full: l.Full, RoomHours: l.RoomHours}},
		{diskSlow, health.Ledger{SlowDisk: l.SlowDisk}},
		{catchingUp, health.Ledger{Rebuilding: l.Rebuilding, Copying: l.Copying, Counting: l.Counting}},
		{"ids_reused", health.Ledger{Overrun: l.Overrun, Undated: l.Undated}},
		{"labels_unmatched", health.Ledger{Unmatched: l.Unmatched}},
		{"node_clock", health.Ledger{Clocks: l.Clocks}},
	} {
		said := c.only.Warnings()
		if c.kind == catchingUp && g.AlarmsUnknown {
			said = append(said, "it has yet to hear which alarms stand on its lines")
		}
		if c.kind == diskSlow && g.Fetch.Slow {
			said = append(said, "it "+health.SlowMachine.Words())
		}
		if len(said) > 0 {
			all = append(all, api.Warning{Kind: c.kind, Obstacle: api.Obstacle{Scope: fleet.Scope(agent), Reason: strings.Join(said, "; ")}})
		}
	}
	return all
}
