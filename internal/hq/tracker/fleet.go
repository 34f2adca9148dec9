package tracker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// notableSkew is how far a plant's clock may be off before its status says so.
const notableSkew = 10 * time.Second

// Status returns the view of a scope. Rollouts and rollbacks are shown whole, whatever the scope.
func (t *Tracker) Status(s *rollout.State, scope fleet.Scope, now time.Duration) (api.FleetView, error) {
	return t.status(s, scope, everyRow, now)
}

// BriefStatus is Status without the rows that say no more than the totals: those of nodes that are current and serve, of
// lines with no alarm, and of deliveries that are complete.
func (t *Tracker) BriefStatus(s *rollout.State, scope fleet.Scope, now time.Duration) (api.FleetView, error) {
	return t.status(s, scope, briefly, now)
}

// Summary is the Status of the whole fleet, with one row for each run of alike nodes on a line where all is well.
// Such rows have no age, and such lines only their state.
func (t *Tracker) Summary(s *rollout.State, now time.Duration) api.FleetView {
	view, _ := t.status(s, fleet.Everything, folded, now) // only a narrower scope can be refused
	return view
}

// detail says which rows a status has.
type detail int

const (
	everyRow detail = iota
	briefly
	folded
)

func (t *Tracker) status(s *rollout.State, scope fleet.Scope, rows detail, now time.Duration) (api.FleetView, error) {
	t.follow(s)
	scope = cmp.Or(scope, fleet.Everything)
	within, err := shown(s, scope)
	if err != nil {
		return api.FleetView{}, err
	}
	view := api.FleetView{Epoch: s.Epoch, Freeze: s.Frozen(), Rollouts: t.rollouts(s, now), Rollbacks: t.rollbacks(s, now), Plants: []api.PlantStatus{}}
	view.Nodes, view.Builds = []api.NodeStatus{}, map[string]int{}
	summed := scope == fleet.Everything && rows != everyRow
	if rows == folded {
		view.Nodes, view.Lines = slices.Grow(view.Nodes, len(within)), slices.Grow(view.Lines, len(within))
	} else if scope == fleet.Everything && rows == everyRow {
		view.Nodes, view.Lines = slices.Grow(view.Nodes, len(t.nodes)), slices.Grow(view.Lines, len(within))
	}
	unwatched, marking := blindSpots{}, blindSpots{}
	var row account.Line
	for _, p := range s.Fleet.Plants {
		if !slices.ContainsFunc(p.Lines, func(line fleet.Line) bool { return within[line.ID] != "" }) {
			continue
		}
		plant, nodesBefore, linesBefore := t.plantStatus(s, p, now), len(view.Nodes), len(view.Lines)
		if summed {
			t.addSums(&view, &plant, s, &p, &row, rows == folded, now)
		}
		for _, line := range p.Lines {
			if !summed && within[line.ID] != "" {
				row = t.lineIn(row, s, line, now)
				t.addLine(&view, &plant, s, row, within[line.ID])
				t.eachBlindSpot(s, &p, line, &row, func(blind, uncapped blindSpot) {
					unwatched.add(blind, line.ID)
					marking.add(uncapped, line.ID)
				})
			}
		}
		if rows == briefly {
			view.Nodes = view.Nodes[:nodesBefore+len(slices.DeleteFunc(view.Nodes[nodesBefore:], unremarkable))]
			view.Lines = view.Lines[:linesBefore+len(slices.DeleteFunc(view.Lines[linesBefore:], func(l api.LineStatus) bool { return !l.Alarming() }))]
			plant.Deliveries = slices.DeleteFunc(plant.Deliveries, func(d api.Delivery) bool { return d.Trouble == "" && d.Have == d.Size && d.OnDisk == d.Nodes })
		}
		t.addPlant(&view, s, plant, within, now)
	}
	for _, id := range t.forgotten(s) {
		if scope == fleet.Everything {
			view.Warnings = append(view.Warnings, api.Warning{Obstacle: forgottenPlant(id), Kind: "diverged"})
		}
	}
	view.Mark, view.SecondKeys = s.Point().Mark, s.Rivalries(scope)
	view.Unlisted, view.Unwatched = t.unlisted(s, scope, now), unwatched.view(s.Fleet)
	view.Uncapped = marking.view(s.Fleet)
	if summed {
		view.Unwatched, view.Uncapped = t.sums.unwatched.finish(s.Fleet), t.sums.uncapped.finish(s.Fleet)
	}
	view.Holds = t.holds(s, within, now)
	return view, nil
}

