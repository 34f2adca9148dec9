package hq

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/modelstore"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

const (
	// pinLife is how long bytes that no version names yet are kept after a publish last asked for them.
	pinLife = 10 * time.Minute
	// repairInterval is the time between looks for models that are missing, and scrubInterval between readings of them all.
	repairInterval = time.Second
	scrubInterval  = 6 * time.Hour
)

// ModelChecker returns the needs of a stored model, or says why no node could load it.
type ModelChecker func(*modelstore.Upload) (api.ModelNeeds, error)

// shelf keeps this replica's store in step with the models that HQ must hold.
type shelf struct {
	store   *modelstore.Store
	sources []modelstore.Source
	// named returns the models that the state names.
	named func() []plan.Model
	// origin returns the model and the variant that some files derive from, or no name if they are a whole model.
	origin     func(plan.Digest) (plan.Digest, plan.VariantName)
	checkModel ModelChecker
	wake       chan struct{}
	// receiving is held shared from before bytes are stored until they are pinned, and exclusively to remove any.
	receiving sync.RWMutex

	mu      sync.Mutex
	pins    map[plan.Digest]pin
	fetches map[plan.Digest]*fetch
	// readings has those that publishers have asked for. repair runs them.
	readings map[plan.Model]*reading
}

// reading is one check of every byte of a model.
type reading struct {
	started bool
	done    chan struct{}
	// until is zero while it runs, and then says for how long its outcome will do.
	until time.Duration
}

type pin struct {
	model plan.Model
	until time.Duration
}

type fetch struct {
	cancel  context.CancelFunc
	trouble error
	ended   bool
}

func newShelf(s *modelstore.Store, sources []modelstore.Source, named func() []plan.Model) *shelf {
	return &shelf{
		store: s, sources: sources, named: named, wake: make(chan struct{}, 1),
		origin: func(d plan.Digest) (plan.Digest, plan.VariantName) { return d, "" },
		pins:   map[plan.Digest]pin{}, fetches: map[plan.Digest]*fetch{}, readings: map[plan.Model]*reading{},
	}
}

// receiveWith stores an upload, and pins it.
func (s *shelf) receiveWith(ctx context.Context, receive receiver, upload io.Reader) (plan.Model, error) {
	s.receiving.RLock()
	defer s.receiving.RUnlock()
	model, err := receive(ctx, upload)
	if err == nil {
		s.pinOnDisk(model)
	}
	return model, err
}

// pin keeps the model for a while, and has it fetched if need be.
func (s *shelf) pin(model plan.Model) {
	s.receiving.RLock()
	defer s.receiving.RUnlock()
	s.pinOnDisk(model)
	nudge(s.wake)
}

func (s *shelf) pinOnDisk(model plan.Model) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pins[model.Digest] = pin{model, clock.Now() + pinLife}
}

// reread has the model read, and returns a channel that is closed once a damaged copy no longer counts as held.
func (s *shelf) reread(model plan.Model) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.readings, func(_ plan.Model, r *reading) bool { return r.until != 0 && r.until < clock.Now() })
	if s.readings[model] == nil {
		s.readings[model] = &reading{done: make(chan struct{})}
		nudge(s.wake)
	}
	return s.readings[model].done
}

func (s *shelf) read(ctx context.Context, model plan.Model, r *reading) {
	began := clock.Now()
	s.verify(ctx, model)
	s.mu.Lock()
	defer s.mu.Unlock()
	// A reading that outlasts a call must still stand at the publisher's next.
	if r.until = clock.Now(); r.until-began > keepPatience/2 {
		r.until += time.Minute
	}
	close(r.done)
}

func (s *shelf) verify(ctx context.Context, model plan.Model) {
	if err := s.store.Verify(ctx, model); errors.Is(err, modelstore.ErrDamaged) {
		slog.Warn("a stored model is damaged, and will be repaired", "digest", model.Digest, "error", err)
	}
}

// awaitRepair reports whether a model that was found damaged is whole again, before a client that waits for it gives up.
func (s *shelf) awaitRepair(ctx context.Context, digest plan.Digest) bool {
	ctx, cancel := context.WithTimeout(ctx, api.MaxStall/2)
	defer cancel()
	nudge(s.wake)
	return s.awaitCopy(ctx, digest)
}

// awaitCopy reports whether the store has the model before ctx ends.
func (s *shelf) awaitCopy(ctx context.Context, digest plan.Digest) bool {
	for !s.store.Has(digest) {
		if !clock.Sleep(ctx, 5*time.Millisecond) {
			return false
		}
	}
	return true
}

