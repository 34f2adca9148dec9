package sim

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

var lineSeeds = flag.Uint64("line-seeds", 2, "how many seeds each scenario of TestLines gets")

const (
	// canary loads every version, so that a rollout can pass on its word alone. subject is the line under test.
	canary  fleet.Scope = "p1/l1"
	subject fleet.Scope = "p2/l1"
)

// fate is what a load does on some node.
type fate int

const (
	loads fate = iota
	fails
	kills
	// crashes loads, and dies on its first part.
	crashes
)

// shop is a world with default settings, no faults but those of a scenario, and an eye on one line.
type shop struct {
	*world
	line  []*node
	fates map[plan.Version]func(*node) fate
	// loadTime holds on the subject, and so does reboot, the time for which a killed node stays down.
	loadTime, reboot time.Duration
	killed           map[*node]bool
	// servingSince and switches are for each node, and mostOut is the most that were out of service at once.
	servingSince map[*node]time.Duration
	switches     map[*node]int
	mostOut      int
	// mayEmpty is set while the scenario itself keeps the line from serving.
	mayEmpty bool
	// idle keeps parts from the subject, and slow has the nodes whose loads take a minute.
	idle bool
	slow []*node
}

func newShop(seed uint64, log func(string, ...any)) *shop {
	s := &shop{
		world: &world{Rand: rand.New(rand.NewPCG(seed, 1)), log: log, seen: map[string]int{}}, loadTime: 3 * time.Second, reboot: 2 * time.Second,
		fates: map[plan.Version]func(*node) fate{}, killed: map[*node]bool{}, servingSince: map[*node]time.Duration{}, switches: map[*node]int{},
	}
	s.shop = s
	return s
}

// open starts a fleet on v1 whose subject line has nodes with so many slots.
func (s *shop) open(minServing int, slots ...int) {
	var nodes []string
	for i, n := range slots {
		nodes = append(nodes, fmt.Sprintf("{id: n%d, slots: %d}", i+1, n))
	}
	s.mayEmpty = true
	s.foundOn(fmt.Sprintf("settings: {min_serving_per_line: %d}\nplants: [{id: p1, lines: [{id: l1, nodes: 2}]}, {id: p2, lines: [{id: l1, nodes: [%s]}]}]",
		minServing, strings.Join(nodes, ", ")))
	s.line = s.plants[1].nodes
	s.awaitServing("v1", 2*time.Minute)
	s.mayEmpty, s.mostOut = false, 0
	s.runFor(10 * time.Second)
}

// anySlots returns a line of two to four nodes of any kind.
func (s *shop) anySlots() []int {
	slots := make([]int, 2+s.IntN(3))
	for i := range slots {
		slots[i] = 1 + s.IntN(2)
	}
	return slots
}

func (s *shop) load(n *node, v plan.Version) (time.Duration, fate) {
	if !subject.Covers(string(n.ID)) {
		return time.Second, loads
	}
	if slices.Contains(s.slow, n) {
		return time.Minute, s.fate(n, v)
	}
	return s.loadTime, s.fate(n, v)
}

func (s *shop) fate(n *node, v plan.Version) fate {
	if fateOn := s.fates[v]; fateOn != nil && subject.Covers(string(n.ID)) {
		return fateOn(n)
	}
	return loads
}

func (s *shop) died(n *node) {
	s.killed[n] = true
	s.watch(n, n.orders.Duties[""].Version)
	s.after(s.reboot, n.revive)
}

// watch runs after each step of a node, and holds the line to its minimum.
func (s *shop) watch(n *node, was plan.Version) {
	if !subject.Covers(string(n.ID)) || n.serving() == was {
		return
	}
	s.switches[n]++
	if was == "" {
		s.servingSince[n] = s.now
	}
	serving, settled := 0, 0
	for _, mate := range s.line {
		if mate.serving() != "" {
			serving++
		}
		// A station that was turned away by one node has asked the next within this time.
		if mate.serving() != "" && s.now-s.servingSince[mate] >= 200*time.Millisecond {
			settled++
		}
	}
	s.mostOut = max(s.mostOut, len(s.line)-serving)
	switch {
	case s.mayEmpty || n.serving() != "":
	case serving < s.settings.MinServing:
		s.fail("the line has %d nodes serving once %s is out", serving, n.ID)
	case n.up && settled < s.settings.MinServing:
		s.fail("%s leaves in the moment that its mate returns", n.ID)
	}
}

