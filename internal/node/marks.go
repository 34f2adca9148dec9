package node

import (
	"math"
	"math/rand/v2"

	"kestrel/internal/gate"
	"kestrel/internal/node/swap"
)

// mark decides whether a verdict asks for its part to be inspected, and notes that in the job's record. It needs n.mu.
func (n *node) mark(j *job, given *opinion, duty swap.Duty) {
	r := &j.record
	disagrees, disputed := n.sampleDisagreement(j, given, duty)
	blind, alarmed := n.blind(j, given, disputed), !j.trial && n.counter(j.model).Alarmed()
	r.Reinspect = n.verdictInDoubt(j, given) || disputed || blind || alarmed && !given.Reject || !n.trusted(j, given, duty)
	r.OverCap = disagrees && !r.Reinspect && duty.Marking == swap.MarkHighest
	// What a version makes of a failed camera's frames is no fault of its own. A doubtful frame is usually sound, and so is
	// a fair test if both versions get it.
	r.Untrusted = j.duty.Newer != "" && (blind || alarmed || j.doubtfulFrame && j.second == nil)
}

// sampleDisagreement reports whether the second opinion rejects a pass, and whether the cap lets it mark that. It needs n.mu.
func (n *node) sampleDisagreement(j *job, given *opinion, duty swap.Duty) (disagrees, marks bool) {
	other := j.opinionOf(duty.Second)
	if other == nil || other == given || !other.ended() || other.err != nil && !other.failedOnContent() {
		return false, false
	}
	// What a model fails on may be the very defect, as when a score overflows.
	disagrees = gate.Reinspect(gate.OpinionOf(given.Reject), gate.OpinionOf(other.Reject || other.err != nil))
	limit, score := duty.ReinspectCap, other.clarity()
	switch duty.Marking {
	case swap.MarkAll:
		limit = 0
	case swap.MarkByLot:
		score = 0
	case swap.MarkHighest:
	}
	return disagrees, n.stream(j.model).sampler.Part(limit, disagrees, score, rand.Float64())
}

// clarity is higher for a clearer reject.
func (o *opinion) clarity() float32 {
	switch {
	case o.err != nil:
		return math.MaxFloat32
	case o.Below:
		return -o.Score
	}
	return o.Score
}
