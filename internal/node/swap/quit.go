package swap

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/poll"
)

// A node that is told to stop waits for its turn for quitPatience and its own load time, which a mate that restarts needs
// too. The packaged unit's TimeoutStopSec must exceed longestQuit.
const (
	quitPatience = time.Minute
	longestQuit  = 4 * time.Minute
)

// quit is the state of a node that has been told to end its process.
type quit struct {
	asked, granted bool
	// The node keeps to all of its line's limits until lenient, then to min_serving until desperate, and then needs only
	// one mate. At the deadline it needs none. Without these steps, nodes that wait for a dead mate would all go at once.
	lenient, desperate, deadline time.Duration
}

// Quit tells the node to stop. It goes on serving until Orders.Quit is set.
func (n *Node) Quit(now time.Duration) {
	patience := min(quitPatience+n.loadTimes[n.serving], longestQuit)
	n.quit = quit{asked: true, lenient: now + patience/2, desperate: now + patience*3/4, deadline: now + patience}
}

func (n *Node) mayQuit() bool {
	if n.quit.asked && (n.serving == "" || !n.before(n.quit.deadline)) {
		n.quit.granted = true
	}
	return n.quit.granted
}

func (n *Node) askToQuit() {
	if n.serving != "" && !n.quit.granted {
		n.takeTurn(goal{}, request{leave: true, stop: true, quit: true})
	}
}

// minServingToQuit keeps one node serving whatever the fleet file allows, and asks for no more mates than the line has.
func (n *Node) minServingToQuit(line fleet.Line, settings fleet.Settings) int {
	mates := 0
	for _, mate := range line.Nodes {
		if mate.ID != n.id && !mate.Maintenance {
			mates++
		}
	}
	if n.now >= n.quit.desperate {
		return min(1, mates)
	}
	return min(max(1, settings.MinServing), mates)
}

// restarting counts the mates that neither serve nor hold a turn. A process that has ended cannot say that it has its turn still.
func (n *Node) restarting(line fleet.Line, answers []poll.Mate) (count int) {
	if n.now >= n.quit.lenient {
		return 0
	}
	for _, mate := range line.Nodes {
		present := slices.ContainsFunc(answers, func(m poll.Mate) bool { return m.ID == mate.ID && (m.Serving || m.Leaving) })
		if mate.ID != n.id && !mate.Maintenance && !present {
			count++
		}
	}
	return count
}
