package modelstore

import (
	"context"
	"errors"
	"net/http"
	"time"

	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

var (
	errSlow      = errors.New("it is slow")
	errDisplaced = errors.New("the list of sources has changed")
)

// drive tries pull on one source after another, until it returns nil or a localError, or ctx ends.
func (d *download) drive(ctx context.Context, pull func(context.Context, *call) error) error {
	var backoff clock.Backoff
	for ctx.Err() == nil {
		listed := d.options.Sources()
		untried := d.records.untried(listed)
		if len(untried) == 0 {
			d.starve(d.records.trouble(listed))
			backoff.Wait(ctx)
			d.records.beginPass()
			continue
		}
		record := d.records.of(untried[0])
		record.window.rate = untried[0].Rate
		c := &call{Source: untried[0], patience: d.records.patience(untried[0], d.s.times), window: &record.window}
		c.rank.Store(int32(c.Rank))
		err := d.transfer(ctx, c, pull)
		if _, local := errors.AsType[localError](err); err == nil || local {
			return err
		}
		if c.gained.Load() && !errors.Is(err, errWrongBytes) {
			record.stalls = 0
			backoff.Reset()
		}
		switch {
		case errors.Is(err, errDisplaced):
		case rpc.StatusOf(err) == http.StatusTooEarly:
			d.heard()
			clock.Sleep(ctx, turnJitter)
		case errors.Is(err, errStalled):
			record.stalls++
			record.failure = err
		default:
			record.failure = err
		}
	}
	return ctx.Err()
}

// transfer runs pull on one source, and ends it early if another source should be used.
func (d *download) transfer(ctx context.Context, c *call, pull func(context.Context, *call) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- pull(ctx, c) }()
	beat := time.NewTicker(d.s.times.beat)
	defer beat.Stop()
	meter := rateMeter{since: time.Now()}
	var reason error
	for reason == nil {
		select {
		case err := <-done:
			return err
		case <-beat.C:
			d.report()
			reason = d.reasonToLeave(c, &meter)
		}
	}
	// What is on its way over a link is worth waiting for.
	c.leaving.Store(true)
	var linger time.Duration
	if c.Far {
		linger = c.patience
	}
	defer time.AfterFunc(linger, cancel).Stop()
	err := <-done
	if _, local := errors.AsType[localError](err); err == nil || local {
		return err
	}
	return reason
}

// reasonToLeave returns nil while the call's source is the one to use.
func (d *download) reasonToLeave(c *call, meter *rateMeter) error {
	d.noteLimit(c)
	untried := d.records.untried(d.options.Sources())
	if len(untried) == 0 || untried[0].Addr != c.Addr {
		return errDisplaced
	}
	c.rank.Store(int32(untried[0].Rank))
	period := d.s.times.window
	if c.Far {
		period = farFactor * (period + c.RoundTrip)
	}
	rate, measured := meter.read(c, period)
	if !measured || len(untried) == 1 {
		return nil
	}
	if limit := d.records.limit(untried[1]); limit != 0 {
		if float64(limit) > 2*rate {
			return errSlow
		}
	} else if tooSlow(c.Source, untried[1], rate, d.leftAtRate) {
		d.leftAtRate = max(rate, 1)
		return errSlow
	}
	return nil
}

// noteLimit records what the source says of its own machine. A download that is as busy itself stays, or a plant whose
// disks are all slow would crowd onto its agents. One that has found no better source looks again now and then.
func (d *download) noteLimit(c *call) {
	record, limit := d.records.of(c.Source), c.limit.Load()
	switch {
	case c.waits.Load() == 0 || !d.idle.Load():
	case limit == 0 || record.limit == 0:
		record.limit, d.reconsidered = limit, time.Now()
	case time.Since(d.reconsidered) >= d.s.times.stall:
		record.limit, d.reconsidered = limit, time.Now()
		d.records.reconsider(c.Source)
	}
}

// rateMeter holds a call's counters as they were when the present period began.
type rateMeter struct {
	since        time.Time
	bytes, waits int64
}

// read returns the call's rate at the end of each period. A source that had to wait has none: it is as fast as the link or
// a cap allows, or it states its own limit. If a relay further up is slow, that relay's own reader leaves it.
func (m *rateMeter) read(c *call, period time.Duration) (rate float64, measured bool) {
	now := rateMeter{time.Now(), c.bytes.Load(), c.waits.Load()}
	if now.bytes == 0 {
		*m = now // connecting says nothing about the rate
	}
	elapsed := now.since.Sub(m.since)
	if elapsed < period {
		return 0, false
	}
	rate, measured = float64(now.bytes-m.bytes)/elapsed.Seconds(), now.waits == m.waits
	*m = now
	return rate, measured
}

// starve tells the owner that no source works. The stores that wait for this one are told only if that lasts:
// each would turn to its other sources, which most likely wait for the same chunk.
func (d *download) starve(trouble NoSourceError) {
	until := time.Now().Add(d.s.times.grace)
	d.e.update(func() {
		d.e.feed.trouble = trouble
		if until.Before(d.e.feed.until) {
			d.e.feed.until = until
		}
	})
	d.report()
}

// heard notes that a source works.
func (d *download) heard() {
	d.e.mu.Lock()
	defer d.e.mu.Unlock()
	d.e.feed = feed{until: d.liveUntil()}
}
