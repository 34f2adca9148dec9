package cli

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/platform/prose"
	"kestrel/internal/ui/words"
)

const (
	// shownPlants is the most plants that each get a row. In a larger fleet, the quiet ones share rows.
	shownPlants = 30
	// A fleet with many model names has to fit screenRows, and so gets crowdedRows for each list of troubles.
	crowdedRows   = 2
	screenRows    = 50
	shownTroubles = 12
	shownEnded    = 2
	// With more than shownInFull rollouts, the first shownBlockers get a row each.
	shownInFull = 2
)

// statusViewer shows the status of a scope.
type statusViewer struct {
	scope fleet.Scope
	// window is set in a live view, which has to fit it.
	window func() screen
	// width is the terminal's in any other view, or zero.
	width int
}

func (v statusViewer) draw(p *page, s api.Status) {
	nodes := words.Nodes(s)
	crowded := v.scope == fleet.Everything && len(s.Totals.Serving) > shownPlants
	if crowded {
		p.sectionRows = crowdedRows
		defer v.clip(p)
	}
	drawAlarms(p, s.Account)
	census := words.TakeCensus(nodes).Complete(s.Totals)
	drawHeadline(p, v.scope, s, census)
	drawBuilds(p, s.Builds)
	drawFreeze(p, s.Freeze)
	drawRollbacks(p, s)
	drawRollouts(p, s.Rollouts)
	if len(s.Refused)+len(s.NoGoodVersion)+len(s.Unlisted)+len(s.SecondKeys) > 0 {
		p.gap()
		drawSection(p, alarm.of("Lines that refuse a swap"), s.Refused, shownTroubles)
		drawSection(p, alarm.of("Lines with no good version"), s.NoGoodVersion, shownTroubles)
		drawSection(p, wary.of("Enrolled, and not in the fleet file"), s.Unlisted, shownTroubles)
		drawSection(p, wary.of("Names with more than one key"), s.SecondKeys, shownTroubles)
	}
	drawHolds(p, s.Holds)
	if !s.Stale { // without a majority there are no reports to tell
		drawLinesByReason(p, wary.of("Lines whose recall nothing watches"), s.Unwatched)
		drawLinesByReason(p, strong.of("Lines whose marks have no cap"), s.Uncapped)
	}
	if census.Nodes == 0 {
		return
	}
	p.gap()
	switch {
	case v.scope == fleet.Everything:
		var troubles page
		troubleTable(&troubles, slices.DeleteFunc(slices.Clone(nodes), words.ExplainedByPlant(s.Plants)), p.rows(shownTroubles))
		room := shownPlants
		if crowded {
			room = max(shownBlockers, screenRows-len(p.lines)-len(troubles.lines)-4)
		}
		if v.window != nil {
			room = max(shownBlockers, v.window().height-len(p.lines)-len(troubles.lines)-4)
		}
		drawPlants(p, s.Plants, nodes, room)
		if len(troubles.lines) > 0 {
			p.gap()
			p.lines = append(p.lines, troubles.lines...)
		}
	case v.scope.Kind() == "tag":
		groupTable(p, "LINE", nodes, lineOf, nil)
		troubleTable(p, nodes, math.MaxInt)
	case !strings.Contains(string(v.scope), "/"):
		for _, plant := range s.Plants {
			drawAgents(p, plant)
		}
		groupTable(p, "LINE", nodes, lineOf, nil)
		troubleTable(p, nodes, math.MaxInt)
	default:
		nodeTable(p, nodes)
		trackTable(p, s.Lines)
	}
}

func drawHolds(p *page, holds []api.Hold) {
	if suspected, routine := words.Holds(holds); len(holds) > 0 {
		p.gap()
		drawSection(p, wary.of("%s", words.HoldsHeading(holds)), suspected, shownTroubles)
		drawSection(p, faint.of("Lines that take a version late"), routine, shownBlockers)
	}
}

// clip cuts the rows that the terminal would wrap, since those would push the first ones off the screen.
func (v statusViewer) clip(p *page) {
	if v.window != nil {
		v.width = v.window().width
	}
	for i, line := range p.lines {
		if rows := wrap(line, v.width-2); len(rows) > 1 {
			p.lines[i] = append(rows[0], faint.of("…"))
		}
	}
}

