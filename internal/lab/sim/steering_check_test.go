package sim

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// observed is what the checks of TestSteering remember.
type observed struct {
	// caught counts the labelled defects that a version has rejected on a line.
	caught map[lineVersion]int
	// trusted has the versions that a person has let a line serve without its labels, and accepted those whose alarm there one has ended.
	trusted, accepted map[lineVersion]bool
	// unwatchedFor counts the seconds for which a blind version has served beside a sound baseline.
	unwatchedFor map[lineVersion]int
	// rung lists the plants' alarms. alarms has those that HQ has recorded and not lifted, by their epochs.
	rung   []plan.Hold
	alarms map[plan.Hold]plan.Epoch
	// shown has the holds that a person's lift or waiver could mean.
	shown map[plan.Hold]bool
}

func newObserved() observed {
	return observed{
		caught: map[lineVersion]int{}, trusted: map[lineVersion]bool{}, accepted: map[lineVersion]bool{}, unwatchedFor: map[lineVersion]int{},
		alarms: map[plan.Hold]plan.Epoch{}, shown: map[plan.Hold]bool{},
	}
}

// noteRisk records what a person takes upon themselves with a command.
func (s *steering) noteRisk(command rollout.Command) {
	state := s.hq.state()
	show := func(v plan.Version, scope fleet.Scope) {
		for _, h := range state.Holds {
			s.shown[h.Hold] = s.shown[h.Hold] || h.Version == v && scope.Covers(string(h.Scope))
		}
	}
	switch c := command.(type) {
	case rollout.Lift:
		show(c.Version, c.Scope)
	case rollout.Advance:
		show(c.Version, fleet.Everything)
		r := state.Rollouts[c.Version]
		for line, place := range state.Targets[c.Version].Lines {
			// A shadow wave's evidence is for the lines that serve next, and the last wave's for the promotion.
			next := r.Spec.Waves[r.Wave()-1].Shadow || r.Wave() == len(r.Spec.Waves)
			if place.Live <= r.Wave() || next && place.Live == r.Wave()+1 {
				s.trusted[lineVersion{line, c.Version}] = true
			}
		}
	}
}

// checkResult checks that a command has done what it answers, and that its repeat would change nothing.
func (s *steering) checkResult(before *rollout.State, req rollout.Request, result api.Result) {
	after := s.hq.state()
	if again := s.hq.propose(req); again != nil {
		s.fail("a repeat of %+v acts again: %s", req.Command, again.Entry.Summary)
	}
	switch c := req.Command.(type) {
	case rollout.Start:
		s.seen["emergency"] += map[bool]int{true: 1}[c.Spec.Emergency]
		for line, place := range after.Targets[c.Spec.Version].Lines {
			if place.Live == 1 || c.Spec.Gate.MaxRecallDrop == nil {
				s.trusted[lineVersion{line, c.Spec.Version}] = true
			}
		}
	case rollout.ApplyFleet:
		s.seen["--initial"]++
		for line := range after.Fleet.Lines(fleet.Everything) {
			if len(before.Releases(fleet.TrackID{Line: line.ID})) == 0 {
				s.trusted[lineVersion{line.ID, c.Initial}] = true
			}
		}
	case rollout.Rollback:
		for line := range after.Fleet.Lines(fleet.Everything) {
			track := fleet.TrackID{Line: line.ID}
			due := after.StandingOf(track).Intended
			if due.Stage() == plan.Chosen && due.Version == c.To {
				s.seen["--to"]++
				s.trusted[lineVersion{line.ID, c.To}] = true
			}
			if c.To != "" && before.StandingOf(track).Intended.Version == c.Version && due.Version != c.To && len(result.LeftOut) == 0 {
				s.fail("%s leaves %s for %q, and the rollback to %s names no line that it has left out", line.ID, c.Version, due.Version, c.To)
			}
		}
	}
}

// checkCommit checks who ends a hold, and on whose counts a version is withdrawn.
func (s *steering) checkCommit(before *rollout.State, e *api.Entry) {
	for _, h := range e.Held {
		if e.Action == api.ActionHold {
			s.alarms[h], s.shown[h] = e.Epoch, false
		}
	}
	for _, h := range e.Lifted {
		if e.By != api.ByGate && !s.shown[h] {
			s.fail("%s ends the hold %+v, and was not shown it", e.By, h)
		}
		caught := 0
		for line := range before.Fleet.Lines(h.Scope) {
			on := lineVersion{line.ID, h.Version}
			caught += s.caught[on]
			if e.By != api.ByGate {
				s.trusted[on], s.accepted[on] = true, s.accepted[on] || s.alarms[h] != 0
			}
		}
		if e.By == api.ByGate && caught == 0 {
			s.fail("the gate ends the hold %+v, and no label speaks for the version there", h)
		}
		delete(s.alarms, h)
	}
	if e.Action != api.ActionRollback || e.By == "operator" {
		return
	}
	for line := range before.Fleet.Lines(fleet.Everything) {
		r, _ := before.Occupant(fleet.TrackID{Line: line.ID})
		has := r != nil && r.Version == e.Version || slices.ContainsFunc(before.Good[""][line.ID], func(r plan.Release) bool { return r.Version == e.Version })
		// A plant that is cut off cannot know that its line has left.
		if s.blind(line.ID, e.Version) && (has || e.By == api.ByPlant(line.ID.Plant())) {
			return
		}
	}
	s.fail("%s withdraws %s, which is sound on every line that has it", e.By, e.Version)
}

