package gatebench

import (
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
)

const (
	// A line's set has so many images labelled defective, and a quarter as many labelled good.
	referenceDefects = 2000
	// scoredPerSecond is how many of the defective ones a line gets through, with both versions, beside its live parts.
	scoredPerSecond = 20
)

// referenceSet is a line's test on its references so far.
type referenceSet struct {
	gate.ReferenceTest
	scored int64
}

// scoreReferences lets every line that has the candidate score its share of a stride, and reports whether any has more to do.
func (w *world) scoreReferences(reported map[fleet.LineID]health.References) (scoring bool) {
	if w.references == gate.CaughtByCandidate {
		return false
	}
	for _, p := range w.plants {
		for _, l := range p.lines {
			set := &l.references
			if l.share == 0 || set.scored == referenceDefects {
				continue
			}
			due := min(referenceDefects, int64(max(0, w.now-l.loaded)*scoredPerSecond))
			w.score(l, due-set.scored)
			set.scored, set.Left = due, referenceDefects-due
			outcome := set.Judge(w.criteria)
			reported[l.id] = health.References{Line: l.id, Outcome: outcome, Counts: set.ReferenceCounts}
			scoring = scoring || outcome == health.ReferencesScoring
		}
	}
	return scoring
}

// score draws n more of the set's defects, and the good images that go with them.
func (w *world) score(l *line, n int64) {
	recall := w.recallOn(l)
	if w.staleReferences {
		recall = w.baselineRecall
	}
	defective, good := w.ofDefects(recall, w.baselineRecall), w.ofGoods(w.candidateRejects, w.nested)
	var mistaken int64
	if w.references != gate.Imported {
		catches, rejects := defective.ofBaseline(), good.ofBaseline()
		defective, good = w.collected(defective, catches, w.ofDefects(w.baselineRecall, w.baselineRecall).both/catches), w.collected(good, rejects, 0.5)
		found, wrong := l.defectRate*catches*(1-w.wrong), rejects*w.wrong
		mistaken = w.binomial(n, wrong/(found+wrong))
		l.references.FalseRejects = int64(100 * rejects * (1 - w.wrong) / (found + wrong))
	}
	count := func(n int64, labelledDefective bool, c chances) {
		for _, kind := range w.sort(n, c) {
			l.references.Count(gate.Reference{Origin: w.references, Defective: labelledDefective, Candidate: kind.candidate, Baseline: kind.baseline}, kind.n)
		}
	}
	count(n-mistaken, true, defective)
	count(mistaken, true, good)
	count(n/4, false, good)
}

// collected returns the chances of a part that a version rejected, given those of all parts, of which it rejects the
// given share. An earlier version is like the baseline, and agrees with it on the other given share of its rejects.
func (w *world) collected(all chances, rejects, agrees float64) chances {
	both := all.both / rejects
	if w.references == gate.CaughtByBaseline {
		return chances{both: both, onlyBaseline: 1 - both}
	}
	// The candidate rejects as many of the earlier version's rejects as of the baseline's.
	shared := min(both, agrees) * (1 - (1-agrees)*min(1, rejects*2))
	return chances{shared, agrees - shared, both - shared}
}
