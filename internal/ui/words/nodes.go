package words

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Nodes returns HQ's view of the nodes, with maintenance put into their reasons. The list may be that of the status.
func Nodes(s api.Status) []api.NodeStatus {
	if !slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Maintenance }) {
		return s.Nodes
	}
	nodes := slices.Clone(s.Nodes)
	for i, n := range nodes {
		if n.Maintenance {
			nodes[i].Reason = strings.TrimSpace("(in maintenance) " + n.Reason)
		}
	}
	return nodes
}

// ExplainedByPlant finds the nodes whose plant's own row already says it all: it is silent, or lacks the newest plan.
func ExplainedByPlant(plants []api.PlantStatus) func(api.NodeStatus) bool {
	byID := map[fleet.PlantID]api.PlantStatus{}
	for _, plant := range plants {
		byID[plant.ID] = plant
	}
	return func(n api.NodeStatus) bool {
		plant := byID[n.ID.Plant()]
		return n.State == plant.State && n.Cause != health.Cloned && (n.State == health.Unknown || n.Reason != "" && strings.HasSuffix(plant.Reason, n.Reason))
	}
}

// Census counts nodes. A silent node counts only as unknown, whatever it last said.
type Census struct {
	Nodes    int
	States   map[health.State]int
	Versions map[plan.Version]int
	// Parked counts the nodes that wait for a station to ask for one of their models.
	Parked int
	// Built counts the nodes that have enrolled, and Heard is the age of their newest report.
	Built int
	Heard float64
}

// TakeCensus counts the nodes.
func TakeCensus(nodes []api.NodeStatus) Census {
	c := Census{States: map[health.State]int{}, Versions: map[plan.Version]int{}}
	for _, n := range nodes {
		c.Nodes += n.Count()
		c.States[n.State] += n.Count()
		if n.State != health.Unknown {
			c.count(n)
		}
		if n.NotBuilt {
			continue
		}
		if c.Built == 0 || n.Age < c.Heard {
			c.Heard = n.Age
		}
		c.Built += n.Count()
	}
	return c
}

// LastHeard says when a node last reported.
func LastHeard(n api.NodeStatus) string {
	switch {
	case n.NotBuilt:
		return "never"
	case n.Unheard:
		return "not in " + Seconds(n.Age)
	}
	return Seconds(n.Age) + " ago"
}

// Complete adds the nodes that a brief status has only in its totals.
func (c Census) Complete(totals ...api.Totals) Census {
	unlisted, serving := -c.Nodes, map[plan.Version]int{}
	for _, t := range totals {
		unlisted += t.Nodes
		for v, n := range t.Serving {
			serving[v] += n
		}
	}
	if unlisted > 0 {
		c.Nodes += unlisted
		c.States[health.Current] += unlisted
		maps.Copy(c.Versions, serving)
	}
	return c
}

func (c *Census) count(n api.NodeStatus) {
	serves := false
	for v := range n.EachVersion {
		c.Versions[v] += n.Count()
		serves = true
	}
	if !serves && n.Models != nil && n.State == health.Current {
		c.Parked++
	} else if !serves {
		c.Versions[""]++
	}
}

// mostVersionsNamed keeps a row to one line.
const mostVersionsNamed = 6

// Serving says what the nodes' verdicts are stamped with, as in "110 on v1, 15 on v2".
func (c Census) Serving() string {
	var parts []string
	for _, version := range slices.Sorted(maps.Keys(c.Versions)) {
		if version == "" {
			parts = append(parts, fmt.Sprintf("%d not serving", c.Versions[version]))
		} else if len(c.Versions) <= mostVersionsNamed {
			parts = append(parts, fmt.Sprintf("%d on %s", c.Versions[version], version))
		}
	}
	if len(c.Versions) > mostVersionsNamed {
		parts = append(parts, fmt.Sprintf("%d versions", len(c.Versions)-len(parts)))
	}
	if c.Parked > 0 {
		parts = append(parts, fmt.Sprintf("%d parked", c.Parked))
	}
	return strings.Join(parts, ", ")
}

