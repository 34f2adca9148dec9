package station

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel/oip"
)

// ErrNoVerdict means that no node of the line judged the part. The station must not let it pass.
var ErrNoVerdict = errors.New("no verdict")

// lineConnections bounds the parts that a line's nodes are given at once. Any more wait their turn.
const lineConnections = 16

// extraConnections is how many more a node gets while its verdicts are in time. When an overload begins, it holds the late
// parts for a second and lets later ones go first, which must therefore reach it. See journal/overload.md.
const extraConnections = 24

// Options are a line's settings. The defaults suit a fleet with the default verdict_deadline.
type Options struct {
	// Line is the line's name, such as "p01/l01", and is required. An address can pass to a node of another line, whose
	// model is for other parts, and only the station knows which line is its own.
	Line string
	// Model is one of the line's models in the fleet file; "inspect" by default. A station that judges several products
	// makes a Line for each.
	Model string
	// Deadline is the time within which a verdict is wanted; 80 ms by default. Hedges and retries are paced to fit it.
	Deadline time.Duration
	// Timeout is how long one node is waited for, since a late verdict beats none; 2 s by default.
	Timeout time.Duration
	// Dial, if set, makes the connections to the nodes, as an http.Transport's DialContext does.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Trace, if set, is called just before a part is sent to a node, and what it returns is called with the answer,
	// which may come after a line mate's has been used.
	Trace func(part, node string) (done func(oip.Verdict, error))
}

// Line sends parts to the nodes of one line. It is safe for concurrent use.
type Line struct {
	options  Options
	all      []*node
	roster   *roster
	attempts sync.WaitGroup
}

// New returns a client for the nodes at URLs such as "http://10.1.2.3:8000".
func New(nodes []string, options Options) (*Line, error) {
	if len(nodes) == 0 {
		return nil, errors.New("a line needs at least one node")
	}
	if options.Line == "" {
		return nil, errors.New(`set Options.Line to the line's name, such as "p01/l01", so that no other line's node judges its parts`)
	}
	if options.Deadline < 0 || options.Timeout < 0 {
		return nil, errors.New("the deadline and the timeout cannot be negative")
	}
	options.Deadline = cmp.Or(options.Deadline, 80*time.Millisecond)
	options.Timeout = cmp.Or(options.Timeout, max(2*time.Second, options.Deadline))
	if options.Dial == nil {
		options.Dial = new(net.Dialer).DialContext
	}
	line := &Line{options: options, roster: &roster{deadline: options.Deadline}}
	for _, address := range nodes {
		u, err := url.Parse(address)
		if err != nil || u.Scheme != "http" || u.Host == "" {
			return nil, fmt.Errorf("node %q: want a URL such as http://10.1.2.3:8000", address)
		}
		addr := net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "80"))
		line.all = append(line.all, &node{url: strings.TrimSuffix(address, "/"), pool: &pool{
			dial:     func(ctx context.Context) (net.Conn, error) { return options.Dial(ctx, "tcp", addr) },
			maxWait:  options.Timeout / 2,
			deadline: options.Deadline,
			busy:     make(chan struct{}, max(2, lineConnections/len(nodes))),
			extra:    make(chan struct{}, extraConnections),
		}})
	}
	line.roster.nodes = slices.Clone(line.all)
	return line, nil
}

// Close waits for the answers that are still out, at most Options.Timeout, and frees the connections.
// Call it after the last Judge has returned.
func (l *Line) Close() {
	l.attempts.Wait()
	for _, n := range l.all {
		n.pool.close()
	}
}

// errPassedOn has a node avoided like one that refuses, since the way through it is the longer one.
var errPassedOn = errors.New("the node has passed the part on to a line mate")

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
	return l.JudgeImages(ctx, part, image)
}

// JudgeImages is Judge for a model that takes several images of a part. Each needs the name that the model gives it.
func (l *Line) JudgeImages(ctx context.Context, part string, images ...oip.Tensor) (oip.Verdict, error) {
	start := time.Now()
	req, err := oip.NewBorrowingRequest(l.options.Line, part, images...)
	if err != nil {
		return oip.Verdict{}, err
	}
	l.probeSilent(ctx)
	s := &search{Line: l, part: part, req: req.For(l.options.Model), start: start}
	s.queue, s.patience = l.roster.order(time.Now())
	verdict, err := s.run(ctx)
	if len(s.out) > 0 {
		// A node that has not answered may still be getting the images.
		req.Detach()
	}
	return verdict, err
}

// ask sends the part to one node. The attempt outlives a lost race: cancelling it would close its connection, and a
// line that is slow from load would then pay for a new one with each part.
func (l *Line) ask(ctx context.Context, part string, req *oip.Request, n *node, answers chan<- answer) {
	l.roster.sending(n)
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
		if theirs := verdict.Line(); theirs != "" && !oip.SameLine(theirs, l.options.Line) {
			verdict, err = oip.Verdict{}, fmt.Errorf("this is node %s, which is not of line %s: check the station's addresses", verdict.Node, l.options.Line)
		}
		done(verdict, err)
		own := err
		if verdict.Via != "" {
			own = errPassedOn
		}
		l.roster.answered(n, now, now.Sub(sent), own)
		answers <- answer{n, now.Sub(sent), verdict, err}
	})
}

// probeSilent finds out whether silent nodes are back, without risking a part on them.
func (l *Line) probeSilent(ctx context.Context) { l.probe(ctx, l.roster.toProbe(time.Now())) }

// probe asks the nodes whether they are alive, which they answer at once, whatever their models are doing.
func (l *Line) probe(ctx context.Context, nodes []*node) {
	for _, n := range nodes {
		l.attempts.Go(func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), min(l.options.Timeout, probeEvery))
			defer cancel()
			_, err := oip.AskLine(ctx, n.pool, n.url)
			// A refusal is an answer too.
			_, unreached := errors.AsType[net.Error](err)
			l.roster.probed(n, time.Now(), !unreached)
		})
	}
}
