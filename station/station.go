// Package station is the client for camera stations. It spreads parts over the nodes of one line, and gets each part its
// verdict in time although some of those nodes are swapping models, dead or frozen.
package station

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"strings"
	"sync"
	"time"

	"kestrel/oip"
)

// ErrNoVerdict means that no node of the line judged the part. The station must not let it pass.
var ErrNoVerdict = errors.New("no verdict")

// lineConnections bounds the parts that a line's nodes are given at once. Any more wait their turn.
const lineConnections = 16

// Options are a line's settings. The zero value suits a fleet with the default verdict_deadline.
type Options struct {
	// Deadline is the time within which a verdict is wanted; 80 ms by default. Hedges and retries are paced to fit it.
	Deadline time.Duration
	// Timeout is how long one node is waited for, since a late verdict beats none; 2 s by default.
	Timeout time.Duration
	// Trace, if set, is called just before a part is sent to a node, and what it returns is called with the answer,
	// which may come after a line mate's has been used.
	Trace func(part, node string) (done func(oip.Verdict, error))
}

// Line sends parts to the nodes of one line. It is safe for concurrent use.
type Line struct {
	options  Options
	roster   *roster
	attempts sync.WaitGroup
}

// New returns a client for the nodes at URLs such as "http://10.1.2.3:8000".
func New(nodes []string, options Options) (*Line, error) {
	if len(nodes) == 0 {
		return nil, errors.New("a line needs at least one node")
	}
	if options.Deadline < 0 || options.Timeout < 0 {
		return nil, errors.New("the deadline and the timeout cannot be negative")
	}
	options.Deadline = cmp.Or(options.Deadline, 80*time.Millisecond)
	options.Timeout = cmp.Or(options.Timeout, max(2*time.Second, options.Deadline))
	line := &Line{options: options, roster: &roster{deadline: options.Deadline}}
	for _, address := range nodes {
		u, err := url.Parse(address)
		if err != nil || u.Scheme != "http" || u.Host == "" {
			return nil, fmt.Errorf("node %q: want a URL such as http://10.1.2.3:8000", address)
		}
		line.roster.nodes = append(line.roster.nodes, &node{url: strings.TrimSuffix(address, "/"), pool: &pool{
			addr: net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "80")),
			busy: make(chan struct{}, max(2, lineConnections/len(nodes))),
		}})
	}
	return line, nil
}

// Close waits for the answers that are still out, at most Options.Timeout, and frees the connections.
// Call it after the last Judge has returned.
func (l *Line) Close() {
	l.attempts.Wait()
	for _, n := range l.roster.nodes {
		n.pool.close()
	}
}

type answer struct {
	node    *node
	took    time.Duration
	verdict oip.Verdict
	err     error
}

// Judge returns the first verdict that any node gives on the part. It moves to a line mate at once when a node refuses,
// and asks one as well when a node is silent. The error wraps oip.ErrBadInput or ErrNoVerdict.
// The image may be reused once Judge returns.
func (l *Line) Judge(ctx context.Context, part string, image oip.Tensor) (oip.Verdict, error) {
	req, err := oip.NewRequest(part, image)
	if err != nil {
		return oip.Verdict{}, err
	}
	s := search{Line: l, start: time.Now()}
	s.queue, s.patience = l.roster.order(s.start)
	answers := make(chan answer, len(s.queue)) // a node is never asked twice at once, so no send blocks
	timer := time.NewTimer(s.patience)
	defer timer.Stop()
	for !s.hopeless() {
		if s.awaited == nil && len(s.queue) > 0 {
			s.awaited, s.queue = s.queue[0], s.queue[1:]
			l.ask(ctx, part, req, s.awaited, answers)
			s.out++
			timer.Reset(s.patience)
		}
		select {
		case got := <-answers:
			if got.err == nil {
				l.roster.timed(got.took)
				return got.verdict, nil
			}
			if errors.Is(got.err, oip.ErrBadInput) {
				return oip.Verdict{}, got.err
			}
			s.failed(got)
		case now := <-timer.C:
			if again := s.losePatience(now); again > 0 {
				timer.Reset(again)
			}
		case <-ctx.Done():
			return oip.Verdict{}, fmt.Errorf("%w: %w", ErrNoVerdict, ctx.Err())
		}
	}
	return oip.Verdict{}, fmt.Errorf("%w: %w", ErrNoVerdict, s.lastErr)
}

// search is one part's way through the line's nodes.
type search struct {
	*Line
	start    time.Time
	patience time.Duration
	// queue holds the nodes yet to be asked, and refused those that may be asked again.
	queue, refused []*node
	// awaited is the node asked last, until it answers or is given up on.
	awaited   *node
	out       int
	lastErr   error
	lastRound bool
}

func (s *search) failed(got answer) {
	s.out--
	s.lastErr = fmt.Errorf("%s: %w", got.node.url, got.err)
	// A frozen node is not waited for again once the part is overdue.
	silent := errors.Is(got.err, context.DeadlineExceeded) || errors.Is(got.err, os.ErrDeadlineExceeded)
	if !silent || time.Since(s.start) < s.options.Deadline {
		s.refused = append(s.refused, got.node)
	}
	if got.node == s.awaited {
		s.awaited = nil
	}
}

// losePatience lets the next node be asked. It returns when to look again, or zero if only an answer can change anything.
func (s *search) losePatience(now time.Time) (again time.Duration) {
	overdue := now.Sub(s.start) - s.options.Deadline
	if s.awaited != nil {
		s.roster.avoid(s.awaited, now.Add(avoidSilent))
		if len(s.queue) > 0 && !s.roster.mayHedge() {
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

// hopeless reports whether to give up. The first time that nobody is left to ask in time, it queues those who refused
// instead: they did so at different moments, so only one more round shows that no node is in service.
func (s *search) hopeless() bool {
	if s.out > 0 || len(s.queue) > 0 || time.Since(s.start)+s.patience < s.options.Deadline {
		return false
	}
	if !s.lastRound {
		s.queue, s.refused, s.lastRound = s.refused, nil, true
	}
	return len(s.queue) == 0
}

// ask sends the part to one node. The attempt outlives a lost race: cancelling it would close its connection, and a
// line that is slow from load would then pay for a new one with each part.
func (l *Line) ask(ctx context.Context, part string, req *oip.Request, n *node, answers chan<- answer) {
	l.attempts.Go(func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), l.options.Timeout)
		defer cancel()
		done := func(oip.Verdict, error) {}
		if l.options.Trace != nil {
			done = l.options.Trace(part, n.url)
		}
		sent := time.Now()
		verdict, err := req.Send(ctx, n.pool, n.url)
		now := time.Now()
		done(verdict, err)
		if err == nil || errors.Is(err, oip.ErrBadInput) {
			l.roster.trust(n)
		} else {
			l.roster.avoid(n, now.Add(avoidRefusing))
		}
		answers <- answer{n, now.Sub(sent), verdict, err}
	})
}
