package cli

import (
	"cmp"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/platform/prose"
	"kestrel/internal/ui/words"
)

func totals(c words.Census) []span {
	var spans []span
	for _, note := range c.Totals() {
		spans = append(spans, plain.of(", "), noted(note))
	}
	if len(spans) == 0 {
		return []span{plain.of("none")}
	}
	return spans[1:]
}

// drawAlarms shows the lines that give no verdicts or may be blind, and the names that two machines share.
func drawAlarms(p *page, a api.Account) {
	drawSection(p, noted(words.Stopped(a)), a.Stopped, shownTroubles)
	drawSection(p, noted(words.Blind(a)), words.LineAlarms(a), shownTroubles)
	drawSection(p, alarm.of("Two machines under one name"), a.Cloned, shownTroubles)
	drawSection(p, wary.of("Warnings"), words.Warnings(a), shownTroubles)
	drawSection(p, wary.of("Plants that could not change to every model while cut off"), a.Unstocked, shownBlockers)
	p.gap()
}

// nodeTable lists every node.
func nodeTable(p *page, nodes []api.NodeStatus) {
	rows := [][]span{header("NODE", "STATE", "SERVING", "EPOCH", "HEARD", "")}
	for _, n := range nodes {
		versions := prose.List(n.Versions(), shownBlockers)
		serving := plain.of("%s", cmp.Or(versions, "nothing"))
		if n.State == health.Unknown {
			serving = faint.of("?")
			if versions != "" {
				serving = faint.of("? (was %s)", versions)
			}
		}
		rows = append(rows, []span{
			plain.of("%s", n.ID), toneOf(words.NodeTone(n)).of("%s", n.State), serving,
			plain.of("%d", n.Epoch), plain.of("%s", words.LastHeard(n)), plain.of("%s", n.Reason),
		})
	}
	p.table("", rows)
}

// trackTable lists the model names that are loaded on the lines that have several. Beside other lines, a line's idle ones share a row.
func trackTable(p *page, lines []api.LineStatus) {
	rows := [][]span{header("LINE", "MODEL", "STATE", "NODES", "SERVING", "")}
	for _, line := range lines {
		var idle []string
		for _, t := range line.Tracks {
			if t.State == api.LineServing && !t.InUse && len(lines) > 1 {
				idle = append(idle, t.Model.String())
				continue
			}
			state, note := noted(words.Track(t)), span{}
			if t.NoSlot && t.InUse {
				note = wary.of("no second opinion, for want of a slot")
			}
			rows = append(rows, []span{plain.of("%s", line.ID), plain.of("%s", t.Model), state, plain.of("%d", t.Serving), plain.of("%s", prose.Some(t.Versions)), note})
		}
		if len(idle) > 0 {
			rows = append(rows, []span{plain.of("%s", line.ID), {}, faint.of("idle"), {}, {}, faint.of("%s", prose.Some(idle))})
		}
	}
	if len(rows) > 1 {
		p.gap()
		p.table("", rows)
	}
}

// troubleTable lists the nodes that need attention, in at most limit rows.
func troubleTable(p *page, nodes []api.NodeStatus, limit int) {
	list := words.Troubles(nodes)
	if len(list) == 0 {
		return
	}
	var rows [][]span
	for _, t := range list[:min(limit, len(list))] {
		rows = append(rows, []span{toneOf(t.Tone).of("%s", t.State), plain.of("%s", prose.List(t.Nodes, 2)), plain.of("%s", t.Why())})
	}
	p.section(rows, strong.of("Needs attention"))
	if len(list) > limit {
		hidden := 0
		for _, t := range list[limit:] {
			hidden += len(t.Nodes)
		}
		p.line(faint.of("  and %d more nodes: give a scope to see them", hidden))
	}
}

// groupTable gives a row to each plant or line. note may add a last column.
func groupTable(p *page, title string, nodes []api.NodeStatus, groupOf func(fleet.NodeID) string, note func(group string) span) {
	names, groups := words.GroupNodes(nodes, groupOf)
	censusTable(p, title, names, func(group string) words.Census { return words.TakeCensus(groups[group]) }, note)
}

func censusTable(p *page, title string, names []string, census func(group string) words.Census, note func(group string) span) {
	rows := [][]span{header(title, "NODES", "CURRENT", "PENDING", "REFUSED", "UNKNOWN", "SERVING")}
	for _, name := range names {
		c := census(name)
		row := []span{plain.of("%s", name), plain.of("%d", c.Nodes)}
		for _, state := range []health.State{health.Current, health.Pending, health.Refused, health.Unknown} {
			if n := c.States[state]; n > 0 {
				row = append(row, toneOf(words.StateTone(state)).of("%d", n))
			} else {
				row = append(row, faint.of("-"))
			}
		}
		serving := plain.of("%s", c.Serving())
		switch {
		case len(c.Versions)+c.Parked > 0:
		case c.Built == 0 && c.States[health.Unknown] == c.Nodes:
			serving = faint.of("never heard")
		default:
			serving = alarm.of("unknown for %s", words.Seconds(c.Heard))
		}
		if row = append(row, serving); note != nil {
			row = append(row, note(name))
		}
		rows = append(rows, row)
	}
	p.table("", rows)
}

func plantOf(id fleet.NodeID) string { return string(id.Plant()) }
func lineOf(id fleet.NodeID) string  { return string(id.Line()) }
