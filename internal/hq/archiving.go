package hq

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/archive"
	"kestrel/internal/hq/past"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
	"kestrel/internal/modelstore"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// The leader moves the past into the archive. Agents keep copies of its segments, and give back any that HQ has lost.

const (
	// pathSegments takes a segmentsCall from a follower, and pathSegmentParcel a shownParcel.
	pathSegments      = "/peer/v1/segments"
	pathSegmentParcel = "/peer/v1/segment-parcel"
	// archiveInterval is the time between two looks at whether some of the past can leave.
	archiveInterval = 20 * time.Second
	// plantCopies is how many plants must hold a segment before the state drops its contents, if the fleet has so many.
	plantCopies = 2
)

func (s *server) archive() archive.Archive { return archive.Archive{Store: s.shelf.store} }

// segmentCopies has the receipts that this replica has had as the leader: the last segment up to which each plant holds them all.
type segmentCopies struct{ last sync.Map }

// enough reports whether enough of the fleet's plants hold the oldest pending segment.
func (c *segmentCopies) enough(state *rollout.State) bool {
	holders := 0
	for _, p := range state.Fleet.Plants {
		last, _ := c.last.Load(p.ID)
		if slices.ContainsFunc(state.Past.Pending(), func(g past.Segment) bool { return g.File.Digest == last }) {
			holders++
		}
	}
	return holders > 0 && holders >= min(plantCopies, len(state.Fleet.Plants))
}

func (s *server) keepArchiving(ctx context.Context) error {
	for clock.Sleep(ctx, archiveInterval) {
		if err := s.archiveOnce(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("cannot move the past into the archive; trying again later", "error", err)
		}
	}
	return nil
}

// archiveOnce releases the segments that the plants hold, and then seals what is due. Release 5 would lose an archive, so a
// fleet that can still go back to it has none.
func (s *server) archiveOnce(ctx context.Context) error {
	t, _ := s.leading()
	if now := s.machine.current.Load(); t == nil || now.Level < 1 || s.closed(now) {
		return nil
	}
	lost := func(g past.Segment) bool { return !s.shelf.store.Has(g.File.Digest) }
	for state := s.machine.state(); s.segments.enough(state) && !lost(state.Past.Pending()[0]); state = s.machine.state() {
		next := &state.Past.Pending()[0]
		contents, err := s.archive().Read(ctx, next)
		if err == nil {
			err = s.commitOwn(ctx, rollout.Release{File: next.File.Digest, Segment: contents})
		}
		if err != nil {
			return err
		}
	}
	now := s.machine.current.Load()
	// The state still has all that a pending segment has, so one that was lost with HQ's disks is made again.
	if pending := now.Past.Pending(); len(pending) > 0 && !slices.ContainsFunc(pending, lost) {
		return nil
	}
	seal := rollout.Seal{After: now.Past.Through()}
	for _, contents := range archive.Cut(now.State, now.feeds.Told(now.State)) {
		segment, err := s.storeSegment(ctx, now.State, contents)
		if err != nil {
			return err
		}
		seal.Segments = append(seal.Segments, segment)
	}
	if len(seal.Segments) == 0 {
		return nil
	}
	return s.commitOwn(ctx, seal)
}

// storeSegment returns once a majority of replicas holds the segment.
func (s *server) storeSegment(ctx context.Context, state *rollout.State, contents *rollout.Segment) (segment past.Segment, err error) {
	write := func(ctx context.Context, _ io.Reader) (plan.Model, error) {
		segment, err = s.archive().Write(ctx, state, contents)
		return segment.File, err
	}
	if _, err := s.shelf.receiveWith(ctx, write, nil); err != nil {
		return segment, err
	}
	majority := len(s.replicas)/2 + 1
	if countCopies(s.askToKeep(ctx, keepRequest{Model: segment.File, Segment: true}, majority)) < majority {
		return segment, errors.New("too few replicas have copied a segment")
	}
	return segment, nil
}

// recalling is Archive.Version or Archive.Evidence.
type recalling func(archive.Archive, context.Context, *rollout.State, plan.Version) (rollout.Recall, error)

// stateWith returns a state for reading, with what the archive has of the version.
func (s *server) stateWith(ctx context.Context, state *rollout.State, from recalling, v plan.Version) (*rollout.State, error) {
	recall, err := from(s.archive(), ctx, state, v)
	return recall.View(state), err
}

