package node

import (
	"errors"
	"slices"
	"time"

	"kestrel/internal/node/runtime"
	"kestrel/internal/plant/part"
)

// fullRecord returns what the journal is to keep of a job, if anything. An opinion that is still out counts as skipped.
func (j *job) fullRecord() (part.Record, bool) {
	r, kept := j.outcome()
	r.Model = j.model
	for _, o := range j.opinions {
		switch o.slot.version {
		case r.Version:
			r.Variant, r.Runner = o.slot.variant, o.slot.runner
		case r.Other:
			r.OtherVariant = o.slot.variant
		}
	}
	r.Untrusted = r.Untrusted || slices.ContainsFunc(j.opinions, func(o *opinion) bool { return o.slot.moved })
	return r, kept
}

func (j *job) outcome() (part.Record, bool) {
	if j.given == nil && j.first.busy() {
		return j.refusal()
	}
	if j.given == nil {
		return j.failure()
	}
	r, d := j.record, j.duty
	other := d.Second
	switch r.Version {
	case d.Version:
	case d.Second:
		other = d.Version
	default:
		// The version had no part in the trial that the job began under.
		r.BaselineLate = j.late(j.given)
		return r, true
	}
	r.Rollout, r.Wave, r.Other = d.Rollout, d.Wave, other

	var otherLate, otherFailed bool
	switch o := j.opinionOf(other); {
	case o == nil || !o.ended() || o == j.second && o.busy() && j.overload != unknownCause:
		r.Skipped = other != ""
	case o.err != nil:
		otherFailed = true
	default:
		r.OtherReject, otherLate = o.Reject, j.late(o)
	}
	switch {
	case d.Newer == r.Version:
		r.Candidate = part.VerdictSide
		r.Late, r.BaselineFailed = j.late(j.given), otherFailed
		r.BaselineLate = otherLate && j.overload == unknownCause || other == "" && j.overload == busyLine
		// The gate scales up the baseline's late parts where it gives second opinions, so the line's count against neither.
		r.Late = r.Late && (other == "" || j.overload != busyLine)
	case other != "":
		r.Candidate = part.OtherSide
		r.Late, r.BaselineLate, r.Failed = otherLate, j.late(j.given), otherFailed
	default:
		r.BaselineLate = j.late(j.given)
	}
	return r, true
}

// refusal counts a part that the serving version had no time for against each version that was late on it. Counted
// against only the one on trial, a line's overload would end the rollout of an equal model.
func (j *job) refusal() (part.Record, bool) {
	d := j.duty
	r := part.Record{ID: j.ID, Time: time.Now(), Epoch: d.Epoch, Other: d.Newer, Candidate: part.OtherSide, Rollout: d.Rollout, Wave: d.Wave}
	second := j.second != nil && j.second.ended() && j.late(j.second) || j.second == nil && j.secondWasLate
	switch {
	case d.Newer == "" || j.overload == busyLine:
		return r, false
	case d.Newer == d.Version:
		r.Failed, r.BaselineFailed = true, second && j.overload != slowCandidate
	default:
		r.Failed, r.BaselineFailed = j.second != nil && second, true
	}
	return r, true
}

// failure counts a part without a verdict against the version on trial, if that alone failed on it. A frame that the
// baseline cannot score either is the station's fault, and so is one that does not decode, if no other version could be asked.
func (j *job) failure() (part.Record, bool) {
	d := j.duty
	if d.Newer != d.Version || j.first.err == nil || j.repeated || len(j.opinions) == 1 && errors.Is(j.first.err, runtime.ErrDamagedFrame) {
		return part.Record{}, false
	}
	for _, o := range j.opinions[1:] {
		if !o.ended() || o.err != nil {
			return part.Record{}, false
		}
	}
	return part.Record{
		ID: j.ID, Time: time.Now(), Epoch: d.Epoch, Other: d.Version,
		Candidate: part.OtherSide, Rollout: d.Rollout, Wave: d.Wave, Failed: true,
	}, true
}
