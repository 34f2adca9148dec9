package relay

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// nodeSilence returns when a node is overdue. No link lies between an agent and its nodes, so a live one polls again as soon
// as its last poll is answered.
func (a *Agent) nodeSilence() time.Duration {
	return min(a.settings().HealthMaxAge, poll.MaxPollWait+poll.Window)
}

// Isolated reports whether the agent hears no other machine of its plant. It may then be the one that is cut off, so its
// nodes' silence says nothing about them.
func (a *Agent) Isolated(now time.Duration) bool {
	for _, n := range a.nodes {
		if now-n.heard < a.nodeSilence() {
			return false
		}
	}
	return len(a.SilentOtherAgents(now)) == len(a.otherAgents) && now-a.booted >= otherAgentSilence
}

func (a *Agent) contact(now time.Duration, id fleet.NodeID) account.Contact {
	if n := a.nodes[id]; n != nil {
		return account.Contact{Heard: true, Age: now - n.heard, Limit: a.nodeSilence()}
	}
	return account.Contact{Age: now - a.booted, Limit: a.nodeSilence()}
}

// silences returns the nodes in service that are overdue.
func (a *Agent) silences(now time.Duration) (all []health.Silence) {
	if a.memory.Plan == nil || a.Isolated(now) {
		return nil
	}
	for _, line := range a.memory.Plan.Lines {
		for _, n := range line.Nodes {
			if c := a.contact(now, n.ID); c.Silent() && !n.Maintenance && !a.NotBuilt(n.ID) {
				all = append(all, health.Silence{Node: n.ID, Seconds: int64(c.Age / time.Second)})
			}
		}
	}
	return all
}

// retiring returns the nodes that the plan has retired, and that are heard to serve.
func (a *Agent) retiring(now time.Duration) (all []health.Retiring) {
	if a.memory.Plan == nil {
		return nil
	}
	for _, id := range sortedKeys(a.memory.Plan.Former) {
		if _, listed := a.memory.Line(id.Line()).Node(id); listed || !a.contact(now, id).Fresh() {
			continue
		}
		for _, t := range a.nodes[id].said.Report.AllTracks() {
			if v := a.known(t.Serving); v != "" {
				all = append(all, health.Retiring{Node: id, Serving: v})
			}
		}
	}
	return all
}

// takeRecord keeps what HQ has on record of the plant's nodes.
func (a *Agent) takeRecord(c health.Confirmation) {
	if c.Record == nil {
		return
	}
	a.link.notBuilt, a.link.recorded = c.Record.NotBuilt, !c.Record.Unsure
	if p := a.memory.Plan; p != nil && p.Epoch <= c.Epoch {
		a.link.finished = slices.DeleteFunc(slices.Clone(p.Withdrawn), func(v plan.Version) bool { return slices.Contains(c.Record.Open, v) })
	}
}

// NotBuilt reports whether a node has never enrolled. One that the agent has heard has, and so has every node until HQ has spoken.
func (a *Agent) NotBuilt(id fleet.NodeID) bool {
	return a.nodes[id] == nil && slices.Contains(a.link.notBuilt, id)
}

// Built reports whether a node has enrolled, and whether HQ has said which have.
func (a *Agent) Built(id fleet.NodeID) (built, known bool) { return !a.NotBuilt(id), a.link.recorded }

// Account returns the plant's lines as this agent sees them.
func (a *Agent) Account(now time.Duration) []account.Line {
	isolated := a.Isolated(now)
	var lines []account.Line
	for _, roster := range a.lines() {
		line := account.Line{ID: roster.ID, Intent: account.Intent{Epoch: a.memory.Epoch()}}
		for _, listed := range roster.Nodes {
			e := account.Evidence{Contact: a.contact(now, listed.ID), NotBuilt: a.NotBuilt(listed.ID)}
			if n := a.nodes[listed.ID]; n != nil {
				e.Report, e.Cloned = n.said.Report, n.said.Report.Cloned
			}
			e.Down = e.Silent() && !isolated
			line.Nodes = append(line.Nodes, account.Node{Node: listed, Evidence: e})
		}
		line.Split(roster.Line, func(model fleet.ModelName) plan.Version {
			return a.memory.Track(model.On(roster.ID)).Standing().Intended.Version
		})
		lines = append(lines, line)
	}
	return lines
}