// statesInOrder puts first what needs attention most.
var statesInOrder = [...]health.State{health.Refused, health.Unknown, health.Pending, health.Current}

// Totals says how many nodes are in each state, as in "2 unknown" and "123 current".
func (c Census) Totals() []Note {
	var notes []Note
	for _, state := range statesInOrder {
		if n := c.States[state]; n > 0 {
			notes = append(notes, StateTone(state).Of("%d %s", n, state))
		}
	}
	return notes
}

// StateTone returns the tone of a node's or plant's state.
func StateTone(state health.State) Tone {
	switch state {
	case health.Current:
		return Well
	case health.Pending:
		return Wary
	}
	return Alarm
}

// Trouble is the nodes of one plant that are in the same state for the same reason.
type Trouble struct {
	State  health.State
	Tone   Tone
	Reason string
	Nodes  []fleet.NodeID
	// Silent is the shortest silence among them.
	Silent   float64
	notBuilt bool
}

// Troubles groups the nodes that are not current, the worst first. It leaves out those whose report is only awaited, and
// clones, which have an alarm of their own.
func Troubles(nodes []api.NodeStatus) []*Trouble {
	type key struct {
		plant   fleet.PlantID
		state   health.State
		wording string
	}
	groups := map[key]*Trouble{}
	var list []*Trouble
	var reason, gist string
	for _, n := range nodes {
		if n.State == health.Current || n.Awaited || n.Cause == health.Cloned {
			continue
		}
		if n.Reason != reason {
			reason, gist = n.Reason, Gist(n.Reason)
		}
		k := key{n.ID.Plant(), n.State, gist}
		t := groups[k]
		if t == nil {
			t = &Trouble{State: n.State, Tone: NodeTone(n), Reason: n.Reason, Silent: n.Age, notBuilt: n.NotBuilt}
			groups[k], list = t, append(list, t)
		}
		t.Nodes, t.Silent = append(t.Nodes, n.ID), min(t.Silent, n.Age)
	}
	slices.SortStableFunc(list, func(a, b *Trouble) int {
		return slices.Index(statesInOrder[:], a.State) - slices.Index(statesInOrder[:], b.State)
	})
	return list
}

// Why gives the reason that the nodes share. It names a notable silence first.
func (t *Trouble) Why() string {
	switch {
	case t.notBuilt:
		return t.Reason
	case t.State == health.Unknown:
		return "no report for " + Seconds(t.Silent)
	case t.Silent >= api.NotableSilence.Seconds():
		return fmt.Sprintf("last heard %s ago; %s", Seconds(t.Silent), t.Reason)
	}
	return t.Reason
}

// GroupNodes sorts nodes into groups, which it names in the roster's order. A group may share the memory of nodes.
func GroupNodes(nodes []api.NodeStatus, groupOf func(fleet.NodeID) string) ([]string, map[string][]api.NodeStatus) {
	var names []string
	groups := map[string][]api.NodeStatus{}
	for len(nodes) > 0 {
		name, run := groupOf(nodes[0].ID), 1
		for run < len(nodes) && groupOf(nodes[run].ID) == name {
			run++
		}
		if groups[name] == nil {
			names, groups[name] = append(names, name), nodes[:run:run]
		} else {
			groups[name] = append(groups[name], nodes[:run]...)
		}
		nodes = nodes[run:]
	}
	return names, groups
}

// Track says what one of a line's model names is doing.
func Track(t api.TrackStatus) Note {
	switch {
	case t.State != api.LineServing:
		return Wary.Of("%s", t.State)
	case t.InUse && t.NoParts:
		return Note{Text: "no parts now"}
	case t.InUse:
		return Well.Of("in use")
	}
	return Note{Text: "idle"}
}
