package join

import (
	"cmp"
	"hash/crc32"
	"math/bits"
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
	labels []label
	// dropped counts the labels that have given way to later ones.
	dropped int
}

// judgement is what the versions said of a part.
type judgement struct {
	Trial
	epoch                               plan.Epoch
	wave                                int
	candidate, incumbent                gate.Opinion
	shadow, late, failed, incumbentLate bool
	weight                              uint32
	// marked says that a view carried reinspect, and undrawn that a sample of the disagreements left one out.
	marked, undrawn bool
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
	j.marked, j.undrawn = r.Reinspect, !r.Reinspect && r.Weight > 0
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

// began returns the time of the part's earliest view, by the clock that gave judged.
func (p Part) began() int64 { return p.judged + p.first - p.at }

// soonest returns that time by its node's clock or the plant's, whichever is earlier.
func (p Part) soonest() int64 { return min(p.began(), p.first) }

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
func (p Part) with(view Part, id string) Part {
	p.judgement = p.judgement.with(view.judgement, id)
	p.Views++
	if apart(view.judged, p.judged) > Rest.Milliseconds() {
		p.otherJudged = view.judged
	}
	p.first = min(p.first, view.at)
	p.last = max(p.last, view.at)
	return p
}

// with merges the judgement of another view, in whichever order they come. A version rejects a part if it rejects any
// view, but the two versions are compared only on the views that both have seen.
func (j judgement) with(view judgement, id string) judgement {
	merged, other := j, view
	if view.compare(j, id) > 0 {
		merged, other = view, j
	}
	if !j.sameTrial(view) {
		return merged
	}
	if j.sides() == view.sides() {
		if other.candidate == gate.Reject {
			merged.candidate = gate.Reject
		}
		if other.incumbent == gate.Reject {
			merged.incumbent = gate.Reject
		}
	}
	merged.late = j.late || view.late
	merged.failed = j.failed || view.failed
	merged.incumbentLate = j.incumbentLate || view.incumbentLate
	merged.weight = max(j.weight, view.weight)
	merged.marked, merged.undrawn = j.marked || view.marked, j.undrawn || view.undrawn
	return merged
}

// compare ranks two views by which is to stand for their part. A reject comes first: a defect may show to one camera only,
// and the views that passed then say nothing of it. Between the halves of a split line the id decides, since one camera's
// views may always come first, and always go to one half.
func (j judgement) compare(other judgement, id string) int {
	rank := func(j judgement) (shows, seen uint64) {
		sides := j.sides()
		shows = flags(j.Trial != Trial{}, j.candidate == gate.Reject || j.incumbent == gate.Reject)
		return shows, flags(sides[bits.OnesCount32(crc32.ChecksumIEEE([]byte(id)))%2], sides[0] || sides[1], sides[0] && sides[1])
	}
	shows, seen := rank(j)
	otherShows, otherSeen := rank(other)
	if j.sameTrial(other) {
		return cmp.Or(cmp.Compare(shows, otherShows), cmp.Compare(seen, otherSeen), cmp.Compare(other.epoch, j.epoch), cmp.Compare(flags(j.shadow), flags(other.shadow)))
	}
	return cmp.Or(cmp.Compare(shows, otherShows), cmp.Compare(j.epoch, other.epoch), cmp.Compare(j.Rollout, other.Rollout))
}

// sameTrial allows for a promotion between two views, and for nodes of one line that a wave has not all swapped.
func (j judgement) sameTrial(other judgement) bool {
	return j.Rollout == other.Rollout && j.Rollout != 0 || j.Candidate == other.Candidate && (j.Rollout == 0 || other.Rollout == 0)
}

// sides says which versions gave an opinion.
func (j judgement) sides() [2]bool {
	return [2]bool{j.candidate != gate.NoOpinion, j.incumbent != gate.NoOpinion}
}

// Observation returns the part as the gate counts it. It is zero for a part that bears on no version.
func (p Part) Observation(line fleet.LineID) gate.Observation {
	if p.Trial == (Trial{}) {
		return gate.Observation{}
	}
	o := gate.Observation{
		Line: line, Wave: p.wave, At: time.UnixMilli(p.at), Shadow: p.shadow, Candidate: p.candidate, Incumbent: p.incumbent,
		Late: p.late, Failed: p.failed, IncumbentLate: p.incumbentLate, Weight: float64(p.weight), Views: p.Views,
		Unmarked: p.undrawn && !p.marked && p.weight == 0,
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
