package gate

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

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
	// line is set for a line.
	line Line
	// plants is set for the whole. They have its since, and not their own.
	plants []*unit
	doubts []health.Doubt
	// shadow and queued say that all of its lines are so, and split that one of them is.
	shadow, queued, split bool
	// unheard is Line.Unheard, for a line or a plant.
	unheard bool
}

// hearing is one look at a rollout.
type hearing struct {
	Input
	rules []Rule
	units map[fleet.Scope]*unit
	whole unit
	// loss is the fleet's detector.
	loss detector
	// stops has the first decision of each kind that ends or pauses the rollout.
	stops map[Outcome]Decision
	// held has what holds back lines or plants.
	held map[fleet.Scope]hold
	// cleared becomes the decision's Cleared.
	cleared []fleet.LineID
	// undoubted has the totals that each line had before the doubt of its references.
	undoubted map[fleet.LineID]record
	// next lists the plants that the next wave is to take.
	next []fleet.PlantID
	// waits has all that speaks against an advance, the gravest first.
	waits []string
}

// Decide applies the criteria to the tallies. Missing counts block an advance, and never cause or prevent a rollback.
// now may be on any clock that does not step.
func (p *Pool) Decide(in Input, now time.Duration) Decision {
	if in.Wave < 1 || in.Wave > len(in.Waves) {
		return Decision{Reason: fmt.Sprintf("the rollout has no wave %d", in.Wave)}
	}
	h := newHearing(in, p.tallies)
	wave := in.Waves[in.Wave-1]
	ev := Evidence{Wave: in.Wave, Shadow: wave.Shadow, Since: h.whole.since}
	if in.Awaited != "" {
		h.waits = append(h.waits, fmt.Sprintf("the counts of %s have yet to reach HQ's new leader", in.Awaited))
	} else {
		if in.Criteria.MaxRecallDrop != nil {
			ev.Classes = h.hearDetectors(p.detect(h, now))
		}
		h.hearCharges(&h.whole)
	}
	h.undoubted = p.noteDoubts(h)
	for _, scope := range slices.Sorted(maps.Keys(h.units)) {
		u := h.units[scope]
		h.hearCharges(u)
		h.hearDoubts(u)
		if u.level == lineLevel {
			h.hearFloors(u)
			h.hearReferences(u)
			h.hearOwnLabels(u)
		}
		if u.level == lineLevel && u.recent.counts.Parts() > 0 {
			ev.Lines = append(ev.Lines, ratesOf(scope, &u.recent.counts))
		}
		ev.Alerts = append(ev.Alerts, h.alerts(u)...)
	}
	slices.SortStableFunc(ev.Lines, byRecall)

	admitted := h.admit()
	ev.Next, ev.Bases = h.next, h.account()
	h.waitForHolds(false)

	labelled := slices.ContainsFunc(wave.Strata, func(s Stratum) bool { return !s.NoLabels })
	if err := CanJudge(in.Criteria, true); err != nil {
		h.waits = append(h.waits, err.Error())
	}
	if len(wave.Strata) == 0 {
		h.waits = append(h.waits, "the wave has no line to judge")
	} else if !labelled {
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
	h.waitForHolds(true)
	ev.Short = h.short()
	ev.Missing = max(ev.Missing, ev.Whole.Missing)
	d := h.decision(ev)
	d.Cleared = h.cleared
	return d
}

func newHearing(in Input, tallies []*health.Tally) *hearing {
	h := &hearing{
		Input: in, rules: Rules(in.Criteria), units: make(map[fleet.Scope]*unit, len(in.Lines)), whole: unit{scope: fleet.Everything, level: fleetLevel, since: 1},
		stops: map[Outcome]Decision{}, held: map[fleet.Scope]hold{},
	}
	for _, line := range in.Lines {
		h.addLine(line)
	}
	shares := map[fleet.Scope]*unit{}
	for _, t := range tallies {
		u := h.units[t.Scope]
		if u == nil || t.Wave > in.Wave {
			continue
		}
		u.doubts = append(u.doubts, t.Doubts...)
		h.add(u, t)
		if u.level != plantLevel {
			continue
		}
		if shares[u.scope] == nil {
			shares[u.scope] = &unit{scope: u.scope, level: plantLevel, since: h.whole.since}
			h.whole.plants = append(h.whole.plants, shares[u.scope])
		}
		h.add(shares[u.scope], t)
		h.add(&h.whole, t)
	}
	for _, t := range in.Unheard {
		sums := t.Sums
		sums.Recall = RecallByClass(t).Class("")
		h.whole.all.add(&t.Counts, &sums)
	}
	return h
}

// addLine makes the line's unit, and notes it in those of its plant and of the whole.
func (h *hearing) addLine(line Line) {
	h.units[fleet.Scope(line.ID)] = &unit{scope: fleet.Scope(line.ID), level: lineLevel, line: line, since: 1, shadow: line.Shadow, queued: line.Queued, split: line.Split, unheard: line.Unheard}
	scope := fleet.Scope(line.ID.Plant())
	plant := h.units[scope]
	if plant == nil {
		plant = &unit{scope: scope, level: plantLevel, since: 1, doubts: slices.Clone(h.Trips[line.ID.Plant()]), shadow: true, queued: true, unheard: line.Unheard}
		h.units[scope] = plant
	}
	plant.shadow = plant.shadow && line.Shadow
	plant.queued = plant.queued && line.Queued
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
	u.all.add(&t.Counts, &t.Sums)
	if t.Wave >= u.since {
		u.recent.add(&t.Counts, &t.Sums)
	}
	if t.Wave == h.Wave {
		u.now.add(&t.Counts, &t.Sums)
	}
}

// unit returns the scope's unit, which is empty if the rollout has not reached it.
func (h *hearing) unit(scope fleet.Scope) *unit {
	return cmp.Or(h.units[scope], &unit{scope: scope, level: plantLevel})
}

// stop notes a reason to end or pause the rollout, unless a person has overruled it.
func (h *hearing) stop(outcome Outcome, ground plan.Ground, reason string) {
	if _, noted := h.stops[outcome]; !noted && (outcome != Pause || !h.overruled(ground)) {
		h.stops[outcome] = Decision{Outcome: outcome, Ground: ground, Reason: reason}
	}
}

func (h *hearing) overruled(g plan.Ground) bool { return slices.Contains(h.Overruled, g) }

// probes reports whether the wave only shows that the candidate loads and keeps time.
func (h *hearing) probes() bool { return h.Waves[h.Wave-1].Probe }

// leaning says why a loss in shadow is no proof, and what would settle it.
const leaning = ". Inspectors who have seen the old version's verdict may lean towards it: second looks would tell (kestrel plant queue)"

// hearDetectors acts on the fleet's detectors, and returns the classes' figures.
func (h *hearing) hearDetectors(findings []finding) (classes []Class) {
	h.loss = findings[0].detector
	for _, f := range findings {
		sums := &health.Sums{Recall: f.Total}
		switch {
		case f.Proven:
			h.stop(RollBack, plan.GroundRecall, accuse(fleet.Everything, plan.GroundRecall, f.class, sums))
		case f.Alarmed:
			h.stop(Pause, plan.GroundDoubtfulLoss, accuse(fleet.Everything, plan.GroundDoubtfulLoss, f.class, sums)+leaning)
		}
		if f.suspects() && !h.probes() {
			h.waits = append(h.waits, accuse(fleet.Everything, plan.GroundDoubtfulLoss, f.class, sums)+", so the wave waits for more labels")
		}
		if b := f.Total; f.class != "" {
			classes = append(classes, Class{f.class, int64(math.Round(b.Base)), int64(math.Round(b.Against)), int64(math.Round(b.For))})
		}
	}
	return classes
}

// hearCharges looks for proof against the candidate in a unit's totals.
func (h *hearing) hearCharges(u *unit) {
	c, sums := h.Criteria, &u.all.sums
	if c.MaxRecallDrop != nil && u.all.loss(u.level.allowing(AllowedLoss(c)).tolerated).reaches(u.level.proof) {
		// A detector is nearly always first.
		h.stop(RollBack, plan.GroundRecall, accuse(u.scope, plan.GroundRecall, "", sums))
	}
	switch ground := u.all.fault(c, u.level); {
	case withdraws(ground):
		h.stop(RollBack, ground, accuse(u.scope, ground, "", sums))
	case ground != "":
		h.stop(Pause, ground, accuse(u.scope, ground, "", sums)+", but is not shown to be worse than the old one. Resume the rollout to accept that")
	}
	if u.all.rises(c, u.level) {
		h.stop(Pause, plan.GroundFalseRejectRise, accuse(u.scope, plan.GroundFalseRejectRise, "", sums)+". Resume the rollout to accept that")
	}
	// One stall reaches many lines at once, so only a single line can show that lateness is the candidate's habit.
	if late := u.now.lateness(); c.MaxLateFraction != nil && u.level == lineLevel && above(late, *c.MaxLateFraction).reaches(u.level.proof) {
		h.stop(Cancel, "", fmt.Sprintf("%s, the new version is late or fails on %s of the parts, and the old one on %s: max_late_fraction allows %s more",
			where(u.scope), percent(late.Against/late.Base), percent(late.For/late.Base), percent(*c.MaxLateFraction)))
	}
}

// alerts names the faults in a line's references, or in a plant's labels.
func (h *hearing) alerts(u *unit) (alerts []string) {
	say := func(format string, args ...any) { alerts = append(alerts, fmt.Sprintf(format, args...)) }
	if c := h.References[u.line.ID].Counts; 10*c.Unreadable > c.Scored()+c.Left {
		say("the old version cannot score about %d reference images of %s, so they are left out: import the bytes that a station sends", c.Unreadable, u.scope)
	}
	if u.level == plantLevel && u.recent.onlyFinds() {
		say("no reject of %s is labelled good, and many have no label, so its counts prove little: label the parts found good too", u.scope)
	}
	if u.level == plantLevel && h.labelsOnlyDefects(u.scope, &u.recent.counts) {
		say("nearly all labels on the passed parts of %s say defective, so some of its counts are left out: label the parts found good too", u.scope)
	}
	return alerts
}

// labelsOnlyDefects reports whether one of a plant's lines has labels on its passed parts that are nearly all defects.
func (h *hearing) labelsOnlyDefects(plant fleet.Scope, total *health.Counts) bool {
	mostly := func(c *health.Counts) bool {
		return slices.ContainsFunc([]health.Cell{c.Neither, c.Passed}, func(c health.Cell) bool {
			return 2*c.Labelled < c.Judged && onlyDefects(float64(c.Labelled), float64(c.Defective))
		})
	}
	return mostly(total) || total.Neither.Defective+total.Passed.Defective > 0 && slices.ContainsFunc(h.Lines, func(l Line) bool {
		return plant.Covers(string(l.ID)) && mostly(&h.units[fleet.Scope(l.ID)].recent.counts)
	})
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
		return Decision{Outcome: Advance, Evidence: ev,
			Reason: fmt.Sprintf("every test passed, on %d parts with %d labelled defects", ev.Whole.Judged, ev.Whole.LabelledDefects)}
	}
	reason := h.waits[0]
	waiting := map[fleet.Scope]bool{}
	for scope := range h.held {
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
