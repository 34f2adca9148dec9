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
}

// Obstacles returns a concern for each obstacle.
func Obstacles(tone words.Tone, list []api.Obstacle) []Concern {
	var concerns []Concern
	for _, o := range list {
		concerns = append(concerns, Concern{Scope: o.Scope, Note: tone.Of("%s", words.WithoutSubject(o))})
	}
	return concerns
}

// Troubles returns a concern for each group of nodes that is not current.
func Troubles(nodes []api.NodeStatus) []Concern {
	var concerns []Concern
	for _, t := range words.Troubles(slices.DeleteFunc(slices.Clone(nodes), Resting)) {
		note := words.StateTone(t.State).Of("%s", t.Why())
		if t.State != health.Unknown {
			note.Text += " · " + Heard(t.Silent)
		}
		concerns = append(concerns, Concern{fleet.Scope(t.Nodes[0]), len(t.Nodes) - 1, t.State, note})
	}
	return concerns
}

// Resting reports whether a node's silence is expected.
func Resting(n api.NodeStatus) bool { return n.Maintenance && n.State == health.Unknown }

// Headline says in one sentence how the nodes are.
func Headline(nodes []api.NodeStatus, palette *Palette) words.Note {
	states, withdrawn := map[health.State]int{}, map[plan.Version]bool{}
	var working, exposed int
	for _, n := range nodes {
		if Resting(n) {
			continue
		}
		working++
		states[n.State]++
		if n.State != health.Unknown && palette.looks[n.Version].Meaning == rolledBack {
			withdrawn[n.Version] = true
			exposed++
		}
	}
	of := func(n int, one, many string) string {
		if n == 1 {
			many = one
		}
		return fmt.Sprintf("%s of %s %s", Number(n), Count(working, "node"), many)
	}
	switch troubled := states[health.Unknown] + states[health.Refused]; {
	case working == 0:
		return words.Wary.Of("No nodes are in service")
	case exposed > 0:
		return words.Alarm.Of("%s still on %s, which was rolled back", of(exposed, "is", "are"), prose.List(slices.Sorted(maps.Keys(withdrawn)), 3))
	case troubled > 0:
		return words.Alarm.Of("%s attention", of(troubled, "needs", "need"))
	case states[health.Pending] > 0:
		return words.Wary.Of("%s pending", of(states[health.Pending], "is", "are"))
	case working == 1:
		return words.Well.Of("The one node is current")
	}
	return words.Well.Of("All %s are current", Count(working, "node"))
}
