package gate

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// unit is what the tallies say of a line, a plant or the whole.
type unit struct {
	scope fleet.Scope
	level level
	// all covers the whole rollout, recent the waves whose labels count for passing, and now the current wave.
	all, recent, now record
	// since is the first wave of recent.
	since int
	// lag is that of its paired counts.
	lag plan.Lag
	// line is set for a line.
	line Line
	// untried says that the line owes labels.
	untried bool
	// shadow and queued say that all of its lines are so, and split that one of them is.
	shadow, queued, split bool
	// optional says that no wave requires any of its lines, and withdrew that their plant has rolled the version back.
	optional, withdrew bool
	// unheard is Line.Unheard, for a line or a plant.
	unheard bool
}

// gone reports whether the version will never run there again, and nobody waits for that. No more labels can settle a doubt
// about it, so only its own proof counts.
func (u *unit) gone() bool { return u.withdrew && u.optional }

// hearing is one look at a rollout.
type hearing struct {
	Input
	rules []Rule
	units map[fleet.Scope]*unit
	whole unit
	// stops has the first decision of each kind that ends or pauses the rollout.
	stops map[Outcome]Decision
	// proof is behind the one that rolls it back.
	proof *proof
	// objections has what holds back lines or plants.
	objections map[fleet.Scope]objection
	// cleared becomes the decision's Cleared.
	cleared []fleet.LineID
	// next lists the plants that the next wave is to take.
	next []fleet.PlantID
	// spared says that every proof rests on one node, and so only keeps the wave waiting.
	spared bool
	// relaxed says that defects are scarce, and that the file then asks for less.
	relaxed bool
	// waits has all that speaks against an advance, the gravest first.
	waits []string
}

// Decide applies the criteria to the tallies. Missing counts block an advance, and never cause or prevent a rollback.
func (p *Pool) Decide(in Input) Decision {
	if in.Wave < 1 || in.Wave > len(in.Waves) {
		return Decision{Reason: fmt.Sprintf("the rollout has no wave %d", in.Wave)}
	}
	d := newHearing(in, p.pooled(in)).decide()
	if d.Outcome != RollBack {
		return d
	}
	node, alone := p.restsOnNode(in)
	if !alone {
		return d
	}
	h := newHearing(in, p.pooled(in))
	h.spared, h.waits = true, []string{d.Reason + oneNodeWords(node)}
	return h.decide()
}

func (h *hearing) decide() Decision {
	in := h.Input
	h.relaxed = h.relaxes()
	wave := in.Waves[in.Wave-1]
	ev := Evidence{Wave: in.Wave, Shadow: wave.Shadow, Since: h.whole.since}
	if in.Awaited != "" {
		h.waits = append(h.waits, fmt.Sprintf("the counts of %s have yet to reach HQ's new leader", in.Awaited))
	} else {
		if in.Criteria.MaxRecallDrop != nil {
			ev.Classes = h.hearFleet()
		}
		h.hearCharges(&h.whole)
	}
	h.hearHolds()
	h.hearCatches()
	for _, scope := range slices.Sorted(maps.Keys(h.units)) {
		u := h.units[scope]
		h.hearCharges(u)
		h.hearSuspicion(u)
		if u.level == lineLevel {
			h.hearFloors(u)
			h.hearReferences(u)
			h.hearOwnLabels(u)
			h.hearHints(u)
		}
		if u.level == lineLevel && u.recent.Counts.Parts() > 0 {
			ev.Lines = append(ev.Lines, ratesOf(scope, &u.recent.Counts))
		}
		ev.Alerts = append(ev.Alerts, h.alerts(u)...)
	}
	slices.SortStableFunc(ev.Lines, byRecall)

	admitted := h.admit()
	ev.Next, ev.Bases = h.next, h.account()
	untried := h.letWait()
	h.waitForHolds(false)

	labelled := slices.ContainsFunc(wave.Strata, func(s Stratum) bool { return !s.NoLabels })
	if err := CanJudge(in.Criteria, true); err != nil {
		h.waits = append(h.waits, err.Error())
	}
	if len(wave.Strata) == 0 {
		h.waits = append(h.waits, "the wave has no line to judge")
	} else if !labelled && !in.PassedBefore {
		// No rollout starts like this, but a fleet file, an excuse or a restore can leave it so.
		h.waits = append(h.waits, "no required line is in a plant that sends labels, so nothing can judge recall: cancel the rollout")
	}
	for _, s := range wave.Strata {
		ev.Strata = append(ev.Strata, h.examine(h.unit(s.Scope), !s.NoLabels && !wave.Probe))
	}
	for _, f := range admitted {
		if !slices.ContainsFunc(wave.Strata, func(s Stratum) bool { return s.Scope == f.Scope }) {
			ev.Strata = append(ev.Strata, f)
		}
	}
	for _, f := range ev.Strata {
		ev.Missing += f.Missing
		if !f.Passed {
			h.waits = append(h.waits, string(f.Scope)+" "+f.Lacks)
		}
	}
	ev.Whole = h.examine(&h.whole, labelled && !wave.Probe)
	if !ev.Whole.Passed {
		h.waits = append(h.waits, "the wave "+ev.Whole.Lacks)
	}
	if in.VariantsAwaited != "" {
		h.waits = append(h.waits, in.VariantsAwaited)
	}
	h.waitForHolds(true)
	ev.Short = h.short()
	ev.Missing = max(ev.Missing, ev.Whole.Missing)
	d := h.decision(ev)
	d.Cleared, d.Untried, d.Owing, d.Blocking = h.cleared, untried, h.owing(), h.blocking()
	if d.Outcome == RollBack {
		d.Evidence = h.overAllWaves(ev)
	}
	return d
}

