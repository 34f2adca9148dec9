package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/node/swap"
	"kestrel/internal/plan"
)

const (
	cellLine fleet.LineID = "p1/l1"
	// cellLoad is how long a load takes, and cellPace the time between two parts of a station.
	cellLoad, cellPace = 2 * time.Second, 100 * time.Millisecond
)

// cell is a world of one line with several model names, and a station for each.
type cell struct {
	*world
	plant *plant
	line  []*node
	names []fleet.ModelName
	// stations has those that are sending parts. Each asks the first node first, so the others are standbys.
	stations map[fleet.ModelName]*station
	fates    map[plan.Version]fate
	// slow has the versions whose loads take a minute, and hung those that take an hour.
	slow, hung []plan.Version
	tracks     map[trackOn]*trackWitness
	loads      int
}

type station struct {
	judged, missed int
	mustBeJudged   bool
	// waited is how long it went without a verdict after its first part.
	began, waited time.Duration
}

type trackOn struct {
	node  *node
	model fleet.ModelName
}

// trackWitness is what an all-seeing observer knows of one name on one node.
type trackWitness struct {
	stamped                      plan.Epoch
	stampedAt, partAt, lostUntil time.Duration
	// out says that the node has left the name's service by its own decision, while parts came.
	out bool
	// blind is a good version that has failed on the node's parts, until it or a later one serves there again.
	blind plan.Version
}

func newCell(seed uint64, log func(string, ...any)) *cell {
	c := &cell{
		world:    &world{Rand: rand.New(rand.NewPCG(seed, 2)), log: log, seen: map[string]int{}},
		stations: map[fleet.ModelName]*station{}, fates: map[plan.Version]fate{}, tracks: map[trackOn]*trackWitness{},
	}
	c.cell = c
	return c
}

// open starts a line with a name for each letter, and nodes with so many slots. The name a has the version a1, and so on.
func (c *cell) open(letters string, slots ...int) {
	var nodes []string
	for i, n := range slots {
		nodes = append(nodes, fmt.Sprintf("{id: n%d, slots: %d}", i+1, n))
	}
	for _, letter := range letters {
		c.names = append(c.names, nameOf(plan.Version(letter)))
	}
	models := strings.ReplaceAll(fmt.Sprint(c.names), " ", ", ")
	c.foundOn(fmt.Sprintf("settings: {health_max_age: 40s}\nplants: [{id: p1, lines: [{id: l1, nodes: [%s], models: %s}]}]", strings.Join(nodes, ", "), models))
	c.plant, c.line = c.plants[0], c.plants[0].nodes
	for _, n := range c.line {
		n.witness.rested = map[fleet.ModelName]time.Duration{}
		for _, model := range c.names {
			n.witness.rested[model] = 0
		}
	}
	c.runFor(20*time.Second + time.Duration(len(letters))*4*time.Second)
}

// nameOf returns the model name of a version. The letter i stands for the default name.
func nameOf(v plan.Version) fleet.ModelName {
	return fleet.ModelName(strings.TrimPrefix(string(v[:1]), "i"))
}

func (c *cell) publish(model fleet.ModelName) plan.Version {
	for number := 1; ; number++ {
		v := plan.Version(fmt.Sprint(model.String()[:1], number))
		if _, taken := c.hq.state().Models[v]; !taken && !c.hq.state().IsWithdrawn(v) {
			files := plan.Model{Index: plan.Digest{1}, Size: 1, Name: model}
			copy(files.Digest[:], v)
			c.hq.command(rollout.Publish{Version: v, Model: files})
			return v
		}
	}
}

func (c *cell) firstVersions() (versions []plan.Version) {
	for _, model := range c.names {
		versions = append(versions, c.publish(model))
	}
	return versions
}

// rollOut starts a rollout of the name's next version, which passes by itself after so long.
func (c *cell) rollOut(model fleet.ModelName, soak time.Duration) plan.Version {
	v := c.publish(model)
	text := fmt.Sprintf("version: %s\nwaves: [{on: [%s]}]\ngate: {min_soak: %s, min_recall: 0.9}\n", v, cellLine, soak)
	c.hq.command(rollout.Start{Spec: must(rollout.ParseSpec("rollout.yaml", []byte(text)))})
	return v
}

// promote runs each name alone until it has taken its next version.
func (c *cell) promote(models ...fleet.ModelName) {
	for _, model := range models {
		c.changeTo(model)
		c.runFor(70 * time.Second)
		v := c.rollOut(model, time.Second)
		for _, n := range c.line {
			if !n.up {
				c.hq.command(rollout.Excuse{Version: v, Scope: fleet.Scope(n.ID)})
			}
		}
		c.await(string(v)+" is promoted", 3*time.Minute, func() bool {
			r := c.hq.state().Rollouts[v]
			return r != nil && r.Phase == api.Done
		})
		c.runFor(5 * time.Second)
	}
}

func (c *cell) rollBack(versions ...plan.Version) {
	for _, v := range versions {
		if !c.hq.command(rollout.Rollback{Version: v}) {
			c.fail("the rollback of %s was refused", v)
		}
	}
}

