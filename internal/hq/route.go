package hq

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"kestrel/internal/api"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/signon"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

const (
	// stalePatience is how long a call that can do without a majority waits for an election, and any other for a lost replica.
	stalePatience = 2 * time.Second
	// forwardRetry is the pause before another try at a leader that has failed and has not been replaced.
	forwardRetry = 50 * time.Millisecond
)

// access says who may make a call, and where it runs.
type access struct {
	role plan.Role
	// changes marks a call whose outcome is unknown if its answer is lost.
	changes bool
	// local calls run on the replica that they reach, and all others on the leader.
	local bool
	// stale calls also run without a majority.
	stale bool
	// suspends marks the rollback, which each replica that it reaches anticipates with a stop order.
	suspends bool
}

// caller is an admitted request. Handlers find it in their context.
type caller struct {
	name, id string
	login    api.Login
	// call is the hash of who asked for what.
	call plan.Digest
	// stale says that no majority has vouched for the state.
	stale bool
	// request is what was admitted, for a long call to have its token checked again.
	request *http.Request
	// stream is the body of a local call.
	stream io.Reader
	// anticipate, if set, takes a rollback in the place of the log.
	anticipate func(rollout.Request)
	// refusal is the answer to a rollback whose session has ended here. Another replica may have taken
	// it for valid, so the refusal must be recorded.
	refusal error
}

// enter calls the handler as this caller.
func (c caller) enter(w http.ResponseWriter, r *http.Request, handler http.HandlerFunc) {
	c.id, c.request = r.Header.Get(api.HeaderRequestID), r
	// There is only one encoding, and curl names another unless it is told.
	r.Header.Set("Content-Type", "application/json")
	handler(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, c)))
}

// withBody returns a copy of a request that has been read.
func withBody(ctx context.Context, r *http.Request, body []byte) *http.Request {
	again := r.WithContext(ctx)
	again.Body = io.NopCloser(bytes.NewReader(body))
	return again
}

type callerKey struct{}

func callerOf(ctx context.Context) caller { return ctx.Value(callerKey{}).(caller) }

// route takes a request to where it can be answered, and admits it there.
func (s *server) route(w http.ResponseWriter, r *http.Request, a access, next http.HandlerFunc) {
	if r.Header.Get(api.HeaderRequestID) == "" {
		r.Header.Set(api.HeaderRequestID, rand.Text())
	}
	switch {
	case pki.BearerToken(r.Header) == "":
		rpc.WriteError(w, errBadToken())
	case len(r.Header.Get(api.HeaderRequestID)) > rollout.MaxRequestID:
		rpc.WriteError(w, rpc.Errorf(http.StatusBadRequest, "%s may have at most %d bytes", api.HeaderRequestID, rollout.MaxRequestID))
	case !utf8.ValidString(r.Header.Get(api.HeaderRequestID)):
		// The log would keep other bytes, and so never know a repeat.
		rpc.WriteError(w, rpc.Errorf(http.StatusBadRequest, "%s must be UTF-8", api.HeaderRequestID))
	case a.local:
		s.routeLocal(w, r, a, next)
	default:
		s.bodies.serve(w, r, func(body []byte) { s.routeToLeader(w, r, body, a, next) })
	}
}

func (s *server) routeLocal(w http.ResponseWriter, r *http.Request, a access, next http.HandlerFunc) {
	patience := api.Patience
	if a.stale {
		patience = stalePatience
	}
	c := caller{stale: s.barrier(r.Context(), patience) != nil, stream: rpc.Patient(w, r.Body, api.MaxStall)}
	if c.stale && !a.stale {
		rpc.WriteError(w, s.noMajority(false))
		return
	}
	s.admit(w, r, a, c, next)
}

func (s *server) routeToLeader(w http.ResponseWriter, r *http.Request, body []byte, a access, next http.HandlerFunc) {
	c := caller{call: sha256.Sum256(fmt.Appendf(nil, "%s %s %s %s", pki.BearerToken(r.Header), r.Method, r.RequestURI, body))}
	serve := func(ctx context.Context, w http.ResponseWriter) {
		s.bodies.parse(body, func() { s.admit(w, withBody(ctx, r, body), a, c, next) })
	}
	var order *plan.Order
	if a.suspends {
		order = s.anticipate(r, body, next)
	}
	answer, lost := s.findLeader(r, body, c.call.String()+r.Header.Get(api.HeaderRequestID), a, serve)
	switch {
	case answer != nil && order != nil && answer.status == http.StatusNotFound:
		rpc.WriteError(w, rpc.Errorf(http.StatusGatewayTimeout, "the rollback is not saved yet, and its versions are suspended. "+
			"HQ's leader runs release 5, and decides them one by one: 'kestrel history' shows the outcome"))
	case answer != nil:
		answer.replay(w)
	case order != nil:
		rpc.WriteError(w, s.unsaved(*order))
	case a.stale && !forwarded(r):
		c.stale = true
		serve(r.Context(), w)
	default:
		rpc.WriteError(w, s.noMajority(lost && a.changes))
	}
}