// eachBlindSpot says, for each name that the line uses, why nothing watches it and why its marks have no cap.
func (t *Tracker) eachBlindSpot(s *rollout.State, p *fleet.Plant, line fleet.Line, row *account.Line, each func(unwatched, uncapped blindSpot)) {
	tracks := row.Loaded()
	for i := range tracks {
		if t.uses(line, tracks[i].Model) {
			each(t.blindSpot(s, p, &tracks[i]), uncapped(&tracks[i]))
		}
	}
}

// addPlant adds the plant's row, and what its agents say.
func (t *Tracker) addPlant(view *api.FleetView, s *rollout.State, plant api.PlantStatus, within map[fleet.LineID]fleet.Scope, now time.Duration) {
	view.Plants = append(view.Plants, plant)
	addTotals(&view.Totals, plant.Totals)
	for _, g := range t.plant(plant.ID).agents {
		view.Builds[string(g.Build)]++
	}
	view.Unstocked = append(view.Unstocked, t.unstocked(s, plant.ID, now)...)
	warnings, _ := t.Warnings(s, plant.ID, now)
	view.Warnings = append(view.Warnings, warnings...)
	t.addLineAlarms(&view.Account, s, plant.ID, within, now)
	for _, g := range plant.Agents {
		if name := agentName(plant.ID, g.Number); t.plant(plant.ID).cloned(s, name) {
			view.Cloned = append(view.Cloned, account.ClonedAlarm(name))
		}
	}
}

func unremarkable(n api.NodeStatus) bool {
	return n.State == health.Current && !n.Maintenance && n.Version != ""
}

// shown returns the lines that a status shows, each with the scope that covers its nodes on show.
func shown(s *rollout.State, scope fleet.Scope) (within map[fleet.LineID]fleet.Scope, err error) {
	_, _, tagged := scope.Tag()
	within = map[fleet.LineID]fleet.Scope{}
	for line := range s.Fleet.Lines(scope) {
		within[line.ID] = scope
		if tagged {
			within[line.ID] = fleet.Scope(line.ID)
		}
	}
	if tagged || scope == fleet.Everything {
		return within, s.CheckTag(scope)
	}
	return within, s.CheckScope(scope)
}

func (t *Tracker) addLine(view *api.FleetView, plant *api.PlantStatus, s *rollout.State, line account.Line, scope fleet.Scope) {
	before := len(view.Nodes)
	line.Add(&view.Account, scope)
	for i := range line.Nodes {
		if n := &line.Nodes[i]; n.Report.ID != "" && scope.Covers(string(n.ID)) {
			view.Builds[string(n.Report.Build)]++
		}
	}
	refusal := ""
	for _, node := range view.Nodes[before:] {
		addNode(&plant.Totals, &node)
		if node.State == health.Refused && refusal == "" {
			refusal = fmt.Sprintf("%s %s", node.ID, node.Reason)
		}
	}
	var reasons []string
	for _, model := range t.unsoundNames(s, line.ID) {
		if why := whyUnsound(s, model.On(line.ID)); why != "" && !s.GoodInOwnPlan(model.On(line.ID)) {
			reasons = append(reasons, why)
		}
	}
	switch {
	case len(reasons) > 1:
		reason := fmt.Sprintf("%s (and %s)", reasons[0], prose.Count(len(reasons)-1, "more model"))
		view.NoGoodVersion = append(view.NoGoodVersion, api.Obstacle{Scope: fleet.Scope(line.ID), Reason: reason})
	case len(reasons) == 1:
		view.NoGoodVersion = append(view.NoGoodVersion, api.Obstacle{Scope: fleet.Scope(line.ID), Reason: reasons[0]})
	case refusal != "":
		view.Refused = append(view.Refused, api.Obstacle{Scope: fleet.Scope(line.ID), Reason: refusal})
	}
}

