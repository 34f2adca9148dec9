package snapshots

import (
	"context"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel/internal/modelstore"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

const fileName = "snapshot"

// Store holds packed snapshots for as long as they are in use. All can be made or sent again.
type Store struct {
	models *modelstore.Store
	// idle is the time between two sweeps. Each removes the snapshots that nobody has used since the last.
	idle time.Duration
	// adding is held shared while bytes are stored, and exclusively to remove any.
	adding sync.RWMutex

	mu   sync.Mutex
	used map[plan.Digest]bool
	// newest is the last that was put. It stays, so that a plant can go on with it after a cut.
	newest plan.Digest
}

// Open opens or makes a store, which keeps an unused snapshot for at least idle.
func Open(dir string, idle time.Duration) (*Store, error) {
	models, err := modelstore.Open(dir)
	return &Store{models: models, idle: idle, used: map[plan.Digest]bool{}}, err
}

func (s *Store) use(digest plan.Digest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.used[digest] = true
}

// Has reports whether the snapshot is whole, and if so keeps it a while longer.
func (s *Store) Has(digest plan.Digest) bool {
	if !s.models.Has(digest) {
		return false
	}
	s.use(digest)
	return true
}

// Put stores a packed snapshot.
func (s *Store) Put(ctx context.Context, packed []byte) (plan.Model, error) {
	s.adding.RLock()
	defer s.adding.RUnlock()
	model, err := s.models.Put(ctx, fileName, packed)
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.used[model.Digest], s.newest = true, model.Digest
	}
	return model, err
}

// Read returns a packed snapshot, verified.
func (s *Store) Read(model plan.Model) ([]byte, error) {
	s.use(model.Digest)
	return s.models.ReadFile(model.Digest, fileName)
}

// Accept takes a parcel of a snapshot, as a model store does.
func (s *Store) Accept(ctx context.Context, model plan.Model, parcel rpc.Parcel) (_ rpc.Lack, have int64, _ error) {
	s.adding.RLock()
	defer s.adding.RUnlock()
	s.use(model.Digest)
	return s.models.Accept(ctx, model, parcel)
}

// Fetch gets a snapshot from another replica.
func (s *Store) Fetch(ctx context.Context, model plan.Model, from modelstore.Source) error {
	s.adding.RLock()
	defer s.adding.RUnlock()
	s.use(model.Digest)
	return s.models.FetchFrom(ctx, model, from)
}

// Handler serves the store's snapshots at the paths of a model store, and passes a request for any other digest on.
func (s *Store) Handler(pace modelstore.Pace, next http.Handler) http.Handler {
	own := s.models.Handler(pace)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var digest plan.Digest
		name, _, _ := strings.Cut(strings.TrimPrefix(r.URL.Path, modelstore.PathPrefix), "/")
		if digest.UnmarshalText([]byte(name)) == nil && s.Has(digest) {
			own.ServeHTTP(w, r)
		} else {
			next.ServeHTTP(w, r)
		}
	})
}

// Run removes unused snapshots until ctx ends.
func (s *Store) Run(ctx context.Context) error {
	for clock.Sleep(ctx, s.idle) {
		if err := s.sweep(); err != nil {
			slog.Error("cannot remove old snapshots", "error", err)
		}
	}
	return nil
}

// sweep does nothing during a fetch. If it waited, it would hold up every later snapshot too.
func (s *Store) sweep() error {
	if !s.adding.TryLock() {
		return nil
	}
	defer s.adding.Unlock()
	s.mu.Lock()
	keep := append(slices.Collect(maps.Keys(s.used)), s.newest)
	clear(s.used)
	s.mu.Unlock()
	return s.models.Keep(keep...)
}
