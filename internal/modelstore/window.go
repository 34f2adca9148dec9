package modelstore

import (
	"cmp"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/rpc"
)

// This file decides how many bytes may be on their way over a link. It does no I/O, and is told the time.

const (
	// A request asks for at least minRequest bytes, which keeps its headers near 2% of it. One that exceeds usualRequest
	// arrives as a long burst, so that is only for when every connection is in use.
	minRequest   = 16 << 10
	usualRequest = 48 << 10
	firstWindow  = 4 * minRequest
	// queueTarget is the least that a download aims to add to a link's round trip. On a long one it is a tenth.
	queueTarget = 15 * time.Millisecond
	// Loss makes a request take several round trips. Beyond usualTrips, smaller requests on more connections do better.
	// Beyond maxTrips the window shrinks, since the link may be full and drop packets instead of queueing them.
	usualTrips = 1.5
	maxTrips   = 3
	// A link is lossy once requests have taken over lossyTrips in so many rounds in a row, with no queue to explain it.
	lossyTrips  = 2
	lossyRounds = 3
	// queueSamples is how many requests it takes to show a queue. A busy machine delays a few.
	queueSamples = 12
	// The window grows by gentleStep at most until it has met no queue for quietRounds. Then it doubles, or grows by
	// briskStep if it is large.
	gentleStep  = 1.25
	briskStep   = 1.5
	quietRounds = 4
	// sharedRequest is how long a request should last while other traffic fills the link's queue.
	sharedRequest = time.Second
	// sharedRounds is how long that goes on before the download starts anew, since the route may have become longer.
	sharedRounds = 30
	// headStart is the part of a link's stated rate with which the second round begins. A link may be that much slower, or
	// busier, and get no queue.
	headStart = 4
	// timerSlack is the lateness of a timer that is made up for.
	timerSlack = 2 * time.Millisecond
)

// sample is what one request showed.
type sample struct {
	// window is the window's size when it was made.
	window int
	// sent is when it left, answered when its first byte came, and ended when its last did.
	sent, answered, ended time.Duration
}

// window is the bytes that a download may have asked for and not received. Whatever exceeds what the link itself holds
// waits in its queue, and so shows in the round trip. Once a round, the window is set to keep that queue short.
// The zero value is ready.
type window struct {
	size int
	// rate is what the link is said to carry, or zero.
	rate fleet.BitRate
	// carried is a request that one connection brings within usualTrips.
	carried int
	// base is the shortest round trip seen, which stands for the link with an empty queue.
	base time.Duration
	// caution counts down the rounds since the last queue.
	caution int
	// filled says that there has been a queue, which ends the opening.
	filled bool
	// shared counts the rounds in which other traffic has filled the queue. To yield to that would stop the download,
	// so it makes one large request at a time, and gets at most the share of one TCP connection.
	shared int
	// strained counts the rounds towards lossyRounds, and then stays.
	strained int
	// took is the mean time of the last round's requests, and next is when the next request is due.
	took, next time.Duration
	round      round
}

// round lasts at least until a request that was sent in it has ended.
type round struct {
	began time.Duration
	// roundTrips is sorted. took and windows are sums.
	roundTrips []time.Duration
	took       time.Duration
	windows    int
}

// roundTrip returns a low one, which leaves out jitter and the requests that lost a packet, but not a lone lucky one.
func (r round) roundTrip() time.Duration { return r.roundTrips[len(r.roundTrips)/8] }

func (w *window) bytes() int            { return cmp.Or(w.size, firstWindow) }
func (w *window) queue() time.Duration  { return w.round.roundTrip() - w.base }
func (w *window) target() time.Duration { return max(queueTarget, w.base/10) }

// request returns the bytes to ask for at once.
func (w *window) request() int {
	if w.shared > 0 {
		return w.size
	}
	return max(minRequest, min(w.carried, w.bytes()/16), w.bytes()/rpc.MaxConnections)
}

// lossy reports whether the source should send with BBR. On a better link, its pacing only slows small requests down.
func (w *window) lossy() bool { return w.strained >= lossyRounds }

// admits reports whether a request may be made while so many bytes are on their way.
func (w *window) admits(asked int) bool { return asked == 0 || asked+w.request() <= w.bytes() }

