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

// objection is what speaks against giving the version to a line or plant.
type objection struct {
	why string
	// routine marks a wait that every sound version has, and that ends by itself. Any other calls a person.
	routine bool
	// missing estimates how many more labelled defects would end it, or is zero if nothing tells.
	missing int
	// untried says that it waits only for the labels of a line that compares the versions, and standing that its plan holds it already.
	untried, standing bool
}

// passing reports whether the line's own plant can end it, so that a rollout need not wait for an optional line.
func (h objection) passing() bool { return h.untried || h.standing }

// object notes the first thing that speaks against a line or plant. A routine wait gives way to any other, and so does a passing one.
func (h *hearing) object(u *unit, next objection) {
	first, held := h.objections[u.scope]
	next.standing = next.standing || first.standing && next.untried
	if !held || first.routine && !next.routine || first.passing() && !next.passing() && !next.routine {
		h.objections[u.scope] = next
	}
}

// hearHolds notes the holds that stand, and the disagreement alarms of release 3, which a stratum's test answers.
func (h *hearing) hearHolds() {
	for _, held := range h.Holds {
		why := "the new version " + held.Ground.Words(held.Class)
		remedy := fmt.Sprintf(", and no labels can lift this hold: run 'kestrel rollout cancel %s' or 'kestrel rollout lift'", h.Version)
		beyond := slices.Contains(h.BeyondLabels, held.Hold)
		switch u := h.units[held.Scope]; {
		case held.Scope == fleet.Everything && beyond:
			h.waits = append(h.waits, accuse(held.Scope, held.Ground, held.Class, nil)+remedy)
		case held.Scope == fleet.Everything:
			h.waits = append(h.waits, accuse(held.Scope, held.Ground, held.Class, nil)+", so it is held")
		case u == nil:
		case held.Ground == plan.GroundUntried:
			h.object(u, objection{why: untriedWords, routine: true, standing: true})
		case held.Ground.NeedsPerson():
			h.object(u, objection{why: why + ", so the line has gone back to the old one"})
		case beyond:
			h.object(u, objection{why: why + remedy, standing: true})
		default:
			h.object(u, objection{why: why + ", so the old one serves until labels on the parts since then show that no defects are lost", standing: true})
		}
	}
	for _, scope := range h.Trips {
		if u := h.units[scope]; u != nil && !h.probes() && !u.all.passesAlone(h.Criteria) {
			h.object(u, objection{why: "the disagreement alarm stands: labels must show that the new version loses no defects"})
		}
	}
}

const untriedWords = "its own labels have yet to rule out a gross loss"

// hearSuspicion holds a line or plant whose labels speak against the candidate by themselves.
func (h *hearing) hearSuspicion(u *unit) {
	if h.Criteria.MaxRecallDrop == nil || h.probes() {
		return
	}
	suggest := func(class, remedy string) {
		why := "labels suggest that the new version " + plan.GroundRecall.Words(class) + ", and more must show whether it has" + remedy
		h.object(u, objection{why: why, untried: u.level == lineLevel})
	}
	if u.all.oddsOfLoss(h.allowing(u.level, u)) >= suspicion {
		suggest("", "")
	}
	for _, c := range u.all.Classes {
		switch w, unsure := suggestsClassLoss(h.allowing(plantClassLevel, u).tolerated, classSum(&u.all.Tally, c.Class)); {
		case unsure:
			suggest(c.Class, mayBeWrongLabels)
		case w.odds >= suspicion:
			suggest(c.Class, "")
		}
	}
}

// A rollout can end before most lines have the labels to raise a suspicion. So for the time of hintsCount, a line waits on
// a hint of a loss. After that only a suspicion counts, so that chance cannot keep a line whose labels are slow or have ceased.
const hintsCount = 6 * time.Hour

// hint is the ln odds of a loss at which a line stays in shadow.
var hint = math.Log(3)

// hearHints holds a line on weak evidence where that costs little. One in shadow need delay only itself. Canaries are few and
// have the most labels, so they wait on any odds of a loss over the fleet's limit.
func (h *hearing) hearHints(line *unit) {
	if h.Criteria.MaxRecallDrop == nil || h.probes() || h.Age >= hintsCount || line.line.Idle {
		return
	}
	// A first wave that asks for labels has tested its lines as strata.
	canary := h.Waves[0].Probe && slices.ContainsFunc(h.Waves[0].Strata, func(s Stratum) bool { return s.Scope == line.scope })
	if canary && line.all.oddsOfLoss(h.allowing(fleetLevel, line)) > 0 || line.shadow && line.all.oddsOfLoss(h.allowing(lineLevel, line)) >= hint {
		h.object(line, objection{why: "its first labels show a small loss, which is often chance, so it waits for more", routine: true, untried: true})
	}
}