func (w *world) await(what string, limit time.Duration, done func() bool) {
	for end := w.now + limit; w.breach == "" && !done(); w.runFor(time.Second) {
		if w.now > end {
			w.fail("not within %s: %s", limit, what)
		}
	}
}

func (s *shop) on(v plan.Version) []*node {
	return slices.DeleteFunc(slices.Clone(s.line), func(n *node) bool { return n.serving() != v })
}

func (s *shop) awaitServing(v plan.Version, limit time.Duration) {
	s.await(fmt.Sprintf("the line serves %s", v), limit, func() bool { return len(s.on(v)) == len(s.line) })
}

// publish publishes a version with the same fate on every node of the subject.
func (s *shop) publish(f fate) plan.Version {
	v := s.hq.publish()
	s.fates[v] = func(*node) fate { return f }
	return v
}

func (s *shop) must(c rollout.Command) {
	if !s.hq.command(c) {
		s.fail("HQ did not take %+v", c)
	}
}

// start starts a rollout that never passes by itself.
func (s *shop) start(v plan.Version, wave, comparison string) {
	text := fmt.Sprintf("version: %s\nwaves: [%s]\ngate: {min_soak: 24h, min_recall: 0.9, max_recall_drop: %s}\n", v, wave, comparison)
	spec, err := rollout.ParseSpec("rollout.yaml", []byte(text))
	if err != nil {
		panic(err)
	}
	s.must(rollout.Start{Spec: spec})
}

func (s *shop) awaitPhase(v plan.Version, phase api.Phase) {
	s.await(fmt.Sprintf("the rollout of %s is %s", v, phase), 15*time.Minute, func() bool { return s.hq.state().Rollouts[v].Phase == phase })
}

// release makes a version good everywhere, on the canary's word.
func (s *shop) release(v plan.Version, comparison string) {
	s.start(v, `{on: ["*"]}`, comparison)
	s.must(rollout.Excuse{Version: v, Scope: subject})
	s.must(rollout.Advance{Version: v})
	s.awaitPhase(v, api.Done)
}

// ship releases a new version that works, and waits for the subject.
func (s *shop) ship() plan.Version {
	v := s.publish(loads)
	s.release(v, "0.02")
	s.awaitServing(v, 15*time.Minute)
	s.runFor(20 * time.Second)
	return v
}

func (s *shop) restart(emptyDisks bool) {
	s.mayEmpty = true
	for _, n := range s.line {
		n.kill()
		if emptyDisks {
			n.disk.empty(s.world)
		}
		n.revive()
	}
}

func (s *shop) wantSecond(v plan.Version) {
	s.runFor(20 * time.Second)
	for _, n := range s.line {
		if d := n.orders.Duties[""]; d.Second != v || v != "" && d.ReinspectCap != 0.01 {
			s.fail("%s asks %q for a second opinion with a cap of %v, want %q", n.ID, d.Second, d.ReinspectCap, v)
		}
	}
}

func (n *node) report() health.Node { return n.rules.Poll(n.clock(), 0).Poll.Report }