func drawLinesByReason(p *page, title span, reasons []api.Unwatched) {
	if len(reasons) == 0 {
		return
	}
	p.gap()
	p.line(title)
	var rows [][]span
	for _, u := range reasons[:min(len(reasons), p.rows(shownBlockers))] {
		rows = append(rows, []span{plain.of("%s", words.Unwatched(u)), faint.of("%s", u.Reason)})
	}
	p.table("  ", rows)
	if more := len(reasons) - len(rows); more > 0 {
		p.line(faint.of("  and %d more: give a scope to see them", more))
	}
}

func drawHeadline(p *page, scope fleet.Scope, s api.Status, c words.Census) {
	if trouble := noted(words.HQ(s)); trouble.text != "" {
		p.line(trouble)
	}
	title := strong.of("%s", scope)
	if scope == fleet.Everything {
		title = strong.of("Fleet")
	}
	if c.Nodes == 0 && (s.Stale || len(s.Warnings) > 0) {
		p.line(title, plain.of("  epoch %d  no nodes on record", s.Epoch))
		return
	}
	if c.Nodes == 0 {
		p.line(title, plain.of("  epoch %d  no nodes yet: publish a model, then 'kestrel fleet apply fleet.yaml --initial VERSION'", s.Epoch))
		return
	}
	line := append([]span{title, plain.of("  %s  %s: ", epochOf(scope, s), prose.Count(c.Nodes, "node"))}, totals(c)...)
	if serving := c.Serving(); serving != "" {
		line = append(line, plain.of("  (%s)", serving))
	}
	p.line(line...)
}

// epochOf names the epoch that the scope's machines should have, which for a plant may be lower than the fleet's.
func epochOf(scope fleet.Scope, s api.Status) string {
	if scope != fleet.Everything && len(s.Plants) == 1 {
		if own := s.Plants[0].PlanEpoch; own != 0 && own != s.Epoch {
			return fmt.Sprintf("epoch %d (the fleet's is %d)", own, s.Epoch)
		}
	}
	return fmt.Sprintf("epoch %d", s.Epoch)
}

// drawRollbacks shows those that some node has not confirmed. Without a majority there are no reports, and finished ones
// would look as if they had not begun.
func drawRollbacks(p *page, s api.Status) {
	most := p.rows(shownBlockers)
	brief := len(s.Rollbacks) > most
	for i, r := range s.Rollbacks {
		if i == most {
			p.line(alarm.of("and %d earlier rollbacks that some node has not confirmed: -o json lists them", len(s.Rollbacks)-i))
			return
		}
		if i == 0 || !s.Stale && !brief {
			p.gap()
		}
		title := alarm.of("Rollback %s  ", r.Version)
		if s.Stale {
			p.line(title, plain.of("saved; who has confirmed it is unknown without a majority"))
			continue
		}
		p.line(title, plain.of("%s  %d/%d nodes confirmed", bar(int64(r.Confirmed), int64(r.Nodes)), r.Confirmed, r.Nodes))
		if !brief {
			drawStragglers(p, r, most)
		}
	}
}

// drawRollouts shows those under way in full, and the latest that have ended on a line each.
func drawRollouts(p *page, rollouts []api.RolloutStatus) {
	underWay := slices.DeleteFunc(words.ByUrgency(rollouts), func(r api.RolloutStatus) bool { return !r.State.Active() })
	if len(underWay) > shownInFull {
		waiting := slices.DeleteFunc(slices.Clone(underWay), func(r api.RolloutStatus) bool { return r.NeedsPerson == "" })
		p.gap()
		p.line(strong.of("%d rollouts", len(underWay)), plain.of(", %d waiting for a person", len(waiting)), faint.of("  kestrel rollout list"))
		rolloutTable(p, underWay[:min(len(underWay), shownBlockers)])
		return
	}
	var ended [][]span
	for _, r := range rollouts {
		if r.State.Active() {
			p.gap()
			drawRollout(p, r)
		} else if len(ended) < shownEnded {
			ended = append(ended, append(rolloutHeading(r), plain.of("  %s", r.Reason)))
		}
	}
	if len(ended) > 0 {
		p.gap()
		p.lines = append(p.lines, ended...)
	}
}

