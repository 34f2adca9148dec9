package ui

import (
	"fmt"
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
	"kestrel/internal/ui/words"
)

// Concern is one row of what needs attention.
type Concern struct {
	// Scope is what it is about, or the first of several. Others counts the rest.
	Scope  fleet.Scope
	Others int
	State  health.State
	words.Note
	// Alarm is set if it is the alarm of a line's watch.
	Alarm *api.LineAlarm
}

// Obstacles returns a concern for each obstacle.
func Obstacles(tone words.Tone, list []api.Obstacle) []Concern {
	var concerns []Concern
	for _, o := range list {
		concerns = append(concerns, Concern{Scope: o.Scope, Note: tone.Of("%s", words.WithoutSubject(o))})
	}
	return concerns
}

// Alarms returns a concern for each line that gives no verdicts or may be blind, and each name that two machines share.
func Alarms(a api.Account) []Concern {
	watched := Obstacles(words.Alarm, words.LineAlarms(a))
	for i := range watched {
		watched[i].Alarm = &a.Alarms[i]
	}
	return slices.Concat(Obstacles(words.Alarm, a.Stopped), watched, Obstacles(words.Alarm, a.Cloned))
}

// Troubles returns a concern for each group of nodes that is not current, and that no alarm speaks for.
func Troubles(nodes []api.NodeStatus, a api.Account) []Concern {
	stopped := fleet.Scopes{}
	for _, line := range a.Stopped {
		stopped[line.Scope] = true
	}
	needless := func(n api.NodeStatus) bool { return words.Resting(n) || stopped.CoversLine(n.ID.Line()) }
	var concerns []Concern
	for _, t := range words.Troubles(slices.DeleteFunc(slices.Clone(nodes), needless)) {
		note := t.Tone.Of("%s", t.Why())
		if t.State != health.Unknown {
			note.Text += " · " + Heard(t.Silent)
		}
		concerns = append(concerns, Concern{Scope: fleet.Scope(t.Nodes[0]), Others: len(t.Nodes) - 1, State: t.State, Note: note})
	}
	return concerns
}

// Headline says in one sentence how the lines and nodes are.
func Headline(a api.Account, palette *Palette) words.Note {
	if stopped := words.Stopped(a); stopped.Text != "" {
		return stopped
	}
	if blind := words.Blind(a); blind.Text != "" {
		return blind
	}
	withdrawn := map[plan.Version]bool{}
	var working, exposed, troubled, awaited, pending int
	for _, n := range a.Nodes {
		if words.Resting(n) {
			continue
		}
		working += n.Count()
		switch v := palette.drawnVersion(n); {
		case n.State != health.Unknown && palette.looks[v].Meaning == rolledBack && (n.Models == nil || slices.Contains(n.Versions(), v)):
			withdrawn[v] = true
			exposed += n.Count()
		case n.Awaited:
			awaited++
		case words.NodeTone(n) == words.Alarm:
			troubled++
		case n.State == health.Pending:
			pending++
		}
	}
	of := func(n int, one, many string) string {
		if n == 1 {
			many = one
		}
		return fmt.Sprintf("%s of %s %s", Number(n), Count(working, "node"), many)
	}
	switch {
	case working == 0:
		return words.Wary.Of("No nodes are in service")
	case exposed > 0:
		return words.Alarm.Of("%s still on %s, which was rolled back", of(exposed, "is", "are"), prose.List(slices.Sorted(maps.Keys(withdrawn)), 3))
	case len(a.Cloned) > 0:
		return words.Alarm.Of("Two machines have run as %s", a.Cloned[0].Scope)
	case troubled > 0:
		return words.Alarm.Of("%s attention", of(troubled, "needs", "need"))
	case awaited > 0:
		return words.Active.Of("%s yet to report", of(awaited, "has", "have"))
	case pending > 0:
		return words.Wary.Of("%s pending", of(pending, "is", "are"))
	case working == 1:
		return words.Well.Of("The one node is current")
	}
	return words.Well.Of("All %s are current", Count(working, "node"))
}

// Qualify keeps a headline from being green above something that needs attention.
func Qualify(headline words.Note, concerns []Concern) words.Note {
	if headline.Tone == words.Well && len(concerns) > 0 {
		return words.Wary.Of("%s, but something needs attention", headline.Text)
	}
	return headline
}
