package modelstore

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"time"

	"kestrel/internal/rpc"
)

// This file decides which source to use. It does no I/O, and is told the time.

type timing struct {
	// beat is how often a waiting source says so, and a download looks at its sources.
	beat time.Duration
	// stall is the silence after which a source is given up. It grows fourfold for one that keeps stalling.
	stall time.Duration
	// dead is how long a download may hear nothing before others stop waiting for it.
	dead time.Duration
	// grace is how long a store keeps others waiting while it has no source, or has not begun. It is less than stall.
	grace time.Duration
	// window is the time over which a source's rate is measured.
	window time.Duration
	// leastDelay and mostDelay bound the pause before a source is asked again.
	leastDelay, mostDelay time.Duration
	// shun is how long a download stays away from a source that was slow, silent or wrong, if another works.
	// It doubles each time.
	shun time.Duration
	// worthTrial is how long the rest of a download must take before the plant's link is spent on trying
	// another replica: the bytes in flight from the first are lost.
	worthTrial time.Duration
}

func defaultTiming() timing {
	return timing{
		beat: 250 * time.Millisecond, stall: 3 * time.Second, dead: 15 * time.Second, grace: 2 * time.Second, window: 2 * time.Second,
		leastDelay: 20 * time.Millisecond, mostDelay: 2 * time.Second, shun: 10 * time.Second, worthTrial: time.Minute,
	}
}

const (
	// Below these rates, in bytes a second, a download looks for a faster source in its plant, and at HQ.
	slowNear = 8e6
	slowFar  = 1e6
	// margin is how many chunks apart two downloads can be and still count as level.
	margin = 8
)

// peer is what one download has learnt of a source.
type peer struct {
	Source
	// err is why it last failed. It is nil for one that has not been tried, or has worked since.
	err     error
	delay   time.Duration
	askAt   time.Time
	probing bool
	far     bool
	stalls  int
	// Until shunUntil, the source is taken to deliver only rate bytes a second.
	rate      float64
	shunUntil time.Time
	strikes   int
}

// doublings is how often the patience with a silent source is doubled.
const doublings = 2

func (p *peer) patience(t timing) time.Duration { return t.stall << min(p.stalls, doublings) }

// maybeSlow reports whether the source has yet to answer, and has yet to be given the longest patience.
func (p *peer) maybeSlow() bool {
	return errors.Is(p.err, errUntried) || errors.Is(p.err, errStalled) && p.stalls <= doublings
}

// postpone backs off. jitter, from 0 to 1, keeps a plant's nodes from asking in step.
func (p *peer) postpone(t timing, now time.Time, jitter float64) {
	most := t.mostDelay
	if errors.Is(p.err, errWrongBytes) {
		most *= 15 // each try costs at least a chunk
	}
	p.delay = min(max(p.delay*3/2, t.leastDelay), most)
	p.askAt = now.Add(time.Duration(float64(p.delay) * (1 + jitter) / 2))
}

func (p *peer) fail(t timing, now time.Time, jitter float64, err error) {
	p.err = err
	if errors.Is(err, errStalled) {
		p.stalls++
	}
	p.postpone(t, now, jitter)
}

func (p *peer) shun(t timing, now time.Time, rate float64) {
	p.rate, p.shunUntil = rate, now.Add(t.shun<<min(p.strikes, 6))
	p.strikes++
}

// roster holds a download's sources, best first.
type roster []*peer

// with returns the roster for a new list of sources, keeping what is known of each.
func (r roster) with(sources []Source) roster {
	var next roster
	for _, source := range sources {
		same := func(p *peer) bool { return p.Addr == source.Addr }
		if slices.ContainsFunc(next, same) {
			continue
		}
		p := &peer{}
		if i := slices.IndexFunc(r, same); i >= 0 {
			p = r[i]
		}
		p.Source = source
		next = append(next, p)
	}
	return next
}

// fresh returns the best source that has not failed, or nil.
func (r roster) fresh() *peer {
	if i := slices.IndexFunc(r, func(p *peer) bool { return p.err == nil }); i >= 0 {
		return r[i]
	}
	return nil
}

// doubt is for when a source has cost seconds. The others must now answer a probe, all at once, or each could cost as much.
func (r roster) doubt() {
	for _, p := range r {
		p.err = cmp.Or(p.err, errUntried)
	}
}

func lacksModel(err error) bool { return rpc.StatusOf(err) == http.StatusNotFound }

func (r roster) forgetRefusals() {
	for _, p := range r {
		if lacksModel(p.err) || errors.Is(p.err, errUntried) {
			p.err, p.delay = nil, 0
		}
	}
}

// standing is where a download stands.
type standing struct {
	self storeID
	// next is the chunk that it needs, of total; total is zero while it needs the manifest. left is in bytes.
	next, total int
	left        int64
	// current is the source in use, or nil.
	current *peer
	// measured says that a window has passed. In the last one current gave rate bytes a second,
	// and starved says that it had to wait for chunks itself.
	measured, starved bool
	rate              float64
}

// prefers reports whether the download should go back to p, if p can keep up.
// One replica is as good as another, so the bytes in flight over the link are not thrown away for that.
func (r roster) prefers(p *peer, s standing, now time.Time) bool {
	return slices.Index(r, p) < slices.Index(r, s.current) && !now.Before(p.shunUntil) && (!p.far || !s.current.far)
}

// escapes reports whether the current source is so slow that p should be tried, if p is well ahead.
func (r roster) escapes(t timing, p *peer, s standing, now time.Time) bool {
	switch {
	case !s.measured || now.Before(p.shunUntil) && p.rate <= 2*s.rate:
		return false
	case s.starved:
		// A source that waits is as fast as the link or a cap allows. If a relay further up is slow, its own reader leaves it.
		return false
	case p.far:
		return s.rate < slowFar && !r.linkBound(s) && float64(s.left) > s.rate*t.worthTrial.Seconds()
	case s.current.far:
		return s.rate < slowFar
	}
	return s.rate < slowNear
}

// linkBound reports whether another replica was about as slow as the current one, which puts the blame on the link.
func (r roster) linkBound(s standing) bool {
	return s.current.far && slices.ContainsFunc(r, func(p *peer) bool {
		return p != s.current && p.far && p.rate > s.rate/2 && p.rate <= 2*s.rate
	})
}

// wants reports whether it is worth asking p for an offer.
func (r roster) wants(t timing, p *peer, s standing, now time.Time) bool {
	return s.current == nil || p != s.current && (r.prefers(p, s, now) || r.escapes(t, p, s, now))
}

// probeFrom is the chunk to ask about. A store that is a little behind will do, since it passes chunks on as they come.
func (s standing) probeFrom() int { return max(0, s.next-margin) }

// serves reports whether a source that made the offer can feed the download.
func (s standing) serves(o offer) bool {
	level := o.Next > s.next-margin && o.Coming && !slices.Contains(o.Via, s.self)
	return s.total == 0 || o.Next > s.next || level
}

// accepts reports whether the download should turn to p, which has made the offer.
func (r roster) accepts(t timing, p *peer, o offer, s standing, now time.Time) bool {
	if s.current == nil || r.prefers(p, s, now) {
		return s.serves(o)
	}
	return r.escapes(t, p, s, now) && o.Next >= min(s.next+margin, s.total)
}