// lookAhead is lookNow for a view of what a command would do. Its state has what the command would have recalled.
func lookAhead[View any](ctx context.Context, s *server, c rollout.Command, view func(*tracker.Tracker, *rollout.State, time.Duration) (View, error)) (none View, _ error) {
	recall, err := s.archive().For(ctx, s.machine.state(), rollout.Request{Command: c})
	if err != nil {
		return none, err
	}
	return lookNow(ctx, s, func(t *tracker.Tracker, state *rollout.State, now time.Duration) (View, error) {
		return view(t, recall.View(state), now)
	})
}

// lackingSegments counts those that this replica has yet to copy, and that the state no longer repeats.
func (s *server) lackingSegments(state *rollout.State) int {
	return len(slices.DeleteFunc(past.Files(state.Past.Out()), func(file plan.Model) bool { return s.shelf.store.Has(file.Digest) }))
}

func (s *server) commitOwn(ctx context.Context, c rollout.Command) error {
	ctx, cancel := context.WithTimeout(ctx, api.Patience)
	defer cancel()
	_, err := s.commit(ctx, proposal{Request: rollout.Request{By: api.ByGate, Command: c}})
	return err
}

// recallFirst commits the recall of what a request names from the archive, and reports whether the state has moved on.
func (s *server) recallFirst(ctx context.Context, now *committed, p *proposal) (moved bool, _ error) {
	if p.opens != nil || s.closed(now) {
		return false, nil // the segments may come back only after HQ has opened
	}
	recall, err := s.archive().For(ctx, now.State, p.Request)
	if err != nil || recall.Empty() {
		return false, err
	}
	e, _, err := proposal{Request: rollout.Request{By: api.ByGate, Time: p.Time, Command: recall}}.decide(now)
	if err != nil || e == nil {
		return false, err
	}
	if err := s.propose(ctx, e); errors.Is(err, rollout.ErrStale) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	// The recall is the request's own doing, and so no change that its caller has missed.
	before, after := now.Point(), s.machine.state().Point()
	if p.Expect != nil && *p.Expect == before.Epoch {
		p.Expect = &after.Epoch
	}
	if p.ExpectMark == before.Mark {
		p.ExpectMark = after.Mark
	}
	return true, nil
}

type segmentsCall struct {
	relayedFor
	Held rpc.HeldSegments `json:"held"`
}

func (s *server) serveSegments(ctx context.Context, from pki.Name, held rpc.HeldSegments) (rpc.Segments, error) {
	return atLeader(ctx, s, pathSegments, s.serveSegmentsCall, segmentsCall{relayFor(ctx, from), held})
}

func (s *server) serveSegmentsCall(_ context.Context, _ pki.Name, in segmentsCall) (answer rpc.Segments, _ error) {
	if t, _ := s.leading(); t == nil {
		return answer, errNotLeader
	}
	state := s.machine.state()
	files := past.Files(state.Past.Segments)
	if n := in.Held.Count; n > 0 && n <= len(files) && files[n-1].Digest == in.Held.Last {
		answer.From = n
		if n > state.Past.Released { // the plant's other agent may hold more, and a lower receipt would release nothing
			s.segments.last.Store(in.Plant, in.Held.Last)
		}
	}
	answer.Files = files[answer.From:]
	for _, file := range files {
		if !s.shelf.store.Has(file.Digest) && !s.sealer.shown.Has(file.Digest) {
			answer.Lost = append(answer.Lost, file.Digest)
		}
	}
	// Each agent begins with another, so that all the links share the work.
	rand.Shuffle(len(answer.Lost), func(i, j int) { answer.Lost[i], answer.Lost[j] = answer.Lost[j], answer.Lost[i] })
	return answer, nil
}

func (s *server) serveGiveSegment(ctx context.Context, from pki.Name, p rpc.SnapshotParcel) (rpc.Lack, error) {
	return atLeader(ctx, s, pathSegmentParcel, s.serveSegmentParcel, shownParcel{relayFor(ctx, from), p})
}

// serveSegmentParcel stores a part of a segment that the state names. Every shelf is waiting for it, so it goes among the shown
// snapshots. The followers copy it from there, and this replica's shelf from them.
func (s *server) serveSegmentParcel(ctx context.Context, _ pki.Name, in shownParcel) (rpc.Lack, error) {
	if !slices.Contains(past.Files(s.machine.state().Past.Segments), in.Part.Snapshot) {
		return rpc.Lack{}, rpc.Errorf(http.StatusBadRequest, "HQ's archive has no such segment")
	}
	lack, _, err := s.sealer.shown.Accept(ctx, in.Part.Snapshot, in.Part.Parcel)
	if errors.Is(err, modelstore.ErrBadModel) {
		return lack, rpc.Errorf(http.StatusBadRequest, "%v", err)
	}
	return lack, err
}
