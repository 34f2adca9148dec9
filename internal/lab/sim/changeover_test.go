package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

var mixedSchedules = flag.Uint64("mixed-schedules", 24, "how many schedules TestMixedProduction runs")

var changeovers = map[string]func(c *cell){
	"one of three names is rolled out and back": func(c *cell) {
		c.open("abid", 6, 6)
		c.runSteadily("a", "b", "")
		c.awaitServing(time.Minute, c.rollOut("b", time.Hour))
		c.rollBack("b2")
		c.awaitServing(2*time.Second, "a1", "b1", "i1")
		c.missesNoPart(time.Second)
	},
	"a required node that makes another product must still be heard": func(c *cell) {
		c.open("abc", 2, 2)
		c.runSteadily("a")
		v := c.rollOut("a", time.Minute)
		c.awaitServing(time.Minute, v)
		c.runFor(30 * time.Second)
		c.hq.command(rollout.Pause{Version: v})
		c.runFor(2 * time.Minute)
		c.changeTo("b")
		c.await("no node uses a", time.Hour, func() bool {
			return !slices.ContainsFunc(c.line, func(n *node) bool { return n.rules.Standing("a").InUse() })
		})
		c.runFor(c.settings.HealthMaxAge)
		c.line[1].kill()
		c.runFor(2 * c.settings.HealthMaxAge)
		c.hq.command(rollout.Resume{Version: v})
		done := func() bool { return c.hq.state().Rollouts[v].Phase == api.Done }
		if c.runFor(time.Minute); done() {
			c.fail("%s has passed while a required node is off", v)
		}
		c.line[1].revive()
		c.await(string(v)+" is promoted", 2*time.Minute, done)
	},
	"names that all fit are loaded unasked": func(c *cell) {
		c.open("abc", 3, 3)
		c.changeTo("a", "b", "c")
		c.missesNoPart(time.Second)
	},
	"a line changes with no agent or HQ, and its standby follows": func(c *cell) {
		c.open("abcd", 2, 2)
		c.runSteadily("a")
		c.isolate()
		c.changesInTime("b")
		// From here on the second node gets no part.
		c.prepare(c.line[0], "c")
		c.runFor(10 * time.Second)
		c.changeTo("c")
		c.runFor(time.Second)
		c.line[0].kill()
		// Until 3 s after its last part, b keeps the other slot.
		c.missesNoPart(2 * time.Second)
		c.changesInTime("d")
	},
	"a standby that has missed a changeover catches up": func(c *cell) {
		c.open("abc", 2, 2)
		c.runSteadily("a")
		c.line[1].kill()
		c.runSteadily("b")
		c.line[1].revive()
		c.awaitServing(20*time.Second, "b1")
	},
	"a line loads what it was making after a power cut": func(c *cell) {
		c.open("abcd", 3, 3)
		c.runSteadily("c", "d")
		c.changeTo()
		c.isolate()
		c.restartLine()
		c.runFor(20 * time.Second)
		c.changeTo("c", "d")
		c.missesNoPart(time.Second)
		c.changesInTime("a")
	},
	"a parked name keeps to its release without HQ's word": func(c *cell) {
		c.open("abc", 2, 2, 2)
		c.runSteadily("a")
		c.runSteadily("b", "c")
		c.line[2].kill()
		c.promote("a")
		c.runSteadily("b", "c")
		c.line[2].revive()
		c.await("the third node has a2", time.Minute, func() bool { return c.line[2].disk.has(plan.Digest{'a', '2'}) })
		c.isolate()
		c.runSteadily("a")
		if v := c.line[2].orders.Duties["a"].Version; v != "a1" || c.standing("a").Serving != "a2" {
			c.fail("the node that missed the rollout serves %q, and the first %q", v, c.standing("a").Serving)
		}
	},
	"a node that was off follows its line in a freeze, after a changeover": func(c *cell) {
		c.open("abc", 2, 2, 2)
		c.runSteadily("a")
		c.line[2].kill()
		c.promote("a")
		c.runSteadily("b", "c")
		c.hq.command(rollout.Freeze{})
		c.line[2].revive()
		c.runFor(time.Minute)
		c.changeTo("a")
		c.awaitServing(2*time.Minute, "a2")
	},
	"a version that is withdrawn while parked is confirmed with no load": func(c *cell) {
		c.open("abc", 2, 2)
		c.promote("a")
		c.runSteadily("b", "c")
		loads := c.loads
		c.rollBack("a2")
		c.runFor(2 * time.Second)
		if c.loads != loads || slices.ContainsFunc(c.line, func(n *node) bool { return !slices.Contains(n.report().Withdrawn, "a2") }) {
			c.fail("a node has not confirmed the rollback, or has loaded something for it")
		}
		c.isolate()
		c.restartLine()
		c.runSteadily("a")
		c.awaitServing(0, "a1")
	},
	"a plant's own rollback reaches a parked name": func(c *cell) {
		c.open("abc", 2, 2)
		c.promote("a")
		c.runSteadily("b", "c")
		c.plant.cutUp, c.plant.cutDown = true, true
		c.decide(plan.Local{Kind: plan.OperatorRollback, Version: "a2"})
		c.runFor(time.Second)
		c.runSteadily("a")
		c.awaitServing(0, "a1")
	},
	"the last product's version goes at once when it is withdrawn": func(c *cell) {
		c.open("abc", 2)
		c.promote("a")
		c.runSteadily("b")
		c.rollBack("a2")
		c.await("a2 is unloaded", time.Second, func() bool { return !c.serves("a2") })
		c.missesNoPart(5 * time.Second)
	},
	"names in use are not unloaded for one more": func(c *cell) {
		c.open("abc", 2, 2)
		c.runSteadily("a", "b")
		c.startStation("c", cellPace)
		c.runFor(20 * time.Second)
		c.reportsNoSlot("c")
		delete(c.stations, "c")
		c.missesNoPart(0)
	},
	"an unannounced changeover needs no free slot": func(c *cell) {
		c.open("abcd", slices.Repeat([]int{2}, 1+c.IntN(3))...)
		c.runSteadily("a", "b")
		c.changesInTime("c")
		c.runSteadily("c", "d")
		// One camera changes, and the other goes on.
		delete(c.stations, "d")
		c.startsInTime("a")
		delete(c.stations, "a")
		c.startsInTime("d")
		delete(c.stations, "d")
		c.missesNoPart(0)
	},
	"a slow line changes in time with one slot": func(c *cell) {
		c.open("ab", 1, 1)
		for _, pace := range []time.Duration{400, 900, 1700, 2900, 5000} {
			pace *= time.Millisecond
			c.changeTo()
			c.startStation("a", pace)
			c.runFor(30*pace - cellPace)
			c.changeTo()
			c.startStation("b", pace)
			c.await("b is served", cellLoad+time.Second, func() bool { return c.standing("b").Serving == "b1" })
		}
	},
	"a slow or uneven product is not unloaded for one more": func(c *cell) {
		c.open("abc", 2)
		c.runSteadily("a", "b")
		c.startStation("b", 2*time.Second)
		c.runFor(10*time.Second + 2*cellPace)
		c.startStation("c", cellPace)
		loads := c.loads
		for range 5 {
			c.runFor(5 * time.Second)
			delete(c.stations, "a")
			c.runFor(2 * time.Second)
			c.startStation("a", cellPace)
		}
		if c.loads != loads {
			c.fail("the line has loaded %d models for nothing", c.loads-loads)
		}
	},
	"trays of one name too many leave the others their slots": func(c *cell) {
		c.open("abc", slices.Repeat([]int{2}, 1+c.IntN(2))...)
		c.runSteadily("a", "b")
		tray := c.between(500*time.Millisecond, 1200*time.Millisecond)
		for lap := range 30 {
			served := 0
			for _, model := range c.names {
				c.changeTo(model)
				if c.runFor(tray); c.stations[model].missed == 0 {
					served++
				}
			}
			if lap >= 10 && served < 2 {
				c.fail("with trays of %s, two slots serve %d names", tray, served)
			}
		}
	},
	"trays that are shorter than a load leave no slot idle": func(c *cell) {
		slots := 1 + c.IntN(3)
		c.open("abcde"[:slots+1+c.IntN(2)], slices.Repeat([]int{slots}, 1+c.IntN(3))...)
		c.settlesOnTrays(c.between(300*time.Millisecond, cellLoad), pick(c.world, []time.Duration{0, 0, time.Second, 20 * time.Second}), c.names...)
	},
	"trays in quick succession leave no slot idle": func(c *cell) {
		c.open("abc", 2)
		for tray := 400 * time.Millisecond; tray < 800*time.Millisecond; tray += 10 * time.Millisecond {
			c.runSteadily("c")
			c.runSteadily("a", "b")
			c.settlesOnTrays(tray, 0, c.names...)
		}
	},
	"a standby does not keep reloading": func(c *cell) {
		c.open("abc", 2, 2)
		c.runSteadily("a", "b")
		// Such a name is back after about as long as its pin lasts, so the wasted loads may come in any lap.
		tray, loading := c.between(1200*time.Millisecond, 1500*time.Millisecond), 0
		for range 50 {
			loads := c.loads
			c.lap(tray, 0, c.names...)
			loading += min(1, c.loads-loads)
		}
		if loading > 6 {
			c.fail("trays of %s have cost loads in %d laps", tray, loading)
		}
	},
	"short trays hold up no changeover": func(c *cell) {
		const tray = 1800 * time.Millisecond
		c.open("abcd", 2)
		refused := func() fleet.ModelName {
			c.settlesOnTrays(tray, 0, "a", "b", "c")
			return c.names[slices.IndexFunc(c.names, func(model fleet.ModelName) bool { return c.standing(model).Serving == "" })]
		}
		refused()
		c.changesInTime("d")
		// One of the trays' own names shows a changeover only by going on.
		next := refused()
		c.changeTo(next)
		c.awaitServing(2*tray+cellLoad+time.Second, plan.Version(next+"1"))
		next = refused()
		c.changeTo()
		c.startStation(next, 5*time.Second)
		c.awaitServing(5*time.Second+cellLoad+time.Second, plan.Version(next+"1"))
		next = refused()
		c.changeTo()
		c.runFor(10 * time.Second)
		c.prepare(c.line[0], next)
		c.awaitServing(cellLoad+time.Second, plan.Version(next+"1"))
	},
	"short runs leave no name refused or prepared": func(c *cell) {
		c.open("ab", 1, 1)
		for _, model := range []fleet.ModelName{"a", "b", "a", "b", "a"} {
			c.changesInTime(model)
			if tracks := c.line[0].report().Tracks; len(tracks) != 1 {
				c.fail("after the change to %s, the node reports %+v", model, tracks)
			}
			c.prepare(c.line[1], model)
			c.runFor(c.between(5*time.Second, 20*time.Second))
		}
	},
	"a stray part in a short stop costs one load": func(c *cell) {
		c.open("ab", 1)
		c.runSteadily("a")
		c.changeTo()
		c.offer(c.line[0], "b")
		c.runFor(time.Second)
		c.changesInTime("a")
	},
	"a parked name is fetched as soon as an agent has it": func(c *cell) {
		c.open("abc", 2)
		c.promote("a", "a", "a", "a", "a")
		c.runSteadily("b", "c")
		c.hq.command(rollout.Rollback{Version: "a6", To: "a1"})
		digest := plan.Digest{'a', '1'}
		c.await("an agent has a1", time.Minute, func() bool {
			return slices.ContainsFunc(c.plant.agents, func(a *agent) bool { return a.disk.has(digest) })
		})
		c.await("the node fetches a1", time.Second, func() bool { return c.line[0].orders.Fetch.Version == "a1" || c.line[0].disk.has(digest) })
	},
	"a thawed node without agents hears of a rollback from its mate": func(c *cell) {
		c.open("abc", 2, 2)
		c.promote("a")
		c.runSteadily("a")
		c.freeze(c.line[0], time.Minute)
		c.rollBack("a2")
		// The agents die so late that the line mate has yet to call by itself.
		c.runFor(59 * time.Second)
		c.isolate()
		c.runFor(1400 * time.Millisecond)
		c.awaitServing(0, "a1")
	},
	"a slow product is not unloaded for a prepared one": func(c *cell) {
		c.open("abc", 2)
		c.runSteadily("a", "b")
		c.startStation("b", 20*time.Second)
		c.runFor(25 * time.Second)
		c.prepare(c.line[0], "c")
		c.missesNoPart(time.Minute)
		if !c.line[0].rules.SlotMayComeFree() {
			c.fail("the node would refuse the preparation, although b may have had its last part")
		}
		delete(c.stations, "b")
		c.awaitServing(time.Minute, "a1", "c1")
	},
	"a stopped line gives its slots to the next product": func(c *cell) {
		c.open("abcd", 2, 2)
		c.runSteadily("a", "b")
		c.changeTo()
		c.prepare(c.line[0], "c")
		c.prepare(c.line[1], "d")
		c.awaitServing(20*time.Second, "c1", "d1")
	},
	"a preparation is spent once its product has run": func(c *cell) {
		c.open("abc", 1)
		c.prepare(c.line[0], "a")
		c.runFor(5 * time.Second)
		c.runSteadily("a")
		c.runSteadily("b")
		c.changeTo()
		c.runFor(20 * time.Second)
		c.changeTo("b")
		c.missesNoPart(time.Second)
	},
	"a spent preparation keeps no candidate waiting": func(c *cell) {
		c.open("abc", 2)
		c.prepare(c.line[0], "a")
		c.runFor(5 * time.Second)
		c.runSteadily("a")
		c.promote("b")
	},
	"two rollbacks with no free slot go by turns": func(c *cell) {
		c.open("abc", 2, 2, 2)
		c.promote("a", "b")
		c.runSteadily("a", "b")
		c.rollBack("a2", "b2")
		c.awaitServing(time.Minute, "a1", "b1")
		c.missesNoPart(time.Second)
	},
	"a hold with no free slot goes by turns": func(c *cell) {
		c.open("abc", 2, 2)
		c.promote("a")
		c.runSteadily("a", "b")
		c.plant.cutUp, c.plant.cutDown = true, true
		c.decide(plan.Local{Kind: plan.Held, Version: "a2", Rollout: c.standing("a").Since})
		c.awaitServing(time.Minute, "a1", "b1")
		c.missesNoPart(time.Second)
	},
	"a rollback's load comes before a prepared name": func(c *cell) {
		c.open("abc", 2)
		c.promote("a")
		c.prepare(c.line[0], "b")
		c.runSteadily("a")
		c.rollBack("a2")
		c.awaitServing(20*time.Second, "a1", "b1")
		c.missesNoPart(time.Second)
	},
	"a candidate waits for the slot of a preparation, which lapses": func(c *cell) {
		c.open("abc", 2, 2)
		c.runSteadily("a")
		c.prepare(c.line[0], "b")
		c.runFor(10 * time.Second)
		v := c.rollOut("a", time.Hour)
		c.runFor(9 * time.Minute)
		c.reportsNoSlot("a")
		c.awaitServing(2*time.Minute, v)
		c.missesNoPart(time.Second)
	},
	"a product that has stopped does not miss its candidate's slot": func(c *cell) {
		c.open("abc", 2, 2)
		c.runSteadily("a")
		v := c.rollOut("a", time.Hour)
		c.slow = append(c.slow, v)
		c.runFor(20 * time.Second)
		c.runSteadily("b")
		if t := c.standing("a"); t.State != health.Current {
			c.fail("the first node reports %+v", t)
		}
		c.changeTo("a")
		c.awaitServing(5*time.Minute, v)
	},
	"a candidate comes before a second opinion, and the node says so": func(c *cell) {
		c.open("abcd", 3, 3)
		c.promote("a")
		c.runSteadily("a", "b")
		if t := c.standing("a"); t.Second != "a1" || t.NoSlot {
			c.fail("with a free slot, the node reports %+v", t)
		}
		c.awaitServing(time.Minute, c.rollOut("b", time.Hour))
		if t := c.standing("a"); t.Second != "" || !t.NoSlot {
			c.fail("with no free slot, the node reports %+v", t)
		}
		c.missesNoPart(time.Second)
	},
	"a break costs no name its slot, and steady work no load": func(c *cell) {
		c.open("abcde", 4)
		c.promote("a", "b")
		c.runSteadily("a", "b", "c")
		loads := c.loads
		c.changeTo()
		c.runFor(15 * time.Minute)
		c.changeTo("a", "b")
		c.runFor(time.Second)
		c.startStation("c", cellPace)
		c.missesNoPart(20 * time.Second)
		if c.loads != loads {
			c.fail("the line has loaded %d models for nothing", c.loads-loads)
		}
	},
	"a changeover cuts a candidate's load short": func(c *cell) {
		c.open("abcd", 3)
		c.runSteadily("a")
		c.slow = []plan.Version{c.rollOut("a", time.Hour)}
		c.await("a2 is loading", time.Minute, func() bool { return c.line[0].orders.Load.Version == "a2" })
		c.changesInTime("b")
	},
	"a name that cannot load holds up no other's rollback": func(c *cell) {
		c.open("abcde", 4)
		c.promote("a")
		c.slow, c.fates["b1"] = []plan.Version{"a1"}, fails
		c.restartLine()
		c.runSteadily("a", "b")
		c.rollBack("a2")
		c.awaitServing(2*time.Minute, "a1")
	},
	"a name that cannot leave its version holds up no other's rollback": func(c *cell) {
		c.open("abcde", 4)
		c.promote("a", "b")
		c.fates["b1"] = fails
		c.restartLine()
		c.runSteadily("a", "b")
		c.rollBack("b2")
		c.runFor(10 * time.Second)
		c.rollBack("a2")
		c.awaitServing(2*time.Second, "a1", "b2")
		c.missesNoPart(time.Second)
	},
	"a prepared name that kills nodes spares the running product": func(c *cell) {
		c.open("abc", 2, 2)
		c.runSteadily("a")
		c.fates["b1"] = kills
		for range 30 {
			c.prepare(c.line[0], "b")
			c.prepare(c.line[1], "b")
			c.missesNoPart(10 * time.Second)
		}
		if boots := c.line[0].boots + c.line[1].boots; boots > 12 {
			c.fail("the nodes have booted %d times", boots)
		}
	},
	"a node stops only when a mate serves every name": func(c *cell) {
		c.open("abc", 2, 2)
		c.runSteadily("a", "b")
		c.slow = []plan.Version{"b1"}
		c.line[1].kill()
		c.line[1].revive()
		c.line[0].rules.Quit(c.line[0].clock())
		c.line[0].step()
		c.await("the first node has stopped", 3*time.Minute, func() bool { return !c.line[0].up })
		c.missesNoPart(time.Second)
	},
	"a name with one slot takes no turn for a second opinion": func(c *cell) {
		c.open("abc", 2, 2)
		c.promote("a")
		c.runSteadily("a", "b")
		if c.seen["turn"] > 0 || !c.serves("a2") {
			c.fail("a node has left a2")
		}
	},
	"a preparation that found no slot takes none in a break": func(c *cell) {
		c.open("abc", 2, 2)
		c.runSteadily("a", "b")
		c.prepare(c.line[0], "c")
		c.runFor(10 * time.Second)
		c.changeTo()
		c.runFor(10 * time.Second)
		c.changeTo("a", "b")
		c.missesNoPart(time.Second)
	},
	"an unannounced name that kills nodes spares the running one": func(c *cell) {
		c.open("abc", 2, 2, 2)
		c.runSteadily("a")
		c.fates["b1"] = kills
		c.startStation("b", cellPace)
		c.runFor(time.Minute)
		delete(c.stations, "b")
		c.missesNoPart(0)
	},
	"power cuts in its loads keep no name out of service": func(c *cell) {
		c.open("abc", slices.Repeat([]int{2}, 1+2*c.IntN(2))...)
		c.runSteadily("a", "b")
		c.cutLoadsShort("a1", 2)
		c.awaitServing(30*time.Second, "a1", "b1")
	},
	"a new name is tried again after power cuts in its loads": func(c *cell) {
		c.open("abc", 2)
		c.runSteadily("b")
		c.startStation("a", cellPace)
		c.cutLoadsShort("a1", 2)
		c.awaitServing(2*time.Minute, "a1", "b1")
	},
	"a node that waits to stop still changes product": func(c *cell) {
		c.open("abc", 2, 2)
		c.runSteadily("a")
		c.line[1].kill()
		c.line[0].rules.Quit(c.line[0].clock())
		c.changesInTime("b")
	},
	"a parked name starts where a rollback has sent it": func(c *cell) {
		c.open("abc", 2)
		c.promote("a", "a", "a", "a", "a")
		c.runSteadily("b", "c")
		c.hq.command(rollout.Rollback{Version: "a6", To: "a1"})
		c.runFor(30 * time.Second)
		c.runSteadily("a", "b")
		c.awaitServing(0, "a1")
	},
	"a small disk keeps the names that were used last": func(c *cell) {
		c.open("abcdef", 1, 1)
		for _, model := range []fleet.ModelName{"d", "f", "e", "c"} {
			c.runSteadily(model)
		}
		for _, n := range c.line {
			n.rules.DiskRoom(3)
			n.step()
		}
		c.runFor(5 * time.Second)
		if stored := len(c.line[0].disk.models); stored != 3 {
			c.fail("a disk for 3 models has %d", stored)
		}
		c.isolate()
		c.runSteadily("f")
		c.awaitServing(0, "f1")
	},
}