// hearFloors holds back the wave for any line, required or not, whose labels put it under a floor.
func (h *hearing) hearFloors(line *unit) {
	ground, _ := line.all.grossLoss(h.Criteria, suspicion)
	if floor := h.Criteria.MinRecall; ground == "" && floor != nil && line.all.weigh(&likelyMisses, harmful, 1-*floor).odds >= suspicion {
		ground = plan.GroundLowRecall
	}
	switch floor := h.Criteria.MinRecall; {
	case ground == "" || h.probes():
	case ground != plan.GroundFewerCatches && floor != nil && line.all.baselineUnder(*floor):
		h.object(line, objection{why: bothUnderFloor})
	default:
		h.object(line, objection{why: "labels suggest that the new version " + ground.Words("")})
	}
}

// hearReferences acts on what a line's reference images have shown.
// A line on which no node has the candidate cannot score them. It holds nothing back, or any that is switched off would stop the fleet.
func (h *hearing) hearReferences(line *unit) {
	switch r := h.References[line.line.ID]; {
	case h.probes() || h.Criteria.MaxRecallDrop == nil:
	case r.Outcome == health.ReferencesScoring && line.line.Loaded && r.Waits.Words() != "":
		h.object(line, objection{why: "the line " + r.Waits.Words()})
	case r.Outcome == health.ReferencesScoring && line.line.Loaded:
		h.object(line, objection{why: "reference images are still being scored", routine: true})
	case !r.Outcome.Blocks(line.line.Cleared, line.line.LossAccepted):
	case r.Outcome == health.ReferencesLoss:
		h.object(line, objection{why: lossOnReferences(&r.Counts)})
	case h.clearsReferences(line):
		h.cleared = append(h.cleared, line.line.ID)
	default:
		h.object(line, objection{why: doubtOnReferences(&r.Counts) + ": labels on the line's own parts must show that it loses no defects"})
	}
}

// hearCatches holds the lines that have yet to serve, and miss more of their collected defects than their plant's other lines
// do. Every version misses some of its predecessor's catches, so only that comparison shows a loss of a few points.
func (h *hearing) hearCatches() {
	if h.probes() || h.Criteria.MaxRecallDrop == nil {
		return
	}
	plants := map[fleet.PlantID][]*unit{}
	for _, line := range h.Lines {
		if _, scored := h.References[line.ID]; scored {
			plants[line.ID.Plant()] = append(plants[line.ID.Plant()], h.units[fleet.Scope(line.ID)])
		}
	}
	for plant, lines := range plants {
		wrong, catches := new(sumOf(&h.units[fleet.Scope(plant)].all.Tally)).wrongAtFirst(), map[*unit]referenceSample{}
		for _, u := range lines {
			catches[u] = (&ReferenceTest{ReferenceCounts: h.References[u.line.ID].Counts, wrong: wrong}).catches()
		}
		// The quarter with the fewest wrong labels shows best what is usual.
		slices.SortStableFunc(lines, func(a, b *unit) int {
			return cmp.Compare((catches[a].allowance+1)/(catches[a].base()+1), (catches[b].allowance+1)/(catches[b].base()+1))
		})
		for _, u := range lines {
			var others balance
			for _, other := range lines[:min(len(lines), 2+len(lines)/4)] {
				others = others.plus(catches[other].balance, float64(one(other != u)))
			}
			l := h.allowing(lineLevel, u)
			own, margin := catches[u], l.slack+max(0, upperShare(others.against, others.favour, others.base()))
			if u.shadow && !u.line.Cleared && margin < 1 && own.loses(margin, math.Log(1000)) && rulesOutLoss(l.cleared(), u.all.sums()...).odds < passThreshold(h.Criteria) {
				h.object(u, objection{why: fmt.Sprintf("the new version misses %.0f of %.0f collected defects, far more than on the plant's other lines: "+
					"labels on the line's own parts must rule out a loss", own.against, own.base())})
			}
		}
	}
}

// clearsReferences reports whether a line's labels outweigh the doubt of its references. A stratum's limit would not do,
// since it allows more than the loss that they suggest. A doubt about a class takes that class's labels too.
func (h *hearing) clearsReferences(line *unit) bool {
	c, r := h.Criteria, h.References[line.line.ID]
	if r.OfClass {
		class := classSum(&h.units[fleet.Scope(line.line.ID.Plant())].all.Tally, r.Class)
		if rulesOutLoss(h.allowing(plantClassLevel, line).cleared(), class).odds < passThreshold(c) {
			return false
		}
	}
	return rulesOutLoss(*c.MaxRecallDrop+line.lag.Allowance, line.all.sums()...).odds >= passThreshold(c)
}

// owesLabels reports whether a line's own labels have yet to rule out a gross loss, which other lines' labels would hide.
// A split line has its halves.
func (h *hearing) owesLabels(u *unit) bool {
	line := u.line
	leftShadow := line.First < h.Wave && h.Waves[max(0, line.First-1)].Shadow
	wasFreed := slices.ContainsFunc(h.Lifted, func(lifted plan.HoldRecord) bool { return lifted.Scope == u.scope })
	// Such a line was judged when it began to serve. Odds go up and down, so of hundreds of lines some would always fail again.
	tried := line.Optional && !line.Shadow && (leftShadow || wasFreed) && h.compares(u)
	return !h.probes() && !tried && !line.NoLabels && !line.Split && (line.OwesVariants || !u.all.rulesOutGrossLoss(h.Criteria))
}

