package gate

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// hold is what speaks against giving the version to a line or plant.
type hold struct {
	why string
	// routine marks a wait that every sound version has, and that ends by itself. Any other calls a person.
	routine bool
	// missing estimates how many more labelled defects would end it, or is zero if nothing tells.
	missing int
}

// hold notes the first thing that speaks against a line or plant. A routine wait gives way to any other.
func (h *hearing) hold(u *unit, next hold) {
	if first, held := h.held[u.scope]; !held || first.routine && !next.routine {
		h.held[u.scope] = next
	}
}

// hearDoubts holds back the wave for each of a plant's doubts that still stands.
func (h *hearing) hearDoubts(plant *unit) {
	for _, d := range plant.doubts {
		u := h.units[scopeOf(fleet.PlantID(plant.scope), d.Line)]
		compares := h.Criteria.MaxRecallDrop != nil
		switch {
		case u == nil:
		case d.Wave == h.Wave, d.Wave > 0 && u.shadow:
			h.hearTrip(u, d.Ground, plant.cleared(d))
		case d.Wave > 0:
			// The wave in which it tripped has passed, so labels or a person have cleared it.
		case d.Ground == plan.GroundDoubtfulLoss && compares:
			h.stop(Pause, d.Ground, accuse(u.scope, d.Ground, d.Class, nil)+leaning)
		case (d.Ground == plan.GroundRecall || d.Ground == plan.GroundUnlistedClass) && compares && !h.probes():
			h.hold(u, hold{why: "labels suggest that the new version " + d.Ground.Words(d.Class) + ", and more must show whether it has"})
		}
	}
}

// cleared reports whether the plant has cleared the trip, or a later one of the same wire. Only it can tell which labels
// are on parts from after the trip.
func (u *unit) cleared(trip health.Doubt) bool {
	return slices.ContainsFunc(u.doubts, func(d health.Doubt) bool { return d.Cleared && d.Line == trip.Line && d.Wave >= trip.Wave })
}

func (h *hearing) hearTrip(u *unit, ground plan.Ground, cleared bool) {
	ground = cmp.Or(ground, plan.GroundPassesRejects)
	switch {
	case ground == plan.GroundFewerCatches || ground == plan.GroundManyMisses:
		h.hold(u, hold{why: "the new version " + ground.Words("") + ", so the line has gone back to the old one"})
	case ground == plan.GroundPassesRejects && h.probes():
		// In shadow only extra rejects do harm, by flooding the lab.
	case h.Criteria.MaxRecallDrop != nil && (!cleared || !u.recent.clearance().reaches(passThreshold(h.Criteria))):
		h.hold(u, hold{why: "the tripwire stands, because the new version " + ground.Words("") + ": labels on the parts since then must show that it loses no defects; " +
			"in a plant that still runs release 2, that takes an upgraded site agent"})
	}
}

// hearFloors holds back the wave for any line, required or not, whose labels speak against the candidate by themselves.
func (h *hearing) hearFloors(line *unit) {
	var ground plan.Ground
	if floor := h.Criteria.MinRecall; floor != nil && line.all.missesTooMany(*floor, suspicion) {
		ground = plan.GroundLowRecall
	}
	if ground = cmp.Or(line.all.grossLoss(h.Criteria, suspicion), ground); ground != "" && !h.probes() {
		h.hold(line, hold{why: "labels suggest that the new version " + ground.Words("")})
	}
}

// hearReferences acts on what a line's reference images have shown.
// A line on which no node has the candidate cannot score them. It holds nothing back, or any that is switched off would stop the fleet.
func (h *hearing) hearReferences(line *unit) {
	switch r := h.References[line.line.ID]; {
	case h.probes() || h.Criteria.MaxRecallDrop == nil:
	case r.Outcome == health.ReferencesScoring && line.line.Loaded && r.Waits.Words() != "":
		h.hold(line, hold{why: "the line " + r.Waits.Words()})
	case r.Outcome == health.ReferencesScoring && line.line.Loaded:
		h.hold(line, hold{why: "reference images are still being scored", routine: true})
	case !r.Outcome.Objects() || line.line.Cleared:
	case r.Outcome == health.ReferencesLoss:
		h.hold(line, hold{why: doubtOnReferences(&r.Counts) + ": master images prove that loss, so roll it back, or remove them if they are outdated"})
	case h.clearsReferences(line):
		h.cleared = append(h.cleared, line.line.ID)
	default:
		h.hold(line, hold{why: doubtOnReferences(&r.Counts) + ": labels on the line's own parts must show that it loses no defects"})
	}
}

// clearsReferences reports whether the labels that a line has had since the doubt of its references outweigh it.
// A stratum's limit would not do, since it allows more than the loss that they suggest.
func (h *hearing) clearsReferences(line *unit) bool {
	since := record{sums: line.all.sums}
	since.sums.Add(new(h.undoubted[line.line.ID].sums), -1)
	b, hidden := since.comparison()
	return b.Base > 0 && below(b, *h.Criteria.MaxRecallDrop, hidden).reaches(passThreshold(h.Criteria))
}

// hearOwnLabels holds a line until its own labels rule out a gross loss, which other lines' labels would hide. A line that
// is idle is left to the watch after the promotion, if it has second opinions for that. A split line has its halves.
func (h *hearing) hearOwnLabels(u *unit) {
	line, counts := u.line, &u.all.counts
	compared := counts.Paired() > 0 && h.Criteria.MaxRecallDrop != nil
	switch {
	case h.probes(), line.NoLabels, line.Split, counts.Total().Judged == 0, line.Idle && compared, u.all.rulesOutGrossLoss(h.Criteria):
	case compared && line.Unlabelled:
		h.hold(u, hold{why: "its own labels must rule out a gross loss, and none that counts has come for an hour: label the parts that either version rejects"})
	case compared:
		b, hidden := u.all.ownComparison()
		t := trial{Test: Test{Pass: Bet{Limit: grossLimit, Threshold: passThreshold(h.Criteria)}}, balance: b, have: below(b, grossLimit, hidden).boldly()}
		h.hold(u, hold{why: "its own labels have yet to rule out a gross loss", routine: true, missing: t.missing(Rule{Criterion: RecallDrop})})
	default:
		h.hold(u, hold{
			why:     "nothing compares the two versions, so labels on its rejects and on some of its passed parts must rule out a gross loss",
			routine: !line.Idle && !line.Unlabelled,
		})
	}
}

// due reports whether a line or plant serves the candidate, or would once the wave has passed.
func (h *hearing) due(u *unit) bool {
	return !u.queued || slices.ContainsFunc(h.next, func(p fleet.PlantID) bool { return fleet.Scope(p).Covers(string(u.scope)) })
}

// waitForHolds keeps the wave back for each line or plant that is due, and has a routine hold or else another. It says
// what a person can do.
func (h *hearing) waitForHolds(routine bool) {
	for _, scope := range slices.Sorted(maps.Keys(h.held)) {
		switch held := h.held[scope]; {
		case !h.due(h.units[scope]):
			delete(h.held, scope)
		case held.routine == routine:
			h.waits = append(h.waits, fmt.Sprintf("%s, %s (to go on without it: kestrel rollout skip %s %s)", where(scope), held.why, h.Version, scope))
		}
	}
}

// short returns how many more labelled defects each line needs that waits for nothing else.
func (h *hearing) short() (missing map[fleet.LineID]int) {
	for scope, held := range h.held {
		if held.missing == 0 {
			continue
		}
		if missing == nil {
			missing = map[fleet.LineID]int{}
		}
		missing[fleet.LineID(scope)] = held.missing
	}
	return missing
}