// changeTo stops all stations, and starts those of the names.
func (c *cell) changeTo(models ...fleet.ModelName) {
	c.trace("the line changes to %v", models)
	clear(c.stations)
	for _, model := range models {
		c.startStation(model, cellPace)
	}
}

// runSteadily is changeTo, and then forgets the parts that the changeover has cost.
func (c *cell) runSteadily(models ...fleet.ModelName) {
	c.changeTo(models...)
	c.runFor(30 * time.Second)
	c.changeTo(models...)
}

func (c *cell) startStation(model fleet.ModelName, pace time.Duration) {
	s := &station{began: c.now}
	c.stations[model] = s
	var next func()
	next = func() {
		if c.stations[model] != s {
			return
		}
		if slices.ContainsFunc(c.line, func(n *node) bool { return c.offer(n, model) }) {
			s.judged++
		} else if s.mustBeJudged {
			c.fail("a part of %s had no verdict", model)
		} else {
			s.missed, s.waited = s.missed+1, c.now-s.began
		}
		c.after(pace, next)
	}
	c.after(c.between(0, cellPace), next)
}

// offer gives a node a part, and reports whether it was judged.
func (c *cell) offer(n *node, model fleet.ModelName) bool {
	if !n.up || n.pausedUntil > c.now {
		return false
	}
	if n.rules.Arrived(n.clock(), model) || n.frozen || n.clock() >= n.orders.Wake {
		n.step()
	}
	c.witness(n, model).partAt = c.now
	v, t := n.orders.Duties[model].Version, n.rules.Track(model)
	if v != "" && t.Judged(n.clock(), v, "") || v == "" && t != nil && t.Unjudged(n.clock(), "") {
		n.step()
	}
	if v != "" {
		n.witness.judgedAt[model] = c.now
		c.checkStandIn(n, model)
		for _, addr := range t.LineMatesToTry() {
			mate := c.plant.node(addr)
			n.send(&mate.process, func() { c.tryOn(mate, model) })
		}
	}
	return v != ""
}

func (c *cell) tryOn(n *node, model fleet.ModelName) {
	if v := n.orders.Duties[model].Version; v != "" && n.rules.Track(model).Judged(n.clock(), v, "") {
		n.step()
	}
}

// prepare makes the load call on one node.
func (c *cell) prepare(n *node, model fleet.ModelName) {
	n.after(0, func() {
		c.trace("%s: prepares %s", n.ID, model)
		n.rules.Prepare(n.clock(), model)
		n.step()
	})
}

func (c *cell) load(n *node, v plan.Version) (time.Duration, fate) {
	c.trace("%s: loads %s beside %v", n.ID, v, n.orders.Loaded)
	c.loads++
	if slices.Contains(c.slow, v) {
		return time.Minute, c.fates[v]
	}
	if slices.Contains(c.hung, v) {
		return time.Hour, c.fates[v]
	}
	return cellLoad, c.fates[v]
}

func (c *cell) witness(n *node, model fleet.ModelName) *trackWitness {
	key := trackOn{n, model}
	c.tracks[key] = cmp.Or(c.tracks[key], &trackWitness{partAt: -time.Hour})
	return c.tracks[key]
}

// lost notes that a fault has taken the node out of service, just after it may have told a line mate that it stays.
func (c *cell) lost(n *node) {
	for _, model := range c.names {
		o := c.witness(n, model)
		o.lostUntil, o.partAt, o.out = c.now+window, -time.Hour, false
	}
}

// check runs after each of a node's steps, and holds each track to the promises.
func (c *cell) check(n *node, before swap.Orders) {
	if inMemory := len(n.orders.Loaded) + min(int(n.orders.Load.ID), 1); inMemory > n.Budget() {
		c.fail("%s has %d models in %d slots", n.ID, inMemory, n.Budget())
	}
	if was, is := before.Save.Memory.Epoch(), n.orders.Save.Memory.Epoch(); is < was {
		c.fail("%s moved from epoch %d to %d", n.ID, was, is)
	}
	if n.witness.crashed {
		c.lost(n)
	}
	for _, model := range c.names {
		d, was := n.orders.Duties[model], before.Duties[model].Version
		if d.Version != was {
			c.trace("%s: serves %q as %s at epoch %d, with %v loaded", n.ID, d.Version, model, d.Epoch, n.orders.Loaded)
		}
		switch {
		case d.Version != "":
			c.checkVerdict(n, model, d)
			withdrawn := slices.Contains(n.witness.told, d.Version) || n.orders.Save.Memory.Standing().Withdrawn(d.Version)
			if withdrawn && !slices.Contains(before.Loaded, d.Version) {
				c.fail("%s has loaded %s and serves it, although it knew of its withdrawal", n.ID, d.Version)
			}
		case was != "" && c.now < c.witness(n, model).partAt+window && !c.changedFrom(n, model, before):
			c.checkLeave(n, model)
		}
	}
}

