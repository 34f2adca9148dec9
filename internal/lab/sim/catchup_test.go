package sim

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/hq/catchup"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
	"kestrel/internal/plan"
)

var (
	disasters     = flag.Uint64("disasters", 200, "how many schedules TestCatchingUp plays")
	firstDisaster = flag.Uint64("first-disaster", 0, "the seed of the first")
)

// TestCatchingUp has all of HQ go back to old or empty disks, again and again, while plants are cut off and lose disks of their
// own. It runs the rules of HQ and of the agents. Its schedules are short and its nodes simple, so that it can play many.
func TestCatchingUp(t *testing.T) {
	seen := map[string]int{}
	play := func(seed uint64, plants int, schedule func(*company)) {
		c := newCompany(seed, plants, seen)
		schedule(c)
		if c.heal(); c.breach != "" {
			t.Fatalf("breach in schedule %d: %s\n%s", seed, c.breach, strings.Join(c.log, "\n"))
		}
	}
	for _, rare := range rareSchedules {
		play(0, rare.plants, rare.schedule)
	}
	for seed := *firstDisaster; seed < *firstDisaster+*disasters; seed++ {
		play(seed, 1+int(seed%3), func(c *company) {
			for range 40 {
				c.act()
			}
		})
	}
	t.Log(seen)
	for _, event := range []string{"caught up", "conflict", "two losses in a row", "bury_history", "plant_diverged", "rejoin", "stray node", "new plant"} {
		if seen[event] == 0 {
			t.Errorf("no schedule had %q", event)
		}
	}
}

// revision is a state of HQ with its true ancestry, which the checks go by.
type revision struct {
	*rollout.State
	parent *revision
	// planned is the revision that began the epoch.
	planned *revision
}

func (r *revision) continues(other *revision) bool {
	for ; r != nil && r != other; r = r.parent {
		continue
	}
	return r == other || other.Seq == 0
}

// company is HQ as one log, with its plants. A plant is cut off for as long as it is not drawn.
type company struct {
	*rand.Rand
	now time.Duration
	// wall, if set, is what HQ's wall clock shows, as one that is set back again and again.
	wall   time.Duration
	log    []string
	breach string
	seen   map[string]int

	head *revision
	// past has every revision so far, any of which an old disk or a backup may hold.
	past    []*revision
	closed  bool
	roll    *catchup.Roll
	tracker *tracker.Tracker
	// suspended has the rollbacks that a closed HQ has been asked for.
	suspended []plan.Version
	sites     []*works
	plans     map[*plan.Signed]*issuedPlan

	// acknowledged is the last fleet file that HQ has taken since it last lost anything.
	acknowledged *fleet.File
	// lost says that HQ has lost disks, wentOn that it has opened since, and overruled that an admin has forced or chosen.
	lost, wentOn, overruled bool
	// emptied says that HQ was opened by force without knowing of all its plants.
	emptied bool
}

var trialVersions = []plan.Version{"v2", "v3"}

func newCompany(seed uint64, plants int, seen map[string]int) *company {
	c := &company{Rand: rand.New(rand.NewPCG(seed, 2)), seen: seen, plans: map[*plan.Signed]*issuedPlan{}}
	c.head = &revision{State: rollout.New("sim", plan.Digest{})}
	c.past = []*revision{c.head}
	c.elect()
	for i, v := range []plan.Version{"v1", "v2", "v3"} {
		c.do(rollout.Publish{Version: v, Model: plan.Model{Digest: plan.Digest{byte(i + 1)}, Size: 1}})
	}
	for range plants {
		c.addPlant()
		c.round()
	}
	c.past, c.log = append(c.past[:1], c.head), append(c.log, "founded")
	return c
}

func (c *company) say(format string, args ...any) {
	c.log = append(c.log, fmt.Sprintf(format, args...))
}

func (c *company) fail(format string, args ...any) {
	if c.breach == "" {
		c.breach = fmt.Sprintf(format, args...)
		c.say("BREACH: %s", c.breach)
	}
}

func oneOf[T any](c *company, from []T) T { return from[c.IntN(len(from))] }

func (c *company) act() {
	c.now += time.Second
	p, v := oneOf(c, c.sites), oneOf(c, trialVersions)
	switch roll := c.IntN(100); {
	case roll < 33:
		p.call(c.IntN(8) > 0, false)
	case roll < 36:
		p.poll()
	case roll < 39:
		p.call(true, true)
	case roll < 42:
		p.deliver()
	case roll < 48:
		c.now += catchup.Grace
	case roll < 58:
		c.promote(v, p.id)
	case roll < 65:
		c.rollBack(v)
	case roll < 69:
		c.applyFleet(c.IntN(2))
	case roll < 71 && len(c.sites) < 4 && !c.closed:
		c.addPlant()
	case roll < 74:
		c.say("power cut")
		c.start(c.head)
	case roll < 82:
		c.loseDisks(oneOf(c, append([]*revision{c.past[0], c.past[1]}, oneOf(c, c.past), oneOf(c, c.past))))
	case roll < 86:
		c.force()
	case roll < 89:
		c.restore(oneOf(c, c.past), c.IntN(2) == 0)
	case roll < 92:
		c.rejoin(p)
	case roll < 95:
		p.restartAgent(min(3, c.IntN(5)))
	default:
		p.nodes[1].off = !p.nodes[1].off
		c.say("%s off: %t", p.nodes[1].id, p.nodes[1].off)
	}
	c.step()
}

