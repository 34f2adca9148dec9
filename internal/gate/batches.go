package gate

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

// A plant acts on each label as it comes, but what leaves it moves by whole batches. Every part belongs to one batchKey,
// and every tally is a sum of whole keys. So no difference between tallies, or between two agents', is a single label.

// batchKey is a line in one wave of a rollout, or after the promotion a stretch of time in the whole plant.
type batchKey struct {
	Trial
	line    fleet.LineID
	wave    int
	stretch health.Stretch
	held    bool
}

func batchOf(line fleet.LineID, t Trial, key bucketKey) batchKey {
	if t.Rollout != 0 {
		return batchKey{Trial: Trial{Rollout: t.Rollout}, line: line, wave: key.Wave}
	}
	return batchKey{Trial: Trial{New: t.New}, stretch: key.within(stretchMinutes).Stretch, held: key.Shadow}
}

type untold struct{ Parts, Labels int64 }

func (u untold) plus(other untold) untold {
	return untold{u.Parts + other.Parts, u.Labels + other.Labels}
}

// batch is the buckets of one key that have news, and how much that is.
type batch struct {
	untold
	buckets []*bucket
}

// tell takes the news of a bucket, and lets it out once it completes a batch.
func (w *Watch) tell(p place, news untold) {
	if news == (untold{}) {
		return
	}
	b := w.batch(p.batch)
	if p.Untold == (untold{}) {
		b.buckets = append(b.buckets, p.bucket)
	}
	p.Untold, b.untold = p.Untold.plus(news), b.plus(news)
	if b.release(); len(b.buckets) == 0 {
		delete(w.batches, p.batch)
	}
}

func (w *Watch) batch(key batchKey) *batch {
	b := w.batches[key]
	if b == nil {
		if w.batches == nil {
			w.batches = map[batchKey]*batch{}
		}
		b = &batch{}
		w.batches[key] = b
	}
	return b
}

// release lets out the parts if they make a batch, and the labels if they do.
func (b *batch) release() {
	parts, labels := b.Parts >= health.Batch, b.Labels >= health.Batch
	if !parts && !labels {
		return
	}
	b.untold = untold{}
	b.buckets = slices.DeleteFunc(b.buckets, func(each *bucket) bool {
		if parts {
			each.Told.Counts, each.Untold.Parts = withLabels(each.Now.Counts, &each.Told.Counts), 0
			each.Told.Dropped = each.Now.Dropped
		}
		if labels {
			each.Told.Counts, each.Untold.Labels = withLabels(each.Told.Counts, &each.Now.Counts), 0
			each.Told.Labels, each.Told.Classes = each.Now.Labels, slices.Clone(each.Now.Classes)
		}
		b.untold = b.plus(each.Untold)
		return each.Untold == untold{}
	})
}

// withLabels returns some counts of parts with others' labels.
func withLabels(parts health.Counts, labels *health.Counts) health.Counts {
	theirs := labels.Cells()
	for k, c := range parts.Cells() {
		judged, runs := c.Judged, c.PartRuns
		*c = *theirs[k]
		c.Judged, c.PartRuns = judged, runs
	}
	return parts
}

// findBatches sorts the buckets with news into their batches again. Those of joined stretches may make a whole one now.
func (w *Watch) findBatches() {
	w.batches = nil
	for id, l := range w.lines {
		for trial, s := range l.Trials {
			for key, each := range s.Buckets {
				if each.Untold != (untold{}) {
					b := w.batch(batchOf(id, trial, key))
					b.untold, b.buckets = b.plus(each.Untold), append(b.buckets, each)
				}
			}
		}
	}
	for _, b := range w.batches {
		b.release()
	}
}
