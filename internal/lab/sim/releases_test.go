package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/node/swap"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/poll"
)

var releaseSchedules = flag.Uint64("release-schedules", 40, "how many schedules TestReleases runs")

// history is what the observer knows in a schedule about lines' releases, and the checks on them use none of the rules' code.
type history struct {
	*world
	// worse has the versions that fall short on a line's references, and broken those that do not load on a node.
	worse  map[lineVersion]bool
	broken map[*node]map[plan.Version]bool
	// judged has the versions that have given unmarked verdicts on a line.
	judged map[lineVersion]bool
	// frozenAt is when the present freeze began, or zero.
	frozenAt time.Duration
	paths    map[*node]*path
	// saved lists the holds that were on the disk of the agent that made them.
	saved []savedHold
}

type savedHold struct {
	plan.Hold
	agent *agent
	// rewinds is how often that disk had been lost by then.
	rewinds int
}

type lineVersion struct {
	line    fleet.LineID
	version plan.Version
}

// path is the way that one node has come.
type path struct {
	// reached is the Since of the newest taken release that it has served and that no hold has taken from it, and ever the
	// same without holds, since its disk may be from before one.
	reached, ever plan.Epoch
	// begun has the versions that it served outside a freeze, or after a line mate that did, and lastOn when it last served each.
	begun  map[plan.Version]bool
	lastOn map[plan.Version]time.Duration
	boots  int
}

// runReleases plays one schedule in which lines miss promotions, fail on versions, and meet freezes and holds.
func runReleases(seed uint64, log func(string, ...any)) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 2)), log: log, seen: map[string]int{}}
	h := &history{world: w, worse: map[lineVersion]bool{}, broken: map[*node]map[plan.Version]bool{}, judged: map[lineVersion]bool{}, paths: map[*node]*path{}}
	w.history = h
	w.found()
	w.runFor(20 * time.Second)
	// Links stay calm in half of the schedules, so that lines get further.
	w.stormy, w.widens = seed%2 == 0, true
	for range 40 {
		n := pick(w, w.nodes())
		for n.plant.sheltered > w.now {
			w.runFor(time.Second)
		}
		pick(w, []func(){
			h.promoteUnheard, h.promoteUnheard, h.promoteUnheard, h.sendBack, w.operate, w.operate, w.operate, w.rollBack, w.askReplica, w.decideLocally,
			h.toggleFreeze, h.toggleFreeze, func() { h.hold(n) }, h.lift, h.lift, w.fault, w.fault,
			func() { w.cut(n.plant, w.outage()) }, func() { w.restartNode(n, w.outage()) }, func() { h.replace(n) }, func() { h.crashTwice(n) },
			func() { h.returnInFreeze(n) }, func() { h.liftInFreeze(n) },
		})()
		w.runFor(w.between(0, pick(w, []time.Duration{time.Second, 10 * time.Second, 20 * time.Second})))
	}
	w.heal()
	if h.frozenAt != 0 {
		w.runFor(3 * w.settings.HealthMaxAge)
		h.checkNoneLags()
		h.toggleFreeze()
	}
	for _, r := range w.hq.state().Active() {
		w.hq.command(rollout.Cancel{Version: r.Version})
	}
	w.converge()
	h.checkRecorded()
	h.checkHoldsHeard()
	return w
}

// promoteUnheard takes a new version through its gate before any line has begun on it, or some have.
func (h *history) promoteUnheard() {
	v, n := h.hq.publish(), pick(h.world, h.nodes())
	h.worse[lineVersion{n.ID.Line(), v}] = h.chance(0.4)
	if n = pick(h.world, h.nodes()); h.chance(0.2) {
		if h.broken[n] == nil {
			h.broken[n] = map[plan.Version]bool{}
		}
		h.broken[n][v] = true
	}
	h.rollOut(v)
}

// sendBack rolls out a version that some line has had.
func (h *history) sendBack() {
	if releases := h.hq.state().Releases(fleet.TrackID{Line: pick(h.world, h.nodes()).ID.Line()}); len(releases) > 0 {
		h.rollOut(pick(h.world, releases).Version)
	}
}

func (h *history) rollOut(v plan.Version) {
	spec, err := rollout.ParseSpec("rollout.yaml", fmt.Appendf(nil, "{version: %s, waves: [{on: '*'}], gate: {min_soak: 24h, min_recall: 0.9}}", v))
	if err != nil {
		panic(err)
	}
	if !h.hq.command(rollout.Start{Spec: spec}) {
		return
	}
	h.runFor(pick(h.world, []time.Duration{0, 0, 5 * time.Second}))
	s := h.hq.state()
	r := s.Rollouts[v]
	h.hq.command(rollout.Judgement{Rollout: r.Release, Wave: r.Wave(), Seq: s.Seq, Decision: gate.Decision{Outcome: gate.Advance}})
}

