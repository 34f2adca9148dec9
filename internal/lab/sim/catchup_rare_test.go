package sim

import "kestrel/internal/hq/rollout"

// rareSchedules are those that random steps take too long to find.
var rareSchedules = []struct {
	plants   int
	schedule func(*company)
}{
	// HQ loses a rollback that only the first plant has missed, and that plant calls first.
	{3, func(c *company) {
		c.promote("v2", "p1")
		image := c.head
		c.rollBack("v2")
		c.calls(c.sites[1:]...)
		c.loseDisks(image)
		c.calls(c.sites[0])
	}},
	// A plant is built while the only other is cut off, and HQ then loses all record of it.
	{1, func(c *company) {
		image := c.head
		c.addPlant()
		c.calls(c.sites[1])
		c.promote("v2", "p2")
		c.calls(c.sites[1])
		c.loseDisks(image)
		c.calls(c.sites[0])
		c.rollBack("v2")
		c.calls(c.sites[0])
	}},
	// Empty disks lose nothing that the plants have, however long those take to call.
	{2, func(c *company) {
		c.promote("v2", "p1")
		c.round()
		lost := c.head.recorded()
		c.loseDisks(c.past[0])
		c.step()
		if c.round(); !c.head.continues(lost) || c.closed {
			c.fail("HQ has not caught up by itself")
		}
	}},
	// A copy that continues the log comes after HQ has opened, and has taken a fleet file that changed nothing.
	{1, func(c *company) {
		image := c.head
		c.applyFleet(1)
		later := c.head
		c.loseDisks(image)
		c.round()
		c.applyFleet(0)
		c.start(c.head)
		c.restore(later, false)
		c.check()
	}},
	// Only a node that was off has a promotion, and HQ has gone on to a higher epoch.
	{1, func(c *company) {
		p, image := c.sites[0], c.head
		c.promote("v2", "p1")
		c.round()
		p.nodes[1].off = true
		p.nodes[0] = &camera{id: p.nodes[0].id}
		p.restartAgent(2)
		c.loseDisks(image)
		c.round()
		for variant := range 4 {
			c.applyFleet(1 - variant%2)
		}
		c.rollBack("v2")
		c.round()
		p.nodes[1].off = false
		c.round()
	}},
	// Only a plant's copy has a rollback, and not its plan. It asks for the log before it reports.
	{3, func(c *company) {
		c.promote("v2", "p1")
		c.round()
		p, image := c.sites[0], c.head
		c.rollBack("v2")
		p.copy = c.head
		c.loseDisks(image)
		c.calls(c.sites[1:]...)
		p.poll()
	}},
	// Only a node that was off has a rollback. Its plant rejoins, its agent loses its disk, and HQ tries the version again.
	{1, func(c *company) {
		p, image := c.sites[0], c.head
		c.rollBack("v2")
		c.round()
		p.nodes[1].off = true
		p.nodes[0] = &camera{id: p.nodes[0].id}
		p.restartAgent(2)
		c.loseDisks(image)
		c.round()
		for variant := range 4 {
			c.applyFleet(1 - variant%2)
		}
		c.round()
		p.nodes[1].off = false
		c.round()
		c.rejoin(p)
		c.round()
		c.applyFleet(1)
		c.round()
		p.restartAgent(2)
		c.promote("v2", "p1")
		if c.round(); p.nodes[0].serving == "v2" {
			c.fail("%s serves a version whose rollback its mate has", p.nodes[0].id)
		}
	}},
	// A plant's epoch is far ahead of the one that HQ has opened at, and it has no copy.
	{3, func(c *company) {
		image := c.head
		c.do(rollout.Open{Run: 2, Foreign: 1e15})
		c.calls(c.sites[0])
		c.sites[0].copy = c.past[0]
		c.loseDisks(image)
		c.calls(c.sites[1:]...)
	}},
	// HQ's clock is set back, so two histories leap to the same epoch.
	{2, func(c *company) {
		old := c.head
		c.wall = c.now
		c.start(old)
		c.round()
		c.applyFleet(1)
		c.calls(c.sites[0])
		c.loseDisks(old)
		c.calls(c.sites[1])
		if own := c.sites[0].agent.Memory().Plan; own.Epoch != c.head.Epoch {
			c.fail("the histories are at the epochs %d and %d, and the schedule needs one", own.Epoch, c.head.Epoch)
		}
	}},
}
