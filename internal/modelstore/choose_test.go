package modelstore

import (
	"testing"
	"time"
)

func TestWhenToChangeSource(t *testing.T) {
	now := time.Unix(1e9, 0)
	const self = 7
	ahead, level := offer{Next: 100}, offer{Next: 49, Coming: true}
	near, far := peer{}, peer{far: true}
	was := func(p peer, rate float64, ago time.Duration) peer {
		p.shun(defaultTiming(), now.Add(-ago), rate)
		return p
	}
	for name, c := range map[string]struct {
		current, other peer
		better         bool
		offer          offer
		rate           float64
		starved, want  bool
	}{
		"back to a better relay that is level":       {far, near, true, level, 12e6, false, true},
		"not to one that is far behind":              {far, near, true, offer{Next: 42, Coming: true}, 12e6, false, false},
		"not to one that feeds from this store":      {far, near, true, offer{Next: 49, Coming: true, Via: chain{1, self}}, 12e6, false, false},
		"not to one that was wrong just now":         {far, was(near, 0, 0), true, ahead, 12e6, false, false},
		"but to one that was wrong long ago":         {far, was(near, 0, time.Hour), true, ahead, 12e6, false, true},
		"not from one working replica to another":    {far, far, true, ahead, 12e6, false, false},
		"from a slow replica to an untried one":      {far, far, false, ahead, 1e5, false, true},
		"but not if both were as slow":               {far, was(far, 1.2e5, time.Hour), false, ahead, 1e5, false, false},
		"back to the faster of two slow ones":        {far, was(far, 5e5, 0), true, ahead, 1e4, false, true},
		"not round a relay that waits for the link":  {near, far, false, ahead, 1e5, true, false},
		"round one that is slow itself":              {near, far, false, ahead, 1e5, false, true},
		"from a slow relay to a neighbour far ahead": {near, near, false, ahead, 1e6, false, true},
		"not from one that waits or keeps a cap":     {near, near, false, ahead, 1e6, true, false},
		"not to a neighbour that is level":           {near, near, false, level, 1e6, false, false},
		"not away from a fast relay":                 {near, near, false, ahead, 12e6, true, false},
	} {
		r := roster{&c.current, &c.other}
		if c.better {
			r[0], r[1] = r[1], r[0]
		}
		s := standing{self: self, next: 50, total: 100, left: 50 * chunkSize, current: &c.current, measured: true, starved: c.starved, rate: c.rate}
		if got := r.accepts(defaultTiming(), &c.other, c.offer, s, now); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