func (c *company) elect() {
	c.roll, c.tracker = catchup.NewRoll(), tracker.New([32]byte{byte(c.Uint32()), byte(c.Uint32())}, c.now)
}

func (c *company) start(head *revision) {
	c.head, c.closed = head, true
	c.elect()
}

func (c *company) loseDisks(old *revision) {
	if c.say("HQ goes back to change %d, at epoch %d", old.Seq, old.Epoch); c.lost && c.closed {
		c.seen["two losses in a row"]++
	}
	c.lost, c.acknowledged, c.suspended = true, nil, nil
	c.start(old)
}

// become replaces the state, and keeps the history of another revision.
func (c *company) become(s *rollout.State, history *revision) {
	c.head = &revision{State: s, parent: history, planned: history.planned}
}

func (c *company) enact(req rollout.Request) (accepted bool) {
	if req.Time, req.Reason = time.Unix(1_800_000_000, int64(len(c.log))).Add(cmp.Or(c.wall, c.now)), "simulated"; c.head.Blank() {
		req.Founds = plan.RunID(c.Uint32() | 1)
	}
	next, _, err := c.head.Enact(req)
	if err != nil || next == c.head.State {
		return err == nil
	}
	before := c.head
	if c.become(next, before); next.Epoch != before.Epoch {
		c.head.planned = c.head
	}
	if next.Seq > before.Seq {
		e := next.History[before.Seq]
		c.say("  change %d, epoch %d: %s", e.Seq, e.Epoch, e.Summary)
		c.seen[string(e.Action)]++
	}
	c.past = append(c.past, c.head)
	return true
}

func (c *company) do(command rollout.Command) bool {
	return !c.closed && c.enact(rollout.Request{By: "ann", Command: command})
}

func (c *company) promote(v plan.Version, plant fleet.PlantID) {
	spec := must(rollout.ParseSpec("rollout.yaml", fmt.Appendf(nil, "version: %s\nwaves: [{on: %s}]", v, plant)))
	if c.do(rollout.Start{Spec: spec}) {
		r := c.head.Rollouts[v]
		c.do(rollout.Judgement{Rollout: r.Release, Wave: r.Wave(), Seq: c.head.Seq, Decision: gate.Decision{Outcome: gate.Advance}})
	}
}

func (c *company) rollBack(v plan.Version) {
	if _, known := c.head.Models[v]; known && c.closed {
		c.say("%s is suspended", v)
		c.suspended = append(c.suspended, v)
	}
	c.do(rollout.Rollback{Version: v})
}

// applyFleet lists the plants that have been built, with one of two settings.
func (c *company) applyFleet(variant int) {
	text := fmt.Sprintf("classes: [class%d]\nplants:\n", variant)
	for _, p := range c.sites {
		text += fmt.Sprintf("- {id: %s, lines: [{id: l1, nodes: 2}]}\n", p.id)
	}
	file := must(fleet.Parse("fleet.yaml", []byte(text)))
	c.do(rollout.Publish{Version: "v1", Model: plan.Model{Digest: plan.Digest{1}, Size: 1}})
	if c.do(rollout.ApplyFleet{File: file, Initial: "v1"}) {
		c.acknowledged = file
	}
}

func (c *company) force() {
	if c.closed {
		c.say("force-start")
		c.overruled = true
		c.become(c.head.Rescued(rollout.RescueStep{What: "opened by force", Opens: true}), c.head)
	}
}

// restore takes a backup, or a plant's copy.
func (c *company) restore(backup *revision, replace bool) {
	if backup.Rescue != nil || c.head.Continues(backup.Head()) {
		return
	}
	s, err := c.head.Restore(backup.State, rollout.RescueStep{What: "restored"}, replace)
	if err != nil {
		return
	}
	c.say("restore of change %d, at epoch %d; replace: %t", backup.Seq, backup.Epoch, replace)
	if !backup.continues(c.head.recorded()) {
		c.overruled, c.acknowledged = true, nil
	}
	c.become(s, backup)
	c.start(c.head)
}

// recorded returns the revision that made the history's last entry.
func (r *revision) recorded() *revision {
	for r.parent != nil && r.parent.Seq == r.Seq {
		r = r.parent
	}
	return r
}

func (c *company) rejoin(p *works) (accepted bool) {
	d := c.tracker.Divergence(c.head.State, p.id)
	if d.Plan == nil || !c.do(rollout.Rejoin{Divergence: d}) {
		return false
	}
	for _, issued := range c.plans {
		if issued.Plant == p.id && slices.Contains(d.Points, issued.Point()) {
			p.letGo = append(p.letGo, issued.from)
		}
	}
	return true
}

