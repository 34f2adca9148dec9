package sim

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/node/swap"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/poll"
)

// The checks use none of the rules' own code, and restate the limits, so that a broken rule cannot excuse itself.
const window = 3 * time.Second

// witness is what an all-seeing observer knows of one node, across its boots and disks.
type witness struct {
	// newest is the plan in force, and withdrawn all that the plans of this boot withdrew.
	newest    *plan.Plan
	withdrawn []plan.Version
	// told has what the plans that came in this boot withdrew, also those that are not yet in force.
	told []plan.Version
	// stamped is the epoch of its last verdict, which it first stamped at stampedAt.
	stamped   plan.Epoch
	stampedAt time.Duration
	booting
	confirmations
	// mayStop says that an operator has allowed it to stop, and that it has served one version since.
	mayStop bool
	// missed is the version that its agents knew to be withdrawn when it thawed, at thawedAt.
	missed   plan.Version
	thawedAt time.Duration
	loadedAt map[plan.Version]time.Duration
	// sent has what the node was really doing when it first made each report.
	sent map[reportID]moment
	// spoke is when the node made the newest report that has reached HQ, and showed the newest at which it ran each candidate.
	spoke  time.Duration
	showed map[plan.Version]time.Duration
	// rested is the newest at which it said that each model name was not in use.
	rested map[fleet.ModelName]time.Duration
	// judgedAt is when it last judged a part of each name, in this boot.
	judgedAt map[fleet.ModelName]time.Duration
	// served has the versions that it has ever served, and last is the latest of them.
	served map[plan.Version]bool
	last   plan.Version
	// onDisk is what it last reported to hold.
	onDisk []plan.Version
	// failedAt is when it last went out of service through a fault.
	failedAt time.Duration
	// crashed is set while a crash of its model is being handled, and unlucky once any model has failed on it.
	crashed, unlucky bool
}

type reportID struct {
	boot, seq uint64
	beacon    health.Beacon
}

type moment struct {
	at     time.Duration
	duties map[fleet.ModelName]swap.Duty
}

func (o *witness) boot(n *node) {
	o.loadedAt, o.newest, o.withdrawn, o.mayStop = map[plan.Version]time.Duration{}, nil, nil, false
	o.told, o.judgedAt = nil, map[fleet.ModelName]time.Duration{}
	if o.served == nil {
		o.served = map[plan.Version]bool{}
	}
	o.begin(n)
}

func (o *witness) received(n *node, p *plan.Plan) {
	if p == o.newest {
		return
	}
	if o.newest != nil && p.Epoch < o.newest.Epoch {
		n.w.fail("%s moved from epoch %d to %d", n.ID, o.newest.Epoch, p.Epoch)
	}
	o.newest = p
	o.withdrawn = append(o.withdrawn, p.Withdrawn...)
}

// heard notes a plan that came in an answer, whatever the rules make of it.
func (o *witness) heard(p *plan.Plan) {
	if p != nil {
		o.told = append(o.told, p.Withdrawn...)
	}
}

func (o *witness) thaw(n *node) {
	o.missed, o.thawedAt = "", n.w.now
	if v := n.orders.Duties[""].Version; n.plant.agentsKnowWithdrawn(v) {
		o.missed = v
	}
}

func (p *plant) agentsKnowWithdrawn(v plan.Version) bool {
	return !slices.ContainsFunc(p.agents, func(a *agent) bool {
		held := a.rules.Memory().Plan
		return !a.up || held == nil || !slices.Contains(held.Withdrawn, v)
	})
}

func (o *witness) reported(n *node, p poll.Poll) {
	o.onDisk = p.Report.OnDisk
	o.checkClaims(n, p.Report)
	if id := (reportID{p.Report.Boot, p.Report.Seq, p.Report.Beacon}); o.sent[id].duties == nil {
		o.sent[id] = moment{n.w.now, n.orders.Duties}
		o.checkUse(n, p.Report)
	}
}

