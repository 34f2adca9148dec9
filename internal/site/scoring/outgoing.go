package scoring

import (
	"kestrel/internal/gate"
	"kestrel/internal/health"
)

// outgoing is what has last left the plant of a line's references. It moves by whole batches, since a figure that moved with
// one image would give that part's label away.
type outgoing struct{ health.References }

// follow returns what may leave the plant now.
func (o *outgoing) follow(exact health.References) health.References {
	size := wholeBatches(exact.Size)
	if size != o.Size || !near(exact.Defects, o.Defects, 2*health.Batch) {
		o.Size, o.Defects = size, wholeBatches(exact.Defects)
	}
	if exact.Rollout != o.Rollout {
		o.Counts = health.ReferenceCounts{}
	}
	o.Line, o.Model, o.Rollout, o.Outcome, o.Waits = exact.Line, exact.Model, exact.Rollout, exact.Outcome, exact.Waits

	o.OfClass, o.Class = exact.OfClass, exact.Class
	counts, scored, before := exact.Counts, exact.Counts.Scored(), o.Counts.Scored()
	// Counts wait while only part of a batch is left, or the last step would be that part.
	nearlyDone := counts.Left > 0 && counts.Left < health.Batch
	switch {
	case scored < health.Batch:
		o.Counts = health.ReferenceCounts{}
	case exact.Outcome == health.ReferencesLoss || !near(scored, before, health.Batch) && !nearlyDone:
		o.Counts = counts
	}
	o.Counts.Left, o.Counts.Unreadable = 0, wholeBatches(counts.Unreadable)
	if counts.Left > 0 {
		o.Counts.Left = max(health.Batch, wholeBatches(counts.Left+scored-o.Counts.Scored()))
	}
	if gate.TooManyUnreadable(&counts) {
		// Rounded up, so that HQ too sees the cause of the doubt.
		o.Counts.Unreadable = wholeBatches(counts.Unreadable + health.Batch - 1)
	}
	return o.References
}

func wholeBatches(n int64) int64 { return n / health.Batch * health.Batch }

func near(a, b, distance int64) bool { return max(a-b, b-a) < distance }