// lap sends a tray of each name in turn, and returns how many missed no part.
func (c *cell) lap(tray, pause time.Duration, models ...fleet.ModelName) (served int) {
	for _, model := range models {
		c.changeTo(model)
		if c.runFor(tray); c.stations[model].missed == 0 {
			served++
		}
		c.changeTo()
		c.runFor(pause)
	}
	return served
}

// settlesOnTrays runs laps. From the seventh, each slot must judge a whole tray in each, with no more loads.
func (c *cell) settlesOnTrays(tray, pause time.Duration, models ...fleet.ModelName) {
	for lap := range 16 {
		loads := c.loads
		served := c.lap(tray, pause, models...)
		if slots := c.line[0].Budget(); lap >= 6 && (served < slots || c.loads > loads) {
			c.fail("in lap %d of %d trays of %s, %s apart, %d nodes of %d slots serve %d names and begin %d loads", lap, len(models), tray, pause, len(c.line), slots, served, c.loads-loads)
		}
	}
}

// cutLoadsShort cuts the line's power so many times, each while the first node loads the version, and waits for it to return.
func (c *cell) cutLoadsShort(v plan.Version, times int) {
	for range times {
		c.await(string(v)+" is loading", time.Minute, func() bool {
			if c.serves(v) && c.line[0].up {
				c.restartLine()
			}
			return c.line[0].up && c.line[0].orders.Load.Version == v
		})
		c.restartLine()
	}
	c.runFor(3 * time.Second)
}

