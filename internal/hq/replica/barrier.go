package replica

import (
	"bytes"
	"context"
	"slices"

	"go.etcd.io/raft/v3"
)

// readRetryTicks is how often an unanswered read is sent again.
const readRetryTicks = 10

// Barrier returns once the machine holds every entry acknowledged before the call. Its error is ErrNoMajority.
func (r *Replica) Barrier(ctx context.Context) error {
	for {
		s := r.awaitLeader(ctx)
		if s == nil {
			return r.failure(ctx, ErrNoMajority)
		}
		var done <-chan struct{}
		s.locked(func() {
			if s.reads.next == nil {
				s.reads.next = &read{ticket: s.newTicket(), done: make(chan struct{})}
			}
			done = s.reads.next.done
		})
		select {
		case <-done:
			return nil
		case <-s.ended:
		case <-ctx.Done():
		}
	}
}

// read is one ReadIndex, shared by all the callers that came before it was first sent.
type read struct {
	ticket ticket
	index  uint64
	done   chan struct{}
}

// reads keeps one ReadIndex in flight, however many callers there are.
type reads struct {
	next, asked *read
	// sent is false while asked has yet to be sent, or sent again.
	sent bool
	// confirmed wait for their index to be applied.
	confirmed []*read
}

func (s *session) askRead() {
	q := &s.reads
	if s.r.leadership.Leader == 0 {
		return
	}
	if q.asked == nil {
		q.asked, q.next, q.sent = q.next, nil, false
	}
	if q.asked != nil && !q.sent {
		q.sent = true
		s.node.ReadIndex(q.asked.ticket[:])
	}
}

func (q *reads) retry() { q.sent = false }

func (q *reads) confirm(state raft.ReadState) {
	if q.asked != nil && bytes.Equal(state.RequestCtx, q.asked.ticket[:]) {
		q.asked.index = state.Index
		q.confirmed, q.asked = append(q.confirmed, q.asked), nil
	}
}

func (q *reads) release(applied uint64) {
	q.confirmed = slices.DeleteFunc(q.confirmed, func(r *read) bool {
		if r.index <= applied {
			close(r.done)
		}
		return r.index <= applied
	})
}
