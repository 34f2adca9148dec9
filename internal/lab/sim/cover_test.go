package sim

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/node/swap"
	"kestrel/internal/plan"
)

// produce sends these nodes a part every second for so long.
func (s *shop) produce(d time.Duration, to ...*node) {
	s.idle = false
	for range d / time.Second {
		for _, n := range to {
			n.judgePart()
		}
		s.runFor(time.Second)
	}
}

func (s *shop) tellToStop(n *node) {
	n.rules.Quit(n.clock())
	n.step()
}

func (s *shop) running() []*node {
	return slices.DeleteFunc(slices.Clone(s.line), func(n *node) bool { return !n.up })
}

// fallBackToAKiller rolls v1 back to a version that kills nodes, which the line has either given up or never tried.
func (s *shop) fallBackToAKiller(slots ...int) {
	s.open(1, slots...)
	v := s.publish(kills)
	if s.chance(0.5) {
		s.release(v, "0.02")
		s.runFor(30 * time.Second)
		s.must(rollout.Rollback{Version: "v1"})
	} else {
		s.must(rollout.Rollback{Version: "v1", To: v})
	}
	s.runFor(10 * time.Minute)
	if left := s.on("v1"); len(left) != 1 || left[0].report().State != health.Refused {
		s.fail("%d nodes are on the withdrawn version", len(left))
	}
}