// pause returns how long to wait before a request. Requests that left together would overflow a short queue.
func (w *window) pause(now time.Duration) time.Duration { return w.next - now }

// sending notes that a request leaves.
func (w *window) sending(now time.Duration) {
	if w.shared == 0 {
		gap := float64(w.took) * float64(w.request()) / float64(w.bytes()) / gentleStep
		w.next = max(w.next, now-timerSlack) + time.Duration(gap)
	}
}

// observe takes the sample of a request that has just ended.
func (w *window) observe(s sample) (roundEnded bool) {
	r, roundTrip := &w.round, max(1, s.answered-s.sent)
	w.base = min(cmp.Or(w.base, roundTrip), roundTrip)
	place, _ := slices.BinarySearch(r.roundTrips, roundTrip)
	r.roundTrips = slices.Insert(r.roundTrips, place, roundTrip)
	r.took += s.ended - s.sent
	r.windows += s.window
	w.open(s)
	unproven := w.queue() > w.target()/2 && len(r.roundTrips) < queueSamples && w.shared == 0
	if s.sent < r.began || unproven {
		return false
	}
	w.took = r.took / time.Duration(len(r.roundTrips))
	first := r.began == 0
	w.adjust()
	if first && w.caution+w.shared == 0 {
		w.size = max(w.size, int(float64(w.rate)/8*w.base.Seconds()/headStart))
	}
	w.round = round{began: s.ended}
	return true
}

// open grows the window by what has arrived, which doubles the rate each round trip, until the link is full. A request's bytes
// come no faster than the link carries them, so the time between its first and its last shows how much more that holds.
func (w *window) open(s sample) {
	bytes := max(minRequest, s.window/rpc.MaxConnections) // the request had at least these
	holds := scaled(bytes, ratio(w.base, max(s.ended-s.answered, time.Microsecond)))
	if w.filled || w.shared > 0 || w.bytes() >= holds || s.answered-s.sent > w.base+w.target()/2 {
		return
	}
	w.size = min(holds, w.bytes()+bytes)
}

// adjust sets the window at the end of a round.
func (w *window) adjust() {
	// With one request at a time, none of the queue is the download's own.
	alone := !w.admits(minRequest) || w.shared > 0
	aim := w.base + w.target()
	switch {
	case w.shared == sharedRounds:
		*w = window{rate: w.rate}
	case alone && w.queue() > w.target():
		w.shared++
		w.size = max(minRequest, scaled(w.size, min(2, ratio(max(sharedRequest, 4*aim), w.took))))
	case w.shared > 0:
		w.shared = 0
		w.size, w.took = max(minRequest, scaled(w.size, ratio(aim, w.took))), aim
	default:
		w.steer(aim)
	}
}

// steer moves the round trip towards aim. It starts from the window that the round's requests met, not from the present
// one, whose effect is still on its way.
func (w *window) steer(aim time.Duration) {
	samples, request := len(w.round.roundTrips), w.request()
	trips := ratio(w.took, max(aim, w.round.roundTrip()))
	if trips > lossyTrips && w.queue() <= w.target()/2 {
		w.strained++
	} else if !w.lossy() {
		w.strained = 0
	}
	least := minRequest
	if w.queue() > w.target()/2 || trips > maxTrips {
		w.caution, w.filled = quietRounds, true
	} else {
		w.caution = max(0, w.caution-1)
		least *= 2
	}
	met, bound := w.round.windows/samples, max(maxTrips/trips, 1/gentleStep)
	switch {
	case w.caution > 0:
		w.size = scaled(met, min(ratio(aim, w.round.roundTrip()), bound, gentleStep))
	case w.bytes() >= rpc.MaxConnections*minRequest:
		w.size = max(w.size, scaled(met, min(bound, briskStep)))
	default:
		// Growth follows the bytes that have arrived, since new connections take some round trips to bring any.
		w.size = min(scaled(w.bytes(), min(bound, 2)), w.bytes()+2*samples*request)
	}
	w.size = max(w.size, least)
	if trips > usualTrips {
		w.carried = scaled(request, 0.9)
	} else {
		w.carried = min(scaled(request, 1.1), usualRequest)
	}
}

func ratio(a, b time.Duration) float64 { return float64(a) / float64(max(1, b)) }

func scaled(bytes int, factor float64) int { return int(float64(bytes) * factor) }
