package join

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

// Trial is a version in one rollout, or after its promotion if Rollout is zero. Candidate is empty for a part of a
// rollout that only the incumbent saw. The zero Trial is for a part that bears on no version.
type Trial struct {
	Candidate plan.Version
	Rollout   plan.Epoch
}

// Part is what is known of one part. The zero value is no part.
type Part struct {
	judgement
	// Views counts its verdicts.
	Views int
	// at, first and last are Unix milliseconds on the plant's clock: of the view that came first, the earliest and the
	// latest. judged is at on the node's clock.
	at, first, last, judged int64
	// otherJudged is a further view's time by a node's clock that disagrees with judged, or zero.
	otherJudged int64
	// lapped says that its id has come again on a line whose counter comes round too soon.
	lapped bool
	// labels are in the order of their arrival.
	labels []label
}

// judgement is what the versions said of a part.
type judgement struct {
	Trial
	epoch                               plan.Epoch
	wave                                int
	candidate, incumbent                gate.Opinion
	shadow, late, failed, incumbentLate bool
	weight                              uint32
}

// partOf returns the part that has only this view. behind is how far the node's clock was behind the plant's.
func partOf(r *part.Record, behind time.Duration) Part {
	j := judgement{
		Trial: Trial{r.CandidateVersion(), r.Rollout}, epoch: r.Epoch, wave: r.Wave, shadow: r.Candidate == part.OtherSide,
		late: r.Late, failed: r.Failed, incumbentLate: r.IncumbentLate || r.IncumbentFailed,
	}
	var verdict, second gate.Opinion
	if r.Version != "" {
		verdict = gate.OpinionOf(r.Reject)
	}
	if r.HasSecond() {
		second = gate.OpinionOf(r.OtherReject)
	}
	switch r.Candidate {
	case part.VerdictSide:
		j.candidate, j.incumbent = verdict, second
	case part.OtherSide:
		j.candidate, j.incumbent = second, verdict
	default:
		j.incumbent = verdict
	}
	if r.Reinspect {
		j.weight = r.Weight
	}
	at := r.Time.Add(behind).UnixMilli()
	return Part{judgement: j, Views: 1, at: at, first: at, last: at, judged: r.Time.UnixMilli()}
}

// Exists reports whether the part's record has come.
func (p Part) Exists() bool { return p.Views > 0 }

// Judged returns the time of the part's verdict by its node's clock, as a trace shows it.
func (p Part) Judged() time.Time { return time.UnixMilli(p.judged).UTC() }

// Overrun reports whether the id has not rested in time, and so must have named several parts.
func (p Part) Overrun() bool {
	return p.lapped || p.Views > maxViews || p.last-p.first > Rest.Milliseconds()
}

// Near reports whether a time on the plant's clock is too close to the part for its id to name another.
func (p Part) Near(t time.Time) bool { return p.near(t.UnixMilli()) }

// near reports whether a time on the plant's clock is within Rest of any of the part's views.
func (p Part) near(at int64) bool {
	return p.Exists() && at >= p.first-Rest.Milliseconds() && at <= p.last+Rest.Milliseconds()
}

// onOwnClock returns a verdict as the plant's clock would have dated it, had it not been stepped since the part was judged.
func (p Part) onOwnClock(view Part, stepped time.Duration) Part {
	step := stepped.Milliseconds()
	// If the node's clock has run on, the two show whether the step lies between. If it was set too, the nearer time wins.
	drift := (view.at - view.judged) - (p.at - p.judged)
	if apart(drift, step) < clockSlack.Milliseconds() || apart(view.at-step, p.at) < apart(view.at, p.at) {
		view.at -= step
		view.first, view.last = view.at, view.at
	}
	return view
}

// clockSlack is how far two readings of one step of a clock may differ.
const clockSlack = 10 * time.Second

func apart(a, b int64) int64 { return max(a-b, b-a) }

// with returns the part with one more view.
func (p Part) with(view Part) Part {
	p.judgement = p.judgement.with(view.judgement, view.at < p.first)
	p.Views++
	if apart(view.judged, p.judged) > Rest.Milliseconds() {
		p.otherJudged = view.judged
	}
	p.first = min(p.first, view.at)
	p.last = max(p.last, view.at)
	return p
}

