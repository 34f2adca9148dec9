package words

import (
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/platform/prose"
)

// Stopped says which lines give no verdicts. Nothing else matters more, so views put it first.
func Stopped(a api.Account) Note {
	var stalled, stopped, silent []string
	for _, line := range a.Lines {
		switch {
		case line.State == api.LineStalled:
			stalled = append(stalled, string(line.ID))
		case line.State == api.LineStopped:
			stopped = append(stopped, string(line.ID))
		case line.Silent:
			silent = append(silent, string(line.ID))
		}
	}
	switch {
	case len(stalled) > 0:
		return Alarm.Of("Parts get no verdicts on %s", prose.List(stalled, 2))
	case len(stopped) > 0:
		return Alarm.Of("No node serves on %s", prose.List(stopped, 2))
	case len(silent) > 0:
		return Alarm.Of("No node is known to serve on %s", prose.List(silent, 2))
	}
	return Note{}
}

// Blind says on which lines defects may be passing, by their own watch.
func Blind(a api.Account) Note {
	var lines []fleet.Scope
	for _, alarm := range a.Alarms {
		lines = append(lines, alarm.Scope)
	}
	if len(lines) == 0 {
		return Note{}
	}
	return Alarm.Of("Inspection may be failing on %s", prose.List(slices.Compact(lines), 2))
}

// LineAlarms returns the alarms of the lines' watches, as rows beside their names.
func LineAlarms(a api.Account) (rows []api.Obstacle) {
	for _, alarm := range a.Alarms {
		rows = append(rows, alarm.Obstacle)
	}
	return rows
}

// Resting reports whether a node's silence is expected.
func Resting(n api.NodeStatus) bool {
	return n.State == health.Unknown && (n.Maintenance || n.NotBuilt)
}

// NodeTone returns how much a node's state should alarm.
func NodeTone(n api.NodeStatus) Tone {
	switch {
	case n.Awaited:
		return Active
	case Resting(n):
		return Wary
	case n.Cause == health.NoVerdicts:
		return Alarm
	case n.State == health.Current && len(n.Impairments) > 0:
		return Wary
	}
	return StateTone(n.State)
}

// SilentAgents returns the agents that are overdue.
func SilentAgents(agents []api.AgentStatus) []api.AgentStatus {
	return slices.DeleteFunc(slices.Clone(agents), func(g api.AgentStatus) bool { return g.State != health.Unknown || g.Awaited })
}

// Agent says how lately a site agent was heard.
func Agent(g api.AgentStatus) Note {
	switch {
	case g.Awaited:
		return Active.Of("not heard yet")
	case g.State == health.Unknown:
		return Alarm.Of("silent for %s", Seconds(g.Age))
	}
	return Well.Of("heard %s ago", Seconds(g.Age))
}

// Isolated is what a site agent says of itself while it hears no other machine of its plant.
const Isolated = "This site agent hears no other machine of its plant"

// Warnings returns the site agents' warnings, as rows beside their names.
func Warnings(a api.Account) (rows []api.Obstacle) {
	for _, w := range a.Warnings {
		rows = append(rows, w.Obstacle)
	}
	return rows
}