func (c *cell) checkVerdict(n *node, model fleet.ModelName, d swap.Duty) {
	o := c.witness(n, model)
	for _, v := range []plan.Version{d.Version, d.Second, d.Fallback} {
		if v != "" && (nameOf(v) != model || !slices.Contains(n.orders.Loaded, v)) {
			c.fail("%s gives parts of %s to %s, with %v loaded", n.ID, model, v, n.orders.Loaded)
		}
	}
	if d.Epoch < o.stamped && n.disk.rewound < o.stampedAt {
		c.fail("%s stamps %s with epoch %d after %d", n.ID, model, d.Epoch, o.stamped)
	}
	if d.Epoch != o.stamped {
		o.stamped, o.stampedAt = d.Epoch, c.now
	}
	o.out = false
	// A node's alarm that it has gone back is checked against these.
	n.witness.first, n.witness.stamped = cmp.Or(n.witness.first, d.Epoch), max(n.witness.stamped, d.Epoch)
	if d.Epoch > n.disk.memory.Epoch() || !authorizes(c.hq.planAt(c.plant.id, d.Epoch), n, d.Version) {
		c.fail("%s stamps %s with epoch %d, whose plan does not allow it or is not on its disk", n.ID, d.Version, d.Epoch)
	}
	if slices.Contains(n.witness.told, d.Version) && !d.Reinspect {
		c.fail("%s stamps %s without reinspect, though a plan that came to it withdrew that", n.ID, d.Version)
	}
	if d.Rollout != 0 && d.Newer == d.Version && !d.Reinspect && !c.hq.allowedSince(c.now-c.settings.HealthMaxAge, cellLine, d.Version) {
		c.fail("%s keeps candidate %s, which HQ ended more than health_max_age ago", n.ID, d.Version)
	}
}

// changedFrom reports whether the node has given the name's slot to one that it did not serve, and that has had parts since its own stopped.
func (c *cell) changedFrom(n *node, model fleet.ModelName, before swap.Orders) bool {
	last := c.witness(n, model).partAt
	slotless := n.rules.Track(model) == nil || n.rules.Standing(model).Cause == health.NoFreeSlot
	return slotless && c.now >= last+400*time.Millisecond && slices.ContainsFunc(c.names, func(other fleet.ModelName) bool {
		return before.Duties[other].Version == "" && slices.ContainsFunc(c.line, func(each *node) bool { return c.witness(each, other).partAt > last })
	})
}

// checkLeave checks a node that has stopped serving a name whose parts it gets.
func (c *cell) checkLeave(n *node, model fleet.ModelName) {
	c.seen["turn"]++
	c.witness(n, model).out = true
	staying, away := 0, 0
	for _, mate := range c.line {
		if mate != n && (mate.up && mate.orders.Duties[model].Version != "" || c.now < c.witness(mate, model).lostUntil) {
			staying++
		}
		if slices.ContainsFunc(c.names, func(each fleet.ModelName) bool { return c.stations[each] != nil && c.witness(mate, each).out }) {
			away++
		}
	}
	if staying < c.settings.MinServing {
		c.fail("%s stopped serving %s with %d mates serving that", n.ID, model, staying)
	}
	if !c.widens && away > c.settings.MaxUnavailable {
		c.fail("%d nodes are out of service for some name, once %s has left", away, n.ID)
	}
}

// serves reports whether each node that is up serves each of the versions.
func (c *cell) serves(versions ...plan.Version) bool {
	return !slices.ContainsFunc(c.line, func(n *node) bool {
		return n.up && slices.ContainsFunc(versions, func(v plan.Version) bool { return n.orders.Duties[nameOf(v)].Version != v })
	})
}

func (c *cell) awaitServing(limit time.Duration, versions ...plan.Version) {
	c.await(fmt.Sprintf("every node serves %v", versions), limit, func() bool { return c.serves(versions...) })
}

// missesNoPart runs the line for so long, and fails if a station has missed a part since it started.
func (c *cell) missesNoPart(d time.Duration) {
	c.runFor(d)
	for _, model := range c.names {
		if s := c.stations[model]; s != nil && (s.missed > 0 || s.judged == 0) {
			c.fail("%d parts of %s had no verdict, and %d had one", s.missed, model, s.judged)
		}
	}
}

// changesInTime changes to the name unannounced, which may take its load time and a second.
func (c *cell) changesInTime(model fleet.ModelName) {
	c.changeTo()
	c.startsInTime(model)
}

func (c *cell) startsInTime(model fleet.ModelName) {
	c.startStation(model, cellPace)
	c.runFor(3 * cellLoad)
	if s := c.stations[model]; s.waited > cellLoad+time.Second {
		c.fail("the change to %s took %s or more", model, s.waited)
	}
}

// isolate cuts the plant's link, and switches both agents off.
func (c *cell) isolate() {
	c.plant.cutUp, c.plant.cutDown = true, true
	for _, a := range c.plant.agents {
		a.up = false
	}
}

func (c *cell) restartLine() {
	for _, n := range c.line {
		n.kill()
		c.after(c.between(time.Second, 3*time.Second), n.revive)
	}
}