func (h *history) toggleFreeze() {
	if h.frozenAt != 0 {
		h.hq.command(rollout.Unfreeze{})
		h.frozenAt = 0
		return
	}
	for _, n := range h.nodes() {
		h.note(n)
	}
	h.hq.command(rollout.Freeze{})
	h.frozenAt = h.now
}

func (h *history) setFrozen(frozen bool) {
	if frozen != (h.frozenAt != 0) {
		h.toggleFreeze()
	}
}

// returnInFreeze keeps a node, or its whole line, off while a version is promoted. A freeze then finds its line mates on that
// version, or gone.
func (h *history) returnInFreeze(n *node) {
	h.setFrozen(false)
	away := []*node{n}
	mates := slices.DeleteFunc(slices.Clone(n.plant.nodes), func(mate *node) bool { return mate == n || mate.ID.Line() != n.ID.Line() })
	if h.chance(0.5) {
		away = append(away, mates...)
	}
	for _, n := range away {
		n.kill()
	}
	h.rollOut(h.hq.publish())
	h.runFor(20 * time.Second)
	h.setFrozen(true)
	if len(away) == 1 && h.chance(0.5) {
		for _, mate := range mates {
			mate.kill()
		}
		h.runFor(3 * h.settings.HealthMaxAge)
		for _, mate := range mates {
			h.after(30*time.Second, mate.revive)
		}
	}
	h.runFor(2 * window)
	for _, n := range away {
		n.revive()
	}
	h.runFor(30 * time.Second)
}

// liftInFreeze lifts a hold once a freeze has found the line on its baseline.
func (h *history) liftInFreeze(n *node) {
	h.setFrozen(false)
	h.rollOut(h.hq.publish())
	h.runFor(20 * time.Second)
	h.hold(n)
	h.setFrozen(true)
	h.runFor(3 * h.settings.HealthMaxAge)
	for range h.hq.state().Standing() {
		h.lift()
	}
	h.runFor(10 * time.Second)
}

// hold has an agent hold the release that a node serves, on its line or in its plant.
func (h *history) hold(n *node) {
	a, r := pick(h.world, n.plant.agents), n.orders.Save.Memory.Served
	if !a.up || n.serving() == "" {
		return
	}
	hold := plan.Hold{Version: r.Version, Since: r.Since, Scope: pick(h.world, []fleet.Scope{fleet.Scope(n.ID.Line()), fleet.Scope(n.plant.id)})}
	a.after(0, func() {
		if p := a.rules.Memory().Plan; p != nil && p == n.rules.Plan() {
			h.trace("%s: holds %+v", a.name, hold)
			h.seen["hold"]++
			hold.Round = p.Round(hold)
			decision, _ := a.rules.Decide(plan.Decision{Local: hold.Local(plan.GroundRecall), By: a.name})
			a.update()
			a.after(time.Second, func() {
				if a.disk.memory.Orders.Has(decision.ID()) {
					h.saved = append(h.saved, savedHold{hold, a, a.disk.rewinds})
				}
			})
		}
	})
}

func (h *history) lift() {
	if standing := h.hq.state().Standing(); len(standing) > 0 {
		hold := pick(h.world, standing)
		h.hq.command(rollout.Lift{Version: hold.Version, Scope: hold.Scope})
	}
}

// replace gives a node an empty disk.
func (h *history) replace(n *node) {
	if n.plant.canLoseDisk() {
		h.trace("%s: gets an empty disk", n.ID)
		n.kill()
		n.disk.empty(h.world)
		h.after(h.outage(), n.revive)
	}
}

func (h *history) crashTwice(n *node) {
	v := n.serving()
	for _, after := range []time.Duration{0, 5 * time.Second} {
		n.after(after, func() {
			if slices.Contains(n.orders.Loaded, v) {
				n.crash(v)
			}
		})
	}
}

// references is what a line's references ask of its nodes. Like the agents', they need a taken release to compare with.
func (h *history) references(a *agent, id fleet.LineID) poll.Scoring {
	m := a.rules.Memory()
	if h == nil || m.Plan == nil || m.Plan.Line(id) == nil {
		return poll.Scoring{}
	}
	line := m.Plan.Line(id)
	c := line.Candidate
	compared := func(r plan.Release) bool { return r.Taken() && !m.WithdrawnHere(r.Version) && !held(m, id, r) }
	if c == nil || !h.worse[lineVersion{id, c.Version}] || c.Late && !slices.ContainsFunc(line.Good, compared) {
		return poll.Scoring{}
	}
	return poll.Scoring{Blocked: c.Version, Decided: true}
}

