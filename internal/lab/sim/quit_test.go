package sim

import (
	"maps"
	"time"

	"kestrel/internal/plan"
)

func init() { maps.Copy(changeovers, stopsAmidLoads) }

// stopsAmidLoads has the scenarios in which a node is told to stop while it has nothing in service.
var stopsAmidLoads = map[string]func(c *cell){
	"a node that only loads stops at once beside serving mates": func(c *cell) {
		c.open("ab", 1, 1, 1)
		c.runSteadily("a")
		c.stopsAmidHungLoad("a1")
	},
	"a node that only loads waits for no dead mate": func(c *cell) {
		c.open("ab", 1, 1, 1)
		c.runSteadily("a")
		c.line[2].kill()
		c.stopsAmidHungLoad("a1")
	},
}

// stopsAmidHungLoad crashes the version on the first node, where it then does not load, and expects that node to stop when told.
func (c *cell) stopsAmidHungLoad(v plan.Version) {
	n := c.line[0]
	c.hung = []plan.Version{v}
	n.crash(v)
	c.runFor(8 * time.Second)
	if n.orders.Load.Version != v {
		c.fail("the node does not load the version that crashed")
	}
	n.rules.Quit(n.clock())
	c.await("the node has stopped", 5*time.Second, func() bool { return !n.up })
}
