package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http/httptrace"
	"sync"
	"time"

	"kestrel/internal/platform/clock"
	"kestrel/internal/timing"
)

// lookupPatience outlasts a resolver that gives each of two silent name servers 5 s, twice.
const lookupPatience = 21 * time.Second

var (
	errNoAddress    = errors.New("no name server answers")
	errNoConnection = errors.New("no connection")
	errNoAnswer     = errors.New("no answer")
)

// WithPatience limits the requests made with the context. Each step of connecting gets a time of its own, so a slow link has
// time for all of them and a dead one costs only the first. From the first connection, a server has work, and a round trip.
func WithPatience(ctx context.Context, work time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	var mu sync.Mutex
	began, cause := time.Now(), errNoConnection
	timer := time.AfterFunc(timing.Reply, func() {
		mu.Lock()
		defer mu.Unlock()
		cancel(cause)
	})
	progressed := func(limit time.Duration, next error) {
		mu.Lock()
		defer mu.Unlock()
		if !errors.Is(cause, errNoAnswer) && ctx.Err() == nil {
			timer.Reset(limit)
			cause = next
		}
	}
	stepEnded := func(err error) {
		if err == nil {
			// The steps so far show a slow link, on which the next may take several round trips.
			progressed(min(timing.Reply+2*time.Since(began), timing.Exchange), errNoConnection)
		}
	}
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		DNSStart:          func(httptrace.DNSStartInfo) { progressed(lookupPatience, errNoAddress) },
		DNSDone:           func(info httptrace.DNSDoneInfo) { stepEnded(info.Err) },
		ConnectDone:       func(_, _ string, err error) { stepEnded(err) },
		TLSHandshakeStart: func() { stepEnded(nil) }, // a proxy has opened its tunnel
		TLSHandshakeDone:  func(_ tls.ConnectionState, err error) { stepEnded(err) },
		GotConn:           func(httptrace.GotConnInfo) { progressed(work+timing.MaxRoundTrip, errNoAnswer) },
	})
	return traced, func() {
		timer.Stop()
		cancel(nil)
	}
}

// AskInTurn calls each address in turn until one gives an answer, or an error that is final. It asks the next as soon as
// one fails, or has been silent for headStart. The silent one may still answer, since it may only be far away.
func AskInTurn[Out any](
	ctx context.Context, addrs []string, headStart time.Duration, final func(error) bool, ask func(ctx context.Context, addr string) (Out, error),
) (out Out, err error) {
	ctx, finish := context.WithCancel(ctx)
	defer finish()
	var calls sync.WaitGroup
	var decide sync.Once
	decided, failures := false, make([]error, len(addrs))
	for i, addr := range addrs {
		turn, endTurn := context.WithCancel(ctx)
		calls.Go(func() {
			defer endTurn()
			answer, failure := ask(ctx, addr)
			if failure != nil && !final(failure) {
				failures[i] = fmt.Errorf("%s: %w", addr, failure)
				return
			}
			decide.Do(func() { out, err, decided = answer, failure, true })
			finish()
		})
		clock.Sleep(turn, headStart)
		if ctx.Err() != nil {
			break
		}
	}
	calls.Wait()
	if !decided {
		return out, errors.Join(failures...)
	}
	return out, err
}