func newHearing(in Input, tallies []*health.Tally) *hearing {
	h := &hearing{
		Input: in, rules: Rules(in.Criteria), units: make(map[fleet.Scope]*unit, len(in.Lines)), whole: unit{scope: fleet.Everything, level: fleetLevel, since: 1},
		stops: map[Outcome]Decision{}, objections: map[fleet.Scope]objection{},
	}
	for _, line := range in.Lines {
		h.addLine(line)
	}
	var lag least
	for _, t := range tallies {
		if u := h.units[t.Scope]; u != nil && u.level == plantLevel && !u.gone() && t.Wave >= h.whole.since {
			lag.takePlant(t)
		}
	}
	h.whole.lag = lag.Lag
	// The whole has each plant's share since its own first wave, and not the plant's.
	shares := map[fleet.Scope]*unit{}
	for _, t := range tallies {
		u := h.units[t.Scope]
		if u == nil || t.Wave > in.Wave {
			continue
		}
		h.add(u, t)
		u.lag = t.Lag
		if u.level == lineLevel {
			for _, r := range [...]*unit{u, h.units[fleet.Scope(u.line.ID.Plant())], &h.whole} {
				r.all.halves.add(&t.Counts)
			}
			continue
		}
		if u.gone() {
			continue
		}
		if shares[u.scope] == nil {
			shares[u.scope] = &unit{since: h.whole.since}
		}
		if lag.Less(t.Lag) {
			t = new(unpaired(*t))
		}
		h.add(shares[u.scope], t)
		h.add(&h.whole, t)
	}
	h.whole.all.plants, h.whole.recent.plants = append(plantSums{}, in.Unheard...), plantSums{}
	for _, scope := range slices.Sorted(maps.Keys(shares)) {
		shares[scope].all.Scope = scope
		h.whole.all.plants = append(h.whole.all.plants, shares[scope].all.Tally)
		h.whole.recent.plants = append(h.whole.recent.plants, shares[scope].recent.Tally)
	}
	return h
}

// addLine makes the line's unit, and notes it in those of its plant and of the whole.
func (h *hearing) addLine(line Line) {
	h.units[fleet.Scope(line.ID)] = &unit{
		scope: fleet.Scope(line.ID), level: lineLevel, line: line, since: 1, shadow: line.Shadow, queued: line.Queued, split: line.Split,
		optional: line.Optional, withdrew: line.Withdrawn, unheard: line.Unheard,
	}
	scope := fleet.Scope(line.ID.Plant())
	plant := h.units[scope]
	if plant == nil {
		plant = &unit{scope: scope, level: plantLevel, since: 1, shadow: true, queued: true, optional: true, withdrew: line.Withdrawn, unheard: line.Unheard}
		h.units[scope] = plant
	}
	plant.shadow = plant.shadow && line.Shadow
	plant.queued = plant.queued && line.Queued
	plant.optional = plant.optional && line.Optional
	plant.split = plant.split || line.Split
	h.whole.split = h.whole.split || line.Split
	if line.First > h.Wave {
		return
	}
	// Labels from before a line joined say nothing about it. One that is split has its own proof.
	if !line.Split {
		plant.since = max(plant.since, line.First)
	}
	if !h.Waves[0].Probe {
		h.whole.since = max(h.whole.since, line.First)
	}
}