// forwarded reports whether the request comes from another replica. Such a one is never passed on.
func forwarded(r *http.Request) bool { return pki.Peer(r.TLS).Role == pki.HQ }

// findLeader tries the request on whoever leads, and starts again the moment that changes, so that a frozen leader
// holds nothing up. If it gets no answer, lost says whether a try may have had an effect.
func (s *server) findLeader(r *http.Request, body []byte, key string, a access, serve func(context.Context, http.ResponseWriter)) (_ *reply, lost bool) {
	ctx, cancel := context.WithTimeout(r.Context(), api.Patience)
	defer cancel()
	for lastHope := time.Now(); ctx.Err() == nil; {
		leadership, changed := s.log.Leader()
		try, cancel := clock.Until(ctx, changed)
		answer := &reply{header: http.Header{}, status: http.StatusServiceUnavailable}
		shut := s.shut(s.machine.current.Load())
		switch {
		case shut:
		case leadership.Self:
			// The copies of one request, which a client sends through every replica, share the work and the answer.
			shared, _, _ := s.copies.Do(key, func() (any, error) {
				if s.log.Barrier(try) == nil && !s.shut(s.machine.current.Load()) {
					serve(try, answer)
				}
				return answer, nil
			})
			answer = shared.(*reply)
		case leadership.Leader != 0 && leadership.Leader != s.number && !forwarded(r):
			s.forward(try, leadership.Leader, r, body, answer)
		}
		cancel()
		if answer.status != http.StatusServiceUnavailable && answer.status != http.StatusGatewayTimeout {
			return answer, false
		}
		lost = lost || answer.status == http.StatusGatewayTimeout
		// A change waits out a slow election, and an opening. If there can be none, its sender must hear that soon, and turn to the plants.
		if leadership.Leader != 0 && !shut || !a.stale && !s.log.Status().Stranded {
			lastHope = time.Now()
		} else if time.Since(lastHope) > stalePatience {
			break
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-time.After(forwardRetry):
		}
	}
	return nil, lost
}

// forward leaves the answer as it is if the request was not sent.
func (s *server) forward(ctx context.Context, leader int, r *http.Request, body []byte, answer *reply) {
	var sent atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { sent.Store(true) }})
	req, err := http.NewRequestWithContext(ctx, r.Method, "https://"+s.replicas[leader-1]+r.URL.RequestURI(), bytes.NewReader(body))
	if err != nil {
		return
	}
	for _, name := range []string{"Authorization", api.HeaderRequestID} {
		req.Header.Set(name, r.Header.Get(name))
	}
	resp, err := s.peers.Do(req)
	if err == nil {
		defer resp.Body.Close()
		answer.status, answer.header = resp.StatusCode, resp.Header
		_, err = answer.ReadFrom(resp.Body)
	}
	if err != nil && sent.Load() {
		answer.status = http.StatusGatewayTimeout
	}
}

// admit checks the token and calls the handler. Unless the caller is stale, the state must be current.
func (s *server) admit(w http.ResponseWriter, r *http.Request, a access, c caller, next http.HandlerFunc) {
	if c.stale {
		w.Header().Set(api.HeaderStale, "true")
	}
	var err error
	c.name, err = s.identify(r, a.role, c.stale)
	if a.suspends && errors.Is(err, signon.ErrEndedHere) {
		c.refusal, err = err, nil
	}
	if err != nil {
		rpc.WriteError(w, err)
		return
	}
	c.login = s.loginOf(pki.BearerToken(r.Header))
	c.enter(w, r, next)
}

// loginOf returns the zero Login for a token. A session that has expired since it was admitted still says what it was.
func (s *server) loginOf(bearer string) api.Login {
	person, _ := s.signOn.Open(bearer)
	return person.Login()
}

// barrier returns nil once this replica's state is current: a majority has vouched for it, and HQ is open.
func (s *server) barrier(ctx context.Context, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := s.log.Barrier(ctx); err != nil {
		return err
	}
	return s.awaitOpen(ctx)
}

func (s *server) majority(ctx context.Context, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return s.log.Barrier(ctx)
}

// trouble says why this replica can reach no majority, or why HQ is closed.
func (s *server) trouble() string {
	return cmp.Or(s.log.Status().Trouble, s.whyClosed(), "the leader did not answer in time")
}

func (s *server) noMajority(outcomeUnknown bool) error {
	if outcomeUnknown {
		return rpc.Errorf(http.StatusGatewayTimeout, "the change may have been made: %s", s.trouble())
	}
	return rpc.Errorf(http.StatusServiceUnavailable, "%s", s.trouble())
}

// reply is an answer that is kept until it is known to be final.
type reply struct {
	bytes.Buffer
	header http.Header
	status int
}

func (r *reply) Header() http.Header    { return r.header }
func (r *reply) WriteHeader(status int) { r.status = status }

func (r *reply) replay(w http.ResponseWriter) {
	maps.Copy(w.Header(), r.header)
	w.WriteHeader(r.status)
	_, _ = w.Write(r.Bytes()) // a caller that has gone away will ask again
}
