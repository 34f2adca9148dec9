package relay

import (
	"slices"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// Sources says where a download may come from, best first.
type Sources struct {
	// Agents are numbers, counting from 1, and Nodes are addresses.
	Agents []int
	Nodes  []string
	HQ     bool
	// Rank is how urgent the download is, beside those of other plants.
	Rank plan.Rank
}

// Sources returns where to get the download. One copy should cross the link, so the agent uses whatever the plant
// holds first, and leaves HQ to the other agent if that one is on the job or has the better claim.
func (a *Agent) Sources(now time.Duration) Sources {
	mine := a.stock.fetch
	ahead := func(holds []plan.Version, f health.Fetch) bool {
		return slices.Contains(holds, mine.Version) || f.Version == mine.Version && f.Have > mine.Have
	}
	if mine.Trouble != health.SourceFailing {
		a.stock.failingSince = 0
	} else if a.stock.failingSince == 0 {
		a.stock.failingSince = now
	}
	if mine.Slow {
		a.stock.fitFrom = now + recovery
	}
	s := Sources{HQ: !a.stock.detour, Rank: a.stock.ranks[mine.Version]}
	for _, number := range sortedKeys(a.otherAgents) {
		p := a.otherAgents[number]
		leads := a.yieldsTo(now, number)
		if leads || p.alive(now) && ahead(p.said.OnDisk, p.said.Fetch) {
			s.Agents = append(s.Agents, number)
		}
		s.HQ = s.HQ && !leads
	}
	for _, id := range sortedKeys(a.nodes) {
		n := a.nodes[id]
		if len(s.Nodes) < maxNodeSources && now-n.heard < 2*poll.MaxPollWait && ahead(n.said.Report.OnDisk, n.said.Report.Fetch) && a.runsNext(id, mine.Version) {
			s.Nodes = append(s.Nodes, n.addr)
		}
	}
	if s.HQ != a.stock.pulling {
		a.stock.pulling = s.HQ
		a.news++
	}
	return s
}

// maxNodeSources keeps a few dead nodes from standing between an agent and HQ for long.
const maxNodeSources = 3

// yieldsTo reports whether the other agent will bring the download into the plant.
func (a *Agent) yieldsTo(now time.Duration, number int) bool {
	p, mine := a.otherAgents[number], a.stock.fetch
	switch {
	case now < p.leadsUntil:
		return true
	case !p.alive(now):
		return a.yieldsThroughNodes(now, number)
	case p.said.Boot == 0:
		return true
	case slices.Contains(p.said.OnDisk, mine.Version):
		// If the two cannot exchange bytes although they hear each other, HQ is the way round. It stays open once it works,
		// which ends the trouble. The other agent still comes first.
		return !a.stock.pulling && (mine.Trouble != health.SourceFailing || a.canWait(now))
	case p.said.Fetch.Trouble != "" || !p.said.Connected && !p.said.Pulling:
		return false
	case p.said.Fetch.Version == "" && p.said.Epoch >= a.memory.Epoch():
		// It has all that it wants, since it keeps another fallback.
		return false
	case now-p.moved >= otherAgentStall && (mine.Trouble != "" || a.stock.pulling):
		// An agent whose disk hangs reports no trouble.
		return false
	case mine.Trouble != "":
		return true
	case p.said.Fetch.Slow != mine.Slow && a.movesToFaster(now, p.said.Pulling):
		return mine.Slow
	case p.said.Pulling != a.stock.pulling:
		return p.said.Pulling
	}
	return number < a.number
}

// movesToFaster reports whether the link is left to the agent that its own machine does not hold back. The slow one pulls
// until the other has begun, since that one may be of release 5, or may not reach HQ.
func (a *Agent) movesToFaster(now time.Duration, otherPulls bool) bool {
	if a.stock.fetch.Slow {
		return otherPulls
	}
	_, connected := a.Link(now)
	return connected && (a.stock.pulling || now >= a.stock.fitFrom)
}

// recovery keeps two agents that are starved by turns from passing the link to and fro, which costs bytes and round trips.
const recovery = 5 * time.Second

// canWait reports whether the download should sit out the other agent's trouble, which is mostly a disk that stalls for
// a moment. A good version does not, since a rollback may be waiting for it.
func (a *Agent) canWait(now time.Duration) bool {
	return !a.isGood(a.stock.fetch.Version) && now-a.stock.failingSince < otherAgentStall
}
