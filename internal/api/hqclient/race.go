package hqclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/pki"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

const (
	// answerPatience outlasts a replica's own Patience, so that the replica's explanation arrives first.
	answerPatience = api.Patience + api.MaxWatch
	// staleGrace is how long a stale answer waits to be bettered by a replica that has a majority.
	staleGrace = time.Second
	// resendGap is the pause before a request whose connection was lost is sent again.
	resendGap = 200 * time.Millisecond
	// maxAnswer is several times the status of 30,000 nodes.
	maxAnswer = 256 << 20
)

// A call fails with a *rpc.Error if HQ refused it, and otherwise with one of these.
var (
	// ErrOutcomeUnknown marks a change that HQ may or may not have made. Any other error means that it was not made.
	ErrOutcomeUnknown = errors.New("the outcome is unknown")
	// ErrUnavailable marks a call that no replica could serve: none answered, or those that did have no majority.
	ErrUnavailable = errors.New("HQ is unavailable")
)

// request is one call, as it is sent to every replica.
type request struct {
	method, path string
	body         []byte
	// changes says that the call is no mere read.
	changes bool
	// headStart is how long the replica that answered last has the call to itself.
	headStart time.Duration
}

// attempt is what came of sending a request to one replica.
type attempt struct {
	replica int
	sender  pki.Name
	header  http.Header
	body    []byte
	err     error
	// sent says that the replica may have received the request.
	sent bool
}

// answered reports whether the replica gave a result or a refusal, rather than an excuse.
func (a attempt) answered() bool {
	return !a.lost() && !a.lacksCall() && rpc.StatusOf(a.err) != http.StatusServiceUnavailable
}

// lacksCall reports whether the replica does not know the call. During an upgrade, another one may still act on it.
func (a attempt) lacksCall() bool {
	return rpc.StatusOf(a.err) == http.StatusNotFound && strings.HasPrefix(a.err.Error(), "HQ has no call ")
}

// lost reports whether the request may have done anything, for all that the client knows.
func (a attempt) lost() bool {
	return a.err != nil && rpc.StatusOf(a.err) == 0 || rpc.StatusOf(a.err) == http.StatusGatewayTimeout
}

// race sends the request to all replicas under one request id, and takes the first answer that has a majority behind it.
// Trying them in turn would lose a timeout to each frozen one.
func (c *Client) race(parent context.Context, req request) attempt {
	ctx, cancel := rpc.WithPatience(parent, req.headStart+answerPatience)
	var racers sync.WaitGroup
	defer racers.Wait()
	defer cancel()

	id, favourite := requestID(ctx), int(c.favourite.Load())
	attempts := make(chan attempt, len(c.replicas))
	headStart, endHeadStart := context.WithCancel(ctx)
	defer endHeadStart()
	for i := range c.replicas {
		racers.Go(func() {
			if i != favourite && req.headStart > 0 {
				clock.Sleep(headStart, req.headStart)
			}
			attempts <- c.insist(ctx, i, id, req)
		})
	}

	var failed []attempt
	var stale *attempt
	for range c.replicas {
		a := <-attempts
		endHeadStart()
		switch {
		case !a.answered():
			failed = append(failed, a)
		case a.header.Get(api.HeaderStale) == "":
			c.favourite.Store(int32(a.replica))
			return a
		case stale == nil || stale.err != nil:
			stale = &a
			// A refusal may come from an empty disk, which knows no token, so it waits for all the others.
			if a.err == nil {
				defer time.AfterFunc(staleGrace, cancel).Stop()
			}
		}
	}
	if stale != nil && (stale.err == nil || !req.changes) {
		return *stale
	}
	if stale != nil {
		failed = append(failed, *stale)
	}
	return attempt{err: c.explain(parent, req, failed)}
}

// insist sends the request again if its connection is lost, which the request id makes safe. A read gets one more try.
// A change gets them until ctx ends, because only a majority can say what became of the first.
func (c *Client) insist(ctx context.Context, replica int, id string, req request) attempt {
	first := c.send(ctx, replica, id, req)
	if !first.sent || first.err == nil || rpc.StatusOf(first.err) != 0 {
		return first
	}
	for clock.Sleep(ctx, resendGap) {
		if a := c.send(ctx, replica, id, req); !req.changes || a.answered() && a.header.Get(api.HeaderStale) == "" {
			return a
		}
	}
	return first
}

func (c *Client) send(ctx context.Context, replica int, id string, req request) attempt {
	var sent atomic.Bool
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { sent.Store(true) }})
	a := attempt{replica: replica}
	resp, err := c.do(traced, c.calls, replica, req.method, req.path, id, bytes.NewReader(req.body))
	if err == nil {
		defer resp.Body.Close()
		a.sender, a.header = rpc.Sender(resp), resp.Header
		if resp.StatusCode == http.StatusOK {
			a.body, err = io.ReadAll(io.LimitReader(resp.Body, maxAnswer))
		} else {
			err = rpc.ReadError(resp)
		}
	}
	a.err, a.sent = err, sent.Load() || resp != nil // a local client has no connection
	return a
}

func (c *Client) do(ctx context.Context, client *http.Client, replica int, method, path, id string, body io.Reader) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, "https://"+c.replicas[replica]+path, body)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", "Bearer "+c.token)
	req.Header.Set(api.HeaderRequestID, id)
	if req.URL.Path == pathBackup {
		req.Header.Set(api.HeaderConfirms, "true")
	}
	resp, err := client.Do(req)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		err = failure.Err
	}
	return resp, err
}

// explain says why no replica answered, and whether a change may have been made all the same.
func (c *Client) explain(ctx context.Context, req request, failed []attempt) error {
	kind := ErrUnavailable
	lines := make([]string, len(c.replicas))
	for _, a := range failed {
		if req.changes && a.sent && a.lost() {
			kind = ErrOutcomeUnknown
		}
		lines[a.replica] = fmt.Sprintf("\n  %s: %v", c.replicas[a.replica], a.err)
	}
	if ctx.Err() != nil {
		return fmt.Errorf("%w: %w", kind, ctx.Err())
	}
	mayKnowCall := func(a attempt) bool { return !a.lacksCall() && (rpc.StatusOf(a.err) != 0 || req.changes && a.sent) }
	if i := slices.IndexFunc(failed, attempt.lacksCall); i >= 0 && !slices.ContainsFunc(failed, mayKnowCall) {
		return fmt.Errorf("%w. HQ may run an older release than this program", failed[i].err)
	}
	return fmt.Errorf("%w:%s", kind, strings.Join(lines, ""))
}

// failure returns the attempt's error, unless that is a refusal with the given status.
func (a attempt) failure(harmless int) error {
	if rpc.StatusOf(a.err) == harmless {
		return nil
	}
	return a.err
}
