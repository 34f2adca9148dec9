package hq

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/platform/durable"
	"kestrel/internal/ui"
)

const (
	// endedFile, in a replica's identity folder, holds its ended.
	endedFile   = "ended.json"
	endedFormat = 1
)

// ended adds to the state's endings those of single sessions, which the log keeps beside it.
type ended struct {
	rollout.Ended
	SignOuts ui.SignOuts `json:"sign_outs,omitempty"`
	// Plants has those that had enrolled when HQ was last open. With an old or empty log it waits for them all the same.
	Plants []fleet.PlantID `json:"plants,omitempty"`
}

// endings is every revocation and rotation that this replica has seen, whatever has become of its data folder since.
type endings struct {
	path    string
	known   atomic.Pointer[ended]
	unsaved bool
}

func loadEndings(path string) (*endings, error) {
	var known ended
	if err := durable.Load(path, endedFormat, &known); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	e := &endings{path: path}
	e.known.Store(&known)
	return e, nil
}

// note is for one goroutine at a time.
func (e *endings) note(now *committed, open bool) error {
	before := e.known.Load()
	added, grown := before.With(now.State)
	known := ended{added, before.SignOuts.WithAll(now.signOuts), before.Plants}
	if open {
		known.Plants = now.Enrolled()
	}
	grown = grown || !slices.Equal(known.Plants, before.Plants) || !maps.EqualFunc(known.SignOuts, before.SignOuts, slices.Equal)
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
		s.noteTrust(now)
		select {
		case <-now.replaced:
		case <-ctx.Done():
			s.noteTrust(s.machine.current.Load())
			return nil
		}
	}
}

func (s *server) noteTrust(now *committed) {
	open := now.Upgraded() && !s.closed(now) && !now.Drill()
	noteErr := s.endings.note(now, open)
	known := s.endings.known.Load()
	s.identity.Bar(known.Barred)
	s.identity.Revoke(slices.Collect(maps.Keys(known.Machines))...)
	if err := errors.Join(noteErr, s.identity.SaveTrust(), s.noteSize(open)); err != nil {
		slog.Error("cannot save the revocations in the identity folder", "error", err)
	}
}
