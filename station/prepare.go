package station

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/oip"
)

// errAbsent marks an address at which no node of the line answers.
var errAbsent = errors.New("no node of the line answers")

// Prepare announces a changeover to the client's model, while the line may still be judging another. It returns nil once
// every node that answers has the model loaded, and at least one has. The nodes keep it for ten minutes without a part.
func (l *Line) Prepare(ctx context.Context) error {
	// A load can take minutes, and must not hold a connection that parts need.
	transport := &http.Transport{DialContext: l.options.Dial}
	defer transport.CloseIdleConnections()
	failures, absences := make([]error, len(l.all)), make([]error, len(l.all))
	var ready atomic.Bool
	var calls sync.WaitGroup
	for i, n := range l.all {
		calls.Go(func() {
			switch err := l.prepareNode(ctx, transport, n.url); {
			case err == nil:
				ready.Store(true)
			case errors.Is(err, errAbsent) && ctx.Err() == nil:
				absences[i] = fmt.Errorf("%s: %w", n.url, err)
			default:
				failures[i] = fmt.Errorf("%s: %w", n.url, err)
			}
		})
	}
	calls.Wait()
	if !ready.Load() {
		failures = append(failures, absences...)
	}
	return errors.Join(failures...)
}

// prepareNode waits for one node's load for as long as the node shows that it is alive.
func (l *Line) prepareNode(ctx context.Context, transport http.RoundTripper, url string) error {
	if err := l.present(ctx, transport, url); err != nil {
		return err
	}
	var call sync.WaitGroup
	defer call.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	loaded := make(chan error, 1)
	call.Go(func() { loaded <- oip.Load(ctx, transport, url, l.options.Model) })
	for {
		select {
		case err := <-loaded:
			if err != nil {
				err = errors.Join(err, l.present(ctx, transport, url))
			}
			return err
		case <-time.After(probeEvery):
			if err := l.present(ctx, transport, url); err != nil {
				return err
			}
		}
	}
}

func (l *Line) present(ctx context.Context, transport http.RoundTripper, url string) error {
	ctx, cancel := context.WithTimeout(ctx, l.options.Timeout)
	defer cancel()
	theirs, err := oip.AskLine(ctx, transport, url)
	switch {
	case err != nil:
		return fmt.Errorf("%w: %w", errAbsent, err)
	case theirs != "" && !oip.SameLine(theirs, l.options.Line):
		return fmt.Errorf("%w: this one is of line %s", errAbsent, theirs)
	}
	return nil
}