func addNode(c *api.Totals, n *api.NodeStatus) {
	c.Nodes += n.Count()
	switch n.State {
	case health.Current:
		c.Current += n.Count()
	case health.Pending:
		c.Pending += n.Count()
	case health.Refused:
		c.Refused += n.Count()
	case health.Unknown:
		c.Unknown += n.Count()
		return
	}
	for v := range n.EachVersion {
		if c.Serving == nil {
			c.Serving = map[plan.Version]int{}
		}
		c.Serving[v] += n.Count()
	}
}

func addTotals(c *api.Totals, more api.Totals) {
	c.Nodes += more.Nodes
	c.Current += more.Current
	c.Pending += more.Pending
	c.Refused += more.Refused
	c.Unknown += more.Unknown
	for v, n := range more.Serving {
		if c.Serving == nil {
			c.Serving = map[plan.Version]int{}
		}
		c.Serving[v] += n
	}
}

// unlisted names the enrolled nodes that have no place in the fleet, and whose plant is not known to have stopped them.
func (t *Tracker) unlisted(s *rollout.State, scope fleet.Scope, now time.Duration) (list []api.Obstacle) {
	for _, plant := range slices.Sorted(maps.Keys(t.enrolment(s).unlisted)) {
		if s.Planned(plant) != nil && t.plantContact(s, plant, now).Awaited() {
			continue
		}
		for _, id := range t.stillRunning(s, plant) {
			if scope.Covers(string(id)) {
				list = append(list, api.Obstacle{Scope: fleet.Scope(id), Reason: unlistedReason(s, plant)})
			}
		}
	}
	return list
}

// stillRunning returns the plant's unlisted nodes, but for those that were retired by a plan which the plant has.
func (t *Tracker) stillRunning(s *rollout.State, plant fleet.PlantID) []fleet.NodeID {
	unlisted := t.enrolment(s).unlisted[plant]
	if s.Planned(plant) == nil {
		return unlisted
	}
	_, epoch := t.plant(plant).newest()
	return slices.DeleteFunc(slices.Clone(unlisted), func(id fleet.NodeID) bool { return epoch >= max(1, s.Left[id]) })
}

func unlistedReason(s *rollout.State, plant fleet.PlantID) string {
	if s.Planned(plant) == nil {
		return fmt.Sprintf("may still be judging parts, and gets no plans: put %s back into the fleet file, or switch the node off and revoke it", plant)
	}
	return fmt.Sprintf("has left the fleet file, and judges parts until %s hears of that: if it is switched off, revoke it", plant)
}

func (t *Tracker) plantStatus(s *rollout.State, roster fleet.Plant, now time.Duration) api.PlantStatus {
	contact := t.plantContact(s, roster.ID, now)
	_, epoch := t.plant(roster.ID).newest()
	view := api.PlantStatus{ID: roster.ID, Name: roster.Name, State: health.Current, Epoch: epoch, Age: seconds(contact.Age), Agents: t.agents(s, roster.ID, now)}
	view.Maintenance, view.PlanEpoch = inMaintenance(roster), rollout.PlanEpoch(s, roster.ID)
	for _, g := range view.Agents {
		name, skew := agentName(roster.ID, g.Number), time.Duration(g.Skew*float64(time.Second)).Abs()
		if g.State == health.Unknown && !g.Awaited {
			view.Reason = silence(name, time.Duration(g.Age*float64(time.Second)))
			break
		}
		if skew > notableSkew {
			view.Reason = fmt.Sprintf("the clock of %s is off by %s", name, roughly(skew))
		}
	}
	switch {
	case t.notBuilt(s, roster.ID):
		view.State, view.NotBuilt, view.Age, view.Reason = health.Unknown, true, 0, "no machine has enrolled yet"
	case contact.Silent():
		view.State, view.Reason = health.Unknown, silence(string(roster.ID), contact.Age)
	case !contact.Fresh():
		view.State, view.Awaited, view.Reason = health.Unknown, true, "it has yet to report to HQ's new leader"
	case t.diverged(s, roster.ID):
		view.State, view.Diverged = health.Pending, true
		view.Reason = "it has diverged from HQ's history, and keeps its plan: " + rollout.WhyDiverged(roster.ID)
	case epoch < view.PlanEpoch:
		view.State, view.Reason = health.Pending, fmt.Sprintf("it does not have the plan of epoch %d yet", view.PlanEpoch)
	}
	for _, r := range s.ActiveIn(roster.ID) {
		if d := t.delivery(s, r, roster); d.Nodes > 0 {
			view.Deliveries = append(view.Deliveries, d)
		}
	}
	for _, l := range s.Locals[roster.ID] {
		if l.Withdraws() && !s.IsWithdrawn(l.Version) {
			view.Withdrawn = append(view.Withdrawn, l.Version)
		}
	}
	return view
}