// checkUse checks a node's word that it makes another product, for which checkPass excuses it from running the candidate.
func (o *witness) checkUse(n *node, r health.Node) {
	for model, at := range o.judgedAt {
		if n.orders.Duties[model].Version != "" && !r.Track(model).InUse() && n.w.now-at < n.w.settings.HealthMaxAge/2 {
			n.w.fail("%s says that %s is not in use, %s after it judged a part", n.ID, model, n.w.now-at)
		}
	}
}

func (o *witness) reachedHQ(r health.Node) {
	m := o.sent[reportID{r.Boot, r.Seq, r.Beacon}]
	o.spoke = max(o.spoke, m.at)
	for model, at := range o.rested {
		if !r.Track(model).InUse() {
			o.rested[model] = max(at, m.at)
		}
	}
	for _, d := range m.duties {
		if d.Rollout != 0 && (d.Newer == d.Version || d.Newer == d.Second) {
			o.showed[d.Newer] = max(o.showed[d.Newer], m.at)
		}
	}
}

func (o *witness) stopped(n *node) {
	if n.orders.Duties[""].Version != "" {
		o.failedAt = n.w.now
	}
}

// trackOf returns the line as if the version's model name were its only one, or nil.
func trackOf(p *plan.Plan, id fleet.LineID, v plan.Version) *plan.Line {
	line := p.Line(id)
	if line == nil {
		return nil
	}
	for _, t := range line.Tracks {
		only := &plan.Line{Line: line.Line, Candidate: t.Candidate, Ahead: t.Ahead, Good: t.Good}
		if passed(only, v) || t.Candidate != nil && t.Candidate.Version == v {
			return only
		}
	}
	return line
}

// good returns the version's place among those that the line has taken.
func good(line *plan.Line, v plan.Version) (plan.Release, bool) {
	i := slices.IndexFunc(line.Good, func(r plan.Release) bool { return r.Version == v && r.Taken() })
	if i < 0 {
		return plan.Release{}, false
	}
	return line.Good[i], true
}

func passed(line *plan.Line, v plan.Version) bool {
	return slices.ContainsFunc(slices.Concat(line.Ahead, line.Good), func(r plan.Release) bool { return r.Version == v })
}

// check runs after each of the node's steps.
func (n *node) check(before swap.Orders) {
	n.witness.received(n, n.rules.Plan())
	d, was := n.orders.Duties[""], before.Duties[""].Version
	if d.Version != was {
		n.w.trace("%s: serves %q at epoch %d, with %v loaded", n.ID, d.Version, d.Epoch, n.orders.Loaded)
	}
	if was, is := before.Save.Memory.Epoch(), n.orders.Save.Memory.Epoch(); is < was {
		n.w.fail("%s moved from epoch %d to %d", n.ID, was, is)
	}
	slots := 2
	if n.OneSlot {
		slots = 1
	}
	if inMemory := len(n.orders.Loaded) + min(int(n.orders.Load.ID), 1); inMemory > slots {
		n.w.fail("%s has %d models in %d slots", n.ID, inMemory, slots)
	}
	if n.witness.crashed && was != "" && d.Version == "" {
		n.witness.failedAt = n.w.now
	} else if was != "" && d.Version == "" {
		n.checkLeave(was)
	}
	n.witness.mayStop = n.witness.mayStop && d.Version == was
	n.checkBoot()
	n.checkSuspensions(d, was)
	if d.Version == "" {
		return
	}
	n.checkVerdict(d)
	if n.w.history != nil {
		n.w.history.check(n, before.Duties[""])
	}
	if d.Version != was {
		n.checkStart(d.Version, before)
		n.witness.served[d.Version], n.witness.last = true, d.Version
	}
}

