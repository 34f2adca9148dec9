package station

import (
	"slices"
	"sync"
	"time"
)

// How long a node goes to the back of the queue. Trying a silent node costs a part some of its deadline, and trying
// one that refuses costs almost nothing.
const (
	avoidSilent   = 2 * time.Second
	avoidRefusing = 200 * time.Millisecond
)

// partsPerHedge limits hedging in the long run. When all nodes stall, hedges only add load, and unlimited ones keep the
// line from ever catching up.
const partsPerHedge = 5

// roster is what a line remembers about its nodes.
type roster struct {
	deadline time.Duration

	mu    sync.Mutex
	nodes []*node // the next to get a part comes first
	// typical is a moving average of the time that a verdict takes.
	typical time.Duration
	// debt is the number of parts that have yet to pay for recent hedges.
	debt int
}

type node struct {
	url        string
	pool       *pool
	avoidUntil time.Time
}

// order returns every node in the order in which to try them, and how long to wait for one before asking the next too.
func (r *roster) order(now time.Time) (nodes []*node, patience time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	nodes = slices.Clone(r.nodes)
	slices.SortStableFunc(nodes, func(a, b *node) int {
		if !a.avoidUntil.After(now) && !b.avoidUntil.After(now) {
			return 0
		}
		return a.avoidUntil.Compare(b.avoidUntil)
	})
	r.debt = max(0, r.debt-1)
	first := slices.Index(r.nodes, nodes[0])
	r.nodes = append(slices.Delete(r.nodes, first, first+1), nodes[0])
	// A line on which every node is slow must not double its own load.
	return nodes, max(r.deadline/4, r.typical*3/2)
}

// mayHedge takes one hedge from the budget, which holds enough for two parts to try every node.
func (r *roster) mayHedge() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.debt >= 2*len(r.nodes)*partsPerHedge {
		return false
	}
	r.debt += partsPerHedge
	return true
}

func (r *roster) avoid(n *node, until time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if until.After(n.avoidUntil) {
		n.avoidUntil = until
	}
}

func (r *roster) trust(n *node) {
	r.mu.Lock()
	defer r.mu.Unlock()
	n.avoidUntil = time.Time{}
}

// timed notes how long a verdict took. The cap keeps one long stall from delaying the hedges of the parts that follow.
func (r *roster) timed(took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.typical += (min(took, r.deadline) - r.typical) / 8
}
