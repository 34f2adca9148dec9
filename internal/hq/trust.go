package hq

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"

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
	path string
	// failure is that of the last save.
	failure error

	mu sync.Mutex
	// known includes all that the state seen has ended.
	known   ended
	seen    *committed
	unsaved bool
}

// ended is the one answer to what this replica knows to have ended, by its state or its identity folder.
func (s *server) ended() ended {
	e := s.endings
	e.mu.Lock()
	defer e.mu.Unlock()
	e.add(s.machine.current.Load())
	return e.known
}

func loadEndings(path string) (*endings, error) {
	e := &endings{path: path}
	if err := durable.Load(path, endedFormat, &e.known); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return e, nil
}

// add needs the lock.
func (e *endings) add(now *committed) {
	if now == e.seen {
		return
	}
	added, grown := e.known.With(now.State)
	signOuts := e.known.SignOuts.WithAll(now.signOuts)
	e.unsaved = e.unsaved || grown || !maps.EqualFunc(signOuts, e.known.SignOuts, slices.Equal)
	e.known.Ended, e.known.SignOuts, e.seen = added, signOuts, now
}

// save is for one goroutine at a time. No caller waits for its disk.
func (e *endings) save(now *committed, open bool) error {
	e.mu.Lock()
	e.add(now)
	if plants := now.Enrolled(); open && !slices.Equal(plants, e.known.Plants) {
		e.known.Plants, e.unsaved = plants, true
	}
	known, due := e.known, e.unsaved
	e.unsaved = false
	e.mu.Unlock()
	if due || e.failure != nil {
		e.failure = durable.Save(e.path, endedFormat, known)
	}
	return e.failure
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
	noteErr := s.endings.save(now, open)
	known := s.ended()
	s.identity.Bar(known.Barred)
	s.identity.Revoke(slices.Collect(maps.Keys(known.Machines))...)
	if err := errors.Join(noteErr, s.identity.SaveTrust(), s.noteSize(open)); err != nil {
		slog.Error("cannot save the revocations in the identity folder", "error", err)
	}
}
