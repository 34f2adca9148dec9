package hq

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/modelstore"
	"kestrel/internal/pki"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// A restore from a plant borrows that plant's copy of the log through the leader.

const (
	// pathBorrow takes a plant's id, and gives its rpc.Copy.
	pathBorrow = "/peer/v1/borrow-copy"
	// borrowPatience is how long one call of a restore waits for the copy.
	borrowPatience = 40 * time.Second
)

// borrow returns the state in a plant's copy.
func (s *server) borrow(ctx context.Context, in *api.RestoreQuery) (*committed, error) {
	if in.Drill {
		return nil, rollout.BadInput("a drill needs a backup, since no plant reaches it")
	}
	leadership, changed := s.log.Leader()
	lent, err := atLeader(ctx, s, pathBorrow, s.serveBorrow, in.FromPlant)
	if err == nil && lent.HasSnapshot() && !s.sealer.shown.Has(lent.Snapshot.Digest) {
		err = s.sealer.shown.Fetch(ctx, lent.Snapshot, modelstore.Source{Addr: s.replicas[max(1, leadership.Leader)-1], Client: s.bulk})
	}
	if err == nil {
		return s.sealer.open(lent)
	}
	select {
	case <-changed: // as it does when a closed HQ installs a copy by itself
		if s.majority(ctx, api.Patience) == nil {
			return nil, rpc.Errorf(http.StatusTooEarly, "HQ has a new leader: ask again")
		}
	default:
	}
	return nil, err
}

// serveBorrow asks a plant for its copy.
func (s *server) serveBorrow(ctx context.Context, _ pki.Name, plant fleet.PlantID) (rpc.Copy, error) {
	t, _ := s.leading()
	if t == nil {
		return rpc.Copy{}, fmt.Errorf("plants reach HQ only while it has a majority: %s", s.trouble())
	}
	lent, asked := make(chan rpc.Copy, 1), clock.Now()
	t.mu.Lock()
	agent, found := t.roll.Newest(s.machine.state(), plant)
	if found {
		t.borrowers[agent] = lent
	}
	t.mu.Unlock()
	if !found && asked < t.began+api.Patience && clock.Sleep(ctx, stepInterval) {
		return rpc.Copy{}, rpc.Errorf(http.StatusTooEarly, "no agent of %.80q has called HQ's new leader yet: ask again", plant)
	}
	if !found {
		return rpc.Copy{}, rpc.Errorf(http.StatusConflict, "no agent of %.80q has told HQ of a copy of its log", plant)
	}
	select {
	case c := <-lent:
		return s.fitted(ctx, c)
	case <-ctx.Done():
		return rpc.Copy{}, ctx.Err()
	case <-time.After(borrowPatience):
	}
	t.mu.Lock()
	progress := t.roll.ProgressOf(agent)
	t.mu.Unlock()
	switch {
	case progress.At < asked:
		return rpc.Copy{}, fmt.Errorf("%s has sent nothing of its copy for %s", plant, borrowPatience)
	case progress.Trouble != "":
		return rpc.Copy{}, fmt.Errorf("HQ's leader cannot take the copy of %s: %s", plant, progress.Trouble)
	}
	return rpc.Copy{}, rpc.Errorf(http.StatusTooEarly, "%s is sending its copy, and %s: ask again", plant, progress)
}

// fitted returns a copy in a form that fits a message. That of an agent of release 5 may not.
func (s *server) fitted(ctx context.Context, c rpc.Copy) (rpc.Copy, error) {
	if c.FitsMessage() {
		return c, nil
	}
	state, err := s.sealer.open(c)
	if err != nil {
		return rpc.Copy{}, err
	}
	return s.sealer.newSnapshot(ctx, state, true)
}

// lend hands a copy to whoever has asked for it.
func (t *tenure) lend(in shownCopy) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if lent := t.borrowers[in.agent()]; lent != nil {
		lent <- in.Copy
		delete(t.borrowers, in.agent())
	}
}
