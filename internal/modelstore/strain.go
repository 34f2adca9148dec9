package modelstore

import (
	"context"
	"os"
	"sync/atomic"
	"time"

	"kestrel/internal/platform/clock"
)

// A relay that waits for the link and one that waits for its own disk look alike to a reader. So each download measures
// where its time goes, and one that its own machine holds back says so to those that wait for it.

const (
	// samples is how often a download looks at itself in each period.
	samples = 10
	// portShare, in bytes a second, is what a port of 1 Gbps gives each of two readers. A machine that keeps that up delays nobody.
	portShare = 60e6
	// A download is held back once its own machine takes strainedShare of its time, and until that is under idleShare.
	strainedShare, idleShare = 0.8, 0.5
)

// strain is how far a machine limits its own download of a model, and so those that wait for it.
type strain struct {
	// diskCalls counts the calls that are under way to write the model, or to read it for others.
	diskCalls atomic.Int32
	// limit is the bytes a second to which the machine holds the download, or zero.
	limit atomic.Uint64
}

// useDisk counts the time until done as the machine's own.
func (s *strain) useDisk() (done func()) {
	s.diskCalls.Add(1)
	return func() { s.diskCalls.Add(-1) }
}

// timing returns the disk, such that its writes count as the machine's own time.
func (s *strain) timing(d disk) disk {
	writeAt := d.writeAt
	d.writeAt = func(f *os.File, data []byte, offset int64) (int, error) {
		defer s.useDisk()()
		return writeAt(f, data, offset)
	}
	return d
}

// measureStrain runs until ctx ends. The machine's own time is that in its disk, and that in which the process could not run.
func (d *download) measureStrain(ctx context.Context) {
	defer d.e.strain.limit.Store(0)
	step := d.s.times.strain / samples
	for {
		before := d.onDisk()
		var own, all time.Duration
		for all < d.s.times.strain {
			began := clock.Now()
			if !clock.Sleep(ctx, step) {
				return
			}
			took := clock.Now() - began
			all += took
			if d.e.strain.diskCalls.Load() > 0 {
				own += took
			} else {
				own += max(0, took-step)
			}
		}
		share, rate := own.Seconds()/all.Seconds(), float64(d.onDisk()-before)/all.Seconds()
		d.idle.Store(share < idleShare)
		was := d.e.strain.limit.Load()
		limit := limitOf(share, rate, was != 0)
		d.e.strain.limit.Store(limit)
		if (limit != 0) != (was != 0) {
			d.tellSlow(limit != 0)
		}
	}
}

// limitOf returns the bytes a second to which a machine holds its download, or zero if something else does.
func limitOf(ownShare, rate float64, wasLimited bool) uint64 {
	if rate >= portShare || ownShare < idleShare || ownShare < strainedShare && !wasLimited {
		return 0
	}
	return uint64(max(rate, 1))
}

func (d *download) tellSlow(slow bool) {
	if d.options.Slow != nil {
		d.reporting.Lock()
		defer d.reporting.Unlock()
		d.options.Slow(slow)
	}
}
