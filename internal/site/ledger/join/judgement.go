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

// judgement is what the versions said of a part.
type judgement struct {
	// Trial has only Old for a part that bears on no comparison.
	gate.Trial
	epoch                              plan.Epoch
	wave                               int
	candidate, baseline                gate.Opinion
	shadow, late, failed, baselineLate bool
	// untrusted says that some view's opinions may not be the versions' own. The defect may have shown only there.
	untrusted bool
	// overCap says that the cap left every view unmarked that the baseline rejected.
	overCap bool
}

func judgementOf(r *part.Record) judgement {
	j := judgement{
		Trial: gate.Trial{New: r.CandidateVersion(), Old: r.Version, Rollout: r.Rollout},
		epoch: r.Epoch, wave: r.Wave, shadow: r.Candidate == part.OtherSide,
		late: r.Late, failed: r.Failed, baselineLate: r.BaselineLate || r.BaselineFailed, untrusted: r.Untrusted, overCap: r.OverCap,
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
		j.candidate, j.baseline, j.Old = verdict, second, r.Other
	case part.OtherSide:
		j.candidate, j.baseline = second, verdict
	default:
		j.baseline = verdict
	}
	return j
}

func (j judgement) encode(buf []byte) []byte {
	bits := flags(j.shadow, j.late, j.failed, j.baselineLate, j.untrusted, j.overCap)<<4 | uint64(j.candidate)<<2 | uint64(j.baseline)
	buf = appendNumbers(buf, int64(bits), int64(j.epoch), int64(j.Rollout), int64(j.wave))
	return appendText(appendText(buf, string(j.New)), string(j.Old))
}

func (r *reader) judgement() (j judgement) {
	bits := r.number()
	j.baseline, j.candidate = gate.Opinion(bits&3), gate.Opinion(bits>>2&3)
	j.shadow, j.late, j.failed, j.baselineLate = bits&16 != 0, bits&32 != 0, bits&64 != 0, bits&128 != 0
	j.untrusted, j.overCap = bits&256 != 0, bits&512 != 0
	j.epoch, j.Rollout, j.wave = plan.Epoch(r.number()), plan.Epoch(r.number()), int(r.number())
	j.New, j.Old = plan.Version(r.text()), plan.Version(r.text())
	return j
}

// with merges the judgement of another view, in whichever order they come. A version rejects a part if it rejects any
// view, but the two versions are compared only on the views that both have seen.
func (j judgement) with(view judgement, id string) judgement {
	merged, other := j, view
	if view.compare(j, id) > 0 {
		merged, other = view, j
	}
	merged.untrusted = j.untrusted || view.untrusted
	if !j.sameTrial(view) {
		return merged
	}
	if j.sides() == view.sides() && (j.Old == view.Old || j.baseline == gate.NoOpinion) {
		if other.candidate == gate.Reject {
			merged.candidate = gate.Reject
		}
		if other.baseline == gate.Reject {
			merged.overCap = other.overCap && (merged.overCap || merged.baseline != gate.Reject)
			merged.baseline = gate.Reject
		}
	}
	merged.late = j.late || view.late
	merged.failed = j.failed || view.failed
	merged.baselineLate = j.baselineLate || view.baselineLate
	return merged
}

// compare ranks two views by which is to stand for their part. A reject comes first: a defect may show to one camera only,
// and the views that passed then say nothing of it. Between the halves of a split line the id decides, since one camera's
// views may always come first, and always go to one half.
func (j judgement) compare(other judgement, id string) int {
	rank := func(j judgement) (shows, seen uint64) {
		sides := j.sides()
		shows = flags(j.OnTrial(), j.candidate == gate.Reject || j.baseline == gate.Reject)
		return shows, flags(sides[bits.OnesCount32(crc32.ChecksumIEEE([]byte(id)))%2], sides[0] || sides[1], sides[0] && sides[1])
	}
	shows, seen := rank(j)
	otherShows, otherSeen := rank(other)
	if j.sameTrial(other) {
		return cmp.Or(cmp.Compare(shows, otherShows), cmp.Compare(seen, otherSeen), cmp.Compare(other.epoch, j.epoch), cmp.Compare(flags(j.shadow), flags(other.shadow)), cmp.Compare(j.Old, other.Old))
	}
	return cmp.Or(cmp.Compare(shows, otherShows), cmp.Compare(j.epoch, other.epoch), cmp.Compare(j.Rollout, other.Rollout))
}

// sameTrial allows for a promotion between two views, and for nodes of one line that a wave has not all swapped.
func (j judgement) sameTrial(other judgement) bool {
	return j.Rollout == other.Rollout && j.Rollout != 0 || j.New == other.New && (j.Rollout == 0 || other.Rollout == 0)
}

// sides says which versions gave an opinion.
func (j judgement) sides() [2]bool {
	return [2]bool{j.candidate != gate.NoOpinion, j.baseline != gate.NoOpinion}
}

// OnTrial reports whether the part bears on a rollout, or on a comparison after one.
func (j judgement) OnTrial() bool { return j.New != "" || j.Rollout != 0 }

// Observation returns the part as the gate counts it. It is zero if there is no part, no version saw it, or it is untrusted.
func (p Part) Observation(line fleet.LineID) gate.Observation {
	if p.Trial == (gate.Trial{}) || p.untrusted {
		return gate.Observation{}
	}
	o := gate.Observation{
		Line: line, Trial: p.Trial, Epoch: p.epoch, Wave: p.wave, At: time.UnixMilli(p.byPlant()), Steady: p.at, Shadow: p.shadow,
		Candidate: p.candidate, Baseline: p.baseline, Late: p.late, Failed: p.failed, BaselineLate: p.baselineLate, OverCap: p.overCap, Views: p.Views,
	}
	o.Machine = p.machine()
	earliest := p.judged // of all views, since two agents may get them in different orders
	for i := range p.verdicts {
		earliest = min(earliest, p.verdicts[i].judged)
	}
	o.Behind = o.At.Sub(time.UnixMilli(earliest))
	if !p.OnTrial() { // its audits still show the recall of the one version
		o.New, o.Old, o.Candidate, o.Baseline = p.Old, "", p.baseline, gate.NoOpinion
		o.Late, o.BaselineLate = p.baselineLate, false
	}
	o.Label, o.SecondLook, o.Class = p.found()
	return o
}