// checkVerdict checks what the node would stamp on a part, from now until its orders expire.
func (n *node) checkVerdict(d swap.Duty) {
	w, o := n.w, &n.witness
	n.checkStamp(d)
	if d.Version == o.missed && !d.Reinspect && !n.orders.Thawing && w.now < o.thawedAt+400*time.Millisecond && n.plant.agentsKnowWithdrawn(d.Version) {
		w.fail("%s has just thawed, and stamps %s without asking its agents, who know that it is withdrawn", n.ID, d.Version)
	}
	if d.Epoch > n.disk.memory.Epoch() {
		w.fail("%s stamps epoch %d, which is not on its disk", n.ID, d.Epoch)
	}
	if slices.Contains(o.withdrawn, d.Version) {
		w.fail("%s stamps %s, which a plan that it received withdrew", n.ID, d.Version)
	}
	if slices.Contains(o.told, d.Version) && !d.Reinspect {
		w.fail("%s stamps %s without reinspect, though a plan that came to it withdrew that", n.ID, d.Version)
	}
	if !slices.Contains(n.orders.Loaded, d.Version) {
		w.fail("%s stamps %s, which it has not loaded", n.ID, d.Version)
	}
	line := o.newest.Line(n.ID.Line())
	if _, isGood := good(line, d.Version); isGood || d.Reinspect && passed(line, d.Version) {
		return
	}
	if c := line.Candidate; c == nil || c.Version != d.Version || c.Shadow {
		w.fail("%s stamps %s, which epoch %d neither authorizes nor calls good", n.ID, d.Version, o.newest.Epoch)
	}
	if !d.Reinspect && !w.hq.allowedSince(w.now-w.settings.HealthMaxAge, n.ID.Line(), d.Version) {
		w.fail("%s keeps candidate %s, which HQ ended more than health_max_age ago", n.ID, d.Version)
	}
	if !d.Reinspect && n.orders.Wake-n.clock() > w.settings.HealthMaxAge {
		w.fail("%s holds candidate %s with no expiry", n.ID, d.Version)
	}
}

// allowedSince reports whether HQ has, at any time since then, had the version as the line's candidate or as good.
func (h *hq) allowedSince(then time.Duration, id fleet.LineID, v plan.Version) bool {
	for i := len(h.states) - 1; i >= 0; i-- {
		if p := h.states[i].Plan(id.Plant()); p != nil {
			line := trackOf(p, id, v)
			if _, isGood := good(line, v); isGood || line.Candidate != nil && line.Candidate.Version == v {
				return true
			}
		}
		if h.since[i] <= then {
			break
		}
	}
	return false
}

// checkStart checks a switch to a version that is not a fall-back.
func (n *node) checkStart(v plan.Version, before swap.Orders) {
	w, line := n.w, n.witness.newest.Line(n.ID.Line())
	to, isGood := good(line, v)
	last := before.Save.Memory.Served
	if listed, ok := good(line, last.Version); ok {
		last = listed
	} else if c := line.Candidate; c != nil && c.Version == last.Version {
		last = c.Release
	}
	// A node on which some version has failed may have had to pass over it.
	hasOlder := !n.witness.unlucky && slices.ContainsFunc(line.Good, func(r plan.Release) bool {
		return r.Since <= last.Since && r.Taken() && !stopped(n.orders.Save.Memory.Memory, r.Version) &&
			!held(n.orders.Save.Memory.Memory, line.ID, r) && slices.Contains(n.witness.onDisk, r.Version) &&
			n.disk.has(n.filesOf(r.Version))
	})
	// A node may return to a good version that it has served, and has lost through a fault.
	regained := to.Since <= before.Save.Memory.Own && (n.witness.served[v] || to.Since < before.Save.Memory.Own)
	lastResort := n.orders.Duties[""].Reinspect && passed(line, v) && !hasOlder
	if isGood && (to.Since <= last.Since || !hasOlder || regained || to.Stage() == plan.Chosen) || lastResort {
		w.seen["fall-back"]++
		return
	}
	w.seen["start"]++
	if !w.hq.allowedSince(max(w.now-window, n.witness.loadedAt[v]), n.ID.Line(), v) {
		w.fail("%s starts %s, which HQ had ended before the node had it loaded, or over %s ago", n.ID, v, window)
	}
	s := w.hq.state()
	if targets := s.Targets[v]; !isGood && targets != nil && w.hq.hasNewest(n.plant, n.witness.newest.Epoch) {
		for wave := 1; wave < targets.Lines[n.ID.Line()].Live; wave++ {
			for _, canary := range w.among(targets.Required[wave-1]) {
				if w.now-canary.witness.spoke > w.settings.HealthMaxAge+window {
					w.fail("%s starts %s while %s, which wave %d requires, is silent", n.ID, v, canary.ID, wave)
				}
			}
		}
	}
}

