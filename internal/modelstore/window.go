package modelstore

import (
	"cmp"
	"time"

	"kestrel/internal/rpc"
)

// This file decides how many bytes may be on their way over a link. It does no I/O, and is told the time.

const (
	// A request asks for at least minRequest bytes, which keeps its headers near 2% of it. One that exceeds usualRequest
	// arrives as a long burst, so that is only for when every connection is in use.
	minRequest   = 16 << 10
	usualRequest = 48 << 10
	firstWindow  = 4 * minRequest
	// queueTarget is how much a download aims to add to a link's round trip, at the least, or a fifteenth of a long one.
	queueTarget = 10 * time.Millisecond
	// Loss makes a request take several round trips. Beyond usualTrips, smaller requests on more connections do better.
	// Beyond maxTrips the window shrinks, since the link may be full and drop packets instead of queueing them.
	usualTrips = 1.5
	maxTrips   = 3
	// queueSamples is how many requests must all meet a queue before it is believed. A busy machine delays a few.
	queueSamples = 12
	// quietRounds is how many rounds must show no queue before the window doubles in each. Until then it grows by gentleStep at most.
	quietRounds = 4
	gentleStep  = 1.25
	// sharedRequest is how long a request should last while other traffic fills the link's queue.
	sharedRequest = time.Second
)

// sample is what one request showed.
type sample struct {
	// sent is when it left, answered when its first byte came, and ended when its last did.
	sent, answered, ended time.Duration
}

// window is the bytes that a download may have asked for and not received. Whatever exceeds what the link itself holds
// waits in its queue, and so shows in the round trip. Once a round, the window is set to keep that queue short.
// The zero value is ready.
type window struct {
	size int
	// carried is a request that one connection brings within usualTrips.
	carried int
	// base is the shortest round trip seen, which stands for the link with an empty queue.
	base time.Duration
	// caution counts down the rounds after a queue in which the window grows only gently.
	caution int
	// sharing says that other traffic fills the queue. To yield to that would stop the download, so it makes
	// one large request at a time, and gets at most the share of one TCP connection.
	sharing bool
	round   round
}

// round lasts at least until a request that was sent in it has ended.
type round struct {
	began   time.Duration
	samples int
	// shortest is the least of its round trips, and took the sum of its requests' times.
	shortest, took time.Duration
}

func (w *window) bytes() int { return cmp.Or(w.size, firstWindow) }

// request returns the bytes to ask for at once.
func (w *window) request() int {
	if w.sharing {
		return w.size
	}
	return max(minRequest, min(w.carried, w.bytes()/16), w.bytes()/rpc.MaxConnections)
}

// admits reports whether a request may be made while so many bytes are on their way.
func (w *window) admits(asked int) bool { return asked == 0 || asked+w.request() <= w.bytes() }

// observe takes the sample of a request that has just ended.
func (w *window) observe(s sample) (roundEnded bool) {
	r, roundTrip := &w.round, max(1, s.answered-s.sent)
	w.base = min(cmp.Or(w.base, roundTrip), roundTrip)
	r.shortest = min(cmp.Or(r.shortest, roundTrip), roundTrip)
	r.samples, r.took = r.samples+1, r.took+s.ended-s.sent
	unproven := w.queue() > w.target()/2 && r.samples < queueSamples && !w.sharing
	if s.sent < r.began || unproven {
		return false
	}
	w.adjust()
	w.round = round{began: s.ended}
	return true
}

func (w *window) queue() time.Duration  { return w.round.shortest - w.base }
func (w *window) target() time.Duration { return max(queueTarget, w.base/15) }

// adjust sets the window at the end of a round.
func (w *window) adjust() {
	aim, took := w.base+w.target(), w.round.took/time.Duration(w.round.samples)
	trips := ratio(took, max(aim, w.round.shortest))
	// With one request at a time, none of the queue is the download's own.
	wasSharing, alone := w.sharing, !w.admits(minRequest)
	w.sharing = (alone || wasSharing) && w.queue() > w.target()
	least := minRequest
	if w.queue() > w.target()/2 || trips > maxTrips {
		w.caution = quietRounds
	} else {
		w.caution = max(0, w.caution-1)
		least *= 2
	}
	var factor float64
	switch {
	case w.sharing:
		factor = ratio(max(sharedRequest, 4*aim), took)
	case wasSharing:
		factor = ratio(aim, took)
	case w.caution > 0:
		factor = min(ratio(aim, w.round.shortest), max(maxTrips/trips, 1/gentleStep), gentleStep)
	default:
		// Growth follows the bytes that have arrived, since new connections take some round trips to bring any.
		factor = min(maxTrips/trips, 1+2*float64(w.round.samples*w.request())/float64(w.bytes()))
	}
	if trips > usualTrips {
		w.carried = w.request() * 9 / 10
	} else {
		w.carried = min(w.request()*11/10, usualRequest)
	}
	w.size = max(least, int(float64(w.bytes())*min(factor, 2)))
}

func ratio(a, b time.Duration) float64 { return float64(a) / float64(max(1, b)) }