// step is the leader's.
func (c *company) step() {
	if c.closed {
		open, waiting := c.roll.Decide(c.head.State, 0, nil, c.now)
		if strings.Contains(waiting, "two histories") {
			if c.seen["conflict"]++; !c.wentOn && !c.overruled {
				c.fail("HQ has parted from its plants before it opened")
			}
		}
		if waiting == "" {
			c.open(open)
		}
	}
	if !c.closed {
		for _, v := range c.suspended {
			c.do(rollout.Rollback{Version: v})
		}
		c.suspended = nil
		for _, req := range c.tracker.Step(c.head.State, c.now) {
			c.enact(req)
		}
	}
	c.check()
}

func (c *company) open(open rollout.Open) {
	for _, shown := range open.Copies {
		if !c.head.Supersedes(shown.Head()) && !c.overruled {
			c.fail("HQ opens by itself without a log that it was shown")
		}
	}
	if c.head.Forced() && slices.ContainsFunc(c.sites, func(p *works) bool { return c.head.Fleet.Plant(p.id) == nil }) {
		c.emptied = true
	}
	open.Run, c.closed, c.wentOn = plan.RunID(c.Uint32()|1), false, c.lost
	c.tracker.Opened(c.now)
	c.enact(open.Request(c.head.State))
}

func (c *company) check() {
	if c.acknowledged != nil && len(c.head.Fleet.Diff(c.acknowledged)) > 0 {
		c.fail("HQ has undone by itself a fleet file that it acknowledged")
	}
	for _, p := range c.sites {
		if u := c.head.Unconfirmed[p.id]; u != nil && u.Diverged && !c.lost && !c.overruled {
			c.fail("%s has diverged, although HQ has lost no disk", p.id)
		}
		for _, n := range p.nodes {
			if n.serving == "" || c.closed || !c.head.IsWithdrawn(n.serving) || c.emptied || p.forgotten() {
				continue
			}
			if must(c.tracker.Rollback(c.head.State, n.serving, c.now)).Done {
				c.fail("the rollback of %s counts as done, and %s serves it", n.serving, n.id)
			}
		}
	}
}

// checkStart wants no node to start a version whose rollback most plants have in their copies.
func (c *company) checkStart(n *camera, v plan.Version) {
	built := slices.DeleteFunc(slices.Clone(c.sites), func(p *works) bool { return !p.certified })
	knowing := slices.DeleteFunc(slices.Clone(built), func(p *works) bool { return !p.copy.IsWithdrawn(v) })
	if 2*len(knowing) > len(built) && !c.overruled && !slices.ContainsFunc(built, (*works).forgotten) {
		c.fail("%s starts %s, whose rollback most plants hold", n.id, v)
	}
}

func (c *company) round() { c.calls(c.sites...) }

// calls lets the plants call until HQ has had time to open, and they to obey.
func (c *company) calls(plants ...*works) {
	for range 4 {
		for _, p := range plants {
			c.now += catchup.Grace / 2
			p.call(true, false)
			c.step()
		}
	}
}

// heal ends all faults, and has an admin do what status says.
func (c *company) heal() {
	c.say("all faults end")
	var withdrawn []plan.Version
	for _, p := range c.sites {
		p.nodes[1].off = false
		for _, v := range trialVersions {
			if p.copy.IsWithdrawn(v) || c.head.IsWithdrawn(v) || plantKnows(p, v) {
				withdrawn = append(withdrawn, v)
			}
		}
	}
	c.round()
	c.round()
	for _, p := range c.sites {
		for _, n := range p.nodes {
			if n.serving != "" && (c.head.IsWithdrawn(n.serving) || p.copy.IsWithdrawn(n.serving)) {
				c.fail("%s is connected, and still serves %s", n.id, n.serving)
			}
		}
	}
	needsPerson := c.closed
	c.force()
	c.round()
	c.applyFleet(0)
	for range 2 {
		c.round()
		for _, p := range c.sites {
			needsPerson = c.rejoin(p) || needsPerson
		}
	}
	c.round()
	if needsPerson && !c.lost && !c.overruled {
		c.fail("power cuts alone need a person")
	}
	for _, v := range withdrawn {
		if !c.head.IsWithdrawn(v) {
			c.fail("HQ lacks the rollback of %s, which a disk had", v)
		}
	}
	for _, p := range c.sites {
		if p.copy.Head() != c.head.Head() || c.head.Unconfirmed[p.id] != nil ||
			slices.ContainsFunc(p.nodes, func(n *camera) bool { return n.Plan.Point() != c.head.Plan(p.id).Point() }) {
			c.fail("%s never gets HQ's plan or copy, or is never heard", p.id)
		}
	}
}

// plantKnows reports whether the agent's plan has the rollback. One that only a stray node remembers reaches HQ when a
// plan lists the version again.
func plantKnows(p *works, v plan.Version) bool {
	own := p.agent.Memory().Plan
	return own != nil && slices.Contains(own.Withdrawn, v)
}