// with merges the judgement of another view, which may be the earlier one. A version rejects a part if it rejects any
// view, but the two versions are compared only on the views that both have seen.
func (j judgement) with(view judgement, earlier bool) judgement {
	if !j.sameTrial(view) {
		if view.Trial != (Trial{}) && (j.Trial == Trial{} || view.epoch > j.epoch) {
			return view
		}
		return j
	}
	merged := j
	switch {
	case j.sides() == view.sides():
		if view.candidate == gate.Reject {
			merged.candidate = gate.Reject
		}
		if view.incumbent == gate.Reject {
			merged.incumbent = gate.Reject
		}
	case view.worth() > j.worth() || view.worth() == j.worth() && earlier:
		merged = view
	}
	merged.late = j.late || view.late
	merged.failed = j.failed || view.failed
	merged.incumbentLate = j.incumbentLate || view.incumbentLate
	merged.weight = max(j.weight, view.weight)
	return merged
}

// sameTrial allows for a promotion between two views, and for nodes of one line that a wave has not all swapped.
func (j judgement) sameTrial(other judgement) bool {
	return j.Rollout == other.Rollout && j.Rollout != 0 || j.Candidate == other.Candidate && (j.Rollout == 0 || other.Rollout == 0)
}

// sides says which versions gave an opinion.
func (j judgement) sides() [2]bool {
	return [2]bool{j.candidate != gate.NoOpinion, j.incumbent != gate.NoOpinion}
}

// worth ranks views that different versions saw. Of two with one opinion each, a reject is the one that shows the defect.
func (j judgement) worth() int {
	switch sides := j.sides(); {
	case sides[0] && sides[1]:
		return 3
	case j.candidate == gate.Reject || j.incumbent == gate.Reject:
		return 2
	case sides[0] || sides[1]:
		return 1
	}
	return 0
}

// Observation returns the part as the gate counts it. It is zero for a part that bears on no version.
func (p Part) Observation(line fleet.LineID) gate.Observation {
	if p.Trial == (Trial{}) {
		return gate.Observation{}
	}
	o := gate.Observation{
		Line: line, Wave: p.wave, At: time.UnixMilli(p.at), Shadow: p.shadow, Candidate: p.candidate, Incumbent: p.incumbent,
		Late: p.late, Failed: p.failed, IncumbentLate: p.incumbentLate, Weight: float64(p.weight),
	}
	if p.Overrun() {
		return o
	}
	if l, ok := standing(p.labels, false); ok {
		o.Label, o.Class = gate.LabelOf(l.defective), l.class
	}
	if l, ok := standing(p.labels, true); ok {
		o.SecondLook = gate.LabelOf(l.defective)
	}
	return o
}

// label is a part.Label without its part's name. Times are Unix milliseconds, and judged is zero if it gave none.
type label struct {
	judged, received                  int64
	defective, correction, secondLook bool
	class                             string
}

func labelOf(l part.Label) label {
	stored := label{received: l.Received, defective: l.Defective, correction: l.Correction, secondLook: l.SecondLook, class: l.Class}
	if !l.Judged.IsZero() {
		stored.judged = max(l.Judged.UnixMilli(), 1)
	}
	return stored
}

// standing returns the label that counts among a part's second looks, or among its other labels: the latest correction,
// or else the first. A repeat of the first may add the class.
func standing(labels []label, secondLook bool) (found label, ok bool) {
	for _, l := range labels {
		switch {
		case l.secondLook != secondLook:
		case !ok, l.correction && (!found.correction || l.received > found.received):
			found, ok = l, true
		case !found.correction && found.class == "" && l.defective == found.defective:
			found.class = l.class
		}
	}
	return found, ok
}

// withLabel leaves the old list as it was. Beyond maxLabels it drops the one before the last, so that the first stays.
func withLabel(labels []label, l label) []label {
	return append(slices.Clone(labels[:min(len(labels), maxLabels-1)]), l)
}