// Agents returns a row for each of the plant's site agents, this one too.
func (a *Agent) Agents(now time.Duration) []api.AgentStatus {
	epoch := a.memory.Epoch()
	rows := []api.AgentStatus{account.Agent(a.number, account.Contact{Heard: true, Limit: otherAgentSilence}, epoch, epoch)}
	for number, p := range a.otherAgents {
		contact := account.Contact{Heard: p.said.Boot != 0, Age: now - p.heard, Limit: otherAgentSilence}
		rows = append(rows, account.Agent(number, contact, p.said.Epoch, epoch))
	}
	slices.SortFunc(rows, func(x, y api.AgentStatus) int { return x.Number - y.Number })
	return rows
}

// Rollback says how far the plant has come in leaving a withdrawn version. A node that serves another has not confirmed
// until it knows of the withdrawal: it may have frozen just before it would have switched to this one.
func (a *Agent) Rollback(now time.Duration, v plan.Version) api.RollbackStatus {
	r := api.RollbackStatus{Version: v}
	first := a.firstEpoch(v)
	for _, line := range a.Account(now) {
		for _, n := range line.Nodes {
			n.FocusOn(v)
			left := slices.Contains(a.memory.Left[v], n.ID)
			if heard := a.nodes[n.ID]; heard != nil {
				left = a.confirms(heard.said, v)
			}
			if n.NotBuilt || a.takenOff(&n) && left {
				continue
			}
			if a.takenOff(&n) {
				r.TakenOff = append(r.TakenOff, api.Obstacle{Scope: fleet.Scope(n.ID), Reason: "is in maintenance, and has not been heard since"})
				continue
			}
			r.Nodes++
			if left || n.Report.ID == "" && slices.Contains(a.link.finished, v) {
				r.Confirmed++
				continue
			}
			n.CountServing(&r, first)
			obstacle := api.Obstacle{Scope: fleet.Scope(n.ID), Reason: cmp.Or(n.Trouble(), "has not confirmed yet")}
			if n.CopiedSince(first) && !n.Cloned {
				obstacle.Reason = n.CopyTrouble()
			}
			if n.Serves(v) && n.State() == health.Refused {
				r.Refused = append(r.Refused, obstacle)
			} else {
				r.Waiting = append(r.Waiting, obstacle)
			}
		}
	}
	for _, n := range slices.DeleteFunc(a.retiring(now), func(n health.Retiring) bool { return n.Serving != v }) {
		account.CountRetiring(&r, n.Node)
	}
	r.Done = r.Confirmed == r.Nodes
	return r
}

func (a *Agent) confirms(said poll.Statement, v plan.Version) bool {
	n := account.Node{Evidence: account.Evidence{Report: said.Report}}
	return !said.Report.Cloned && !n.CopiedSince(a.firstEpoch(v)) && !said.Report.Serves(v) && a.knowsWithdrawal(said, v)
}

// noteLeft remembers which of the plant's own rollbacks a node confirms, and forgets those that no longer stand.
func (a *Agent) noteLeft(said poll.Statement) {
	if a.memory.Plan == nil {
		return
	}
	id, standing := said.Report.ID, a.memory.Standing()
	for _, l := range standing {
		before := a.memory.Left[l.Version]
		if !l.Withdraws() || slices.Contains(before, id) || !a.confirms(said, l.Version) {
			continue
		}
		maps.DeleteFunc(a.memory.Left, func(v plan.Version, _ []fleet.NodeID) bool { return !standing.Withdrawn(v) })
		a.memory.Left[l.Version] = append(before, id)
		a.stampChanges++
	}
}

// takenOff reports whether maintenance declares the node off. That ends once it is heard with the plan that put it there.
func (a *Agent) takenOff(n *account.Node) bool {
	heard := a.nodes[n.ID]
	return n.Maintenance && !n.Fresh() && (heard == nil || heard.said.Epoch < a.memory.Plan.Former[n.ID])
}

// firstEpoch returns an epoch before which no node served the version.
func (a *Agent) firstEpoch(v plan.Version) plan.Epoch {
	if p := a.memory.Plan; p != nil {
		if i := slices.Index(p.Versions(), v); i >= 0 && i < len(p.First) {
			return p.First[i]
		}
	}
	return 0
}

func (a *Agent) knowsWithdrawal(said poll.Statement, v plan.Version) bool {
	ordered := slices.ContainsFunc(a.memory.Orders, func(o plan.Order) bool {
		return o.Withdraws() && o.Version == v && slices.Contains(said.Orders, o.ID)
	})
	planned := said.Epoch >= a.memory.Epoch() && a.memory.Plan.Locals.Withdrawn(v)
	return ordered || planned || slices.Contains(said.Withdrawn, v)
}