// drawPlants gives each plant a row if there is room. If not, plants that are alike share one.
func drawPlants(p *page, plants []api.PlantStatus, nodes []api.NodeStatus, room int) {
	rowOf, notes := map[fleet.PlantID]string{}, map[string]span{}
	for _, plant := range plants {
		rowOf[plant.ID] = plant.Title()
		// A silent plant's row says for how long by itself.
		if plant.State != health.Unknown || plant.NotBuilt || plant.Awaited || plant.Totals.Unknown < plant.Totals.Nodes {
			notes[plant.Title()] = noted(words.Plant(plant))
		}
	}
	if len(plants) > room {
		alike := map[string][]fleet.PlantID{}
		for _, plant := range plants {
			kind := plantKind(plant)
			alike[kind] = append(alike[kind], plant.ID)
		}
		for _, ids := range alike {
			if len(ids) == 1 {
				continue
			}
			name := prose.List(ids, 3)
			notes[name] = notes[rowOf[ids[0]]]
			if notes[name].text != "" {
				notes[name] = notes[name].tone.of("%s: %s", ids[0], notes[name].text)
			}
			for _, id := range ids {
				rowOf[id] = name
			}
		}
	}
	var rows []string
	totals := map[string][]api.Totals{}
	for _, plant := range plants {
		row := rowOf[plant.ID]
		if totals[row] == nil {
			rows = append(rows, row)
		}
		totals[row] = append(totals[row], plant.Totals)
	}
	_, groups := words.GroupNodes(nodes, func(id fleet.NodeID) string { return rowOf[id.Plant()] })
	census := func(row string) words.Census { return words.TakeCensus(groups[row]).Complete(totals[row]...) }
	censusTable(p, "PLANT", rows, census, func(row string) span { return notes[row] })
}

// plantKind is the same for plants that differ only in their numbers.
func plantKind(plant api.PlantStatus) string {
	t := plant.Totals
	versions := slices.Sorted(maps.Keys(t.Serving))
	if len(versions) > shownBlockers {
		versions = nil
	}
	return fmt.Sprint(plant.State, t.Pending > 0, t.Refused > 0, t.Unknown > 0, versions, words.Gist(strings.ReplaceAll(words.Plant(plant).Text, string(plant.ID), "")))
}

func drawAgents(p *page, plant api.PlantStatus) {
	var rows [][]span
	for _, agent := range plant.Agents {
		rows = append(rows, []span{
			plain.of("%s/site/%d", plant.ID, agent.Number), plain.of("epoch %d", agent.Epoch),
			noted(words.Agent(agent)), faint.of("clock %+.0fs", agent.Skew),
		})
	}
	p.table("", rows)
	if note := noted(words.Plant(plant)); note.text != "" {
		p.line(note)
	}
	p.gap()
}

func (v statusViewer) facts(s api.Status) []fact {
	suspected, _ := words.Holds(s.Holds)
	facts := append(obstacleFacts(shownTroubles, s.Stopped, suspected, words.LineAlarms(s.Account), s.Cloned, words.Warnings(s.Account)), fact{"fleet", fmt.Sprintf("epoch %d", s.Epoch)})
	if trouble := noted(words.HQ(s)); trouble.text != "" {
		facts = append(facts, fact{"HQ", trouble.text})
	}
	for _, r := range slices.Backward(s.Rollouts) {
		facts = append(facts, rolloutFact(r))
	}
	for _, r := range s.Rollbacks {
		facts = append(facts, fact{"rollback " + string(r.Version), fmt.Sprintf("%d/%d nodes confirmed", r.Confirmed, r.Nodes)})
	}
	nodes := words.Nodes(s)
	_, byPlant := words.GroupNodes(nodes, plantOf)
	for _, plant := range s.Plants {
		c := words.TakeCensus(byPlant[string(plant.ID)])
		parts := []string{screen{}.render(totals(c)), c.Serving(), words.Plant(plant).Text}
		if list := words.Troubles(byPlant[string(plant.ID)]); len(list) > 0 && plant.State == health.Current {
			parts = append(parts, prose.List(list[0].Nodes, 1)+": "+list[0].Why())
		}
		facts = append(facts, fact{string(plant.ID), strings.Join(slices.DeleteFunc(parts, func(s string) bool { return s == "" }), "; ")})
	}
	return append(facts, obstacleFacts(shownTroubles, s.Refused, s.NoGoodVersion, s.Unlisted, s.SecondKeys)...)
}

func drawBuilds(p *page, builds map[string]int) {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(builds)) {
		parts = append(parts, fmt.Sprintf("%s on %s", name, prose.Count(builds[name], "machine")))
	}
	if len(parts) > 0 {
		p.line(faint.of("kestrel %s", strings.Join(parts, ", ")))
	}
}
