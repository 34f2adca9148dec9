package modelstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

// driver runs one transfer at a time until one succeeds. Meanwhile it asks other sources for offers,
// all at once, so that a frozen one delays nothing. Only its own goroutine touches the roster.
type driver struct {
	*download
	pull    func(context.Context, *call) error
	probes  sync.WaitGroup
	answers chan answer
	active  *transfer
}

type transfer struct {
	peer *peer
	call *call
	stop context.CancelFunc
	done chan error
	// displaced says that a working source was left for this one.
	displaced bool
	// The counters' values when the present window began, and what the last whole one showed.
	since             time.Time
	bytes, waits      int64
	measured, starved bool
	rate              float64
}

type answer struct {
	peer  *peer
	call  *call
	offer offer
	err   error
}

// drive tries pull on the sources until it returns nil or a localError, or ctx ends.
func (d *download) drive(ctx context.Context, pull func(context.Context, *call) error) error {
	ctx, cancel := context.WithCancel(ctx)
	v := &driver{download: d, pull: pull, answers: make(chan answer)}
	defer func() {
		cancel()
		_, _ = v.halt()
		v.probes.Wait()
		for _, p := range v.roster {
			p.probing = false
		}
	}()
	if v.options.Race {
		v.roster = v.roster.with(v.options.Sources())
		v.roster.doubt()
	}
	for {
		var finished bool
		var err error
		v.roster = v.roster.with(v.options.Sources())
		if v.active != nil && !slices.Contains(v.roster, v.active.peer) {
			finished, err = v.halt()
		} else {
			finished, err = v.step(ctx)
		}
		if finished {
			return err
		}
	}
}

// step starts what is due, and handles one event.
func (v *driver) step(ctx context.Context) (finished bool, err error) {
	if v.active == nil {
		if p := v.roster.fresh(); p != nil {
			v.start(ctx, p)
		} else {
			v.starve()
		}
	}
	var done chan error
	if v.active != nil {
		v.active.measure(v.s.timing.window)
		done = v.active.done
	}
	select {
	case <-ctx.Done():
		return true, ctx.Err()
	case <-time.After(v.askAround(ctx)):
		return false, nil
	case err := <-done:
		return v.ended(err)
	case a := <-v.answers:
		return v.consider(ctx, a)
	}
}

func (v *driver) call(p *peer) *call {
	c := &call{Source: p.Source, patience: p.patience(v.s.timing)}
	c.far.Store(p.far)
	return c
}

func (v *driver) start(ctx context.Context, p *peer) {
	ctx, stop := context.WithCancel(ctx)
	t := &transfer{peer: p, call: v.call(p), stop: stop, done: make(chan error, 1), since: time.Now()}
	v.active = t
	go func() { t.done <- v.pull(ctx, t.call) }()
}

func (t *transfer) measure(window time.Duration) {
	t.peer.far = t.call.far.Load()
	bytes, waits := t.call.bytes.Load(), t.call.waits.Load()
	if bytes == 0 {
		t.since = time.Now() // connecting says nothing about the rate
	}
	if elapsed := time.Since(t.since); elapsed >= window {
		t.measured, t.starved, t.rate = true, waits > t.waits, float64(bytes-t.bytes)/elapsed.Seconds()
		t.since, t.bytes, t.waits = time.Now(), bytes, waits
	}
}

// halt ends the transfer under way, which may turn out to have finished.
func (v *driver) halt() (finished bool, err error) {
	if v.active == nil {
		return false, nil
	}
	v.active.stop()
	return v.ended(<-v.active.done)
}

