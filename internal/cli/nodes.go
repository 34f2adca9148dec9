package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/wire"
)

// census counts nodes. A silent node counts only as unknown, whatever it last said.
type census struct {
	nodes    int
	states   map[health.State]int
	versions map[plan.Version]int
	// heard is the age of the newest report.
	heard float64
}

func takeCensus(nodes []wire.NodeStatus) census {
	c := census{nodes: len(nodes), states: map[health.State]int{}, versions: map[plan.Version]int{}}
	for i, n := range nodes {
		c.states[n.State]++
		if n.State != health.Unknown {
			c.versions[n.Version]++
		}
		if i == 0 || n.Age < c.heard {
			c.heard = n.Age
		}
	}
	return c
}

// serving says what the nodes' verdicts are stamped with, as in "110 on v1, 15 on v2".
func (c census) serving() string {
	var parts []string
	for _, version := range slices.Sorted(maps.Keys(c.versions)) {
		if version == "" {
			parts = append(parts, fmt.Sprintf("%d not serving", c.versions[version]))
		} else {
			parts = append(parts, fmt.Sprintf("%d on %s", c.versions[version], version))
		}
	}
	return strings.Join(parts, ", ")
}

// statesInOrder puts first what needs attention most.
var statesInOrder = [...]health.State{health.Refused, health.Unknown, health.Pending, health.Current}

// totals says how many nodes are in each state, as in "2 unknown, 123 current".
func (c census) totals() []span {
	var spans []span
	for _, state := range statesInOrder {
		if n := c.states[state]; n > 0 {
			spans = append(spans, plain.of(", "), stateTone(state).of("%d %s", n, state))
		}
	}
	if len(spans) == 0 {
		return []span{plain.of("none")}
	}
	return spans[1:]
}

func stateTone(state health.State) tone {
	switch state {
	case health.Current:
		return well
	case health.Pending:
		return wary
	}
	return alarm
}

// nodeTable lists every node.
func nodeTable(p *page, nodes []wire.NodeStatus) {
	rows := [][]span{header("NODE", "STATE", "SERVING", "EPOCH", "HEARD", "")}
	for _, n := range nodes {
		serving := plain.of("%s", cmp.Or(n.Version, "nothing"))
		if n.State == health.Unknown {
			serving = faint.of("?")
			if n.Version != "" {
				serving = faint.of("? (was %s)", n.Version)
			}
		}
		rows = append(rows, []span{
			plain.of("%s", n.ID), stateTone(n.State).of("%s", n.State), serving,
			plain.of("%d", n.Epoch), plain.of("%s ago", briefSeconds(n.Age)), plain.of("%s", n.Reason),
		})
	}
	p.table("", rows)
}

// trouble is the nodes of one plant that are in the same state for the same reason.
type trouble struct {
	state  health.State
	reason string
	nodes  []fleet.NodeID
	// silent is the shortest silence among them.
	silent float64
}

// troubles groups the nodes that are not current, the worst first.
func troubles(nodes []wire.NodeStatus) []*trouble {
	type key struct {
		plant   fleet.PlantID
		state   health.State
		wording string
	}
	groups := map[key]*trouble{}
	var list []*trouble
	for _, n := range nodes {
		if n.State == health.Current {
			continue
		}
		k := key{n.ID.Plant(), n.State, wording(n.Reason)}
		t := groups[k]
		if t == nil {
			t = &trouble{state: n.State, reason: n.Reason, silent: n.Age}
			groups[k], list = t, append(list, t)
		}
		t.nodes, t.silent = append(t.nodes, n.ID), min(t.silent, n.Age)
	}
	slices.SortStableFunc(list, func(a, b *trouble) int {
		return slices.Index(statesInOrder[:], a.state) - slices.Index(statesInOrder[:], b.state)
	})
	return list
}

func (t *trouble) why() string {
	if t.state == health.Unknown {
		return "no report for " + briefSeconds(t.silent)
	}
	return t.reason
}

// troubleTable lists the nodes that need attention, in at most limit rows.
func troubleTable(p *page, nodes []wire.NodeStatus, limit int) {
	list := troubles(nodes)
	if len(list) == 0 {
		return
	}
	var rows [][]span
	for _, t := range list[:min(limit, len(list))] {
		rows = append(rows, []span{stateTone(t.state).of("%s", t.state), plain.of("%s", some(t.nodes, 2)), plain.of("%s", t.why())})
	}
	p.gap()
	p.line(strong.of("Needs attention"))
	p.table("  ", rows)
	if len(list) > limit {
		hidden := 0
		for _, t := range list[limit:] {
			hidden += len(t.nodes)
		}
		p.line(faint.of("  and %d more nodes: give a scope to see them", hidden))
	}
}

// groupTable gives a row to each plant or line. note may add a last column.
func groupTable(p *page, title string, nodes []wire.NodeStatus, groupOf func(fleet.NodeID) string, note func(group string) span) {
	rows := [][]span{header(title, "NODES", "CURRENT", "PENDING", "REFUSED", "UNKNOWN", "SERVING")}
	names, groups := groupNodes(nodes, groupOf)
	for _, name := range names {
		c := takeCensus(groups[name])
		row := []span{plain.of("%s", name), plain.of("%d", c.nodes)}
		for _, state := range []health.State{health.Current, health.Pending, health.Refused, health.Unknown} {
			if n := c.states[state]; n > 0 {
				row = append(row, stateTone(state).of("%d", n))
			} else {
				row = append(row, faint.of("-"))
			}
		}
		serving := plain.of("%s", c.serving())
		if len(c.versions) == 0 {
			serving = alarm.of("unknown for %s", briefSeconds(c.heard))
		}
		if row = append(row, serving); note != nil {
			row = append(row, note(name))
		}
		rows = append(rows, row)
	}
	p.table("", rows)
}

// groupNodes sorts nodes into groups, which it names in the roster's order.
func groupNodes(nodes []wire.NodeStatus, groupOf func(fleet.NodeID) string) ([]string, map[string][]wire.NodeStatus) {
	var names []string
	groups := map[string][]wire.NodeStatus{}
	for _, n := range nodes {
		name := groupOf(n.ID)
		if groups[name] == nil {
			names = append(names, name)
		}
		groups[name] = append(groups[name], n)
	}
	return names, groups
}

func plantOf(id fleet.NodeID) string { return string(id.Plant()) }
func lineOf(id fleet.NodeID) string  { return string(id.Line()) }
