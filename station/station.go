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
	start := time.Now()
	queue, patience := l.roster.order(start)
	answers := make(chan answer, len(queue)) // a node is never asked twice at once, so no send blocks
	timer := time.NewTimer(patience)
	defer timer.Stop()
	var (
		awaited *node // the node asked last, until it answers or is given up on
		out     int
		refused []*node
		lastErr error
		overdue bool
	)
	for {
		if awaited == nil && len(queue) > 0 {
			awaited, queue = queue[0], queue[1:]
			l.ask(ctx, part, req, awaited, answers)
			out++
			timer.Reset(patience)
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
			out--
			lastErr = fmt.Errorf("%s: %w", got.node.url, got.err)
			if got.took < max(l.options.Timeout, l.options.Deadline) { // a frozen node is not waited for twice
				refused = append(refused, got.node)
			}
			if got.node == awaited {
				awaited = nil
			}
		case now := <-timer.C:
			if awaited != nil {
				l.roster.avoid(awaited, now.Add(avoidSilent))
				if len(queue) > 0 && !l.roster.mayHedge() {
					// Parts that are overdue look ever less often, or a backlog would spend the CPU that could clear it.
					timer.Reset(max(patience, 2*(now.Sub(start)-l.options.Deadline)))
					continue
				}
				awaited = nil
			}
			// A node that refused may be back: two that swap in turn can each be caught out of service.
			if now.Sub(start) < l.options.Deadline {
				queue, refused = append(queue, refused...), nil
				timer.Reset(patience)
			}
		case <-ctx.Done():
			return oip.Verdict{}, fmt.Errorf("%w: %w", ErrNoVerdict, ctx.Err())
		}
		if out == 0 && len(queue) == 0 && time.Since(start)+patience >= l.options.Deadline {
			if overdue || len(refused) == 0 {
				return oip.Verdict{}, fmt.Errorf("%w: %w", ErrNoVerdict, lastErr)
			}
			// The refusals came at different moments, so only one more round shows that the line has no node in service.
			queue, refused, overdue = refused, nil, true
		}
	}
}

// ask sends the part to one node. The attempt outlives a lost race: cancelling it would close its connection, and a
// line that is slow from load would then pay for a new one with each part.
func (l *Line) ask(ctx context.Context, part string, req *oip.Request, n *node, answers chan<- answer) {
	l.attempts.Go(func() {
		sent := time.Now()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), l.options.Timeout)
		defer cancel()
		done := func(oip.Verdict, error) {}
		if l.options.Trace != nil {
			done = l.options.Trace(part, n.url)
		}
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