func (h *hearing) add(u *unit, t *health.Tally) {
	u.all.add(t)
	if t.Wave >= u.since {
		u.recent.add(t)
	}
	if t.Wave == h.Wave {
		u.now.add(t)
	}
}

// unit returns the scope's unit, which is empty if the rollout has not reached it.
func (h *hearing) unit(scope fleet.Scope) *unit {
	return cmp.Or(h.units[scope], &unit{scope: scope, level: plantLevel})
}

// stop notes a reason to end or pause the rollout, unless a person has overruled it.
func (h *hearing) stop(outcome Outcome, ground plan.Ground, reason string) {
	if _, noted := h.stops[outcome]; !noted && (outcome != Pause || !h.overruled(ground)) && (outcome != RollBack || !h.spared) {
		h.stops[outcome] = Decision{Outcome: outcome, Ground: ground, Reason: reason}
	}
}

func (h *hearing) overruled(g plan.Ground) bool { return slices.Contains(h.Overruled, g) }

// probes reports whether the wave only shows that the candidate loads and keeps time.
func (h *hearing) probes() bool { return h.Waves[h.Wave-1].Probe }

// hearFleet looks for a loss in all plants together, and returns the classes' figures.
func (h *hearing) hearFleet() (classes []Class) {
	plants := h.whole.all.plants
	for _, name := range append([]string{""}, plants.classes()...) {
		l := h.allowing(fleetLevelOf(name), &h.whole)
		sums := plants.of(name)
		for i := range sums {
			sums[i].lean = h.lean(plants[i].Scope, &sums[i])
		}
		w := showsLoss(l.tolerated, sums...)
		var doubt weighing
		var unsure bool
		if name == "" {
			doubt = suggestsLoss(l.tolerated, plants.of(name)...)
		} else {
			doubt, unsure = suggestsClassLoss(l.tolerated, plants.of(name)...)
		}
		switch {
		case w.odds >= l.proof && h.whole.lag.Skips:
			h.stop(Cancel, "", accuse(fleet.Everything, plan.GroundRecall, name, &w.balance)+". It is not withdrawn, since these lines have missed a release that may have the same loss")
		case w.odds >= l.proof:
			h.rollBack(&h.whole, l, plan.GroundRecall, name, w)
		case doubt.odds >= suspicion && !h.probes():
			remedy := ", so the wave waits for more labels"
			if unsure {
				remedy += mayBeWrongLabels
			} else if doubt.odds >= l.proof {
				remedy += ". Inspectors who have seen the old version's verdict may lean towards it: second looks would tell (kestrel plant queue)"
			}
			h.waits = append(h.waits, accuse(fleet.Everything, plan.GroundDoubtfulLoss, name, &doubt.balance)+remedy)
		}
		if name != "" {
			classes = append(classes, Class{name, int64(math.Round(w.base())), int64(math.Round(w.against)), int64(math.Round(w.favour))})
		}
	}
	return classes
}

// lean returns the lean to allow for in a plant's sum. A wave's counts do not tell the parts under a hold from the others, so
// after one, every gained defect may be a leaning label on a reject. The plant can tell, and withdraws the version itself.
func (h *hearing) lean(plant fleet.Scope, s *sum) float64 {
	within := func(held plan.HoldRecord) bool { return held.Alarm() && plant.Covers(string(held.Scope)) }
	if s.rejectedLost == 1 || !slices.ContainsFunc(h.Holds, within) && !slices.ContainsFunc(h.Lifted, within) {
		return mostLean
	}
	return shownLean(s.cells[gained].defective / (1 + (1-s.rejectedLost)*s.cells[gained].labelled))
}