func (c *cell) standing(model fleet.ModelName) health.Track { return c.line[0].rules.Standing(model) }

func (c *cell) reportsNoSlot(model fleet.ModelName) {
	if t := c.standing(model); t.State != health.Refused || t.Cause != health.NoFreeSlot {
		c.fail("the first node reports %+v, and no refusal for want of a slot", t)
	}
}

func (c *cell) decide(l plan.Local) {
	a := pick(c.world, c.plant.agents)
	a.after(0, func() {
		c.trace("%s: decides %+v", a.name, l)
		a.rules.Decide(plan.Decision{Local: l, By: a.name})
		a.update()
	})
}

func TestChangeovers(t *testing.T) {
	for _, name := range slices.Sorted(maps.Keys(changeovers)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playSchedules(t, *lineSeeds, func(seed uint64, log func(string, ...any)) *world {
				c := newCell(seed, log)
				changeovers[name](c)
				return c.world
			})
		})
	}
}

// runMixed plays one schedule in which a line changes product amid rollouts, rollbacks and faults, and must then converge.
func runMixed(seed uint64, log func(string, ...any)) *world {
	c := newCell(seed, log)
	slots := 1 + c.IntN(5)
	c.open("abcdi", slices.Repeat([]int{slots}, 2+c.IntN(2))...)
	c.stormy, c.widens = seed%4 != 0, true
	for range 60 {
		if c.stormy && c.chance(0.3) {
			c.fault()
		} else {
			c.operate(slots)
		}
		c.runFor(c.between(0, pick(c.world, []time.Duration{50 * time.Millisecond, 3 * time.Second, 20 * time.Second})))
	}
	c.heal()
	c.runFor(3 * c.settings.HealthMaxAge)
	for _, r := range c.hq.state().Active() {
		c.hq.command(rollout.Rollback{Version: r.Version})
	}
	for _, model := range c.names {
		c.changeTo(model)
		c.await(fmt.Sprint("every node serves ", model, " unmarked, under its plant's newest plan"), plan.RollbackPromise, func() bool {
			return !slices.ContainsFunc(c.line, func(n *node) bool {
				d := n.orders.Duties[model]
				return d.Epoch < c.hq.state().Plan(n.plant.id).Epoch || !c.hq.hasNewest(n.plant, d.Epoch) || d.Reinspect
			})
		})
	}
	return c.world
}

