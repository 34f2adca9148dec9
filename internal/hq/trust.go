package hq

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"

	"kestrel/internal/hq/rollout"
	"kestrel/internal/platform/durable"
)

const (
	// endedFile, in a replica's identity folder, holds its rollout.Ended.
	endedFile   = "ended.json"
	endedFormat = 1
)

// endings is every revocation and rotation that this replica has seen, whatever has become of its data folder since.
type endings struct {
	path    string
	known   atomic.Pointer[rollout.Ended]
	unsaved bool
}

func loadEndings(path string) (*endings, error) {
	var known rollout.Ended
	if err := durable.Load(path, endedFormat, &known); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	e := &endings{path: path}
	e.known.Store(&known)
	return e, nil
}

// note is for one goroutine at a time.
func (e *endings) note(state *rollout.State) error {
	known, grown := e.known.Load().With(state)
	if e.known.Store(&known); !grown && !e.unsaved {
		return nil
	}
	err := durable.Save(e.path, endedFormat, known)
	e.unsaved = err != nil
	return err
}

// keepTrust makes the replica's port refuse the machines that have been revoked, and keeps its endings up to date.
func (s *server) keepTrust(ctx context.Context) error {
	for {
		now := s.machine.current.Load()
		s.noteTrust(now.State)
		select {
		case <-now.replaced:
		case <-ctx.Done():
			s.noteTrust(s.machine.state())
			return nil
		}
	}
}

func (s *server) noteTrust(state *rollout.State) {
	s.identity.Revoke(slices.Collect(maps.Keys(state.Revoked))...)
	if err := errors.Join(s.identity.SaveTrust(), s.endings.note(state)); err != nil {
		slog.Error("cannot save the revocations in the identity folder", "error", err)
	}
}
