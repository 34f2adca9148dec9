package modelstore

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// outcome is what came of one request across a link.
type outcome struct {
	sample
	bytes int
	err   error
}

// On a link with a round trip above longRoundTrip, earlyConnections are opened beside the manifest's. Their handshakes
// have fewer bytes than the first window.
const (
	longRoundTrip    = 500 * time.Millisecond
	earlyConnections = 15
)

// connectAhead opens the connections of the first rounds, each of which would otherwise bring nothing for three round trips.
// finish gives them one more round trip at most.
func (d *download) connectAhead(ctx context.Context, c *call) (finish func()) {
	if !c.Far || c.RoundTrip <= longRoundTrip {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var connecting sync.WaitGroup
	for range min(earlyConnections, d.model.Size/minRequest) {
		connecting.Go(func() {
			req, err := http.NewRequestWithContext(ctx, http.MethodHead, "https://"+c.Addr+PathPrefix, nil)
			if err != nil {
				return
			}
			if resp, err := c.Client.Do(req); err == nil { // any answer leaves the connection open
				resp.Body.Close()
			}
		})
	}
	return func() {
		defer cancel()
		defer time.AfterFunc(c.RoundTrip, cancel).Stop()
		connecting.Wait()
	}
}

// pullFromFar gets all that is wanted in many small requests, each on a connection that carries nothing else meanwhile.
// A lost packet then slows only one of many connections, and the call's window keeps them from filling the link's queue.
func (d *download) pullFromFar(ctx context.Context, c *call) error {
	outcomes := make(chan outcome)
	var running, asked int
	var failure error
	// After a connection has failed, no more are used than still work: a proxy may allow only so many.
	allowed := rpc.MaxConnections
	for {
		var due <-chan time.Time
		if failure == nil && !c.leaving.Load() && running < allowed && c.window.admits(asked) && !d.wants.empty() {
			due = time.After(c.window.pause(clock.Now()))
		} else if running == 0 {
			break
		}
		var o outcome
		select {
		case o = <-outcomes:
		case <-due:
			spans, bytes := d.wants.take(c.window.request())
			c.window.sending(clock.Now())
			running, asked = running+1, asked+bytes
			c.bbr.Store(c.window.lossy())
			request := outcome{sample: sample{window: c.window.bytes()}, bytes: bytes}
			go func() {
				request.err = d.timedPull(ctx, c, spans, &request.sample)
				outcomes <- request
			}()
			continue
		}
		running, asked = running-1, asked-o.bytes
		_, local := errors.AsType[localError](o.err)
		switch {
		case o.err == nil:
			if roundEnded := c.observe(o.sample); roundEnded {
				allowed = min(allowed+1, rpc.MaxConnections)
			}
		case local:
			failure = o.err
		case failure != nil:
		case running == 0 || isSourceFault(o.err):
			failure = o.err
		default:
			allowed = min(allowed, running)
		}
	}
	if failure == nil && !d.wants.empty() {
		return errDisplaced
	}
	return failure
}

// observe gives the window a sample. While that is still opening, it holds the source back, whose rate then says nothing.
func (c *call) observe(s sample) (roundEnded bool) {
	before := c.window.bytes()
	roundEnded = c.window.observe(s)
	if c.window.bytes() > scaled(before, gentleStep) {
		c.waits.Add(1)
	}
	return roundEnded
}

// isSourceFault reports whether the error would recur on another connection.
func isSourceFault(err error) bool {
	return errors.Is(err, errWrongBytes) || errors.Is(err, errNotComing) || rpc.StatusOf(err) != 0
}

// timedPull makes one request, and measures the round trip that it met.
func (d *download) timedPull(ctx context.Context, c *call, spans []span, s *sample) error {
	var sent, answered atomic.Int64
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn:              func(httptrace.GotConnInfo) { sent.Store(int64(clock.Now())) },
		GotFirstResponseByte: func() { answered.Store(int64(clock.Now())) },
	})
	err := d.pullSpans(traced, c, spans)
	s.sent, s.answered, s.ended = time.Duration(sent.Load()), time.Duration(answered.Load()), clock.Now()
	return err
}
