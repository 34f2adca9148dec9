package relay

import (
	"slices"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/poll"
)

// Account returns the plant's lines as this agent sees them.
func (a *Agent) Account(now time.Duration) []account.Line {
	// No link lies between an agent and its nodes, so a live one polls again as soon as its last poll is answered.
	limit := min(a.settings().HealthMaxAge, poll.MaxHold+poll.Window)
	var lines []account.Line
	for _, f := range a.lines() {
		line := account.Line{ID: f.Roster().ID, Intent: a.intent(f)}
		for _, listed := range f.Roster().Nodes {
			e := account.Evidence{Contact: account.Contact{Age: now - a.booted, Limit: limit}}
			if n := a.nodes[listed.ID]; n != nil {
				e.Heard, e.Age, e.Report, e.Cloned = true, now-n.heard, n.said.Report, n.said.Report.Cloned
			}
			e.Down = e.Silent()
			line.Nodes = append(line.Nodes, account.Node{Node: listed, Intent: line.Intent, Evidence: e})
		}
		lines = append(lines, line)
	}
	return lines
}

func (a *Agent) intent(f fence.Fence) account.Intent {
	in := account.Intent{Epoch: a.memory.Epoch()}
	if candidate, ok := f.Candidate(); ok && !candidate.Shadow {
		in.Version = candidate.Version
	} else if good := f.Good(); len(good) > 0 {
		in.Version = good[0].Version
	}
	return in
}

// Agents returns a row for each of the plant's site agents, this one too.
func (a *Agent) Agents(now time.Duration) []api.AgentStatus {
	epoch := a.memory.Epoch()
	rows := []api.AgentStatus{account.Agent(a.number, account.Contact{Heard: true, Limit: peerSilence}, epoch, epoch)}
	for number, p := range a.peers {
		contact := account.Contact{Heard: p.said.Boot != 0, Age: now - p.heard, Limit: peerSilence}
		rows = append(rows, account.Agent(number, contact, p.said.Epoch, epoch))
	}
	slices.SortFunc(rows, func(x, y api.AgentStatus) int { return x.Number - y.Number })
	return rows
}
