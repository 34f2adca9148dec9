package gate

import (
	"cmp"
	"math/bits"
	"slices"
)

// Want is the reason why the gate wants a part inspected.
type Want string

// The reasons. A list for inspectors must show no verdict, and for a second look no first label.
const (
	WantNothing Want = ""
	// WantSecondLook is for a part that was labelled defective although a version passed it.
	WantSecondLook Want = "second_look"
	// WantDecoy is for a disagreement that was labelled good. Listed among the second looks, it keeps an inspector from
	// knowing their first label. The gate ignores the answer.
	WantDecoy Want = "decoy"
	// WantDisagreement is for a part that only one version rejected.
	WantDisagreement Want = "disagreement"
	// WantReject is for a part that every version which scored it rejected.
	WantReject Want = "reject"
)

// Want says what inspecting the part would give the gate.
func (o Observation) Want() Want {
	passed := o.Candidate == Pass || o.Baseline == Pass
	rejected := o.Candidate == Reject || o.Baseline == Reject
	switch {
	case o.Label == Defective && o.SecondLook == Unlabelled && passed:
		return WantSecondLook
	case o.Label == Good && o.SecondLook == Unlabelled && passed && rejected:
		return WantDecoy
	case o.Label != Unlabelled || !rejected:
		return WantNothing
	case passed && o.OverCap: // it has left with the good parts, and the gate does not wait for its label
		return WantNothing
	case passed:
		return WantDisagreement
	}
	return WantReject
}

// Waiting is a part that the queue may list.
type Waiting[T any] struct {
	Part T
	Want Want
	// Draw orders the parts of one kind. It must be a hash of the part's id, so that the choice is the same at every
	// call, treats lines alike, and does not depend on which version rejected the part.
	Draw uint64
}

// Queue returns at most n parts, in the order in which a lab should inspect them. Second looks come first, since a
// loss is not proven without them, shuffled with as many decoys. Then one part in ten is a reject, and the others are disagreements, for as long as
// both kinds last.
func Queue[T any](waiting []Waiting[T], n int) []Waiting[T] {
	const rejectEvery = 10
	kinds := map[Want][]Waiting[T]{}
	for _, w := range waiting {
		kinds[w.Want] = append(kinds[w.Want], w)
	}
	for _, kind := range kinds {
		slices.SortFunc(kind, func(a, b Waiting[T]) int { return cmp.Compare(a.Draw, b.Draw) })
	}
	looks, decoys, disagreements, rejects := kinds[WantSecondLook], kinds[WantDecoy], kinds[WantDisagreement], kinds[WantReject]
	queue := slices.Concat(looks, decoys[:min(len(decoys), len(looks))])
	// The decoys are those with the lowest draws, so the order must not go by those.
	slices.SortFunc(queue, func(a, b Waiting[T]) int { return cmp.Compare(bits.Reverse64(a.Draw), bits.Reverse64(b.Draw)) })
	for turn := 1; len(queue) < n && len(disagreements)+len(rejects) > 0; turn++ {
		if len(disagreements) == 0 || turn%rejectEvery == 0 && len(rejects) > 0 {
			queue, rejects = append(queue, rejects[0]), rejects[1:]
		} else {
			queue, disagreements = append(queue, disagreements[0]), disagreements[1:]
		}
	}
	return queue[:min(max(0, n), len(queue))]
}
