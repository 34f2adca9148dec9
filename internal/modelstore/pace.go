package modelstore

import (
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// Pace returns the limits on the next chunk of a model that is sent in answer to the request.
// They are kept by the sender, since a reader that slows down lets a socket's whole buffer through first.
type Pace func(r *http.Request, model plan.Digest) []Limit

// Limit keeps the streams that share a Meter to a rate. A rate of zero is no limit.
type Limit struct {
	Meter *Meter
	Rate  fleet.BitRate
	// Yield leaves the stream only what the others do not use.
	Yield bool
}

// Meter holds the time until which its streams have used up their rate. Its zero value is ready.
type Meter struct {
	mu    sync.Mutex
	spent time.Duration
	// bytes counts what they have sent, also under no limit.
	bytes atomic.Int64
}

// take returns the streams' rate over the time since it was last called.
func (m *Meter) take(since time.Duration) fleet.BitRate {
	return fleet.BitRate(float64(8*m.bytes.Swap(0)) / since.Seconds())
}

// rescale has the bytes that were sent ahead of one rate paid for at another.
func (m *Meter) rescale(now time.Duration, from, to fleet.BitRate) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.spent = now + time.Duration(float64(max(0, m.spent-now))*float64(from)/float64(to))
}

// A stream may run ahead of its rate by one of these, so that a timer that fires late costs nothing.
// While the others keep a meter far ahead, one that yields never gets its turn.
const (
	lead         = 100 * time.Millisecond
	yieldingLead = 20 * time.Millisecond
)

// admit charges n bytes to every limit if all allow it. Otherwise it returns how long to wait before asking again.
func admit(limits []Limit, now time.Duration, n int) (wait time.Duration) {
	for _, l := range limits {
		if l.Rate == 0 {
			continue
		}
		l.Meter.mu.Lock()
		defer l.Meter.mu.Unlock()
		ahead := lead
		if l.Yield {
			ahead = yieldingLead
		}
		wait = max(wait, l.Meter.spent-ahead-now)
	}
	for _, l := range limits {
		if wait == 0 && l.Meter != nil {
			l.Meter.bytes.Add(int64(n))
		}
		if wait == 0 && l.Rate != 0 {
			l.Meter.spent = max(l.Meter.spent, now) + time.Duration(float64(8*n)/float64(l.Rate)*float64(time.Second))
		}
	}
	return wait
}

func (p Pace) admit(r *http.Request, model plan.Digest, n int) (wait time.Duration) {
	return admit(p(r, model), clock.Now(), n)
}