var scenarios = map[string]func(s *shop){
	"a killing load costs one node": func(s *shop) {
		s.open(1, s.anySlots()...)
		v := s.publish(kills)
		s.start(v, "{on: [p2]}", "off")
		s.awaitPhase(v, api.Cancelled)
		if len(s.killed) != 1 || s.hq.state().IsWithdrawn(v) {
			s.fail("%s killed %d nodes, and withdrawn is %v", v, len(s.killed), s.hq.state().IsWithdrawn(v))
		}
		s.awaitServing("v1", time.Minute)
	},
	"nodes that stay dead are not followed by the rest": func(s *shop) {
		// A load that kills at once is over before the line mates have their download, and ask.
		s.reboot, s.loadTime = time.Hour, pick(s.world, []time.Duration{time.Millisecond, 3 * time.Second})
		s.open(1, s.anySlots()...)
		s.start(s.publish(kills), "{on: [p2]}", "off")
		s.runFor(4 * time.Minute)
		if want := min(2, len(s.line)-1); len(s.killed) != want {
			s.fail("%d of %d nodes died, want %d", len(s.killed), len(s.line), want)
		}
	},
	"mates that cannot reach each other do not fail together": func(s *shop) {
		if s.chance(0.5) {
			s.open(2, 2, 2, 2, 2)
			s.line[0].side, s.line[1].side, s.plants[1].agents[0].side = 1, 1, 1
		} else {
			s.open(1, 2, 2)
			s.line[0].firewalled, s.line[1].firewalled = true, true
		}
		s.runFor(s.between(0, 20*time.Second))
		s.start(s.publish(kills), "{on: [p2]}", "off")
		s.runFor(4 * time.Minute)
		if len(s.killed) > 1 {
			s.fail("%d nodes died", len(s.killed))
		}
	},
	"a mate out of reach is followed on the agents' word": func(s *shop) {
		s.open(1, 2, 2)
		s.line[0].firewalled, s.line[1].firewalled = true, s.chance(0.5)
		s.ship()
	},
	"a mate that is off does not hold its line": func(s *shop) {
		// A plant's only running node takes no new plan, so this line needs a third, which it cannot spare.
		s.open(2, 2, 2, 2)
		s.line[0].kill()
		v := s.publish(loads)
		s.start(v, "{on: [p2]}", "off")
		s.await("the others serve it", time.Minute, func() bool { return len(s.on(v)) == 2 })
	},
	"one broken node does not hold its line": func(s *shop) {
		s.open(1, s.anySlots()...)
		v := s.hq.publish()
		var first *node
		s.fates[v] = func(n *node) fate {
			if first = cmp.Or(first, n); n == first {
				return fails
			}
			return loads
		}
		s.start(v, "{on: [p2]}", "off")
		s.await("all others serve it", 2*time.Minute, func() bool { return len(s.on(v)) == len(s.line)-1 })
		if phase := s.hq.state().Rollouts[v].Phase; phase != api.Running {
			s.fail("the rollout is %s", phase)
		}
	},
	"a line keeps its version through releases that it cannot load": func(s *shop) {
		s.open(1, s.anySlots()...)
		runs := s.ship()
		for range 4 + s.IntN(7) {
			s.release(s.publish(pick(s.world, []fate{fails, kills})), "0.02")
			s.runFor(30 * time.Second)
		}
		if taken := s.hq.state().Fallbacks(fleet.TrackID{Line: fleet.LineID(subject)}); len(taken) != 2 || taken[0].Version != runs {
			s.fail("the line has taken %v, want its own and v1", taken)
		}
		s.restart(false)
		s.awaitServing(runs, time.Minute)
		s.mayEmpty = false
		bad, fallback := runs, plan.Version("v1")
		if s.chance(0.5) {
			bad, fallback = s.ship(), runs
		}
		s.must(rollout.Rollback{Version: bad})
		s.awaitServing(fallback, 20*time.Second)
	},
	"new disks try the good versions in order": func(s *shop) {
		s.open(1, s.anySlots()...)
		for range 4 {
			s.release(s.publish(pick(s.world, []fate{fails, kills})), "0.02")
			s.runFor(30 * time.Second)
		}
		for _, a := range s.plants[1].agents {
			clear(a.disk.models)
		}
		s.restart(true)
		s.awaitServing("v1", 3*time.Minute)
	},
	"a line that is cut off keeps its version": func(s *shop) {
		s.open(1, s.anySlots()...)
		s.cutOff(s.plants[1], true)
		s.runFor(time.Minute)
		for range 4 + s.IntN(7) {
			s.release(s.publish(fails), "0.02")
		}
		s.cutOff(s.plants[1], false)
		s.runFor(time.Minute)
		s.restart(false)
		s.awaitServing("v1", time.Minute)
	},
	"nodes that cannot fall back stop, down to the minimum": func(s *shop) {
		s.open(1+s.IntN(2), 2, 2, 2, 1+s.IntN(2))
		v0, sound := s.hq.publish(), s.IntN(2)
		s.fates[v0] = func(n *node) fate {
			if sound == 1 && n == s.line[3] {
				return loads
			}
			return fails
		}
		s.must(rollout.Rollback{Version: "v1", To: v0})
		s.runFor(time.Minute)
		left := s.on("v1")
		if len(s.on(v0)) != sound || len(left) != s.settings.MinServing-sound {
			s.fail("%d nodes serve the fallback and %d the withdrawn version", len(s.on(v0)), len(left))
		}
		for _, n := range left {
			if n.report().State != health.Refused || n.rules.LineMate().Leaving {
				s.fail("%s is %s, and says %+v", n.ID, n.report().State, n.rules.LineMate())
			}
		}
	},
	"a node that stops does not strand a mate that can fall back": func(s *shop) {
		s.loadTime = time.Millisecond
		s.open(1, 2, 1)
		v0 := s.hq.publish()
		s.fates[v0] = func(n *node) fate {
			if n.OneSlot {
				return loads
			}
			return fails
		}
		s.must(rollout.Rollback{Version: "v1", To: v0})
		s.await("the mate carries the line", time.Minute, func() bool { return len(s.on(v0)) == 1 && len(s.on("v1")) == 0 })
	},
	"a slow line rolls back in five minutes, and widens its cap for nothing else": func(s *shop) {
		s.loadTime = pick(s.world, []time.Duration{5 * time.Second, 45 * time.Second, 45 * time.Second, 70 * time.Second})
		s.open(1+s.IntN(2), 1, 1, 1, 1, 1, 1, 1, 1)
		v := s.ship()
		if s.mostOut != 1 {
			s.fail("%d nodes were out at once in a rollout", s.mostOut)
		}
		s.widens = true
		s.must(rollout.Rollback{Version: v})
		began := s.now
		s.awaitServing("v1", 5*time.Minute)
		s.trace("loads of %s: rolled back in %s, with at most %d nodes out", s.loadTime, s.now-began, s.mostOut)
		if needed := int(8*s.loadTime/(4*time.Minute)) + 1; s.mostOut > needed+int(s.loadTime/time.Minute) {
			s.fail("%d nodes with loads of %s were out at once", s.mostOut, s.loadTime)
		}
	},
	"a line that was off at the end of a way back returns without HQ": func(s *shop) {
		s.open(1, s.anySlots()...)
		v := s.ship()
		s.start("v1", "{on: [p2]}", "off")
		s.awaitServing("v1", time.Minute)
		s.mayEmpty = true
		for _, n := range s.line {
			n.kill()
		}
		s.must(rollout.Cancel{Version: "v1"})
		s.runFor(10 * time.Second)
		s.plants[1].cutUp, s.plants[1].cutDown = true, true
		for _, n := range s.line {
			n.revive()
		}
		s.awaitServing(v, time.Minute)
	},
	"a rollout of the previous version sends a line back": func(s *shop) {
		s.open(1, s.anySlots()...)
		s.ship()
		clear(s.switches)
		s.start("v1", "{on: [p2]}", "off")
		s.awaitServing("v1", time.Minute)
		s.must(rollout.Advance{Version: "v1"})
		s.awaitPhase("v1", api.Done)
		s.runFor(time.Minute)
		for n, count := range s.switches {
			if count > 2 || n.serving() != "v1" {
				s.fail("a node switched %d times", count)
			}
		}
	},
	"a comparison is with the baseline, unless a person has chosen the version": func(s *shop) {
		s.open(1, 2, 2)
		v2 := s.ship()
		s.restart(false)
		s.wantSecond("v1")
		s.must(rollout.Rollback{Version: s.ship()})
		s.wantSecond("v1")
		v4 := s.ship()
		s.wantSecond(v2)
		s.must(rollout.Rollback{Version: v4, To: "v1"})
		s.wantSecond("")
		s.release(s.publish(loads), "off")
		s.wantSecond("")
	},
	"a mate's maintenance marks no part": func(s *shop) {
		s.open(1, 1, 1)
		v := s.publish(loads)
		s.start(v, `{on: ["*"]}`, "off")
		s.awaitServing(v, time.Minute)
		s.line[1].kill()
		file := *s.hq.state().Fleet
		file.Plants = slices.Clone(file.Plants)
		file.Plants[1].Lines = []fleet.Line{{ID: fleet.LineID(subject), Nodes: []fleet.Node{s.line[0].Node, {ID: s.line[1].ID, OneSlot: true, Maintenance: true}}}}
		s.must(rollout.ApplyFleet{File: &file})
		s.runFor(time.Minute)
		if d := s.line[0].orders.Duties[""]; d.Version != v || d.Reinspect {
			s.fail("the mate has the duty %+v", d)
		}
	},
	"a node that has heard of a rollback needs no agent to finish it": func(s *shop) {
		s.open(1, 1, 1)
		v := s.ship()
		s.loadTime = 30 * time.Second
		s.must(rollout.Rollback{Version: v})
		s.runFor(time.Second)
		for _, a := range s.plants[1].agents {
			a.up = false
		}
		s.await("the line serves v1", 2*time.Minute, func() bool {
			if slices.ContainsFunc(s.on(v), func(n *node) bool { return !n.orders.Duties[""].Reinspect }) {
				s.fail("a verdict of %s is not marked", v)
			}
			return len(s.on("v1")) == len(s.line)
		})
	},
	"a stand-in gives way to the baseline once that has rested": func(s *shop) {
		s.open(1, 2, 2)
		baseline, v, n := s.ship(), s.publish(loads), s.line[0]
		n.crash(baseline)
		s.await("it serves again", time.Minute, func() bool { return n.serving() == baseline })
		n.crash(baseline)
		s.start(v, "{on: [p2]}", "0.02")
		s.await("the baseline gives opinions again", 2*time.Minute, func() bool {
			d := n.orders.Duties[""]
			return d.Version == v && d.Second == baseline
		})
	},
	"a rollback takes twins with it": func(s *shop) {
		s.open(1, s.anySlots()...)
		s.must(rollout.Republish{From: s.ship(), Version: "twin"})
		s.must(rollout.Rollback{Version: "twin"})
		s.awaitServing("v1", time.Minute)
	},
	"a rollback takes a twin that serves with it": func(s *shop) {
		s.open(1, s.anySlots()...)
		v := s.publish(loads)
		s.start(v, `{on: [p1]}`, "0.02")
		s.must(rollout.Advance{Version: v})
		s.awaitPhase(v, api.Done)
		s.must(rollout.Republish{From: v, Version: "twin"})
		s.start("twin", `{on: [p2]}`, "off")
		s.awaitServing("twin", 15*time.Minute)
		s.must(rollout.Rollback{Version: v})
		if phase := s.hq.state().Rollouts["twin"].Phase; phase != api.RolledBack {
			s.fail("the twin's files are withdrawn, and HQ shows its rollout as %s", phase)
		}
		s.awaitServing("v1", time.Minute)
	},
}

func (s *shop) cutOff(p *plant, cut bool) { p.cutUp, p.cutDown = cut, cut }

// TestLines plays scenarios in which versions do not work on one line, or load slowly there. All checks of the random
// schedules hold in them too.
func TestLines(t *testing.T) {
	all := maps.Clone(scenarios)
	maps.Copy(all, coverScenarios)
	var breaches atomic.Int64
	for name, play := range all {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			first, last := uint64(1), *lineSeeds
			var log func(string, ...any)
			if *oneSeed != 0 {
				first, last, log = *oneSeed, *oneSeed, t.Logf
			}
			for seed := first; seed <= last && breaches.Load() < int64(*maxBreaches); seed++ {
				s := newShop(seed, log)
				if s.run(play); s.breach != "" {
					breaches.Add(1)
					t.Fatalf("breach in -seed %d of %q: %s", seed, name, s.breach)
				}
			}
		})
	}
}

// run plays a scenario. One that goes on after a breach may not find what it expects, which must not hide the breach.
func (s *shop) run(play func(*shop)) {
	defer func() {
		if s.breach != "" {
			_ = recover()
		}
	}()
	play(s)
}