func (v *driver) ended(err error) (finished bool, _ error) {
	t, p, now := v.active, v.active.peer, time.Now()
	t.stop()
	v.active, p.far = nil, t.call.far.Load()
	if _, local := errors.AsType[localError](err); err == nil || local {
		p.err = nil
		return true, err
	}
	if t.call.chunks.Load() > 0 {
		p.err, p.delay, p.stalls = nil, 0, 0
	}
	if errors.Is(err, context.Canceled) {
		return false, nil
	}
	if t.displaced || errors.Is(err, errStalled) || errors.Is(err, errWrongBytes) {
		p.shun(v.s.timing, now, 0) // it may well go on making good offers
	}
	if errors.Is(err, errStalled) || p.Expected && lacksModel(err) {
		v.roster.doubt()
	}
	p.fail(v.s.timing, now, rand.Float64(), err)
	return false, nil
}

// starve tells the owner that no source works. The stores that wait for this one are told only if that lasts:
// each would turn to its other sources, which most likely wait for the same chunk. In a ring they are the way out.
func (v *driver) starve() {
	until := time.Now()
	if !slices.ContainsFunc(v.roster, func(p *peer) bool { return errors.Is(p.err, errRing) }) {
		until = until.Add(v.s.timing.grace)
	}
	v.e.update(func() {
		if v.e.feed.starving = true; until.Before(v.e.feed.until) {
			v.e.feed.until = until
		}
	})
	causes := []string{"no source has the model"}
	for _, p := range v.roster {
		causes = append(causes, fmt.Sprintf("%s: %v", p.Addr, p.err))
	}
	v.report(NoSourceError{causes: causes, Slow: slices.ContainsFunc(v.roster, (*peer).maybeSlow)})
}

// NoSourceError is the trouble of a download for which no source works at present.
type NoSourceError struct {
	// Slow says that a source has neither refused nor been silent for long, so the trouble may end by itself.
	Slow   bool
	causes []string
}

func (e NoSourceError) Error() string { return strings.Join(e.causes, "; ") }

func (v *driver) standing() standing {
	s := standing{self: v.s.id}
	if t := v.active; t != nil {
		s.current, s.measured, s.starved, s.rate = t.peer, t.measured, t.starved, t.rate
	}
	v.e.mu.Lock()
	defer v.e.mu.Unlock()
	s.left = v.model.Size - v.e.bytes
	if v.w != nil {
		s.next, s.total = v.e.feed.next, len(v.e.chunks)
		for s.next < s.total && v.e.chunks[s.next] != missing {
			s.next++
		}
	}
	return s
}

// askAround starts the probes that are due, and returns how long the driver may sleep.
func (v *driver) askAround(ctx context.Context) time.Duration {
	s, now, sleep := v.standing(), time.Now(), v.s.timing.beat
	for _, p := range v.roster {
		if p.probing || !v.roster.wants(v.s.timing, p, s, now) {
			continue
		}
		if now.Before(p.askAt) {
			sleep = min(sleep, p.askAt.Sub(now))
			continue
		}
		p.probing = true
		a := answer{peer: p, call: v.call(p)}
		v.probes.Go(func() {
			a.offer, a.err = v.probe(ctx, a.call, s.probeFrom())
			select {
			case v.answers <- a:
			case <-ctx.Done():
			}
		})
	}
	return sleep
}

// consider turns to the source that has answered, if it is better than the present one.
func (v *driver) consider(ctx context.Context, a answer) (finished bool, err error) {
	p, s, now := a.peer, v.standing(), time.Now()
	p.probing, p.far = false, a.call.far.Load()
	switch {
	case p == s.current || !slices.Contains(v.roster, p):
	case a.err != nil:
		p.fail(v.s.timing, now, rand.Float64(), a.err)
	case !v.roster.accepts(v.s.timing, p, a.offer, s, now):
		p.postpone(v.s.timing, now, rand.Float64())
	default:
		if s.current != nil && !v.roster.prefers(p, s, now) {
			s.current.shun(v.s.timing, now, s.rate)
		}
		if finished, err = v.halt(); !finished {
			v.start(ctx, p)
			v.active.displaced = s.current != nil
		}
	}
	return finished, err
}