// held reports whether a machine knows of a hold of the release on the line.
func held(m fence.Memory, line fleet.LineID, r plan.Release) bool {
	ordered := func(o plan.Order) bool {
		return o.Kind == plan.Held && o.Version == r.Version && o.Rollout == r.Since && (o.Line == "" || o.Line == line)
	}
	recorded := func(h plan.HoldRecord) bool {
		return h.Version == r.Version && h.Since == r.Since && h.Scope.Covers(string(line))
	}
	return slices.ContainsFunc(m.Orders, ordered) || m.Plan != nil && slices.ContainsFunc(m.Plan.Holds, recorded)
}

// closed reports whether a freeze has lasted for longer than any word of HQ's does.
func (h *history) closed() bool { return h.frozenAt != 0 && h.now > h.frozenAt+window }

// note records what the node serves now.
func (h *history) note(n *node) *path {
	p := h.paths[n]
	if p == nil {
		p = &path{begun: map[plan.Version]bool{}, lastOn: map[plan.Version]time.Duration{}}
		h.paths[n] = p
	}
	if p.boots != n.boots {
		p.boots, p.reached = n.boots, p.ever
	}
	if v := n.serving(); v != "" && !n.orders.Duties[""].Reinspect {
		p.lastOn[v], p.begun[v] = h.now, p.begun[v] || !h.closed()
	}
	return p
}

// check runs after each of a node's steps.
func (h *history) check(n *node, before swap.Duty) {
	d, id := n.orders.Duties[""], n.ID.Line()
	line, m := n.witness.newest.Line(id), n.orders.Save.Memory.Memory
	hadBegun := h.hadBegun(n, h.paths[n], d.Version)
	p := h.note(n)
	r, taken := good(line, d.Version)
	offered := line.Candidate != nil && line.Candidate.Version == d.Version && n.report().Since == line.Candidate.Since
	if offered {
		r, taken = line.Candidate.Release, false
	}
	for _, own := range line.Good {
		if own.Since == p.reached && own.Version != d.Version && m.Plan == n.witness.newest && held(m, id, own) {
			p.reached--
		}
	}
	if d.Reinspect {
		h.seen["marked"]++
		return
	}
	if h.worse[lineVersion{id, d.Version}] && !h.chosen(id, d.Version) {
		h.fail("%s gives unmarked verdicts with %s, which fell short on its line's references", n.ID, d.Version)
	}
	if m.Plan == n.witness.newest && held(m, id, r) {
		h.fail("%s gives unmarked verdicts with %s, which is held", n.ID, d.Version)
	}
	was, wasTaken := good(line, before.Version)
	healthy := wasTaken && !before.Reinspect && !n.witness.crashed && !stopped(m, was.Version) && !held(m, id, was)
	if healthy && was.Stage() == plan.Chosen && taken && r.Since < was.Since && !n.witness.unlucky && was.Lifted == 0 {
		h.fail("%s leaves %s, which a rollback has named, for the earlier %s", n.ID, was.Version, d.Version)
	}
	if healthy && d.Version != was.Version && r.Since > max(was.Since, p.reached) && r.Stage() != plan.Chosen && h.closed() {
		if h.seen["followed in a freeze"]++; !hadBegun && !h.lineMateHasBegun(n, d.Version) {
			h.fail("in a freeze, %s moves forward from %s to %s, which its line had not begun", n.ID, was.Version, d.Version)
		}
		p.begun[d.Version] = true
	}
	h.judged[lineVersion{id, d.Version}] = true
	if taken || offered && line.Candidate.Late {
		// The plan that calls an offer taken may come only after the node has left it.
		p.ever = max(p.ever, r.Since)
	}
	if taken {
		p.reached = max(p.reached, r.Since)
	}
}

func (h *history) lineMateHasBegun(n *node, v plan.Version) bool {
	return slices.ContainsFunc(n.plant.nodes, func(mate *node) bool {
		return mate != n && mate.ID.Line() == n.ID.Line() && h.hadBegun(mate, h.note(mate), v)
	})
}

