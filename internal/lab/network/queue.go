package network

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// queue is one direction of a wire, shared by all connections over it, first in, first out.
// It holds no bytes, only the time at which the wire will have sent all that it was given.
// So a sender that wakes late costs no throughput, unless it is later than the queue is long.
type queue struct {
	bytesPerSecond float64
	length         time.Duration
	bytes          atomic.Int64

	mu   sync.Mutex
	free time.Time
}

func newQueue(link Link) *queue {
	if link.BitsPerSecond == 0 {
		return &queue{bytesPerSecond: math.Inf(1)}
	}
	return &queue{bytesPerSecond: float64(link.BitsPerSecond) / 8, length: link.Queue}
}

// add queues n bytes at now, and returns when the last of them leaves.
func (q *queue) add(now time.Time, n int) time.Time {
	q.bytes.Add(int64(n))
	q.mu.Lock()
	defer q.mu.Unlock()
	q.free = later(q.free, now).Add(time.Duration(float64(n) / q.bytesPerSecond * float64(time.Second)))
	return q.free
}

func (q *queue) bytesIn(d time.Duration) int {
	return int(min(q.bytesPerSecond*d.Seconds(), math.MaxInt32))
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