func (c *cell) operate(slots int) {
	model := pick(c.world, c.names)
	if running := slices.Sorted(maps.Keys(c.stations)); len(running) > 0 && c.chance(0.7) {
		model = pick(c.world, running)
	}
	// A name's first version stays, so that it always has one to go back to.
	v := plan.Version(fmt.Sprint(model.String()[:1], 2+c.IntN(2)))
	_, published := c.hq.state().Models[v]
	switch choice := c.IntN(10); {
	case choice < 2:
		var next []fleet.ModelName
		for _, i := range c.Perm(len(c.names))[:c.IntN(min(slots, 3)+1)] {
			next = append(next, c.names[i])
		}
		c.seen["changeover"]++
		c.changeTo(next...)
	case choice < 3:
		c.prepare(pick(c.world, c.line), pick(c.world, c.names))
	case choice < 4 && published:
		c.decide(plan.Local{Kind: plan.OperatorRollback, Version: v})
	case !c.hq.up:
	case choice < 6:
		c.hq.command(pick(c.world, []rollout.Command{rollout.Rollback{Version: v}, rollout.Cancel{Version: v}, rollout.Advance{Version: v}}))
	case !slices.ContainsFunc(c.hq.state().Active(), func(r *rollout.Rollout) bool { return nameOf(r.Version) == model }):
		c.rollOut(model, time.Second)
	}
}

func (c *cell) fault() {
	p, n, a := c.plant, pick(c.world, c.line), pick(c.world, c.plant.agents)
	pick(c.world, []func(){
		func() { c.cut(p, c.outage()) },
		func() { c.split(p) },
		func() { c.freeze(n, c.outage()) },
		func() { c.restartNode(n, c.outage()) },
		func() { c.restartAgent(a) },
		func() { c.powerCut(p) },
		func() { c.damage(n) },
		n.crashModel,
		c.changeLeader,
	})()
}

func TestMixedProduction(t *testing.T) {
	seen := playSchedules(t, *mixedSchedules, runMixed)
	for _, what := range []string{"changeover", "turn", "pass_wave", "rollback"} {
		if seen != nil && seen[what] == 0 {
			t.Errorf("no schedule had a %q, so its rules went untested", what)
		}
	}
}