// checkVerdicts looks at the versions that give unmarked verdicts.
func (s *steering) checkVerdicts() {
	const fewestLabels = 5
	blind := map[lineVersion]bool{}
	for _, n := range s.nodes() {
		d := n.orders.Duties[""]
		on := lineVersion{n.ID.Line(), d.Version}
		if n.serving() == "" || d.Reinspect {
			continue
		}
		for h, epoch := range s.alarms {
			if h.Version == d.Version && h.Scope.Covers(string(on.line)) && epoch <= d.Epoch && n.report().Since >= h.Since {
				s.fail("%s gives unmarked verdicts with %s under a hold", n.ID, d.Version)
			}
		}
		if d.Version != "v1" && s.caught[on] < fewestLabels && !s.trusted[on] && !s.hq.state().Fleet.Plant(n.plant.id).NoLabels {
			s.fail("%s serves %s on %d labelled defects of its line, and on nobody's word", n.ID, d.Version, s.caught[on])
		}
		if s.blind(on.line, d.Version) && !s.mended && !s.accepted[on] && !blind[on] && s.hasSoundBaseline(n) && !s.listedAsUnwatched(on.line) {
			blind[on] = true
			s.checkWatched(on)
		}
	}
	maps.DeleteFunc(s.unwatchedFor, func(on lineVersion, _ int) bool { return !blind[on] })
}

// checkShadows wants status to list a line whose promoted version has lost every second opinion to a shadow.
func (s *steering) checkShadows() {
	state := s.hq.state()
	for line := range state.Fleet.Lines(fleet.Everything) {
		track := fleet.TrackID{Line: line.ID}
		r, place := state.Occupant(track)
		reached := r != nil && place.First <= r.WaveIn(line.ID.Plant())
		head := state.Releases(track).Head()
		mayWatch := func(listed fleet.Node) bool {
			n := s.hq.tracker.Node(state, listed.ID, s.hq.clock())
			return !n.Known() || n.Report.Serving != head.Version || n.Report.Second != r.Version
		}
		if s.hq.up && reached && !state.HeldOn(line.ID, head) && !slices.ContainsFunc(line.Nodes, mayWatch) && !s.listedAsUnwatched(line.ID) {
			s.fail("nothing watches %s on %s beside a shadow, and status does not say so", head.Version, line.ID)
		}
	}
}

func (s *steering) checkWatched(on lineVersion) {
	const mostSeconds = 90
	if s.unwatchedFor[on]++; s.unwatchedFor[on] > mostSeconds {
		s.fail("%s has passed every defect of %s for %d s, and status does not list the line as unwatched", on.version, on.line, mostSeconds)
	}
	s.seen["blind verdict"]++
}

func (s *steering) hasSoundBaseline(n *node) bool {
	state, line := s.hq.state(), n.ID.Line()
	for _, r := range state.Fallbacks(fleet.TrackID{Line: line}) {
		if r.Since < n.report().Since && r.Version != n.serving() && !state.HeldOn(line, r) {
			return !s.blind(line, r.Version)
		}
	}
	return false
}

func (s *steering) listedAsUnwatched(line fleet.LineID) bool {
	view, _ := s.hq.tracker.Status(s.hq.state(), fleet.Everything, s.hq.clock())
	return slices.ContainsFunc(view.Unwatched, func(u api.Unwatched) bool { return fleet.NewScopes(u.On...).CoversLine(line) })
}

func (s *steering) checkHoldsHeard() {
	rung := s.rung
	s.runFor(10 * time.Second)
	for _, h := range rung {
		if !s.hq.hasRecorded(h) {
			s.fail("HQ has never recorded the hold %+v", h)
		}
	}
}

// hasRecorded reports whether the history has the hold, or an end of its version that makes it needless.
func (h *hq) hasRecorded(hold plan.Hold) bool {
	s := h.state()
	return s.IsWithdrawn(hold.Version) || s.Models[hold.Version].Deleted || slices.ContainsFunc(s.History, func(e *api.Entry) bool { return slices.Contains(e.Held, hold) })
}
