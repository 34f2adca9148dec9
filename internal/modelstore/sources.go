package modelstore

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"net/http"
	"slices"
	"strings"
	"time"

	"kestrel/internal/rpc"
	"kestrel/internal/timing"
)

// This file decides which source to use: the first in the list that has not failed in this pass over it. Those that their own
// machines hold back go last, so a slow relay ends up with no readers. It does no I/O.

// times are a store's limits. Tests shorten them.
type times struct {
	// beat is how often a waiting source says so, and a download looks at its list of sources.
	beat time.Duration
	// grace is how long a store keeps others waiting while it has no source, or has not begun. It is less than stall.
	grace time.Duration
	// stall is the silence after which a source in the plant is given up.
	stall time.Duration
	// dead is how long a download may hear nothing before others stop waiting for it.
	dead time.Duration
	// window is the time over which the rate of a source in the plant is measured.
	window time.Duration
	// strain is the time over which a download measures its own machine.
	strain time.Duration
}

func defaultTimes() times {
	const stall = timing.LANWindow
	return times{beat: stall / 12, grace: stall * 2 / 3, stall: stall, dead: timing.FirstByte, window: stall * 2 / 3, strain: stall / 6}
}

const (
	// slowRate, in bytes a second, is the rate below which a download leaves its source.
	slowRate = 8e6
	// farFactor divides that rate for a source across a link, and multiplies the time over which it is measured.
	farFactor = 8
	// doublings is how often the patience with a source that keeps stalling is doubled.
	doublings = 2
)

// record is what a download has learnt of one source.
type record struct {
	// failure is why it was left in this pass, or nil.
	failure error
	// stalls counts the times in a row that it went silent.
	stalls int
	// limit is the bytes a second to which its own machine holds it, or zero.
	limit  uint64
	window window
}

// records has them by address. They outlast a source's place in the list, so one that comes and goes is tried once a pass.
type records map[string]*record

func (r records) of(s Source) *record {
	if r[s.Addr] == nil {
		r[s.Addr] = &record{}
	}
	return r[s.Addr]
}

// untried returns the listed sources that have not failed in this pass, best first.
func (r records) untried(listed []Source) []Source {
	untried := slices.DeleteFunc(slices.Clone(listed), func(s Source) bool { return r.of(s).failure != nil })
	slices.SortStableFunc(untried, func(a, b Source) int { return r.speed(b) - r.speed(a) })
	return untried
}

// limit returns the most that waiting for the source can bring, or zero if no limit is known.
func (r records) limit(s Source) uint64 {
	if !s.Expected {
		return 0
	}
	return r.of(s).limit
}

// speed ranks a source by the doublings of its limit, so that two which are about as slow keep their order.
func (r records) speed(s Source) int { return bits.Len64(cmp.Or(r.limit(s), math.MaxUint64)) }

func (r records) beginPass() {
	for _, record := range r {
		record.failure = nil
	}
}

// reconsider forgets what was wrong with every source but one.
func (r records) reconsider(but Source) {
	for addr, record := range r {
		if addr != but.Addr {
			record.failure, record.limit = nil, 0
		}
	}
}

// forgetRefusals gives another try to the sources that lacked the model.
func (r records) forgetRefusals() {
	for _, record := range r {
		if rpc.StatusOf(record.failure) == http.StatusNotFound {
			record.failure = nil
		}
	}
}

// patience returns how long the source may be silent. It leaves time to make a connection.
func (r records) patience(s Source, t times) time.Duration {
	return t.stall<<min(r.of(s).stalls, doublings) + timing.Connecting(s.RoundTrip)
}

// trouble says why each of the listed sources has failed.
func (r records) trouble(listed []Source) NoSourceError {
	trouble := NoSourceError{causes: []string{"no source has the model"}}
	for _, s := range listed {
		record := r.of(s)
		trouble.causes = append(trouble.causes, fmt.Sprintf("%s: %v", s.Addr, record.failure))
		trouble.Slow = trouble.Slow || errors.Is(record.failure, errStalled) && record.stalls <= doublings
	}
	return trouble
}

// NoSourceError is the trouble of a download for which no source works at present.
type NoSourceError struct {
	// Slow says that a source has neither refused nor been silent for long, so the trouble may end by itself.
	Slow   bool
	causes []string
}

func (e NoSourceError) Error() string { return strings.Join(e.causes, "; ") }

// tooSlow reports whether a source that gave rate bytes a second should be left for the next.
// left is the rate of the last one that was left, or zero. A second source that is as slow puts the blame on this
// machine or its link, so it is kept.
func tooSlow(current, next Source, rate, left float64) bool {
	limit := slowRate
	if current.Far || next.Far {
		limit /= farFactor
	}
	return rate < limit && (left == 0 || rate < left/2)
}
