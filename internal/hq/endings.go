package hq

import (
	"errors"
	"io/fs"
	"maps"
	"reflect"
	"slices"
	"sync"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/platform/durable"
	"kestrel/internal/ui"
)

const (
	// endedFile, in a replica's identity folder, holds its ended.
	endedFile   = "ended.json"
	endedFormat = 1
	// pathEndings gives a replica's ended.
	pathEndings = "/peer/v1/endings"
)

var errEndingsLost = errors.New("this replica's list of revocations was damaged, so it takes no token until another replica has given it one " +
	"or HQ is open: meanwhile, use one from 'kestrel hq admin-token'")

// ended adds to the state's endings those of single sessions, which the log keeps beside it.
type ended struct {
	rollout.Ended
	SignOuts ui.SignOuts `json:"sign_outs,omitempty"`
	// Plants has those that had enrolled when HQ was last open. With an old or empty log it waits for them all the same.
	Plants []fleet.PlantID `json:"plants,omitempty"`
	// PlantsAt is the history in which they were noted. Release 4 kept none.
	PlantsAt plan.Head `json:"plants_at,omitzero"`
	// Partial says that the file was damaged. It stays so until the list is whole, so that a restart finds the same.
	Partial bool `json:"partial,omitempty"`
}

// plantsBeyond returns Plants, unless the state is later. A replica that was down has missed those that were retired since.
func (e ended) plantsBeyond(s *rollout.State) []fleet.PlantID {
	if e.PlantsAt.Seq > 0 && s.Continues(e.PlantsAt) {
		return nil
	}
	return e.Plants
}

// endings is every revocation and rotation that this replica has seen, whatever has become of its data folder since.
type endings struct {
	path string
	// saving guards failure, which is that of the last save.
	saving  sync.Mutex
	failure error

	mu sync.Mutex
	// known includes all that the state seen has ended.
	known   ended
	seen    *committed
	unsaved bool
	// enforced says that the identity refuses every machine in known.
	enforced bool
}

// ended is the one answer to what this replica knows to have ended, by its state or its identity folder.
func (s *server) ended() ended {
	e := s.endings
	e.mu.Lock()
	defer e.mu.Unlock()
	e.add(s.machine.current.Load())
	return e.known
}

// loadEndings returns a partial list with the error of a damaged file.
func loadEndings(path string) (*endings, error) {
	e := &endings{path: path}
	if err := durable.Load(path, endedFormat, &e.known); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return &endings{path: path, known: ended{Partial: true}}, err
	}
	return e, nil
}

// hasWholeLog reports whether the state is that of an open HQ, which has all that any replica had ended before it opened.
func (s *server) hasWholeLog() bool { return s.knowsLeader() && !s.log.Status().Booting }

// add needs the lock.
func (e *endings) add(now *committed) {
	if now == e.seen {
		return
	}
	added, grown := e.known.With(now.State)
	signOuts := e.known.SignOuts.WithAll(now.signOuts)
	e.unsaved = e.unsaved || grown || !maps.EqualFunc(signOuts, e.known.SignOuts, slices.Equal)
	e.known.Ended, e.known.SignOuts, e.seen = added, signOuts, now
	e.enforced = e.enforced && !grown
}

// learn adds what another replica knows.
func (e *endings) learn(theirs ended) {
	e.mu.Lock()
	defer e.mu.Unlock()
	next := e.known
	next.Ended, next.Partial = next.Union(theirs.Ended), next.Partial && theirs.Partial
	if len(theirs.SignOuts) > 0 {
		next.SignOuts = next.SignOuts.WithAll(theirs.SignOuts)
	}
	if e.known.Partial {
		next.Plants, next.PlantsAt = theirs.Plants, theirs.PlantsAt
	}
	if !reflect.DeepEqual(next, e.known) {
		e.known, e.unsaved, e.enforced = next, true, false
	}
}

// save writes what is new. Nobody who asks what has ended waits for its disk.
func (e *endings) save(now *committed, open bool) error {
	e.saving.Lock()
	defer e.saving.Unlock()
	e.mu.Lock()
	e.add(now)
	if plants := now.Enrolled(); open && (e.known.Partial || !slices.Equal(plants, e.known.Plants)) {
		e.known.Plants, e.known.PlantsAt, e.known.Partial, e.unsaved = plants, now.Head(), false, true
	}
	known, due := e.known, e.unsaved
	e.unsaved = false
	e.mu.Unlock()
	if due || e.failure != nil {
		e.failure = durable.Save(e.path, endedFormat, known)
	}
	return e.failure
}