func (n *node) checkLoad(load swap.Load) {
	if n.witness.newest == nil || n.serving() == "" || n.rules.Plan().Epoch != n.witness.newest.Epoch {
		return
	}
	c := n.witness.newest.Line(n.ID.Line()).Candidate
	// The load may have waited a moment for the disk.
	if c != nil && c.Version == load.Version && !n.w.hq.allowedSince(n.w.now-n.w.settings.HealthMaxAge, n.ID.Line(), c.Version) &&
		!c.Late && !slices.ContainsFunc(n.w.hq.state().Releases(fleet.TrackID{Line: n.ID.Line()}), c.Same) {
		n.w.fail("%s loads candidate %s, which HQ ended more than health_max_age ago", n.ID, c.Version)
	}
}

// checkLeave checks a node that has gone out of service by its own decision.
func (n *node) checkLeave(was plan.Version) {
	w := n.w
	if n.witness.mayStop {
		n.witness.failedAt = w.now
		return
	}
	// A two-slot node gives up a version that was rolled back if a line mate judges with another, or its fallback has failed.
	rolledBack := w.hq.state().IsWithdrawn(was) || n.orders.Save.Memory.WithdrawnHere(was)
	// Power cuts during its loads count against a version as failures do.
	failed := slices.ContainsFunc(n.orders.Save.Memory.Strikes, func(s swap.Strike) bool {
		return s.Count >= 2 && s.Version != was && passed(n.orders.Save.Memory.Plan.Line(n.ID.Line()), s.Version)
	})
	spared := slices.ContainsFunc(n.plant.nodes, func(mate *node) bool {
		served := mate.serving()
		if served == "" && mate.witness.failedAt >= w.now-window {
			served = mate.witness.last
		}
		killed := slices.ContainsFunc(mate.disk.memory.Strikes, func(s swap.Strike) bool { return s.Count >= 2 && !s.Survived && s.Version != was })
		return mate.ID.Line() == n.ID.Line() && mate != n && (killed || served != "" && served != was && !slices.Contains(n.witness.told, served))
	})
	if !n.OneSlot && (!rolledBack || !failed && !spared) {
		w.fail("%s has two slots, and stopped serving", n.ID)
	}
	w.seen["turn"]++
	staying, leaving := 0, 0
	for _, mate := range n.plant.nodes {
		switch {
		case mate == n || mate.ID.Line() != n.ID.Line():
		case mate.serving() != "" || mate.witness.failedAt > 0 && mate.witness.failedAt >= w.now-window:
			staying++
		case mate.up && mate.rules.LineMate().Leaving:
			leaving++
		}
	}
	if staying < w.settings.MinServing {
		w.fail("%s left its line with %d mates serving", n.ID, staying)
	}
	if w.seen["fault"] == 0 && !w.stormy && !w.widens && leaving >= w.settings.MaxUnavailable {
		w.fail("%s left its line while %d mates were out", n.ID, leaving)
	}
}