// Warnings returns what the plant's site agents say of their records and plans, and the names of those that have a fresh report.
func (t *Tracker) Warnings(s *rollout.State, id fleet.PlantID, now time.Duration) (all []api.Warning, heard []fleet.Scope) {
	p := t.plant(id)
	for _, g := range p.agents {
		if name := agentName(id, g.number); t.contact(s, p, g.taken, now).Fresh() {
			all, heard = append(all, account.Warnings(name, g.Agent)...), append(heard, fleet.Scope(name))
			if !s.Knows(id, g.Plans()...) {
				reason := "has a plan from a history that HQ has lost, so its plant gets no other: see 'kestrel hq rejoin " + string(id) + " --dry-run'"
				all = append(all, api.Warning{Obstacle: api.Obstacle{Scope: fleet.Scope(name), Reason: reason}, Kind: "diverged"})
			} else if reason := g.copyTrouble(s); reason != "" {
				all = append(all, api.Warning{Obstacle: api.Obstacle{Scope: fleet.Scope(name), Reason: reason}, Kind: "copy_lags"})
			}
		}
	}
	return all, heard
}

// agents returns a row for each of the plant's site agents that is enrolled or has been heard.
func (t *Tracker) agents(s *rollout.State, id fleet.PlantID, now time.Duration) (rows []api.AgentStatus) {
	p := t.plant(id)
	agents := map[int]*agent{}
	for _, number := range t.enrolment(s).agents[id] {
		agents[number] = &agent{number: number, taken: never}
	}
	for _, g := range p.agents {
		agents[g.number] = g
	}
	for _, number := range slices.Sorted(maps.Keys(agents)) {
		g := agents[number]
		row := account.Agent(number, t.sinceEnrolment(s, t.contact(s, p, g.taken, now), agentName(id, number), now), g.Shown(), rollout.PlanEpoch(s, id))
		row.Skew, row.Trouble = seconds(g.skew), g.Fetch.Trouble
		row.CopyLacks = copyLacks(s, g.Copy)
		rows = append(rows, row)
	}
	return rows
}

func (t *Tracker) delivery(s *rollout.State, r *rollout.Rollout, roster fleet.Plant) api.Delivery {
	d := api.Delivery{Version: r.Version, Size: plantSize(s, r.Version, &roster)}
	for _, g := range t.plant(roster.ID).agents {
		if slices.Contains(g.OnDisk, r.Version) {
			d.Have = d.Size
		} else if g.Fetch.Version == r.Version {
			d.Have = max(d.Have, min(g.Fetch.Have, d.Size))
			if words := g.Fetch.Trouble.Words(); words != "" {
				d.Trouble = fmt.Sprintf("%s/site/%d %s", roster.ID, g.number, words)
			}
		}
	}
	stored := t.stored(s, r, roster)
	d.Nodes, d.OnDisk = stored.nodes, stored.onDisk
	return d
}
