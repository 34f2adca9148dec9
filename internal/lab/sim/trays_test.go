package sim

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

func init() { maps.Copy(changeovers, sharedNodes) }

// sharedNodes has the scenarios in which names compete for a node's slots, loader and turn.
var sharedNodes = map[string]func(c *cell){
	"a rollback amid repeating trays costs no part": func(c *cell) {
		c.open("abc", 2, 2, 2)
		c.promote("a")
		c.slow = []plan.Version{"a1"}
		c.repeatTrays("a", "b")
		c.rollBack("a2")
		c.awaitServing(plan.RollbackPromise, "a1", "b1")
	},
	"a line's only node falls back between two trays": func(c *cell) {
		c.open("abc", 2)
		c.promote("a")
		c.repeatTrays("a", "b")
		c.rollBack("a2")
		c.awaitServing(plan.RollbackPromise, "a1", "b1")
	},
	"amid trays too short for two loads, a line's only node marks and refuses": func(c *cell) {
		c.open("abc", 2)
		c.promote("a")
		c.runSteadily("a", "b")
		c.sendTrays(4*time.Second, "a", "b")
		c.rollBack("a2")
		c.runFor(time.Minute)
		if t := c.standing("a"); t.State != health.Refused || t.Cause != health.LineMinimum || !c.line[0].orders.Duties["a"].Reinspect {
			c.fail("the node reports %+v", t)
		}
	},
	"a product that first returns just after its rollback waits as in any changeover": func(c *cell) {
		c.open("abc", 2, 2, 2)
		c.promote("a")
		c.changeTo("b")
		c.runFor(10 * time.Second)
		c.rollBack("a2")
		c.runFor(c.between(0, cellLoad))
		c.changesInTime("a")
	},
	"a node that dies in a product's first load holds up a changeover for seconds": func(c *cell) {
		c.slow = []plan.Version{"a1"}
		c.open("abcd", 3, 3, 3)
		c.runSteadily("a")
		c.awaitServing(3*time.Minute, "a1")
		c.changeTo("a")
		c.startStation("b", cellPace)
		c.firstToLoad("b1").kill()
		c.awaitServing(5*time.Second+2*cellLoad, "b1")
		delete(c.stations, "b")
		c.missesNoPart(0)
	},
	"another name's last node waits 20 s for one that died in a first load": func(c *cell) {
		c.slow = []plan.Version{"a1"}
		c.open("abcd", 3, 3)
		c.runSteadily("a")
		c.awaitServing(3*time.Minute, "a1")
		c.startStation("b", cellPace)
		c.firstToLoad("b1").kill()
		loads := c.loads
		if c.runFor(19 * time.Second); c.loads != loads {
			c.fail("the last node of a running name has risked the load")
		}
		c.awaitServing(3*time.Second+cellLoad, "b1")
	},
	"an unannounced name that kills nodes spares the running one on a line of two": func(c *cell) {
		c.open("abc", 2, 2)
		c.runSteadily("a")
		c.fates["b1"] = kills
		c.startStation("b", cellPace)
		c.runFor(time.Minute)
		delete(c.stations, "b")
		c.missesNoPart(0)
	},
	"a long first load gives way to no name without parts": func(c *cell) {
		c.open("abcde", 3)
		c.runSteadily("a")
		c.hung = []plan.Version{"b1"}
		c.changeTo("b")
		c.runFor(30 * time.Second)
		c.prepare(c.line[0], "e")
		for range 600 {
			if c.runFor(100 * time.Millisecond); c.line[0].orders.Load.Version != "b1" {
				c.fail("the load for which parts wait was cut short")
				return
			}
		}
	},
	"a load that hangs does not keep a node from stopping": func(c *cell) {
		c.open("ab", 1, 1)
		c.runSteadily("a")
		c.line[1].kill()
		c.hung = []plan.Version{"b1"}
		c.changeTo("b")
		c.runFor(10 * time.Second)
		c.line[0].rules.Quit(c.line[0].clock())
		c.line[0].step()
		boots := c.line[0].boots
		if c.runFor(3 * time.Minute); !c.line[0].up || c.line[0].boots != boots {
			c.fail("the line's last node has stopped amid a load that may only be slow")
		}
		c.await("the node has stopped", 61*time.Second, func() bool { return !c.line[0].up })
	},
	"a restart amid repeating trays costs no part": func(c *cell) {
		c.open("ab", 4, 4)
		c.repeatTrays("a", "b")
		c.slow = []plan.Version{"b1"}
		c.line[1].kill()
		c.line[1].revive()
		c.line[0].rules.Quit(c.line[0].clock())
		c.await("the first node has stopped", 3*time.Minute, func() bool { return !c.line[0].up })
		c.runFor(time.Minute)
	},
	"an announcement takes no slot from repeating trays": func(c *cell) {
		c.open("abc", 2, 2)
		c.repeatTrays("a", "b")
		c.prepare(c.line[0], "c")
		c.runFor(2 * time.Minute)
		c.reportsNoSlot("c")
	},
	"a candidate loads amid repeating trays": func(c *cell) {
		c.open("abcd", 3, 3)
		c.promote("b")
		c.repeatTrays("a", "b")
		c.slow = []plan.Version{c.rollOut("a", time.Hour)}
		c.awaitServing(4*time.Minute, "a2")
	},
	"an announcement takes no slot from a slow line's only product": func(c *cell) {
		c.open("ab", 1)
		c.runSteadily("a")
		c.startStation("a", 20*time.Second)
		c.runFor(25 * time.Second)
		c.prepare(c.line[0], "b")
		c.missesNoPart(time.Minute)
	},
	"a second announcement leaves the first its slot": func(c *cell) {
		c.open("abc", 2, 2)
		c.runSteadily("a")
		c.prepare(c.line[0], "b")
		c.awaitServing(10*time.Second, "b1")
		c.prepare(c.line[0], "c")
		c.runFor(10 * time.Second)
		c.reportsNoSlot("c")
		c.changeTo("b")
		c.missesNoPart(time.Second)
	},
	"a correction takes the slot of a wrong announcement, also on a node that has missed it": func(c *cell) {
		c.open("abc", 2, 2)
		c.runSteadily("a")
		c.announce("b", c.line...)
		c.awaitServing(10*time.Second, "b1")
		c.announce("c", c.line[0])
		c.awaitServing(10*time.Second, "c1")
		c.missesNoPart(time.Minute)
		c.changeTo("c")
		c.missesNoPart(time.Second)
	},
	"a line that has stopped its trays is soon prepared": func(c *cell) {
		c.open("abc", 2, 2)
		c.runSteadily("a", "b")
		for range 3 {
			c.lap(25*time.Second, 0, "a", "b")
		}
		c.announce("c", c.line...)
		c.awaitServing(10*time.Second, "c1")
	},
	"an announcement takes no slot in the usual pause between trays": func(c *cell) {
		c.announceBetweenTrays(c.between(5*time.Second, 15*time.Second), c.between(5*time.Second, 15*time.Second))
	},
	"an announcement takes no slot in a short pause between long trays": func(c *cell) {
		c.announceBetweenTrays(15*time.Second, 5500*time.Millisecond)
	},
	"a changeover cuts short the first load of a later node": func(c *cell) {
		c.open("abcd", 3, 3, 3)
		c.runSteadily("a")
		c.line[0].kill()
		c.slow = []plan.Version{c.rollOut("a", time.Hour)}
		c.await("a2 is loading", time.Minute, func() bool { return c.line[1].orders.Load.Version == "a2" || c.line[2].orders.Load.Version == "a2" })
		c.line[0].revive()
		c.awaitServing(20*time.Second, "a1")
		c.startsInTime("b")
	},
	"after a boot a name that has worked loads before a new one": func(c *cell) {
		c.open("abcde", 4, 4)
		c.runSteadily("a")
		c.hung = []plan.Version{"b1"}
		c.changeTo("b")
		c.restartLine()
		c.runFor(20 * time.Second)
		c.startsInTime("a")
	},
	"a load that hangs holds up no other name's rollback": func(c *cell) {
		c.open("abcde", 3)
		c.promote("a", "a")
		c.hung = []plan.Version{"b1"}
		c.runSteadily("a", "b")
		c.rollBack("a2", "a3")
		c.awaitServing(2*time.Minute, "a1")
	},
	"a load that hangs holds up no mate's rollback": func(c *cell) {
		c.open("abcde", 2, 2)
		c.promote("a")
		c.hung = []plan.Version{"b1"}
		c.runSteadily("a", "b")
		c.stations["a"].mustBeJudged = true
		c.rollBack("a2")
		c.awaitServing(plan.RollbackPromise, "a1")
	},
	"a line's last node stays through a changeover": func(c *cell) {
		c.open("ab", 1, 1)
		c.runSteadily("a")
		c.line[1].kill()
		c.line[0].rules.Quit(c.line[0].clock())
		boots := c.line[0].boots
		c.runFor(c.between(0, 3*time.Minute))
		c.changesInTime("b")
		if !c.line[0].up || c.line[0].boots != boots {
			c.fail("the node has stopped while parts came")
		}
	},
}

