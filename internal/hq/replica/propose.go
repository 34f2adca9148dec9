package replica

import (
	"cmp"
	"context"
	"fmt"
	"time"
)

// resendAfter is how long a follower first waits for an entry that it has forwarded. The wait then doubles.
const resendAfter = 250 * time.Millisecond

// Propose commits the entry from any replica, and returns the result of applying it here. It sends the entry again
// whenever the leader changes, until ctx ends; its error is then ErrNotApplied or ErrUnknown.
func (r *Replica) Propose(ctx context.Context, entry []byte) (any, error) {
	if len(entry) > MaxEntry {
		return nil, fmt.Errorf("%w: the change takes %d bytes, and the limit is %d", ErrNotApplied, len(entry), MaxEntry)
	}
	_, result, err := r.commit(ctx, kindEntry, entry)
	return result, err
}

// SaveCommit returns once a majority's disks know that all which the machine holds is committed. A disk learns that only
// with a later entry, and a replica that restarts without a majority applies no further. The error is ErrUnknown.
func (r *Replica) SaveCommit(ctx context.Context) error {
	s := r.awaitLeader(ctx)
	if s == nil {
		return r.failure(ctx, ErrUnknown)
	}
	r.mu.Lock()
	wanted, saved := s.changedAt, s.commitSaved
	r.mu.Unlock()
	if saved >= wanted {
		return nil
	}
	select {
	case s.savingCommit <- struct{}{}:
		defer func() { <-s.savingCommit }()
	case <-ctx.Done():
		return r.failure(ctx, ErrUnknown)
	}
	r.mu.Lock()
	covered, saved := s.changedAt, s.commitSaved
	r.mu.Unlock()
	if saved >= wanted {
		return nil
	}
	if _, _, err := r.commit(ctx, kindMark, nil); err != nil {
		return r.failure(ctx, ErrUnknown)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	s.commitSaved = covered
	return nil
}

// commit also returns the session in which the entry was applied.
func (r *Replica) commit(ctx context.Context, kind byte, body []byte) (*session, any, error) {
	s := r.awaitLeader(ctx)
	if s == nil {
		return nil, nil, r.failure(ctx, ErrNotApplied)
	}
	applied := make(chan any, 1)
	r.mu.Lock()
	t := s.newTicket()
	s.proposals[t] = applied
	r.mu.Unlock()
	defer func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(s.proposals, t)
	}()

	data, outcome := envelop(kind, t, body), ErrNotApplied
	for patience := resendAfter; ; {
		var changed <-chan struct{}
		var resend <-chan time.Time
		s.locked(func() {
			if changed = r.changed; r.leadership.Leader == 0 {
				return
			}
			taken := !r.paused() && s.node.Propose(data) == nil
			if taken {
				outcome = ErrUnknown
			}
			if !taken || !r.leadership.Self { // an entry in the leader's own log is lost only with its leadership
				resend = time.After(patience)
			}
		})
		select {
		case result := <-applied:
			return s, result, nil
		case <-changed:
		case <-resend:
			patience *= 2
		case <-s.ended:
			return nil, nil, fmt.Errorf("%w: %s stopped, or HQ was restored", outcome, names(r.self))
		case <-ctx.Done():
			return nil, nil, r.failure(ctx, outcome)
		}
	}
}

// awaitLeader returns the session once it has a leader, or nil if ctx ends first.
func (r *Replica) awaitLeader(ctx context.Context) *session {
	for ctx.Err() == nil {
		r.mu.Lock()
		s, leader, changed := r.session, r.leadership.Leader, r.changed
		r.mu.Unlock()
		if leader != 0 {
			return s
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil
}

// failure adds to an outcome the reason why ctx ended first.
func (r *Replica) failure(ctx context.Context, outcome error) error {
	if trouble := r.Status().Trouble; trouble != "" {
		return fmt.Errorf("%w: %s", outcome, trouble)
	}
	return fmt.Errorf("%w: %w", outcome, cmp.Or(ctx.Err(), errNewHistory))
}
