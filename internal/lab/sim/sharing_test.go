package sim

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
)

func init() { maps.Copy(changeovers, sharingNames) }

var oldProduct, newProduct = []fleet.ModelName{"a", "b", "c"}, []fleet.ModelName{"d", "e", "f"}

var sharingNames = map[string]func(c *cell){
	"three cameras change product in the time of one load": func(c *cell) {
		c.open("abcdef", 3, 3, 3)
		c.runSteadily(newProduct...)
		c.runSteadily(oldProduct...)
		c.changeTo(newProduct...)
		// A standby hears of parts once a second, and so takes that much longer to see that the old ones have stopped.
		c.waitsAtMost(cellLoad + 2*time.Second)
		c.awaitServing(time.Second, "d1", "e1", "f1")
	},
	"a name that a dead line mate was loading is not left to it": func(c *cell) {
		c.open("abcdef", 3, 3, 3)
		c.runSteadily(newProduct...)
		c.runSteadily(oldProduct...)
		c.changeTo(newProduct...)
		c.runFor(cellLoad / 2)
		pick(c.world, c.line).kill()
		c.waitsAtMost(3*cellLoad + 2*time.Second)
	},
	"nodes with a free slot each prepare three names between them": func(c *cell) {
		c.open("abcdef", 4, 4, 4)
		c.runSteadily(oldProduct...)
		for _, n := range c.line {
			n.after(c.between(0, 5*time.Millisecond), func() {
				n.rules.PrepareProduct(n.clock(), "order", newProduct)
				n.step()
			})
		}
		c.await("each node knows where each name is loaded", time.Minute, func() bool {
			return !slices.ContainsFunc(c.line, func(n *node) bool {
				return slices.ContainsFunc(newProduct, func(model fleet.ModelName) bool {
					_, elsewhere := n.rules.SharedOut(model)
					return !elsewhere && n.orders.Duties[model].Version == ""
				})
			})
		})
		loads := c.loads
		if c.missesNoPart(20 * time.Second); c.loads != loads {
			c.fail("the line has made %d more loads", c.loads-loads)
		}
		c.changeTo()
		for _, i := range c.Perm(len(newProduct)) {
			c.startStation(newProduct[i], cellPace)
			c.runFor(c.between(0, 300*time.Millisecond))
		}
		c.missesNoPart(time.Minute)
		c.awaitServing(time.Second, "d1", "e1", "f1")
	},
}

// waitsAtMost runs the line for a while, and fails if a station has waited longer for its first verdict.
func (c *cell) waitsAtMost(limit time.Duration) {
	c.runFor(6 * cellLoad)
	for _, model := range c.names {
		if s := c.stations[model]; s != nil && s.waited > limit {
			c.fail("the change to %s took %s or more", model, s.waited)
		}
	}
}