// repeatTrays loads the names, and from then on sends a tray of each in turn. It fails the run if one misses a part, and
// returns at some moment of the third lap.
func (c *cell) repeatTrays(models ...fleet.ModelName) {
	c.runSteadily(models...)
	c.sendTrays(c.between(8*time.Second, 30*time.Second), models...)
}

func (c *cell) sendTrays(tray time.Duration, models ...fleet.ModelName) {
	var send func(int)
	send = func(i int) {
		model := models[i%len(models)]
		c.trace("a tray of %s begins", model)
		maps.DeleteFunc(c.stations, func(other fleet.ModelName, _ *station) bool { return slices.Contains(models, other) })
		c.startStation(model, cellPace)
		c.stations[model].mustBeJudged = true
		c.after(tray, func() { send(i + 1) })
	}
	send(0)
	lap := tray * time.Duration(len(models))
	c.runFor(c.between(2*lap, 3*lap))
}

// announce is an agent's call to those nodes.
func (c *cell) announce(model fleet.ModelName, nodes ...*node) {
	for _, n := range nodes {
		n.after(0, func() {
			n.rules.PrepareProduct(n.clock(), "", []fleet.ModelName{model})
			n.step()
		})
	}
}

// firstToLoad returns the node that tries the version for its line, just after it has begun.
func (c *cell) firstToLoad(v plan.Version) *node {
	loads := func(n *node) bool { return n.orders.Load.Version == v }
	c.await(string(v)+" is loading", time.Minute, func() bool { return slices.ContainsFunc(c.line, loads) })
	c.runFor(200 * time.Millisecond)
	return c.line[max(0, slices.IndexFunc(c.line, loads))]
}

// announceBetweenTrays announces a third name while a line of two pauses as usual.
func (c *cell) announceBetweenTrays(tray, pause time.Duration) {
	c.open("abc", 2, 2)
	c.runSteadily("a", "b")
	c.after(4*(tray+pause)+tray, func() { c.announce("c", c.line...) })
	for range 6 {
		if c.lap(tray, pause, "a", "b") < 2 {
			c.fail("trays of %s, %s apart, have missed parts", tray, pause)
		}
	}
}
