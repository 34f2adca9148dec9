package web

import (
	"context"
	"maps"
	"sync"
	"time"

	"kestrel/internal/api/hqclient"
	"kestrel/internal/platform/clock"
	"kestrel/internal/ui"
)

const (
	// restFactor is how many times as long as a view took to make it is kept, so that a large fleet is looked at less
	// often. maxRest caps that.
	restFactor = 10
	maxRest    = 2 * time.Second
)

// shared holds the views that visitors have asked for lately. The leader works a view out under the lock that reports
// need, so the cost must not grow with the number of people who watch.
type shared struct {
	mu    sync.Mutex
	views map[string]*sharedView
}

type sharedView struct {
	// asked is guarded by shared.mu, and the rest by turn.
	asked time.Duration
	turn  chan struct{}
	value any
	// seq is that of a state no newer than the value.
	seq     uint64
	expires time.Duration
}

func (s *shared) find(key string) *sharedView {
	const unused = time.Minute
	s.mu.Lock()
	defer s.mu.Unlock()
	now := clock.Now()
	if s.views[key] == nil {
		if s.views == nil {
			s.views = map[string]*sharedView{}
		}
		maps.DeleteFunc(s.views, func(_ string, view *sharedView) bool { return now-view.asked > unused })
		s.views[key] = &sharedView{turn: make(chan struct{}, 1)}
	}
	s.views[key].asked = now
	return s.views[key]
}

// share returns the view of the given name, which every role may see. It is about as old as life at most, and never from
// before a change that HQ made before the visit.
func share[View any](p *pages, v *ui.Visit, key string, life time.Duration, fetch func(context.Context, *hqclient.Client) (View, error)) (none View, _ error) {
	hq, err := p.client(v)
	if err != nil {
		return none, err
	}
	view := p.views.find(key)
	select {
	case view.turn <- struct{}{}:
		defer func() { <-view.turn }()
	case <-v.Context().Done():
		return none, v.Context().Err()
	}
	if start := clock.Now(); start >= view.expires || view.seq < v.Seq {
		value, err := fetch(v.Context(), hq)
		if err != nil {
			return none, err
		}
		now := clock.Now()
		view.value, view.seq, view.expires = value, v.Seq, now+max(life*3/4, min(restFactor*(now-start), maxRest))
	}
	return view.value.(View), nil
}