// hearCharges looks for proof against the candidate in a unit's counts.
func (h *hearing) hearCharges(u *unit) {
	c := h.Criteria
	if c.MaxRecallDrop != nil && u.level != fleetLevel && !u.lag.Skips {
		s := sumOf(&u.all.Tally)
		if u.level == plantLevel {
			s.lean = h.lean(u.scope, &s)
		}
		s.onlyConfirmed = u.level == lineLevel // one line may have one careless inspector
		if w := showsLoss(h.allowing(u.level, u).tolerated, s); w.odds >= u.level.proof {
			h.rollBack(u, h.allowing(u.level, u), plan.GroundRecall, "", w)
		}
	}
	switch ground, w := u.all.fault(c, u.level); {
	case withdraws(ground):
		h.rollBack(u, u.level, ground, "", w)
	case ground != "":
		h.stop(Pause, ground, accuse(u.scope, ground, "", &w.balance)+", but is not shown to be worse than the old one. Resume the rollout to accept that")
	}
	if c.MaxRecallDrop != nil {
		if w := u.all.weigh(&rejectRise, harmful, riseRule(c.FalseRejectRise()).at(u.level).Fail); w.odds >= u.level.proof {
			h.stop(Pause, plan.GroundFalseRejectRise, accuse(u.scope, plan.GroundFalseRejectRise, "", &w.balance)+". Resume the rollout to accept that")
		}
	}
	// One stall reaches many lines at once, so only a single line can show that lateness is the candidate's habit.
	if late := lateness(&u.now.Counts); c.MaxLateFraction != nil && u.level == lineLevel && late.above(*c.MaxLateFraction) >= u.level.proof {
		h.stop(Cancel, "", fmt.Sprintf("%s, the new version is late or fails on %s of the parts, and the old one on %s: max_late_fraction allows %s more",
			where(u.scope), percent(late.against/late.base()), percent(late.favour/late.base()), percent(*c.MaxLateFraction)))
	}
}

// alerts names the faults in a line's references or frames, or in a plant's labels.
func (h *hearing) alerts(u *unit) (alerts []string) {
	say := func(format string, args ...any) { alerts = append(alerts, fmt.Sprintf(format, args...)) }
	if c := h.References[u.line.ID].Counts; 10*c.Unreadable > c.Scored()+c.Left {
		say("the old version cannot score about %d reference images of %s, so they are left out: import the bytes that a station sends", c.Unreadable, u.scope)
	}
	if u.line.BadFrames {
		say("the frames of %s have raised an alarm, and its parts do not count until that ends: repair its camera, or accept the change", u.scope)
	}
	if u.level == plantLevel && new(sumOf(&u.recent.Tally)).onlyFinds() {
		say("no reject of %s is labelled good, and many have no label, so its counts prove little: label the parts found good too", u.scope)
	}
	if u.level == plantLevel && sumOf(&u.recent.Tally).picked {
		say("nearly all labels on the passed parts of %s say defective, so its audits are left out: label the parts found good too", u.scope)
	}
	return alerts
}

func (h *hearing) decision(ev Evidence) Decision {
	for _, outcome := range [...]Outcome{RollBack, Cancel, Pause} {
		if d, ok := h.stops[outcome]; ok {
			d.Evidence = ev
			return d
		}
	}
	if len(h.waits) == 0 && h.probes() {
		return Decision{Outcome: Advance, Evidence: ev, Reason: fmt.Sprintf("it loads and keeps time, on %d parts", ev.Whole.Judged)}
	}
	if len(h.waits) == 0 {
		reason := fmt.Sprintf("every test passed, on %d parts with %d labelled defects", ev.Whole.Judged, ev.Whole.LabelledDefects)
		if h.relaxed {
			reason += ", by the wider limits that the file allows where defects are scarce"
		}
		return Decision{Outcome: Advance, Evidence: ev, Reason: reason}
	}
	reason := h.waits[0]
	waiting := map[fleet.Scope]bool{}
	for scope := range h.objections {
		waiting[scope] = true
	}
	for _, f := range ev.Strata {
		if !f.Passed {
			waiting[f.Scope] = true
		}
	}
	if len(waiting) > 1 {
		reason += fmt.Sprintf(" (%d lines or plants have yet to pass)", len(waiting))
	}
	if len(ev.Alerts) > 0 {
		reason += "; " + ev.Alerts[0]
	}
	return Decision{Reason: reason, Evidence: ev}
}
