package rpc

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/internal/timing"
)

// To drop a call closes its connection, and the next call makes a handshake. A machine that is slow from load would so get
// more load, until it does nothing else. See journal/slowness-makes-no-work.md.

const (
	// directLinger is how long a machine of the plant may be overdue before its connection is dropped. That can be long,
	// because the kernel ends a connection within seconds once the other machine is gone.
	directLinger = 30 * time.Second
	// maxOverdue is how many calls of one kind a machine may owe an answer before further ones wait.
	maxOverdue = 2
)

// Linger returns how long to keep a connection within the plant whose answer is overdue. Through a proxy it is zero,
// since the kernel then vouches only for the proxy.
func Linger(proxy *url.URL) time.Duration {
	if proxy != nil {
		return 0
	}
	return directLinger
}

// lingering lets a Call that its caller has given up run on, so that its connection is kept.
type lingering struct {
	*http.Transport
	linger time.Duration

	mu      sync.Mutex
	overdue map[callKind]*debt
}

type callKind struct{ addr, path string }

// debt counts a machine's overdue calls of one kind. lessened is closed when one of them ends.
type debt struct {
	calls    int
	lessened chan struct{}
}

type outcome struct {
	resp *http.Response
	err  error
}

func (t *lingering) RoundTrip(req *http.Request) (*http.Response, error) {
	if !isCall(req) {
		return t.Transport.RoundTrip(req)
	}
	caller, kind := req.Context(), callKind{req.URL.Host, req.URL.Path}
	if err := t.awaitRoom(caller, kind); err != nil {
		return nil, errors.Join(err, req.Body.Close())
	}
	var sent, shaking atomic.Bool
	shaken := make(chan struct{}, 1)
	call, drop := context.WithCancel(context.WithoutCancel(caller))
	call = httptrace.WithClientTrace(call, &httptrace.ClientTrace{
		GotConn:           func(httptrace.GotConnInfo) { sent.Store(true) },
		TLSHandshakeStart: func() { shaking.Store(true) },
		TLSHandshakeDone: func(tls.ConnectionState, error) {
			select {
			case shaken <- struct{}{}:
			default:
			}
		},
	})
	done := make(chan outcome, 1)
	go func() {
		defer drop()
		resp, err := t.readWhole(req.WithContext(call)) //nolint:bodyclose // its body is in memory
		done <- outcome{resp, err}
	}()
	select {
	case o := <-done:
		return o.resp, o.err
	case <-caller.Done():
	}
	// A caller that has merely lost interest, as in a long poll, has learned nothing about the other machine.
	late := errors.Is(caller.Err(), context.DeadlineExceeded)
	switch {
	case sent.Load() && late:
		t.owe(kind, max(t.linger, timing.LANWindow), call.Done(), drop)
	case sent.Load():
		time.AfterFunc(timing.LANWindow, drop)
	default:
		// The request must not leave after its time, since ages in it would be wrong. net/http finishes the handshake, and keeps the connection.
		if drop(); shaking.Load() && late {
			t.owe(kind, t.TLSHandshakeTimeout, shaken, drop)
		}
	}
	return nil, context.Cause(caller)
}

func (t *lingering) readWhole(req *http.Request) (*http.Response, error) {
	resp, err := t.Transport.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, maxMessage))
	if err != nil {
		return nil, err
	}
	whole := *resp
	whole.Body = io.NopCloser(bytes.NewReader(body))
	return &whole, nil
}

// owe counts a call as overdue until it has ended, and drops it after the limit.
func (t *lingering) owe(kind callKind, limit time.Duration, ended <-chan struct{}, drop func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.overdue[kind] == nil {
		t.overdue[kind] = &debt{lessened: make(chan struct{})}
	}
	d := t.overdue[kind]
	d.calls++
	go func() {
		select {
		case <-ended:
		case <-time.After(limit):
			drop()
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		close(d.lessened)
		d.lessened = make(chan struct{})
		if d.calls--; d.calls == 0 {
			delete(t.overdue, kind)
		}
	}()
}

func (t *lingering) awaitRoom(ctx context.Context, kind callKind) error {
	for ctx.Err() == nil {
		t.mu.Lock()
		d := t.overdue[kind]
		if d == nil || d.calls < maxOverdue {
			t.mu.Unlock()
			return nil
		}
		lessened := d.lessened
		t.mu.Unlock()
		select {
		case <-lessened:
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}