// coverScenarios show that a serving node risks its service only while a line mate stays, and leaves a withdrawn version when one does.
var coverScenarios = map[string]func(s *shop){
	"a line's last node tries no new version": func(s *shop) {
		s.open(1, 2, 2)
		s.start(s.publish(kills), "{on: [p2]}", "off")
		// The plan arrives and the model does not, or a load could begin while the line still has both nodes.
		s.runFor(150 * time.Millisecond)
		s.cutOff(s.line[0].plant, true)
		// It has saved the plan by now, so its line mate may move on under it.
		s.runFor(950 * time.Millisecond)
		s.line[1].kill()
		s.cutOff(s.line[0].plant, false)
		s.runFor(time.Minute)
		if r := s.line[0].report(); len(s.killed) > 0 || r.State != health.Refused {
			s.fail("%d nodes died, and the last is %s", len(s.killed), r.State)
		}
	},
	"two nodes that reach only a third do not both rely on it": func(s *shop) {
		s.open(2, 2, 2, 2)
		s.line[0].firewalled, s.line[1].firewalled = true, true
		s.start(s.publish(kills), "{on: [p2]}", "off")
		if s.runFor(4 * time.Minute); len(s.killed) != 1 {
			s.fail("%d nodes died", len(s.killed))
		}
	},
	"two-slot nodes try in turn what only a one-slot mate has loaded": func(s *shop) {
		s.open(1, 1, 2, 2)
		v, fits := s.hq.publish(), s.chance(0.5)
		s.fates[v] = func(n *node) fate {
			if n.OneSlot || fits {
				return loads
			}
			return kills
		}
		s.start(v, "{on: [p2]}", "off")
		for range 120 {
			if s.runFor(time.Second); !fits && !slices.ContainsFunc(s.line[1:], func(n *node) bool { return !n.up || n.orders.Load.Version != v }) {
				s.fail("both load %s at once", v)
			}
		}
		if fits {
			s.awaitServing(v, time.Second)
		}
	},
	"two-slot nodes that return together try in turn what their one-slot mates serve": func(s *shop) {
		s.open(1, 1, 1, 2, 2)
		v, away := s.hq.publish(), s.line[2:]
		s.fates[v] = func(n *node) fate {
			if n.OneSlot {
				return loads
			}
			return kills
		}
		for _, n := range away {
			n.kill()
		}
		s.start(v, "{on: [p2]}", "off")
		s.await("the one-slot nodes serve it", 2*time.Minute, func() bool { return len(s.on(v)) == 2 })
		s.loadTime = 20 * time.Second
		for _, n := range away {
			n.revive()
		}
		for range 90 {
			if s.runFor(time.Second); !slices.ContainsFunc(away, func(n *node) bool { return !n.up || n.orders.Load.Version != v }) {
				s.fail("both load %s at once", v)
			}
		}
	},
	"a node on an old disk waits for more than the first answer of a late network": func(s *shop) {
		s.open(1, 2, 2, 2)
		victim, behind, holder := s.line[0], s.line[1], s.line[2]
		old := victim.disk.memory
		behind.kill()
		v := s.publish(loads)
		s.start(v, "{on: [p2]}", "off")
		s.await("the others serve it", time.Minute, func() bool { return len(s.on(v)) == 2 })
		s.mayEmpty = true
		s.blackout(victim.plant, time.Minute)
		victim.disk.memory, victim.witness.holderAnswers = old, true
		s.switchOn(&victim.process, 0, victim.revive)
		s.switchOn(&behind.process, 12*time.Second, behind.revive)
		s.switchOn(&holder.process, 14*time.Second, holder.revive)
		s.awaitServing("v1", 45*time.Second)
	},
	"a line that is sent back to the only version that it has takes it": func(s *shop) {
		s.open(1, s.anySlots()...)
		v := s.ship()
		s.plants[1].cutUp, s.plants[1].cutDown = true, true
		s.release("v1", "0.02")
		s.must(rollout.Rollback{Version: v})
		s.plants[1].cutUp, s.plants[1].cutDown = false, false
		s.await("HQ calls it taken", 2*time.Minute, func() bool { return s.hq.state().Releases(fleet.TrackID{Line: s.line[0].ID.Line()}).Target().Taken() })
	},
	"agents fetch an old release once the newer ones have failed on new disks": func(s *shop) {
		s.open(1, s.anySlots()...)
		for _, v := range []plan.Version{s.ship(), s.ship()} {
			s.fates[v] = func(*node) fate { return fails }
		}
		for _, a := range s.plants[1].agents {
			clear(a.disk.models)
		}
		s.restart(true)
		s.awaitServing("v1", 3*time.Minute)
	},
	"a mate on an empty disk does not talk a node on an old one into starting": func(s *shop) {
		s.open(1, 2, 2)
		victim, mate := s.line[0], s.line[1]
		old := victim.disk.memory
		v := s.ship()
		s.mayEmpty = true
		s.blackout(victim.plant, time.Minute)
		victim.disk.memory, victim.witness.holderAnswers = old, true
		mate.disk.empty(s.world)
		for _, n := range s.line {
			s.switchOn(&n.process, 0, n.revive)
		}
		for _, a := range victim.plant.agents {
			s.switchOn(&a.process, 6*time.Second, a.revive)
		}
		s.awaitServing(v, 2*time.Minute)
	},
	"a fallback that kills nodes leaves the line its minimum":                  func(s *shop) { s.fallBackToAKiller(s.anySlots()...) },
	"a fallback that kills nodes is not loaded beside the last node's version": func(s *shop) { s.fallBackToAKiller(2, 2) },
	"a mate that goes away while it tries the fallback blocks no rollback": func(s *shop) {
		s.open(2, 2, 2, 2)
		s.loadTime = 10 * time.Second
		v0 := s.publish(loads)
		s.must(rollout.Rollback{Version: "v1", To: v0})
		s.runFor(5 * time.Second)
		loading := slices.IndexFunc(s.line, func(n *node) bool { return n.orders.Load.ID != 0 })
		if loading < 0 {
			s.fail("no node loads the fallback")
			return
		}
		first, limit := s.line[loading], 35*time.Second
		if s.chance(0.5) {
			first.kill()
		} else {
			s.tellToStop(first)
			limit = 13 * time.Second
		}
		s.await("another falls back", limit, func() bool { return len(s.on(v0)) >= 1 })
		s.await("the last falls back", 13*time.Second, func() bool { return len(s.on(v0)) >= 2 })
	},
	"a line's last node tries the fallback unless that may have killed its mate": func(s *shop) {
		s.open(1, 2, 2)
		s.loadTime = 10 * time.Second
		v0 := s.publish(loads)
		s.must(rollout.Rollback{Version: "v1", To: v0})
		s.runFor(5 * time.Second)
		loading := slices.IndexFunc(s.line, func(n *node) bool { return n.orders.Load.ID != 0 })
		if loading < 0 {
			s.fail("no node loads the fallback")
			return
		}
		if s.chance(0.5) {
			s.tellToStop(s.line[loading])
			s.await("the other falls back", 13*time.Second, func() bool { return len(s.on(v0)) == 1 })
			return
		}
		s.line[loading].kill()
		s.runFor(time.Minute)
		if last := s.line[1-loading]; last.serving() != "v1" || !last.orders.Duties[""].Reinspect {
			s.fail("the last node has the duty %+v", last.orders.Duties[""])
		}
		s.line[loading].revive()
		s.awaitServing(v0, time.Minute)
	},
	"nodes on old disks that hear only each other mark their verdicts": func(s *shop) {
		s.open(1, 2, 2, 2)
		old := []swap.Memory{s.line[0].disk.memory, s.line[1].disk.memory}
		s.ship()
		s.mayEmpty = true
		s.blackout(s.plants[1], time.Hour)
		for i, n := range s.line[:2] {
			n.disk.memory, n.disk.rewound = old[i], s.now
			s.switchOn(&n.process, time.Second, n.revive)
		}
		s.await("both have gone back", time.Minute, func() bool { return s.seen["went back"] == 2 })
	},
	"nodes that all ask at once take turns": func(s *shop) {
		s.open(1, 1, 1, 1, 1, 1, 1)
		s.must(rollout.Rollback{Version: s.ship()})
		s.awaitServing("v1", time.Minute)
	},
	"a rollback's version that loads before its plan is saved waits for the disk": func(s *shop) {
		s.open(1, 1, 1, 2)
		v0 := s.publish(loads)
		s.start(v0, "{on: [p2], shadow: true}, {on: [p2]}", "0.02")
		s.runFor(20 * time.Second)
		s.loadTime = 10 * time.Millisecond
		for _, n := range s.line {
			n.witness.slowDisk = true
		}
		s.must(rollout.Rollback{Version: "v1", To: v0})
		s.awaitServing(v0, time.Minute)
	},
	"a node starts no version on answers that come late": func(s *shop) {
		s.open(1, 2, 2)
		v, late := s.publish(loads), s.line[1]
		late.slowAnswers = window + time.Second
		s.start(v, "{on: [p2]}", "off")
		if s.runFor(time.Minute); late.serving() == v || !slices.Contains(late.orders.Loaded, v) {
			s.fail("it serves %s, with %v loaded", late.serving(), late.orders.Loaded)
		}
		late.slowAnswers = 0
		s.awaitServing(v, time.Minute)
	},
	"a dead mate holds up no rollback": func(s *shop) {
		s.open(1, 2, 2)
		s.line[0].kill()
		v0 := s.publish(loads)
		s.must(rollout.Rollback{Version: "v1", To: v0})
		s.await("the other falls back", 15*time.Second, func() bool { return len(s.on(v0)) == 1 })
	},
	"a fallback's first load holds up no rollback past its time": func(s *shop) {
		s.open(1, 2, 2)
		s.loadTime = time.Hour
		v0 := s.publish(loads)
		s.must(rollout.Rollback{Version: "v1", To: v0})
		s.runFor(10 * time.Second)
		s.loadTime = 3 * time.Second
		s.await("the withdrawn version is out of service", 290*time.Second, func() bool { return len(s.on("v1")) == 0 })
	},
	"a held line that restarts without its agents does not take its version up again": func(s *shop) {
		s.open(1, s.anySlots()...)
		s.must(rollout.Rollback{Version: "v1", WithoutFallback: true})
		s.runFor(10 * time.Second)
		for _, a := range s.plants[1].agents {
			a.up = false
		}
		s.restart(false)
		if s.runFor(time.Minute); len(s.on("v1")) > 0 {
			s.fail("%d nodes serve the withdrawn version", len(s.on("v1")))
		}
	},
	"nodes step aside from a withdrawn version, within the cap": func(s *shop) {
		s.open(1, 2, 2, 2)
		v := s.ship()
		s.startHeld(s.publish(loads))
		s.runFor(30 * time.Second)
		s.slow = s.line[:2]
		s.must(rollout.Rollback{Version: v})
		s.runFor(10 * time.Second)
		if len(s.on(v)) != 1 || s.on(v)[0].report().State != health.Pending {
			s.fail("%d nodes serve the withdrawn version", len(s.on(v)))
		}
		s.awaitServing("v1", 2*time.Minute)
	},
	"a line that was held for long keeps its cap when it gets a version": func(s *shop) {
		s.open(1, 1, 1, 1, 1)
		s.must(rollout.Rollback{Version: "v1", WithoutFallback: true})
		s.runFor(10 * time.Minute)
		v0 := s.publish(loads)
		s.must(rollout.Rollback{Version: "v1", To: v0})
		s.awaitServing(v0, time.Minute)
	},
	"an idle line keeps a node on the old version": func(s *shop) {
		s.open(1, 1, 1, 1)
		s.idle = true
		v := s.publish(pick(s.world, []fate{loads, crashes}))
		s.start(v, "{on: [p2]}", "off")
		s.runFor(2 * time.Minute)
		if old := s.on("v1"); len(old) != 1 || old[0].report().Cause != health.WaitingForPart {
			s.fail("%d nodes are on the old version", len(old))
		}
		s.produce(20*time.Second, s.line...)
		if s.fate(s.line[0], v) == loads {
			s.awaitServing(v, time.Second)
		}
	},
	"a station that asks only the last node neither holds nor empties its line": func(s *shop) {
		s.open(1, 1, 1)
		s.idle = true
		v := s.publish(pick(s.world, []fate{loads, crashes}))
		s.start(v, "{on: [p2]}", "off")
		s.runFor(time.Minute)
		s.produce(20*time.Second, s.on("v1")...)
		if s.fate(s.line[0], v) == loads {
			s.awaitServing(v, time.Second)
		} else {
			s.awaitServing("v1", time.Second)
		}
	},
	"a standby that cannot load a version does not hold its mate": func(s *shop) {
		s.idle = true
		s.open(1, 1, 1)
		busy, v := s.line[0], s.hq.publish()
		s.produce(time.Second, busy)
		s.idle = true
		s.fates[v] = func(n *node) fate {
			if n == busy {
				return loads
			}
			return fails
		}
		s.start(v, "{on: [p2]}", "off")
		s.runFor(30 * time.Second)
		s.produce(20*time.Second, busy)
		if busy.serving() != v {
			s.fail("the busy node serves %q", busy.serving())
		}
	},
	"a line waits, and serves, while its first node and an agent are dead": func(s *shop) {
		s.open(2, 2, 2, 2)
		s.line[0].kill()
		s.plants[1].agents[0].up = false
		v := s.publish(loads)
		s.start(v, "{on: [p2]}", "off")
		s.runFor(10 * time.Minute)
		if r := s.line[1].report(); len(s.on("v1")) != 2 || r.Cause != health.WaitingForLineMate {
			s.fail("%d nodes serve v1, and the first of them is %s as %s", len(s.on("v1")), r.State, r.Cause)
		}
		s.plants[1].agents[0].revive()
		s.await("the two take it", 2*time.Minute, func() bool { return len(s.on(v)) == 2 })
	},
	"a mate that stands still in its load counts as out": func(s *shop) {
		s.loadTime = 6 * time.Second
		s.open(1, 1, 1, 1, 1)
		s.must(rollout.Rollback{Version: s.ship()})
		s.runFor(2 * time.Second)
		for _, n := range s.on("") {
			s.freeze(n, 900*time.Millisecond)
		}
		s.awaitServing("v1", time.Minute)
		if s.mostOut > 1 {
			s.fail("%d nodes were out at once", s.mostOut)
		}
	},
	"the last node that is told to stop stays while parts arrive": func(s *shop) {
		s.open(1, s.anySlots()...)
		for _, n := range s.line {
			s.tellToStop(n)
		}
		s.produce(10*time.Minute, s.line...)
		if len(s.running()) != 1 {
			s.fail("%d nodes still run", len(s.running()))
		}
		s.mayEmpty = true
		s.await("it ends with its line", 62*time.Second, func() bool { return len(s.running()) == 0 })
	},
	"no swap relies on a node that is told to stop and has given up asking": func(s *shop) {
		s.open(1, 1, 1)
		// A line mate that reads no frames cannot cover for it, so it drops its mark.
		s.idle, s.slow = true, s.line
		for range 10 {
			s.line[0].rules.Track("").Unjudged(s.line[0].clock(), "")
		}
		s.tellToStop(s.line[1])
		s.start(s.publish(loads), "{on: [p2]}", "off")
		if s.runFor(30 * time.Second); len(s.on("v1")) != 2 {
			s.fail("%d nodes serve v1", len(s.on("v1")))
		}
	},
	"no swap relies on a node that is told to stop": func(s *shop) {
		s.open(1, 1, 1, 1)
		// The dead node keeps it waiting, and the line is idle, so it ends by its deadline.
		s.line[0].kill()
		s.slow = s.line
		s.tellToStop(s.line[2])
		s.start(s.publish(loads), "{on: [p2]}", "off")
		s.runFor(3 * time.Minute)
		if s.line[2].up || s.line[1].serving() != "v1" {
			s.fail("the node that is left serves %q", s.line[1].serving())
		}
	},
}

// startHeld puts a version in shadow on all of the subject's two-slot nodes, which then have no fallback loaded.
func (s *shop) startHeld(v plan.Version) {
	s.start(v, "{on: [p2]}", "0.02")
	held := plan.Hold{Version: v, Since: s.hq.state().Rollouts[v].Since, Scope: "p2"}
	s.must(rollout.Heard{Plant: "p2", Local: held.Local(plan.GroundSurge)})
}