func (h *hearing) compares(u *unit) bool {
	return u.all.Counts.Paired() > 0 && h.Criteria.MaxRecallDrop != nil
}

// hearOwnLabels keeps the wave back for a line that owes labels, unless none can come. letWait then has the line held.
func (h *hearing) hearOwnLabels(u *unit) {
	line, compared := u.line, h.compares(u)
	u.untried = h.owesLabels(u)
	switch {
	case !u.untried, u.all.Counts.Total().Judged == 0, line.Idle && compared, line.Excused && !line.Shadow:
	case compared && line.Unlabelled:
		h.object(u, objection{why: "its own labels must rule out a gross loss, and none that counts has come for an hour: label the parts that either version rejects", untried: true})
	case compared && line.OwesVariants:
		h.object(u, objection{why: untriedWords + " for each of its variants", routine: true, untried: true})
	case compared:
		w := u.all.ownLoss()
		t := trial{Test: Test{Pass: Bet{Limit: grossLimit, LnE: w.odds, Threshold: passThreshold(h.Criteria)}}, balance: w.balance}
		h.object(u, objection{why: untriedWords, routine: true, untried: true, missing: t.missing(Rule{Criterion: RecallDrop})})
	default:
		h.object(u, objection{
			why:     "nothing compares the two versions, so labels on its rejects and on some of its passed parts must rule out a gross loss",
			routine: !line.Idle && !line.Unlabelled,
		})
	}
}

// due reports whether a line or plant serves the candidate, or would once the wave has passed.
func (h *hearing) due(u *unit) bool {
	return !u.queued || slices.ContainsFunc(h.next, func(p fleet.PlantID) bool { return fleet.Scope(p).Covers(string(u.scope)) })
}

// late reports whether a wave may pass without the line or plant, which then takes the version once the plant has cleared it.
// One that serves while labels speak against it holds its wave.
func (h *hearing) late(u *unit) bool {
	held := h.objections[u.scope]
	return u.gone() || u.optional && (held.standing || held.untried && u.shadow)
}

// servesNext reports whether the line gives verdicts with the candidate once the wave has passed, unless it is held.
func (h *hearing) servesNext(u *unit) bool {
	return h.due(u) && !u.withdrew && (!u.shadow || u.line.ServesNext || h.Wave == len(h.Waves))
}

// letWait takes the late lines and plants out of the wave's way. It returns the lines that would then serve with no hold,
// although their own labels have not cleared them.
func (h *hearing) letWait() (untried []fleet.LineID) {
	for _, scope := range slices.Sorted(maps.Keys(h.units)) {
		u := h.units[scope]
		held, doubted := h.objections[scope]
		if doubted && !h.late(u) {
			continue
		}
		delete(h.objections, scope)
		if u.level == lineLevel && h.Criteria.MaxRecallDrop != nil && (u.untried || doubted) && !held.standing && h.servesNext(u) {
			untried = append(untried, u.line.ID)
		}
	}
	return untried
}

// owing returns the decision's Owing.
func (h *hearing) owing() (lines []fleet.LineID) {
	for _, line := range h.Lines {
		if h.Criteria.MaxRecallDrop != nil && h.units[fleet.Scope(line.ID)].untried && !line.Withdrawn {
			lines = append(lines, line.ID)
		}
	}
	return lines
}

// blocking returns the standing holds for which the wave waits. Call it after waitForHolds.
func (h *hearing) blocking() (holds []plan.Hold) {
	for _, held := range h.Holds {
		if _, waits := h.objections[held.Scope]; waits || held.Scope == fleet.Everything {
			holds = append(holds, held.Hold)
		}
	}
	return holds
}

// waitForHolds keeps the wave back for each line or plant that is due, and has a routine hold or else another. It says
// what a person can do.
func (h *hearing) waitForHolds(routine bool) {
	for _, scope := range slices.Sorted(maps.Keys(h.objections)) {
		switch held := h.objections[scope]; {
		case !h.due(h.units[scope]):
			delete(h.objections, scope)
		case held.routine == routine && !slices.ContainsFunc(h.Lines, func(l Line) bool { return !scope.Covers(string(l.ID)) }):
			h.waits = append(h.waits, fmt.Sprintf("%s, %s", where(scope), held.why)) // a skip would leave no line
		case held.routine == routine:
			h.waits = append(h.waits, fmt.Sprintf("%s, %s (to go on without it: kestrel rollout skip %s %s)", where(scope), held.why, h.Version, scope))
		}
	}
}

// short returns how many more labelled defects each line needs that waits for nothing else.
func (h *hearing) short() (missing map[fleet.LineID]int) {
	for scope, held := range h.objections {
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
