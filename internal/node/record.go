package node

import (
	"errors"
	"time"

	"kestrel/internal/node/runtime"
	"kestrel/internal/plant/part"
)

// record journals a verdict. A second opinion that missed the verdict is still waited for: leaving the slow ones out
// would bias the comparison.
func (n *node) record(j job, r part.Record, verdict, second opinion, inTime bool) {
	r.ID, r.Time, r.Version, r.Reject = j.part, time.Now(), j.duty.Version, verdict.reject
	if j.second == nil || inTime {
		n.journal.Record(withSecond(j, r, verdict, second))
		return
	}
	n.background.Go(func() { n.journal.Record(withSecond(j, r, verdict, <-j.second)) })
}

func withSecond(j job, r part.Record, verdict, second opinion) part.Record {
	scored := j.second != nil && second.err == nil
	if scored {
		r.Other, r.OtherReject = j.duty.Second, second.reject
	}
	switch {
	case j.duty.Newer == j.duty.Version:
		r.Candidate, r.Late = part.VerdictSide, verdict.late
	case j.second == nil:
		return r
	case scored:
		r.Candidate, r.Late = part.OtherSide, second.late
	default:
		r.Candidate, r.Other, r.Failed = part.OtherSide, j.duty.Second, true
	}
	r.Rollout, r.Wave = j.duty.Rollout, j.duty.Wave
	return r
}

// recordFailure counts a part against the candidate that could not score it. An image that the incumbent cannot score
// either is the station's fault.
func (n *node) recordFailure(j job, err error) {
	if j.duty.Newer != j.duty.Version {
		return
	}
	if errors.Is(err, runtime.ErrBadInput) {
		if second, inTime := n.awaitSecond(j); !inTime || second.err != nil {
			return
		}
	}
	n.journal.Record(part.Record{
		ID: j.part, Time: time.Now(), Epoch: j.duty.Epoch, Other: j.duty.Version,
		Candidate: part.OtherSide, Rollout: j.duty.Rollout, Wave: j.duty.Wave, Failed: true,
	})
}
