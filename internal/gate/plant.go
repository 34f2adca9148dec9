package gate

import (
	"cmp"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Charge is evidence against a version in one scope.
type Charge struct {
	Scope  fleet.Scope
	Class  string
	Ground plan.Ground
	// Reason gives the evidence in plain words. It holds only counts.
	Reason string
	// Proof has those counts, if they withdraw the version.
	Proof health.Proof
}

// Verdict is what a plant's counts, or the fleet's, say of a release.
type Verdict struct {
	// Holds lists the scopes that must be held, and Lifts the standing holds that their labels have cleared.
	Holds []Charge
	Lifts []plan.Hold
	// Withdraw is set if the version is proven worse.
	Withdraw *Charge
	// MayCap lists the lines whose nodes may cap their marks. Only a plant's verdict has any.
	MayCap []fleet.LineID
}

// plantView is one look at a release in a plant.
type plantView struct {
	*Release
	Verdict
	watch *Watch
	now   int64
	lines []lineView
	// allowed is the loss that the pooled lines tolerate beyond the default.
	allowed float64
	// lag is theirs.
	lag plan.Lag
	lab lab
	// unwatched says that all of its lines are so.
	unwatched bool
	suspects  []suspect
}

type lineView struct {
	LineTerms
	// apart says that its counts may hold the line, but are not pooled.
	apart  bool
	slices []slice
	// machines is in the order of the slices' ByMachine.
	machines []Machine
	// served is the last minute in which the new version gave a verdict there, and firstWave the first such wave.
	served    int64
	firstWave int
	// all is the line's sum since the release began, and byShadow the same by which version gave the verdict.
	all      health.Tally
	byShadow [2]health.Tally
	// onTrust says that the new version has served there although the line's labels do not rule out a gross loss, as after a waiver.
	onTrust bool
	// late is the result of isLate.
	late bool
	// plain is its history of all defects where no lift has answered anything, once that has been asked for.
	plain *history
}

// view reads the release's counts.
func (w *Watch) view(r *Release, now time.Time) *plantView {
	v := &plantView{Release: r, watch: w, now: minuteOf(now), lag: w.leastLag(r), lines: make([]lineView, 0, len(r.Lines))}
	for _, terms := range r.Lines {
		line := lineView{LineTerms: terms, apart: v.lag.Less(terms.Lag), slices: w.slices(r, terms)}
		for i := range line.slices {
			s := &line.slices[i]
			s.addTo(&line.byShadow[one(s.Shadow)], &s.Now)
			if !s.Shadow {
				line.served, line.firstWave = max(line.served, s.From), min(cmp.Or(line.firstWave, s.Wave), s.Wave)
			}
		}
		if len(line.slices) > 0 {
			line.machines = w.lines[terms.ID].Machines
		}
		line.all.UsualGood = w.usualGood(terms.ID)
		line.all.Add(&line.byShadow[0])
		line.all.Add(&line.byShadow[1])
		line.late = v.isLate(&line)
		line.onTrust = line.served != 0 && !(&record{Tally: line.all}).rulesOutGrossLoss(v.criteria())
		if v.lines = append(v.lines, line); !line.apart {
			v.allowed = max(v.allowed, terms.AllowedLoss)
		}
	}
	return v
}

// leaveOutUnwatched drops the lines whose losses count against no version, and reads the lab's habits from the others.
func (v *plantView) leaveOutUnwatched() {
	if v.unwatched = !slices.ContainsFunc(v.Lines, func(line LineTerms) bool { return !line.Unwatched }); !v.unwatched {
		v.endUnwatchedWaits()
		v.lines = slices.DeleteFunc(v.lines, func(line lineView) bool { return line.Unwatched })
	}
	var served, held health.Counts
	for i := range v.lines {
		served.Add(&v.lines[i].byShadow[0].Counts)
		held.Add(&v.lines[i].byShadow[1].Counts)
	}
	v.lab = labOf(&served, &held)
}

// Judge returns what the plant must do about a release on its own evidence. now is on the clock that dates the parts.
func (w *Watch) Judge(r *Release, now time.Time) Verdict {
	v := w.view(r, now)
	if r.Running != nil {
		v.checkFloors(*r.Running)
	}
	v.checkLateLines()
	v.leaveOutUnwatched()
	v.suspects = v.findSuspects()
	// A rollout begins with every scope held, so the sums since then may withdraw the version at any time.
	v.seekProof(fleet.Scope(r.Plant), v.lab.leanAfter(false), nil)
	for _, h := range r.Holds {
		v.judgeHold(h)
	}
	v.listen()
	// An alarm on an untried line is the same hold, so the end of that wait would lift it too.
	v.Lifts = slices.DeleteFunc(v.Lifts, func(h plan.Hold) bool {
		return slices.ContainsFunc(v.Verdict.Holds, func(c Charge) bool { return c.Scope == h.Scope })
	})
	v.MayCap = v.mayCap()
	return v.Verdict
}

// pool adds up the sums of the lines that are pooled. One without any label would only lower the rates of its kinds.
func (v *plantView) pool(sumOf func(*lineView) health.Tally) health.Tally {
	plant := health.Tally{UsualGood: v.watch.usualGood(v.lineIDs()...)}
	for i := range v.lines {
		if t := sumOf(&v.lines[i]); !v.lines[i].apart && t.Labels > 0 {
			plant.Add(&t)
		}
	}
	return plant
}

// seekProof withdraws the version if the sums of a line or of the plant, or of any line or variant in it, prove a loss.
// Where that may be the loss of a release that was missed, or lines rely on the version, it holds the scope, until somebody
// has lifted such a hold. Where it may be one node's, it holds that node's line.
func (v *plantView) seekProof(scope fleet.Scope, lean float64, counts sliceFilter) {
	if v.unwatched || v.onlyFloors() {
		return
	}
	try := func(scope fleet.Scope, class string, variant Machine, l level, lag plan.Lag, t *health.Tally) {
		weigh := func(t *health.Tally) weighing {
			s := sumOf(t)
			if class != "" {
				s = classSum(t, class)
			}
			// One line may have one careless inspector.
			s.lean, s.onlyConfirmed = lean, scope != fleet.Scope(v.Plant)
			return showsLoss(l.tolerated, s)
		}
		w := weigh(t)
		if w.odds < l.proof {
			return
		}
		wanted := func(m Machine) bool { return variant == Machine{} || variant.includes(m) }
		switch node, alone := v.onlyNode(scope, t, counts, wanted, func(rest *health.Tally) bool { return weigh(rest).odds >= suspicion }); {
		case alone:
			v.holdOnce(node.charge(node.Node.Line()))
		case lag.Skips || v.ReliedOn:
			v.holdOnce(alarm(scope, plan.GroundDoubtfulLoss, class))
		case v.Withdraw == nil:
			v.Withdraw = provenLoss(scope, class, w.balance)
			if variant != (Machine{}) {
				v.Withdraw.Reason += ", " + plan.Suspect{Variant: variant.Variant}.Where()
			}
		}
	}
	for i := range v.lines {
		if line := &v.lines[i]; scope.Covers(string(line.ID)) {
			try(fleet.Scope(line.ID), "", Machine{}, lineLevel.allowing(line.AllowedLoss), line.Lag, new(counts.sum(line)))
		}
	}
	// A variant's alarm holds lines, so their holds' sums count for it.
	for _, variant := range v.variants() {
		own := v.pool(func(line *lineView) health.Tally { return line.partOf(counts, variant.includes) })
		try(fleet.Scope(v.Plant), "", variant, variantLevel.allowing(v.allowed), v.lag, &own)
	}
	if scope.Kind() == "line" {
		return
	}
	plant := v.pool(counts.sum)
	try(fleet.Scope(v.Plant), "", Machine{}, plantLevel.allowing(v.allowed), v.lag, &plant)
	for _, c := range plant.Classes {
		try(fleet.Scope(v.Plant), c.Class, Machine{}, plantClassLevel.allowing(v.allowed), v.lag, &plant)
	}
}

// holdOnce holds a scope on a sum that stays as it is, unless somebody has lifted such a hold.
func (v *plantView) holdOnce(c Charge) {
	if answersOn(v.Lifted, c.Scope, v.listed(c.Class)).own == nil {
		v.hold(c)
	}
}

// sliceFilter says which of a line's parts count. With nil, all do.
type sliceFilter func(*lineView, *slice) bool

func (counts sliceFilter) sum(line *lineView) health.Tally {
	if counts == nil {
		return line.all
	}
	t := health.Tally{UsualGood: line.all.UsualGood}
	for i := range line.slices {
		if s := &line.slices[i]; counts(line, s) {
			s.addTo(&t, &s.Now)
		}
	}
	return t
}

// judgeHold reads a hold's sum. The parts that rang the alarm are not in it, so it is a fair sample.
func (v *plantView) judgeHold(h plan.HoldRecord) {
	recorded := sliceFilter(func(_ *lineView, s *slice) bool { return h.Began != 0 && s.Now.Epoch >= h.Began })
	// A plant that is cut off gets no new epoch. It goes by when the old version took over.
	v.seekProof(h.Scope, v.lab.leanAfter(h.Ground == plan.GroundDoubtfulLoss), func(line *lineView, s *slice) bool { return recorded(line, s) || s.Shadow && s.From >= line.served })
	if h.Began == 0 || h.Scope == fleet.Everything || !v.clears(h, recorded.sum) {
		return
	}
	// The lift waits until those lines' own holds stand, so that they never serve in between.
	unanswered := v.unanswered(h, recorded.sum)
	for i := range v.lines {
		line := &v.lines[i]
		if scope := fleet.Scope(line.ID); h.Scope == scope || h.Scope.Covers(string(scope)) && !v.hasHold(scope) {
			if suspect, waits := v.uncleared(line, recorded); waits {
				unanswered = append(unanswered, suspect.charge(line.ID))
			}
		}
	}
	for _, c := range unanswered {
		v.hold(c)
	}
	if len(unanswered) == 0 {
		v.Lifts = append(v.Lifts, h.Hold)
	}
}

// endUnwatchedWaits lifts the wait of a line whose losses count against no version, as on a way back, once its labels clear it.
func (v *plantView) endUnwatchedWaits() {
	for _, h := range v.Release.Holds {
		unwatched := func(line lineView) bool { return line.Unwatched && fleet.Scope(line.ID) == h.Scope }
		if !h.Alarm() && slices.ContainsFunc(v.lines, unwatched) && v.clears(h, func(line *lineView) health.Tally { return line.all }) {
			v.Lifts = append(v.Lifts, h.Hold)
		}
	}
}

func (v *plantView) clears(h plan.HoldRecord, of func(*lineView) health.Tally) bool {
	c := v.criteria()
	passes := func(l level, t health.Tally) bool {
		return rulesOutLoss(l.cleared(), sumOf(&t)).odds >= passThreshold(c) || c.MaxRecallDrop == nil && (&record{Tally: t}).passesAlone(c)
	}
	outsideLimits := func(all health.Tally) bool { return !onlyOfLoss(h.Ground) && v.breach(all, suspicion) != "" }
	if h.Scope.Kind() == "line" {
		i := slices.IndexFunc(v.lines, func(line lineView) bool { return fleet.Scope(line.ID) == h.Scope })
		switch {
		case i < 0, h.Ground.NeedsPerson(), outsideLimits(v.lines[i].all):
			return false
		case h.Ground == plan.GroundUntried:
			line, doubt := record{Tally: v.lines[i].all}, hint
			if slices.ContainsFunc(v.lines[i].slices, func(s slice) bool { return v.now-s.From >= int64(hintsCount.Minutes()) }) {
				doubt = suspicion
			}
			return v.coversVariants(&v.lines[i]) && line.rulesOutGrossLoss(c) && line.oddsOfLoss(lineLevel.allowing(v.lines[i].AllowedLoss)) < doubt
		}
		return passes(lineLevel.allowing(v.lines[i].AllowedLoss), of(&v.lines[i]))
	}
	plant := v.pool(of)
	classClears := func(name string) bool {
		return rulesOutLoss(plantClassLevel.allowing(v.allowed).cleared(), classSum(&plant, name)).odds >= passThreshold(c)
	}
	if h.Class != "" {
		return classClears(h.Class)
	}
	// The hold cannot say which class it is for, so each that has lost a defect must be cleared.
	if h.Ground == plan.GroundUnlistedClass && slices.ContainsFunc(v.pool(func(line *lineView) health.Tally { return line.all }).Classes, func(c health.ClassCounts) bool {
		return !slices.Contains(v.Classes, c.Class) && c.OnlyIncumbent.Defective >= health.Batch/2 && !classClears(c.Class)
	}) {
		return false
	}
	return passes(plantLevel.allowing(v.allowed), plant) && !outsideLimits(v.pool(func(line *lineView) health.Tally { return line.all }))
}

func (v *plantView) criteria() plan.Criteria {
	if v.Running != nil {
		return *v.Running
	}
	c := v.Limits.Criteria()
	if v.Floor != (plan.RecallFloor{}) {
		c.MaxRecallDrop, c.MinRecall, c.Confidence = nil, new(v.Floor.MinRecall), v.Floor.Confidence
	}
	return c
}

// onlyFloors reports whether the rollout's file has turned the comparison off. The disagreement alarm on lost rejects still stands guard.
func (v *plantView) onlyFloors() bool { return v.Running != nil && v.Running.MaxRecallDrop == nil }

// checkFloors applies the limits that only a running rollout has.
func (v *plantView) checkFloors(c plan.Criteria) {
	withdraw := func(scope fleet.Scope, r *record, l level) {
		ground, w := r.fault(c, l)
		if !withdraws(ground) {
			return
		}
		charge := *provenFault(scope, ground, w.balance)
		speaks := func(rest *health.Tally) bool {
			still, _ := (&record{Tally: *rest}).fault(c, level{proof: suspicion})
			return withdraws(still)
		}
		switch node, alone := v.onlyNode(scope, &r.Tally, nil, anyMachine, speaks); {
		case alone:
			v.holdOnce(node.charge(node.Node.Line()))
		case v.ReliedOn:
			v.holdOnce(charge)
		default:
			v.Withdraw = cmp.Or(v.Withdraw, &charge)
		}
	}
	for i := range v.lines {
		line := &v.lines[i]
		scope, r := fleet.Scope(line.ID), record{Tally: line.all}
		r.halves.add(&line.all.Counts)
		withdraw(scope, &r, lineLevel)
		if ground, b := r.grossLoss(c, lineLevel.proof); ground != "" && answersOn(v.Lifted, scope, "").own == nil {
			v.hold(Charge{Scope: scope, Ground: ground, Reason: accuse(scope, ground, "", &b)})
		}
	}
	withdraw(fleet.Scope(v.Plant), &record{Tally: v.pool(func(line *lineView) health.Tally { return line.all })}, plantLevel)
}

// held reports whether the scope is held on evidence, or is about to be.
func (v *plantView) held(scope fleet.Scope) bool {
	return slices.ContainsFunc(v.Release.Holds, func(h plan.HoldRecord) bool { return h.Scope == scope && h.Ground != plan.GroundUntried }) ||
		slices.ContainsFunc(v.Verdict.Holds, func(c Charge) bool { return c.Scope == scope })
}

func (v *plantView) hold(c Charge) {
	// An untried line is held already. Only labels make an alarm of that, since a better version disagrees too.
	onDisagreement := c.Ground == plan.GroundSurge || c.Ground == plan.GroundPassesRejects || c.Ground == plan.GroundExtraRejects
	if !v.held(c.Scope) && (!v.hasHold(c.Scope) || !onDisagreement) {
		v.Verdict.Holds = append(v.Verdict.Holds, c)
	}
}

func (v *plantView) hasHold(scope fleet.Scope) bool {
	return slices.ContainsFunc(v.Release.Holds, func(h plan.HoldRecord) bool { return h.Scope == scope })
}

// history adds a line's parts to that of a scope. For its plant, answered has the line's own lifts: what those have cleared
// is no news there.
func (v *plantView) history(h *history, line *lineView, class string, a, answered answers) {
	if class != "" || a != (answers{}) || answered != (answers{}) {
		v.readHistory(h, line, class, a, answered)
		return
	}
	if line.plain == nil {
		line.plain = &history{}
		v.readHistory(line.plain, line, "", a, answered)
	}
	h.join(line.plain)
}

func (v *plantView) readHistory(h *history, line *lineView, class string, a, answered answers) {
	var gated, cleared signs
	if answered.own != nil {
		a.since = answered.own.Began
		for i := range line.slices {
			if s := &line.slices[i]; s.paired && answered.during(s.Now.Epoch) {
				cleared.add(new(v.lab.signs(&s.Now, class, s.Shadow)), 1)
			}
		}
	}
	for i := range line.slices {
		// Beside the extra rejects that a lift has answered, the plant's later parts would look like a surge of lost ones.
		outdated := answered.own != nil && answered.own.Ground == plan.GroundExtraRejects && line.slices[i].Now.Epoch < answered.own.Began
		if s := &line.slices[i]; s.paired && !outdated {
			// No gate has seen the moment in shadow with which a serving wave begins.
			known := s.Shadow && (line.served == 0 || s.Wave < line.firstWave || v.heldAt(line.ID, s.Now.Epoch))
			if v.Running == nil {
				known = s.Wave > 0 || s.Shadow && v.untriedAt(line.ID, s.Now.Epoch)
			}
			parts := v.lab.signs(&s.Now, class, s.Shadow)
			if answered.own != nil && s.Now.Epoch >= answered.own.Began {
				parts = parts.beyond(&cleared)
			}
			h.add(&parts, v.now-s.From, s.Now.Epoch, a)
			if known {
				gated.add(&parts, 1)
			}
		}
	}
	if line.onTrust {
		gated = gated.labelledHarmless()
	}
	h.known.add(&gated, 1)
}

// untriedAt reports whether the line had yet to pass on its own labels at an epoch.
func (v *plantView) untriedAt(line fleet.LineID, epoch plan.Epoch) bool {
	return slices.ContainsFunc(v.Lifted, func(h plan.HoldRecord) bool {
		return h.Ground == plan.GroundUntried && h.Scope.Covers(string(line)) && epoch < h.Ended
	})
}

// listen holds the narrowest scopes whose alarms ring. What a held line loses is no news of its plant.
func (v *plantView) listen() {
	plant := fleet.Scope(v.Plant)
	if v.held(plant) || v.held(fleet.Everything) || v.unwatched {
		return
	}
	v.holdSuspects()
	var pooled []*lineView
	whole := func(class string) (h history) {
		for _, line := range pooled {
			v.history(&h, line, class, answersOn(v.Lifted, plant, v.listed(class)), answersOn(v.Lifted, fleet.Scope(line.ID), ""))
		}
		return h
	}
	var compared int
	for i := range v.lines {
		if line := &v.lines[i]; !line.apart && line.all.Counts.Paired() > 0 {
			compared, pooled = compared+1, append(pooled, line)
		}
	}
	// An untried line whose alarm rings may get no second hold, but is set aside like one that does.
	rung := map[fleet.LineID]bool{}
	isHeld := func(line *lineView) bool { return rung[line.ID] || v.held(fleet.Scope(line.ID)) }
	pooled = slices.DeleteFunc(pooled, isHeld)
	before := whole("")
	for i := range v.lines {
		line := &v.lines[i]
		scope := fleet.Scope(line.ID)
		if isHeld(line) {
			continue
		}
		answered := answersOn(v.Lifted, scope, "")
		own := history{newest: line.sinceEachSecond(v.now, answered)}
		v.history(&own, line, "", answered, answers{})
		usual := &before
		if line.apart {
			usual = &own
		}
		if ground := v.rings(scope, &own, usual, lineLevel.allowing(line.AllowedLoss), line.late); ground != "" {
			rung[line.ID] = true
			v.hold(alarm(scope, ground, ""))
		}
	}
	if first := slices.IndexFunc(v.Verdict.Holds, byAlarm); first >= 0 || len(rung) > 0 {
		pooled = slices.DeleteFunc(pooled, isHeld)
		// A loss on most lines is the plant's, whose sum can withdraw the version without second looks.
		if first >= 0 && 2*len(pooled) < compared {
			v.holdPlant(v.Verdict.Holds[first].Ground)
			return
		}
		before = whole("")
	}
	ground := v.rings(plant, &before, &before, plantLevel.allowing(v.allowed), false)
	if ground == "" && len(pooled) < compared && v.sharesHeldLoss(&before, isHeld) {
		ground = plan.GroundDoubtfulLoss
	}
	if ground != "" {
		v.holdPlant(ground)
		return
	}
	for _, c := range v.pool(func(line *lineView) health.Tally { return line.all }).Classes {
		if class := whole(c.Class); !v.onlyFloors() && (labelAlarm{level: plantClassLevel.allowing(v.allowed), own: &class, usual: &before}).rings(holdOdds) {
			v.hold(alarm(plant, plan.GroundDoubtfulLoss, c.Class))
		}
	}
}

// sharesHeldLoss reports whether the lines that serve seem to have had, in the same minutes, the loss that has held others.
// A held node's loss is no news of any other line.
func (v *plantView) sharesHeldLoss(serving *history, isHeld func(*lineView) bool) bool {
	var held history
	a := answersOn(v.Lifted, fleet.Scope(v.Plant), "")
	for i := range v.lines {
		line := &v.lines[i]
		if line.apart || !isHeld(line) || slices.ContainsFunc(v.suspects, func(s suspect) bool { return s.on(line) }) {
			continue
		}
		earlier := *line
		earlier.slices = slices.DeleteFunc(slices.Clone(line.slices), func(s slice) bool { return s.Shadow && s.From >= line.served && line.served != 0 })
		v.readHistory(&held, &earlier, "", a, answersOn(v.Lifted, fleet.Scope(line.ID), ""))
	}
	held.join(serving)
	l := plantLevel.allowing(v.allowed)
	return !v.onlyFloors() && labelAlarm{level: l, own: serving, usual: serving}.ringing(suspicion)&labelAlarm{level: l, own: &held, usual: &held}.ringing(holdOdds) != 0
}

// holdPlant holds the whole plant, in the place of those of its lines whose alarms have just rung.
func (v *plantView) holdPlant(ground plan.Ground) {
	v.Verdict.Holds = append(slices.DeleteFunc(v.Verdict.Holds, byAlarm), alarm(fleet.Scope(v.Plant), ground, ""))
}

// byAlarm reports whether a hold of the plant makes a line's needless.
func byAlarm(c Charge) bool { return !c.Ground.NeedsPerson() }

// listed returns the name under which a class is held.
func (v *plantView) listed(class string) string {
	if slices.Contains(v.Classes, class) {
		return class
	}
	return ""
}

// rings returns the ground of the first alarm that rings in a line or plant, or "".
func (v *plantView) rings(scope fleet.Scope, own, usual *history, level level, late bool) plan.Ground {
	// Where marked parts go unlabelled, only the parts themselves can show a plant's small loss.
	slack, minutes := level.surge, int64(hour)
	if own == usual && v.lab.markedRate < rarely {
		slack, minutes = fleetLevel.surge, day
	}
	switch {
	case v.onlyFloors():
	case labelAlarm{level: level, own: own, usual: usual}.rings(holdOdds):
		return plan.GroundDoubtfulLoss
	case own.surgeAlarm(slack, minutes, usual, holdOdds), v.Running == nil && own.collapseAlarm(level.surge, usual, tripOdds):
		return plan.GroundSurge
	case late && v.criteria().FalseRejectRise() < extraRejectsLimit:
		// Its labels may have lifted its hold on recall alone, so they must vouch for the extra rejects of its shadow too.
		// Those under a lifted hold count as seen, as in a rollout, or the disagreement alarm would ignore that lift.
		seen := own.known
		seen.add(&own.covered, 1)
		if own.disagreementAlarm(new(seen.labelledHarmless()), usual, v.watch.lines[fleet.LineID(scope)]) == plan.GroundExtraRejects {
			return plan.GroundExtraRejects
		}
		return ""
	case v.Running == nil:
		return ""
	}
	known := own.known
	if v.NoLabels && answersOn(v.Lifted, scope, "").from == 0 {
		known = signs{}
	}
	if ground := own.disagreementAlarm(&known, usual, v.watch.lines[fleet.LineID(scope)]); ground != plan.GroundExtraRejects || !v.onlyFloors() {
		return ground
	}
	return ""
}

func alarm(scope fleet.Scope, ground plan.Ground, class string) Charge {
	return Charge{Scope: scope, Class: class, Ground: ground, Reason: accuse(scope, ground, class, nil)}
}