// checkPass checks a decision to pass a wave.
func (w *world) checkPass(s *rollout.State, v plan.Version) {
	r := s.Rollouts[v]
	required := w.among(slices.Concat(s.Targets[v].Required[:r.Wave()]...))
	for _, n := range required {
		at, showed := n.witness.showed[v]
		standsIn := func(other *node) bool { return other.plant == n.plant && !other.OneSlot }
		if n.OneSlot && s.SetAside(r, n.ID.Line()) && slices.ContainsFunc(required, standsIn) {
			// It has no room for a candidate in shadow. It must still be heard, and another must run it for the plant.
			at, showed = n.witness.spoke, true
		}
		if keepsBaseline(s, r, n, required) {
			// It keeps the good version's baseline loaded. It must still be heard, and a line mate must run the shadow.
			at, showed = n.witness.spoke, true
		}
		if rested := n.witness.rested[s.NameOf(v)]; rested > at {
			// It makes another product now. It must have said so just as freshly, and have run the candidate itself.
			at = rested
		}
		if !showed || w.now-at > w.settings.HealthMaxAge {
			w.fail("a wave of %s passes, although required node %s has not reported it within health_max_age", v, n.ID)
		}
	}
}

// keepsBaseline reports whether only shadow waves have reached the node's line, and the node is not of the first half of its
// required two-slot nodes.
func keepsBaseline(s *rollout.State, r *rollout.Rollout, n *node, required []*node) bool {
	line := n.ID.Line()
	serves := func(w rollout.WaveSpec) bool { return !w.Shadow && fleet.NewScopes(w.On...).CoversLine(line) }
	able := slices.DeleteFunc(slices.Clone(required), func(mate *node) bool { return mate.ID.Line() != line || mate.OneSlot })
	return !slices.ContainsFunc(r.Spec.Waves[:r.Wave()], serves) && slices.Index(able, n) >= max(1, len(able)/2) &&
		s.Targets[r.Version].KeepsFallback(n.ID, r.Wave())
}

func (w *world) among(ids []fleet.NodeID) []*node {
	return slices.DeleteFunc(w.nodes(), func(n *node) bool { return !slices.Contains(ids, n.ID) })
}

// unconverged returns what is wrong in a fleet that has been left in peace, or "".
func (w *world) unconverged() string {
	s := w.hq.state()
	for _, n := range w.nodes() {
		line := s.Plan(n.plant.id).Line(n.ID.Line())
		d, fallbacks := n.orders.Duties[""], s.Releases(fleet.TrackID{Line: line.ID})
		for _, l := range n.plant.acknowledged {
			// A node that is held on a notice has neither the order nor the plan that settled it.
			if !keeps(n.disk.memory.Memory, l) && !keeps(fence.Memory{Plan: s.Plan(n.plant.id)}, l) {
				return string(n.ID) + " lacks an acknowledged local decision on " + string(l.Version)
			}
		}
		if len(fallbacks) == 0 {
			continue // the line is held until an operator names a version
		}
		want, open := w.history.destination(n, fallbacks)
		fallingBack := d.Reinspect && !w.lacksBasis(n, d.Version)
		switch stuck := !line.CanSwap(n.Node, w.settings); {
		case d.Version == "" && open:
			// Every version that it has may be resting.
		case d.Version == "":
			return string(n.ID) + " is out of service"
		case want == "":
			if !d.Reinspect {
				return string(n.ID) + " does not mark " + string(d.Version) + ", and its line has nothing sound left"
			}
		case stuck || open || n.witness.unlucky && w.hq.hasNewest(n.plant, d.Epoch) && !fallingBack:
			// A node that cannot swap stays as it is, and one on which a version has failed may rest it for hours.
		case n.lacksCopy(s.Plan(n.plant.id).Epoch) && !fallingBack:
			// Every other node of its plant is held on a notice, so it has fallen back and takes nothing new.
		case d.Epoch < s.Plan(n.plant.id).Epoch || !w.hq.hasNewest(n.plant, d.Epoch):
			return string(n.ID) + " is behind its plant's newest plan"
		case fallingBack:
			return string(n.ID) + " is still falling back"
		case d.Version != want:
			return string(n.ID) + " serves " + string(d.Version) + ", not " + string(want)
		}
	}
	return w.undecided()
}
