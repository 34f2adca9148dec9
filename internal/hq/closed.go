package hq

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/replica"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/prose"
	"kestrel/internal/rpc"
)

// After a restore, or a start at which no majority was running, every disk may be old. HQ is then closed: it acts as it
// does without a majority, until package catchup lets it open.

const (
	// pathWaiting gives what the leader of a closed HQ waits for.
	pathWaiting = "/peer/v1/waiting"
	// pathWitness takes a new plant's id, and gives the plants whose copies its first certificate waits for.
	pathWitness = "/peer/v1/witness"
	// witnessPatience is how long a call waits for plants that are likely to call in a moment.
	witnessPatience = 3 * time.Second
)

var errClosed = fmt.Errorf("HQ is catching up with its plants: %w", replica.ErrNotApplied)

// closed reports whether HQ cannot vouch for the state.
func (s *server) closed(now *committed) bool {
	return now.Blank() || !s.log.Unbroken(now.opened.Term)
}

// shut is closed, but for a new cluster, which opens with its first change.
func (s *server) shut(now *committed) bool { return s.closed(now) && s.founding(now) == nil }

func newRun() plan.RunID { return plan.RunID(1 + rand.Uint32N(math.MaxUint32)) }

// awaitState returns nil once the state is as wanted. That may also depend on things outside it.
func (s *server) awaitState(ctx context.Context, wanted func(*committed) bool) error {
	for {
		now := s.machine.current.Load()
		if wanted(now) {
			return nil
		}
		select {
		case <-now.replaced:
		case <-time.After(stepInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *server) awaitOpen(ctx context.Context) error {
	if s.awaitState(ctx, func(now *committed) bool { return !s.shut(now) }) != nil {
		return errClosed
	}
	return nil
}

// openIfDue is a closed HQ's step.
func (s *server) openIfDue(ctx context.Context, t *tenure, now *committed) {
	known, seemsNew := s.ended(), s.seemsNew(now)
	t.mu.Lock()
	open, waiting := t.roll.Decide(now.State, now.entries, known.plantsBeyond(now.State), clock.Now())
	if size := now.opened.Replicas; size != 0 && size != len(s.replicas) && !s.sized.Load() {
		waiting = fmt.Sprintf("HQ's log is that of %d replicas, and `replicas` lists %d: list them all.", size, len(s.replicas))
	}
	if seemsNew {
		waiting = "HQ is empty, and listens a few seconds for plants before it takes itself for a new cluster."
	}
	t.waiting, open.Shown = waiting, t.endings
	t.tracker.Opened(clock.Now())
	t.mu.Unlock()
	if waiting != "" {
		return
	}
	open.Run, open.Ended = newRun(), known.Ended
	ctx, cancel := context.WithTimeout(ctx, api.Patience)
	defer cancel()
	req := open.Request(now.State)
	_, err := s.commit(ctx, proposal{Request: req, basis: now, opens: &opening{t.term, len(s.replicas)}})
	if errors.Is(err, errEntryTooLarge) {
		slog.Warn("what HQ keeps of another history is too large for an entry, so it installs a snapshot and then opens")
		if err := s.installOpening(ctx, now, req); err != nil {
			slog.Error("cannot install the snapshot", "error", err)
		}
	} else if err != nil {
		slog.Debug("HQ has not opened yet", "error", err)
	}
}

// atLeader makes a call to the leader, which may be this replica.
func atLeader[In, Out any](ctx context.Context, s *server, path string, local func(context.Context, pki.Name, In) (Out, error), in In) (Out, error) {
	leadership, changed := s.log.Leader()
	ctx, cancel := clock.Until(ctx, changed)
	defer cancel()
	if leadership.Leader == 0 || leadership.Leader == s.number {
		return local(ctx, s.identity.Name, in)
	}
	return callPeer[Out](ctx, s, leadership.Leader, path, in)
}

// whyClosed says what HQ waits for, or is empty if it is open or has no leader.
func (s *server) whyClosed() string {
	if leadership, _ := s.log.Leader(); leadership.Leader == 0 || !s.shut(s.machine.current.Load()) {
		return ""
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	if waiting, _ := atLeader(ctx, s, pathWaiting, s.serveWaiting, struct{}{}); waiting != "" {
		return waiting
	}
	return "HQ has started, and is catching up with its plants."
}

func (s *server) serveWaiting(context.Context, pki.Name, struct{}) (string, error) {
	t, _ := s.leading()
	if t == nil {
		return "", errNotLeader
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.waiting, nil
}

// awaitWitness returns nil once a plant's agent may have its first certificate.
func (s *server) awaitWitness(ctx context.Context, plant fleet.PlantID) error {
	for began := time.Now(); ; {
		witnesses, err := atLeader(ctx, s, pathWitness, s.serveWitness, plant)
		if err != nil || len(witnesses) == 0 {
			return err
		}
		if time.Since(began) > witnessPatience || !clock.Sleep(ctx, forwardRetry) {
			return rpc.Errorf(http.StatusServiceUnavailable, "%s", awaitsWitness(witnesses))
		}
	}
}

func awaitsWitness(witnesses []fleet.PlantID) string {
	return fmt.Sprintf("a new plant gets its certificates once half of the others have HQ's record of it, and HQ waits for %s: "+
		"mend a link, or put their nodes in maintenance", prose.Some(witnesses))
}

func (s *server) serveWitness(_ context.Context, _ pki.Name, plant fleet.PlantID) ([]fleet.PlantID, error) {
	t, _ := s.leading()
	if t == nil {
		return nil, errNotLeader
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.roll.AwaitsWitness(s.machine.state(), plant), nil
}

// explainNewcomers says of the new plants that get no certificate yet what they wait for.
func (s *server) explainNewcomers(plants []api.PlantStatus) {
	t, _ := s.leading()
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for i, p := range plants {
		if !t.roll.IsNewcomer(p.ID) {
			continue
		}
		if lacking := t.roll.AwaitsWitness(s.machine.state(), p.ID); len(lacking) > 0 {
			plants[i].Reason, plants[i].NotBuilt = awaitsWitness(lacking), true
		}
	}
}

// awaitReached says so if the plant of one of the machines may know keys of theirs that HQ has lost.
func (s *server) awaitReached(ctx context.Context, names []string) string {
	var plant fleet.PlantID
	ends := func(lack func(*committed) bool) bool {
		ctx, cancel := context.WithTimeout(ctx, witnessPatience)
		defer cancel()
		return s.awaitState(ctx, func(now *committed) bool {
			return !slices.ContainsFunc(names, func(name string) bool {
				plant = fleet.NodeID(name).Plant()
				return lack(now)
			})
		}) == nil
	}
	if ends(func(now *committed) bool { return now.Unreached(plant) }) &&
		ends(func(now *committed) bool { return now.Fleet.Plant(plant) != nil && s.awaitsKeys(plant) }) {
		return ""
	}
	return fmt.Sprintf("%s may have keys that HQ has lost, since it has diverged, or has not reported since HQ started: "+
		"repeat this once 'kestrel status' shows it as current", plant)
}

// awaitsKeys reports whether the plant has called this leader, and has yet to report its keys.
func (s *server) awaitsKeys(plant fleet.PlantID) bool {
	t, _ := s.leading()
	if t == nil {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	told, called := t.keysTold[plant]
	return called && !told
}