// hadBegun reports whether HQ may still take the node to have begun the version. Its last report stays fresh for a while.
func (h *history) hadBegun(n *node, p *path, v plan.Version) bool {
	if p == nil || p.lastOn[v] == 0 || h.now-p.lastOn[v] > 2*h.settings.HealthMaxAge {
		return false
	}
	return p.begun[v] || h.chosen(n.ID.Line(), v)
}

// chosen reports whether a person has ever named the version for the line.
func (h *history) chosen(line fleet.LineID, v plan.Version) bool {
	return slices.ContainsFunc(h.hq.states, func(s *rollout.State) bool {
		return slices.ContainsFunc(s.Good[""][line], func(r plan.Release) bool { return r.Version == v && r.Stage() == plan.Chosen })
	})
}

// checkCommit checks what a change at HQ does to the lines' lists.
func (h *history) checkCommit(before, after *rollout.State) {
	for line, releases := range after.Good[""] {
		for _, r := range before.Good[""][line] {
			listed := slices.ContainsFunc(releases, func(other plan.Release) bool { return other.Version == r.Version })
			if !listed && !after.IsWithdrawn(r.Version) && !after.Locals[line.Plant()].Withdrawn(r.Version) {
				h.fail("%s has left the releases of %s", r.Version, line)
			}
		}
		for _, r := range releases {
			if !r.Taken() || r.Stage() == plan.Chosen || r.Since == 1 || slices.ContainsFunc(before.Good[""][line], func(old plan.Release) bool { return old.Same(r) && old.Taken() }) {
				continue
			}
			if h.seen["taken"]++; !h.judged[lineVersion{line, r.Version}] {
				h.fail("%s has taken %s, which gave no unmarked verdict there", line, r.Version)
			}
		}
	}
}

// checkNoneLags checks that a freeze keeps no node from the newest release of its line, while a line mate serves that unmarked.
func (h *history) checkNoneLags() {
	for _, n := range h.nodes() {
		waits := n.report()
		if !n.up || waits.Cause != health.WaitingForUnfreeze {
			continue
		}
		if _, taken := good(n.witness.newest.Line(n.ID.Line()), waits.About); !taken {
			continue
		}
		for _, mate := range n.plant.nodes {
			d := mate.orders.Duties[""]
			if mate.ID.Line() == n.ID.Line() && d.Version == waits.About && !d.Reinspect && mate.report().Since > waits.Since {
				h.fail("in a freeze, %s waits for %s, which %s serves", n.ID, d.Version, mate.ID)
			}
		}
	}
}

// checkRecorded checks that HQ has come to know of each passed release that a line has settled on.
func (h *history) checkRecorded() {
	for _, n := range h.nodes() {
		line := h.hq.state().Good[""][n.ID.Line()]
		if v := n.serving(); len(line) > 0 && line[0].Version == v && !line[0].Taken() && !n.orders.Duties[""].Reinspect {
			h.fail("%s has settled on %s, which HQ does not call taken", n.ID, v)
		}
	}
}

// checkHoldsHeard checks that HQ has every hold that a plant has saved, whatever the plant itself still remembers.
func (h *history) checkHoldsHeard() {
	for _, hold := range h.saved {
		if hold.agent.disk.rewinds == hold.rewinds && !h.hq.hasRecorded(hold.Hold) {
			h.fail("HQ has never recorded the hold %+v", hold.Hold)
		}
	}
}

// destination returns the version on which a line must end once it is left in peace, or "" if its verdicts must be marked.
// open says that the line may end on any of its releases, since some do not load there.
func (h *history) destination(n *node, releases []plan.Release) (v plan.Version, open bool) {
	id, m := n.ID.Line(), n.orders.Save.Memory.Memory
	if h != nil && slices.ContainsFunc(n.plant.nodes, func(mate *node) bool { return mate.ID.Line() == id && mate.witness.unlucky }) {
		open = true
	}
	sound := slices.IndexFunc(releases, func(r plan.Release) bool { return r.Taken() && !held(m, id, r) })
	switch target := releases[0]; {
	case sound < 0:
		return "", open
	case held(m, id, target) || h != nil && !target.Taken() && h.worse[lineVersion{id, target.Version}]:
		return releases[sound].Version, open
	}
	return releases[0].Version, open
}

// TestReleases checks the rules on lines' releases under random schedules. All other checks hold in them too.
func TestReleases(t *testing.T) {
	seen := playSchedules(t, *releaseSchedules, runReleases)
	for _, what := range []string{"taken", "marked", "hold", string(api.ActionLiftHold), "followed in a freeze", "suspension", "turn"} {
		if seen != nil && seen[what] == 0 {
			t.Errorf("no schedule had a %q, so its rules went untested", what)
		}
	}
}
