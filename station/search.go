package station

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"kestrel/oip"
)

// search is one part's way through the line's nodes.
type search struct {
	*Line
	part     string
	req      *oip.Request
	start    time.Time
	patience time.Duration
	// queue holds the nodes yet to be asked, refused those that may be asked again, and out those that have the part.
	queue, refused, out []*node
	// awaited is the node asked last, until it answers or is given up on.
	awaited *node
	// asked is when that was.
	asked time.Time
	// probeDue says that the nodes which have the part are to be probed before another gets it, and probed that they have been.
	probeDue, probed bool
	lastRound        bool
	// failures has each node's latest.
	failures []answer
	// stalled says that the part has once found every line mate silent too.
	stalled bool
}

func (s *search) run(ctx context.Context) (oip.Verdict, error) {
	answers := make(chan answer, len(s.queue)) // a node is never asked twice at once, so no send blocks
	timer := time.NewTimer(s.patience)
	defer timer.Stop()
	for !s.hopeless() {
		if s.awaited == nil && len(s.queue) > 0 {
			timer.Reset(s.askNext(ctx, answers))
		}
		select {
		case got := <-answers:
			s.out = slices.DeleteFunc(s.out, func(n *node) bool { return n == got.node })
			if got.err == nil {
				s.roster.timed(got.took)
				return got.verdict, nil
			}
			if errors.Is(got.err, oip.ErrBadInput) {
				return oip.Verdict{}, got.err
			}
			s.failed(got)
		case now := <-timer.C:
			if s.probeDue {
				s.probeDue, s.probed = false, true
				s.probe(ctx, s.roster.toCheck(s.out, s.lately()))
				timer.Reset(s.patience / 4)
			} else if again := s.losePatience(ctx, now); again > 0 {
				timer.Reset(again)
			}
		case <-ctx.Done():
			return oip.Verdict{}, fmt.Errorf("%w: %w", ErrNoVerdict, ctx.Err())
		}
	}
	err, joint := ErrNoVerdict, ":"
	for _, got := range s.failures {
		err, joint = fmt.Errorf("%w%s %s: %w", err, joint, got.node.url, got.err), ";"
	}
	return oip.Verdict{}, err
}

// askNext gives the part to the next node, and returns when to look again.
func (s *search) askNext(ctx context.Context, answers chan<- answer) time.Duration {
	s.awaited, s.queue, s.asked = s.queue[0], s.queue[1:], time.Now()
	s.out = append(s.out, s.awaited)
	s.ask(ctx, s.part, s.req, s.awaited, answers)
	s.probed, s.probeDue = false, len(s.queue) > 0 && s.holdBack(len(s.out), time.Now())
	if s.probeDue {
		return s.patience * 3 / 4
	}
	return s.patience
}

// holdBack reports whether to leave the part with so many nodes that are working on it. It is if a slow frame could stop
// the line by reaching one more, or if another's verdict would be late too, and so only add to the line's load.
func (s *search) holdBack(working int, now time.Time) bool {
	mateTakes := s.patience * 2 / 3 // patience is half as much again as the line's usual time
	return working >= 2 || working == 1 && (s.patience+mateTakes > s.options.Deadline || s.roster.usable(s.queue, now) <= 1)
}

// lately returns the time since which an answer shows that a node with the part is working on it, and is not frozen.
func (s *search) lately() time.Time { return s.asked.Add(s.patience / 2) }

func (s *search) failed(got answer) {
	s.failures = append(slices.DeleteFunc(s.failures, func(a answer) bool { return a.node == got.node }), got)
	// A frozen node is not waited for again once the part is overdue.
	silent := errors.Is(got.err, context.DeadlineExceeded) || errors.Is(got.err, os.ErrDeadlineExceeded)
	switch works, late := s.roster.judgedSince(got.node, s.start); {
	case errors.Is(got.err, oip.ErrBusy):
		// By the time that it has room, the part would be late and take the place of one that is not.
	case silent && works && late:
		// The node is overloaded, and its line mates get more than enough without the parts that it has left over.
		if len(s.queue) > 0 && !s.roster.mayHedge() {
			s.queue = nil
		}
	case !silent || errors.Is(got.err, errOldConnection) || time.Since(s.start) < s.options.Deadline:
		s.refused = append(s.refused, got.node)
	}
	if got.node == s.awaited {
		s.awaited = nil
	}
}

// losePatience lets the next node be asked. It returns when to look again, or zero if only an answer can change anything.
func (s *search) losePatience(ctx context.Context, now time.Time) (again time.Duration) {
	overdue := now.Sub(s.start) - s.options.Deadline
	if s.awaited != nil {
		s.roster.avoid(s.awaited, now, s.patience)
		s.probeSilent(ctx)
		// The frame itself may be slow. If so, the nodes that have it will have warned their line mates by this time.
		warned := s.start.Add(max(2*s.options.Deadline, 3*s.patience))
		if s.probed && now.Before(warned) && s.holdBack(s.roster.heardSince(s.out, s.lately()), now) {
			return warned.Sub(now)
		}
		// The part is late already, and only waits its turn. A second copy would take another part's.
		// If the others are in time, its connection may be lost instead.
		works, late := s.roster.judgedSince(s.awaited, now.Add(-2*s.patience))
		if works && overdue > 0 && (late || now.Sub(s.asked) < s.options.Timeout/2) {
			return max(s.patience, overdue)
		}
		if len(s.queue) > 0 && !s.stranded(now) && !s.roster.mayHedge() {
			// Parts that are overdue look ever less often, or a backlog would spend the CPU that could clear it.
			return max(s.patience, 2*overdue)
		}
		s.awaited = nil
	}
	if overdue >= 0 {
		return 0
	}
	// A node that refused may be back: two that swap in turn can each be caught out of service.
	s.queue, s.refused = append(s.queue, s.refused...), nil
	return s.patience
}

// stranded reports whether the awaited node answers not even a probe, while a line mate answers. Leaving it then moves load
// and adds none, so it needs no budget. After a stall of the whole line it does, or the first node back would get
// the backlog.
func (s *search) stranded(now time.Time) bool {
	s.stalled = s.stalled || !s.roster.anyAnswers(s.queue, now, s.patience)
	return !s.stalled && s.roster.silentFor(s.awaited, now) >= 2*s.patience
}

// hopeless reports whether to give up. The first time that nobody is left to ask in time, it queues those who refused
// instead: they did so at different moments, so only one more round shows that no node is in service.
func (s *search) hopeless() bool {
	if len(s.out) > 0 || len(s.queue) > 0 || len(s.refused) > 0 && time.Since(s.start)+s.patience < s.options.Deadline {
		return false
	}
	if !s.lastRound {
		s.queue, s.refused, s.lastRound = s.refused, nil, true
	}
	return len(s.queue) == 0
}
