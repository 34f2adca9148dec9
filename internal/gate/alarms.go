package gate

import (
	"math"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// An alarm bets that the newest minutes of production are worse than the earlier ones. It tries many windows and keeps
// no wealth, so it is quick, and no proof: it can only hold a version.

// The ln odds at which an alarm rings, and a disagreement alarm.
var holdOdds, tripOdds = math.Log(3000), 12.0

// The disagreement alarm's limits: on the share of rejects that the new version loses, net, and on the net share of all parts that it alone rejects.
const lostRejectsLimit, extraRejectsLimit = 0.10, 0.02

// It also tries each limit on so many of a line's newest rejects. Thirty lost ones fall short of its odds after a short shadow.
const lostBurst, extraBurst = 50, 30

// A rollout lets so many lost parts by before its disagreement alarm goes off. Fewer must not set a margin.
const unnoticed = 30

// windowEdges has the lengths of the windows in minutes. Each is half as long again as the one before.
var windowEdges = func() (edges [numWindows]int64) {
	edges[0] = 1
	for i := 1; i < len(edges); i++ {
		edges[i] = edges[i-1] + (edges[i-1]+1)/2
	}
	return edges
}()

const numWindows = 28

// signs is what alarms read of some parts.
type signs struct {
	// The parts of each kind, and of all that both versions scored.
	lostParts, gainedParts, jointParts, parts, partRuns float64
	// The labelled defects that the old version rejected, and the lost parts that are labelled good.
	lost, joint, goodLost, lostRuns float64
	// The gained parts that are labelled defective, and all that are labelled.
	gained, labelledGained float64
	// A second look has confirmed so many of the lost and the gained defects, and overturned so many lost ones.
	confirmed, confirmedGained, overturned float64
	// offset is the gained defects at the lost ones' rate of labelling.
	offset float64
}

func (s *signs) add(other *signs, times float64) {
	s.lostParts += times * other.lostParts
	s.gainedParts += times * other.gainedParts
	s.jointParts += times * other.jointParts
	s.parts += times * other.parts
	s.partRuns += times * other.partRuns
	s.lost += times * other.lost
	s.joint += times * other.joint
	s.goodLost += times * other.goodLost
	s.lostRuns += times * other.lostRuns
	s.gained += times * other.gained
	s.labelledGained += times * other.labelledGained
	s.confirmed += times * other.confirmed
	s.confirmedGained += times * other.confirmedGained
	s.overturned += times * other.overturned
	s.offset += times * other.offset
}

func (s signs) less(other *signs) signs {
	s.add(other, -1)
	return s
}

// labelledHarmless returns the signs with no more of a net disagreement than labels have decided in the new version's favour.
func (s signs) labelledHarmless() signs {
	lost, gained := min(s.lostParts, s.gainedParts+s.goodLost), min(s.gainedParts, s.lostParts+s.gained)
	s.jointParts += s.lostParts - lost + s.gainedParts - gained
	s.lostParts, s.gainedParts = lost, gained
	return s
}

// beyond returns the signs without the net disagreement that is usual in some cleared ones.
func (s signs) beyond(cleared *signs) signs {
	usual := (cleared.lostParts - cleared.gainedParts) / (cleared.lostParts + cleared.gainedParts + cleared.jointParts + unnoticed)
	usual *= s.lostParts + s.gainedParts + s.jointParts
	lost, gained := min(s.lostParts, max(0, usual)), min(s.gainedParts, max(0, -usual))
	s.lostParts, s.gainedParts, s.jointParts = s.lostParts-lost, s.gainedParts-gained, s.jointParts+lost+gained
	return s
}

// lab is what a release's parts show of a plant's labelling.
type lab struct {
	// markedRate is how often it labels a marked pass, for each time that it labels a rejected disagreement.
	markedRate float64
	// lean bounds that of its inspectors while the new version served. It is over mostLean only if their labels showed one.
	lean float64
}

// labOf takes a plant's parts of a release by which version gave the verdict.
func labOf(served, held *health.Counts) lab {
	rate := func(a, b *health.Cell) float64 {
		return float64(a.Labelled+b.Labelled+1) / float64(a.Judged+b.Judged+1)
	}
	// The gained parts that were rejects bound the wrong labels on rejects from above, and audits those on passes from below.
	s := sumOf(&health.Tally{Counts: *served})
	rejects, audits := s.cells[gained], s.cells[neither]
	onRejects, most := ceiling(rejects.defective, rejects.labelled), mostLean
	// Under a hold the gained parts are passes. Defects that the version truly gains are in both shares, and cancel.
	onPasses := floor(float64(held.OnlyCandidate.Defective), float64(held.OnlyCandidate.Labelled))
	if floor(rejects.defective, rejects.labelled)-onPasses > likelyLean {
		most = shownLean(onRejects - onPasses)
	}
	// The cap has kept the others from the lab.
	marked := served.OnlyIncumbent
	marked.Judged = max(min(marked.Judged, marked.Labelled), marked.Judged-served.OverCap)
	return lab{
		lean:       max(0, min(most, onRejects-leastWrong(audits.defective, audits.labelled))),
		markedRate: min(1, rate(&marked, &held.OnlyCandidate)/rate(&served.OnlyCandidate, &held.OnlyIncumbent)),
	}
}

// leanAfter returns the lean to allow for under a hold. Other inspectors may be at work by then, so one under mostLean counts
// only if labels showed the loss before the hold too, when leaning could not feign it.
func (l lab) leanAfter(labelsRang bool) float64 {
	if labelsRang {
		return l.lean
	}
	return max(mostLean, l.lean)
}

// signs reads a tally, for all defects or for one class.
func (l lab) signs(t *health.Tally, class string, held bool) (s signs) {
	c := &t.Counts
	l.read(&s, &c.Both, &c.OnlyIncumbent, &c.OnlyCandidate, held)
	s.parts = float64(c.Paired())
	if class != "" {
		var found health.ClassCounts
		if i := slices.IndexFunc(t.Classes, func(c health.ClassCounts) bool { return c.Class == class }); i >= 0 {
			found = t.Classes[i]
		}
		var own signs
		l.read(&own, &found.Both, &found.OnlyIncumbent, &found.OnlyCandidate, held)
		s.lost, s.joint, s.gained, s.offset = own.lost, own.joint, own.gained, own.offset
		s.confirmed, s.confirmedGained, s.overturned = own.confirmed, own.confirmedGained, own.overturned
	}
	return s
}

// read sets the signs to those in the cells of the joint, lost and gained parts. Copying them took a sixth of a look.
func (l lab) read(s *signs, caught, missed, added *health.Cell, held bool) {
	rate := l.markedRate // at which the lost parts are labelled, while they are the marked ones
	if held {
		rate = 1
	}
	s.lostParts, s.gainedParts, s.jointParts = float64(missed.Judged), float64(added.Judged), float64(caught.Judged)
	s.partRuns, s.lostRuns = float64(missed.PartRuns+added.PartRuns), float64(missed.DefectRuns)
	s.lost, s.joint, s.goodLost = float64(missed.Defective), rate*float64(caught.Defective), float64(missed.Labelled-missed.Defective)
	s.gained, s.labelledGained, s.offset = float64(added.Defective), float64(added.Labelled), rate*float64(added.Defective)
	s.confirmed, s.confirmedGained, s.overturned = float64(missed.Confirmed), float64(added.Confirmed), float64(missed.Overturned)
}

// history is a scope's signs by their age.
type history struct {
	// windows has what lies between each edge and the one before.
	windows [numWindows]signs
	// all has every part, known those that had to pass a gate, and cleared those of the last hold that was lifted.
	all, known, cleared signs
	// covered has those of the last lifted hold that covered the scope, which may be its parent's.
	covered signs
	// newest has a line's sums since each of its last seconds. A plant has none, as its lines do not report in step.
	newest []signs
}

// answers is what the lifted holds have settled about a scope.
type answers struct {
	// from is the epoch at which the last one that covers it began, to that at which it ended, and own the last of its own.
	from, to plan.Epoch
	own      *plan.HoldRecord
	// since is the epoch at which a narrower one began, for the parts of its line.
	since plan.Epoch
}

func answersOn(lifted []plan.HoldRecord, scope fleet.Scope, class string) (a answers) {
	for i, h := range lifted {
		if h.Ground == plan.GroundUntried || h.Class != class || h.Scope != scope && (scope == fleet.Everything || !h.Scope.Covers(string(scope))) {
			continue
		}
		if h.Began > a.from {
			a.from, a.to = h.Began, h.Ended
		}
		if h.Scope == scope {
			a.own = &lifted[i]
		}
	}
	return a
}

func (a answers) during(epoch plan.Epoch) bool {
	return a.own != nil && a.own.Began <= epoch && epoch < a.own.Ended
}

// add takes some parts that were judged so many minutes ago. Those from before a lifted hold are in no window, or they
// would ring again at once.
func (h *history) add(s *signs, age int64, epoch plan.Epoch, a answers) {
	h.all.add(s, 1)
	if a.during(epoch) {
		h.cleared.add(s, 1)
	}
	if a.from <= epoch && epoch < a.to {
		h.covered.add(s, 1)
	}
	// A time well ahead of the clock is from before the clock was set back.
	if i, _ := slices.BinarySearch(windowEdges[:], age+1); i < numWindows && epoch >= max(a.from, a.since) && age > -2*stretchMinutes {
		h.windows[i].add(s, 1)
	}
}

// join adds another scope's signs, but for what its lifts have answered.
func (h *history) join(other *history) {
	for i := range h.windows {
		h.windows[i].add(&other.windows[i], 1)
	}
	h.all.add(&other.all, 1)
	h.known.add(&other.known, 1)
}

// upperShare returns the share that hits are of n, net of some others, plus three deviations.
func upperShare(hits, others, n float64) float64 {
	return (hits - others + 3*math.Sqrt(max(0, hits+others)+1)) / (max(0, n) + 1)
}

func (s *signs) lostShare() float64 { return s.lost / (s.lost + s.joint + 1) }

func (s *signs) disagreements() balance {
	return balance{against: s.lostParts, favour: s.gainedParts, runs: 1 + runExcess(s.partRuns, s.lostParts+s.gainedParts)}
}

// surgeAlarm reports whether the lost parts have risen against the gained ones within so many minutes. It needs no labels.
// A plant's hold stands in for those of its lines, so its lift answers their alarms too.
func (h *history) surgeAlarm(slack float64, minutes int64, parent *history, odds float64) bool {
	var recent signs
	for i := 0; windowEdges[i] <= minutes*3/2; i++ {
		recent.add(&h.windows[i], 1)
		earlier := h.all.less(&recent)
		margin := upperShare(earlier.lostParts, earlier.gainedParts, earlier.lostParts+earlier.gainedParts)
		for _, cleared := range [...]balance{h.cleared.disagreements(), parent.cleared.disagreements()} {
			if cleared.base() > 0 {
				margin = max(margin, cleared.harm())
			}
		}
		if margin += slack; margin > -1 && margin < 1 && recent.disagreements().above(margin) >= odds {
			return true
		}
	}
	return false
}

// collapseAlarm reports whether a promoted version passes far more of the rejects than in its rollout, or under a hold of the
// scope or its parent that was lifted. The surge alarm misses that where nearly all disagreements were lost parts before.
// No other part moves its margin, or a loss that begins early or grows slowly would become the usual share.
func (h *history) collapseAlarm(slack float64, parent *history, odds float64) bool {
	known, cleared := lostRejects(&h.known), lostRejects(&h.cleared)
	margin := slack + 1/math.Sqrt(known.base()+cleared.base()+4)
	known.even += unnoticed
	margin += max(0, known.harm(), cleared.harm(), lostRejects(&parent.cleared).harm())
	rings := func(s signs) bool {
		now := lostRejects(&s)
		now.runs = s.disagreements().runs
		return margin < 1 && now.above(margin) >= odds
	}
	var recent signs
	for i := range h.windows {
		if recent.add(&h.windows[i], 1); rings(recent) {
			return true
		}
	}
	return slices.ContainsFunc(h.newest, rings)
}

func lostRejects(s *signs) balance {
	return balance{against: s.lostParts, favour: s.gainedParts, even: s.jointParts}
}

// disagreementAlarm returns the ground on which the versions disagree far more than was known or a lift has answered, if they do.
// It guards a rollout that has no shadow or no labels, where the alarms have no earlier share to go by. line is nil for a plant.
func (h *history) disagreementAlarm(known *signs, parent *history, line *lineWatch) plan.Ground {
	extraRejects := func(s *signs) balance {
		return balance{against: s.gainedParts, favour: s.lostParts, even: s.parts - s.lostParts - s.gainedParts}
	}
	// A plant's lift may rest on other lines' labels, so it answers only those of a line's lost parts that were labelled good.
	harmless := h.covered
	harmless.lostParts, harmless.jointParts = harmless.goodLost, harmless.jointParts+harmless.lostParts-harmless.goodLost
	answered := [...]signs{h.cleared, parent.cleared, harmless}
	for i := range answered {
		answered[i].jointParts += unnoticed
	}
	beyond := func(measure func(*signs) balance, recent *signs, limit float64) bool {
		margin, before := limit, measure(known)
		if before.base() > 0 {
			usual := max(0, before.harm())
			for i := range answered {
				usual = max(usual, measure(&answered[i]).harm())
			}
			margin += usual + 1/math.Sqrt(before.base())
		}
		return margin < 1 && measure(recent).above(margin) >= tripOdds
	}
	var recent signs
	for i := 0; windowEdges[i] <= hour; i++ {
		recent.add(&h.windows[i], 1)
		switch {
		case beyond(lostRejects, &recent, lostRejectsLimit):
			return plan.GroundPassesRejects
		case beyond(extraRejects, &recent, extraRejectsLimit):
			return plan.GroundExtraRejects
		}
	}
	if line == nil {
		return ""
	}
	// A burst that the newest minutes lack is another version's, or has been answered.
	recent = h.windows[0]
	recent.add(&h.windows[1], 1)
	if burst := line.burst(lostBurst); burst.lostParts <= recent.lostParts && beyond(lostRejects, &burst, lostRejectsLimit) {
		return plan.GroundPassesRejects
	}
	if burst := line.burst(extraBurst); burst.gainedParts <= recent.gainedParts && beyond(extraRejects, &burst, extraRejectsLimit) {
		return plan.GroundExtraRejects
	}
	return ""
}
