package hq

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"kestrel/internal/hq/rollout"
	"kestrel/internal/platform/clock"
)

// What is too large for an entry, a closed HQ installs as every replica's snapshot, as a restore does. It stays closed.

var errOvertaken = errors.New("HQ has opened or been restored meanwhile")

// install replaces the state by what next makes of it. If that gives errOvertaken, HQ decides anew what it needs.
func (s *server) install(ctx context.Context, next func(current *committed) (*committed, error)) error {
	// This ends the tenure, and so the caller's context, before it is done.
	ctx, cancel := clock.Until(context.WithoutCancel(ctx), s.stopping)
	defer cancel()
	if err := s.seed(ctx, next); !errors.Is(err, errOvertaken) {
		return err
	}
	return nil
}

// seed begins a new log with what next makes of the replicas' best one.
func (s *server) seed(ctx context.Context, next func(current *committed) (*committed, error)) error {
	past := newMachine(s.founded)
	return s.log.Seed(ctx, past, func() (snapshot, last []byte, _ error) {
		state, err := next(past.current.Load())
		if err != nil {
			return nil, nil, err
		}
		snapshot, err = state.encode()
		last, _ = json.Marshal(nothing())
		return snapshot, last, err
	})
}

func (s *server) installCopy(ctx context.Context, other *committed) error {
	return s.install(ctx, func(current *committed) (*committed, error) {
		if !s.lacks(current, other) || !current.YieldsTo(other.State) {
			return nil, errOvertaken
		}
		return current.caughtUp(*other), nil
	})
}

// installOpening enacts an opening that keeps much of another history. HQ is then as after a power cut just past that
// opening, and its next one is small.
func (s *server) installOpening(ctx context.Context, basis *committed, req rollout.Request) error {
	req.Time, req.SignOn, req.LastEnding = time.Now(), s.signOn != nil, s.lastEnding()
	return s.install(ctx, func(current *committed) (*committed, error) {
		if !s.closed(current) || current.position() != basis.position() {
			return nil, errOvertaken
		}
		opened, _, err := current.Enact(req)
		next := *current
		next.State, next.opened = rollout.StillClosed(opened, current.State), opening{}
		return &next, err
	})
}
