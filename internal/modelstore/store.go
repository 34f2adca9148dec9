package modelstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"kestrel/internal/plan"
	"kestrel/internal/platform/durable"
	"kestrel/internal/platform/watch"
)

var (
	// ErrDamaged means that the store has no sound copy of the model. A Fetch gets what is missing or wrong.
	ErrDamaged = errors.New("the stored model is damaged")
	// ErrDiskFull means that the model does not fit. What has arrived is kept, and a later Fetch goes on from there.
	ErrDiskFull = errors.New("the disk is full")
	// ErrBadModel means that a folder, upload or manifest cannot be a model.
	ErrBadModel = errors.New("not a valid model")
	// ErrRemoved means that Keep removed a model while it was being fetched.
	ErrRemoved = errors.New("the model is no longer wanted")

	errWrongBytes = errors.New("the bytes do not match their hash")
)

const scratchPrefix = "tmp-"

// Store is a folder of models, each under its digest. Its methods may be called concurrently.
type Store struct {
	dir   string
	disk  disk
	times times
	cuts  cuts

	// moving is held to add or remove an entry with its folder. It is taken before mu, which never waits for the disk.
	moving  sync.Mutex
	mu      sync.Mutex
	entries map[plan.Digest]*entry
	// begun counts the downloads that have got their manifest.
	begun watch.Value[uint64]
}

// Open opens or makes a store. It reads no model's bytes: Verify does.
func Open(dir string) (*Store, error) {
	s := &Store{
		dir: dir, disk: realDisk(), times: defaultTimes(), cuts: defaultCuts(),
		entries: map[plan.Digest]*entry{},
	}
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	names, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		var digest plan.Digest
		if strings.HasPrefix(name.Name(), scratchPrefix) {
			err = os.RemoveAll(filepath.Join(dir, name.Name()))
		} else if digest.UnmarshalText([]byte(name.Name())) == nil {
			err = s.reopen(digest)
		}
		if err != nil && !durable.ReadOnly(err) {
			return nil, err
		}
	}
	return s, nil
}

// reopen takes a folder whose seal is absent or unreadable for a partial download.
func (s *Store) reopen(digest plan.Digest) error {
	e := s.entry(digest)
	var model plan.Model
	err := durable.Load(e.dir.sealPath(), sealFormat, &model)
	if errors.Is(err, durable.ErrNewerFormat) {
		return err
	}
	if err == nil && model.Digest == digest {
		e.adopt(model)
	}
	return nil
}

// Has reports whether the model is complete, with no damage found. It never waits for the disk.
func (s *Store) Has(digest plan.Digest) bool {
	e := s.lookup(digest)
	return e != nil && e.complete.Load()
}

// Model returns the stored model's index and size, while Has is true.
func (s *Store) Model(digest plan.Digest) (plan.Model, bool) {
	e := s.lookup(digest)
	if e == nil {
		return plan.Model{}, false
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.sealed, e.complete.Load()
}

// Dir returns the folder that has the model's files, and nothing else, while Has is true.
func (s *Store) Dir(digest plan.Digest) string { return s.folder(digest).files() }

// Beside returns a folder for what a machine makes of the model. It need not exist yet, and is removed with the model.
func (s *Store) Beside(digest plan.Digest) string {
	return filepath.Join(string(s.folder(digest)), "local")
}

// Verify reads every byte of the model. If it returns ErrDamaged, Has is false.
func (s *Store) Verify(ctx context.Context, model plan.Model) error {
	e := s.lookup(model.Digest)
	if e == nil || !e.complete.Load() {
		return fmt.Errorf("%w: it is not all here", ErrDamaged)
	}
	// A read from a hung disk cannot be interrupted, and must not hold the caller up. The reader ends when the read does.
	done := make(chan error, 1)
	go func() { done <- e.verify(ctx) }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Keep removes every model but these, and partial downloads of others too. A Fetch of one returns ErrRemoved.
func (s *Store) Keep(digests ...plan.Digest) error {
	s.moving.Lock()
	defer s.moving.Unlock()
	s.mu.Lock()
	stored := slices.Collect(maps.Keys(s.entries))
	s.mu.Unlock()
	var errs []error
	for _, digest := range stored {
		if !slices.Contains(digests, digest) {
			errs = append(errs, s.remove(digest))
		}
	}
	return errors.Join(errs...)
}

// remove ends a model's download and deletes its folder. The caller holds s.moving.
func (s *Store) remove(digest plan.Digest) error {
	s.mu.Lock()
	e := s.entries[digest]
	delete(s.entries, digest)
	s.mu.Unlock()
	if e != nil {
		e.retire()
	}
	// The seal goes first, so that a crash leaves a partial download. None of this needs free space.
	dir := s.folder(digest)
	err := os.Remove(dir.sealPath())
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = os.RemoveAll(string(dir))
	}
	if err != nil {
		s.entry(digest) // so that the next Keep tries again
	}
	return err
}

func (s *Store) folder(digest plan.Digest) folder {
	return folder(filepath.Join(s.dir, digest.String()))
}

func (s *Store) scratch() (string, error) { return os.MkdirTemp(s.dir, scratchPrefix) }

func (s *Store) lookup(digest plan.Digest) *entry {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.entries[digest]
}

func (s *Store) all() []*entry {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.entries))
}

// announce wakes the requests that wait for a download to begin.
func (s *Store) announce() {
	s.mu.Lock()
	defer s.mu.Unlock()
	begun, _ := s.begun.Get()
	s.begun.Set(begun + 1)
}

// entry returns the model's entry, and adds it if need be. The caller holds s.moving.
func (s *Store) entry(digest plan.Digest) *entry {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.entries[digest] == nil {
		s.entries[digest] = newEntry(s.folder(digest))
	}
	return s.entries[digest]
}