// scan returns a stored model's files, and has them repaired first if they are damaged.
func (s *shelf) scan(ctx context.Context, model plan.Model) (*modelstore.Upload, error) {
	for repaired := false; ; repaired = true {
		upload, err := modelstore.Scan(s.store.Dir(model.Digest))
		if err == nil && upload.Model.Digest == model.Digest {
			return upload, nil
		}
		s.verify(ctx, model) // this marks it for repair
		if repaired || !s.awaitRepair(ctx, model.Digest) {
			return nil, errors.Join(fmt.Errorf("model %s: %w", model.Digest, modelstore.ErrDamaged), err)
		}
	}
}

// matches reports whether the stored model has the given index and size. Nobody could fetch it under any others.
func (s *shelf) matches(model plan.Model) bool {
	stored, ok := s.store.Model(model.Digest)
	return ok && stored == model
}

// check returns a stored model's needs, or says why no node could load it.
func (s *shelf) check(model plan.Model) (api.ModelNeeds, error) {
	files, err := s.store.Scanned(model.Digest)
	if err != nil {
		return api.ModelNeeds{}, err
	}
	needs, err := s.checkModel(files)
	if err != nil {
		dir := files.Dir()
		text := strings.NewReplacer(dir+string(filepath.Separator), "", dir, "the upload").Replace(err.Error())
		return needs, fmt.Errorf("%w: %s", modelstore.ErrBadModel, text)
	}
	return needs, nil
}

// trouble returns why the model's fetch cannot go on, or nil.
func (s *shelf) trouble(digest plan.Digest) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.fetches[digest]; f != nil {
		return f.trouble
	}
	return nil
}

// wanted returns the models that are named or pinned.
func (s *shelf) wanted(now time.Duration) map[plan.Digest]plan.Model {
	named := s.named()
	wanted := make(map[plan.Digest]plan.Model, len(named))
	s.mu.Lock()
	maps.DeleteFunc(s.pins, func(_ plan.Digest, p pin) bool { return p.until < now })
	for digest, p := range s.pins {
		wanted[digest] = p.model
	}
	s.mu.Unlock()
	for _, model := range named {
		wanted[model.Digest] = model
	}
	return wanted
}

// repair copies from the other replicas whatever this one lacks or finds damaged.
func (s *shelf) repair(ctx context.Context) error {
	var fetchers sync.WaitGroup
	defer fetchers.Wait()
	for {
		wanted := s.wanted(clock.Now())
		s.mu.Lock()
		for digest, f := range s.fetches {
			if _, ok := wanted[digest]; !ok || f.ended {
				f.cancel()
				delete(s.fetches, digest)
			}
		}
		for digest, model := range wanted {
			if s.fetches[digest] == nil && !s.store.Has(digest) {
				fetching, cancel := context.WithCancel(ctx)
				f := &fetch{cancel: cancel}
				s.fetches[digest] = f
				fetchers.Go(func() { s.fetch(fetching, model, f) })
			}
		}
		for model, r := range s.readings {
			if !r.started {
				r.started = true
				fetchers.Go(func() { s.read(ctx, model, r) })
			}
		}
		s.mu.Unlock()
		select {
		case <-ctx.Done():
			return nil
		case <-s.wake:
		case <-time.After(repairInterval):
		}
	}
}

func (s *shelf) fetch(ctx context.Context, model plan.Model, f *fetch) {
	report := func(_ int64, trouble error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		f.trouble = trouble
	}
	options := modelstore.FetchOptions{Sources: func() []modelstore.Source { return s.sources }, Progress: report}
	for warned := false; ; warned = true {
		err := s.obtain(ctx, model, options)
		report(0, err)
		if err == nil || !clock.Sleep(ctx, repairInterval) {
			break
		}
		if !warned {
			slog.Error("cannot copy a model from the other replicas", "digest", model.Digest, "error", err)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	f.ended = true
}

// obtain derives a variant from this replica's copy of the whole, and copies any other model from the other replicas.
func (s *shelf) obtain(ctx context.Context, model plan.Model, options modelstore.FetchOptions) error {
	whole, variant := s.origin(model.Digest)
	if variant == "" {
		return s.store.Fetch(ctx, model, options)
	}
	for !s.store.Has(whole) {
		if !clock.Sleep(ctx, repairInterval) {
			return ctx.Err()
		}
	}
	s.receiving.RLock()
	defer s.receiving.RUnlock()
	_, err := s.store.DeriveVariant(ctx, whole, variant)
	return err
}

// scrub reads every model now and then, so that damage is repaired while the other replicas still have sound copies.
func (s *shelf) scrub(ctx context.Context) error {
	for {
		for _, model := range s.named() {
			if s.store.Has(model.Digest) {
				s.verify(ctx, model)
			}
		}
		if !clock.Sleep(ctx, scrubInterval) {
			return nil
		}
	}
}

// tidy removes the models that are not wanted, unless an upload is under way. The state must be current.
func (s *shelf) tidy(now time.Duration) error {
	if !s.receiving.TryLock() {
		return nil
	}
	defer s.receiving.Unlock()
	return s.store.Keep(slices.Collect(maps.Keys(s.wanted(now)))...)
}
