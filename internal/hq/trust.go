package hq

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"

	"kestrel/internal/pki"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// refuseEnded makes the replica's port refuse the machines that have been revoked. It waits for no disk.
func (s *server) refuseEnded() {
	e := s.endings
	e.mu.Lock()
	defer e.mu.Unlock()
	e.add(s.machine.current.Load())
	if !e.enforced {
		s.identity.Bar(e.known.Barred)
		s.identity.Revoke(slices.Collect(maps.Keys(e.known.Machines))...)
		e.enforced = true
	}
}

// keepTrust enforces the endings as they become known, and has another goroutine save them.
func (s *server) keepTrust(ctx context.Context) error {
	due := make(chan struct{}, 1)
	var saver sync.WaitGroup
	defer saver.Wait()
	defer close(due)
	saver.Go(func() {
		for range due {
			s.saveTrust()
		}
	})
	note := func() {
		s.refuseEnded()
		nudge(due)
	}
	defer note()
	var learner sync.WaitGroup
	defer learner.Wait()
	learner.Go(func() { s.learnEndings(ctx, note) })
	for ctx.Err() == nil {
		now := s.machine.current.Load()
		note()
		select {
		case <-now.replaced:
		case <-ctx.Done():
		}
	}
	return nil
}

// learnEndings asks the other replicas for theirs, for as long as no leader's log brings them.
func (s *server) learnEndings(ctx context.Context, learnt func()) {
	for ctx.Err() == nil {
		if !s.hasWholeLog() || s.ended().Partial {
			s.askForEndings(ctx, len(s.replicas))
			learnt()
		}
		clock.Sleep(ctx, revokedPatience)
	}
}

// askForEndings waits for as many answers as are wanted, its own among them.
func (s *server) askForEndings(ctx context.Context, wanted int) {
	ctx, cancel := context.WithTimeout(ctx, revokedPatience)
	defer cancel()
	enough := func(answers []peerAnswer[ended]) bool {
		sound := slices.DeleteFunc(slices.Clone(answers), func(a peerAnswer[ended]) bool { return a.err != nil })
		return len(sound) >= wanted
	}
	for _, a := range askAll(ctx, s, pathEndings, s.serveEndings, struct{}{}, enough) {
		if a.err == nil {
			s.endings.learn(a.value)
		}
	}
}

// askingPeers has a replica whose disk fails ask the others before it serves an agent, since they go on revoking without it.
func (s *server) askingPeers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if pki.Peer(r.TLS).Role == pki.Site && s.log.Status().DiskFails {
			s.askForEndings(r.Context(), len(s.replicas)/2+1) // any majority has one that saved it
			s.refuseEnded()
		}
		if cause := context.Cause(r.Context()); errors.Is(cause, pki.ErrRevoked) {
			rpc.WriteError(w, rpc.Errorf(http.StatusForbidden, "%v", cause))
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (s *server) serveEndings(context.Context, pki.Name, struct{}) (ended, error) {
	return s.ended(), nil
}

func (s *server) saveTrust() {
	whole := s.hasWholeLog() // read before the state, which a boot replaces
	now := s.machine.current.Load()
	open := !s.closed(now) && !now.Drill() && (whole || !s.ended().Partial)
	if err := errors.Join(s.endings.save(now, open), s.identity.SaveTrust(), s.noteSize(open)); err != nil {
		slog.Error("cannot save the revocations in the identity folder", "error", err)
	}
}
