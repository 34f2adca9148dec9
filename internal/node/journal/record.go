package journal

import (
	"context"
	"maps"
	"slices"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
)

// clockStep is the least jump of the wall clock that ends a block, so that all times in a block share one error.
const clockStep = 500 * time.Millisecond

// awaited is a verdict whose second opinion has yet to come.
type awaited struct {
	epoch    plan.Epoch
	recorded chan struct{}
}

// uptime is never zero, which stands for unknown.
func (j *Journal) uptime() time.Duration { return clock.Now() - j.started + time.Millisecond }

// startTime returns when this boot began, by what the wall clock shows now. It changes only when that clock is set.
func (j *Journal) startTime() time.Time { return j.now().Round(0).Add(-j.uptime()) }

// Record notes a judged part. It never waits for a disk or the network.
func (j *Journal) Record(r part.Record) {
	startTime := j.startTime()
	j.mu.Lock()
	defer j.mu.Unlock()
	j.add(r, startTime)
}

// RecordLater notes a judged part whose second opinion is still to come. The caller hands the whole record to finish.
// If that takes longer than part.MaxRecordDelay, the record stands as it is now.
func (j *Journal) RecordLater(now part.Record) (finish func(whole part.Record)) {
	startTime, a := j.startTime(), &awaited{epoch: now.Epoch, recorded: make(chan struct{})}
	j.mu.Lock()
	j.awaited[a] = true
	j.mu.Unlock()
	record := func(r part.Record) {
		j.mu.Lock()
		defer j.mu.Unlock()
		if j.awaited[a] {
			delete(j.awaited, a)
			j.add(r, startTime)
			close(a.recorded)
		}
	}
	timeout := time.AfterFunc(part.MaxRecordDelay, func() { record(now) })
	return func(whole part.Record) {
		timeout.Stop()
		record(whole)
	}
}

// add needs mu.
func (j *Journal) add(r part.Record, startTime time.Time) {
	if len(j.pending) > 0 && startTime.Sub(j.pendingStart).Abs() > clockStep {
		j.seal(false)
	}
	j.pending = append(j.pending, r)
	switch len(j.pending) {
	case 1:
		j.pendingStart = startTime
		j.news.raise()
	case part.MaxBlock:
		j.seal(false)
	}
}

// awaitSecondOpinions returns once every verdict that was given before the call has its record.
func (j *Journal) awaitSecondOpinions(ctx context.Context) error {
	j.mu.Lock()
	all := slices.Collect(maps.Keys(j.awaited))
	j.mu.Unlock()
	for _, a := range all {
		select {
		case <-a.recorded:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// sealedEpoch returns an epoch such that every verdict under an earlier one is in a block, or zero. It needs mu.
func (j *Journal) sealedEpoch() plan.Epoch {
	if !j.serving {
		return 0
	}
	epoch := j.epoch
	for a := range j.awaited {
		epoch = min(epoch, a.epoch)
	}
	if lowest, _ := part.Epochs(j.pending); lowest != 0 {
		epoch = min(epoch, lowest)
	}
	return epoch
}
