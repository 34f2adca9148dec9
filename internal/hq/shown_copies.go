package hq

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/catchup"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/modelstore"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// An agent shows HQ its copy of the log when asked: first a large snapshot, parcel by parcel, and then the pieces.

const (
	// pathShown takes a shownCopy from a follower, and pathShownParcel a shownParcel.
	pathShown       = "/peer/v1/shown-copy"
	pathShownParcel = "/peer/v1/shown-parcel"
	// maxShownCopy has room for the largest copy that an agent of release 5 can have got, which it sends as one message.
	maxShownCopy = 256 << 20
	// shownLife is how long a snapshot, or a part of one, is kept after the last parcel.
	shownLife = time.Hour
	// maxCopyInEntry is the largest copy that a closed HQ takes as an entry. A snapshot costs an election and the plants' calls.
	maxCopyInEntry = 4 << 20
)

type shownCopy struct {
	relayedFor
	Copy rpc.Copy `json:"copy"`
}

type shownParcel struct {
	relayedFor
	Part rpc.SnapshotParcel `json:"part"`
}

func (s *server) serveShowCopy(ctx context.Context, from pki.Name, c rpc.Copy) (struct{}, error) {
	return atLeader(ctx, s, pathShown, s.serveShown, shownCopy{relayFor(ctx, from), c})
}

func (s *server) serveShowSnapshot(ctx context.Context, from pki.Name, p rpc.SnapshotParcel) (rpc.Lack, error) {
	return atLeader(ctx, s, pathShownParcel, s.serveShownParcel, shownParcel{relayFor(ctx, from), p})
}

// has reports whether the log has all that a copy at the position can tell it.
func (c *committed) has(at plan.LogPosition) bool {
	return c.Supersedes(at.Head) && (c.Head() != at.Head || c.entries >= at.Entries)
}

// serveShownParcel stores a part of a snapshot. It stores none that HQ has not sealed itself.
func (s *server) serveShownParcel(ctx context.Context, _ pki.Name, in shownParcel) (rpc.Lack, error) {
	t, err := s.admitAgent(ctx, in.Certificate)
	if err != nil {
		return rpc.Lack{}, err
	}
	if !s.sealer.vouches(in.Part.Snapshot, in.Part.Seal) {
		return rpc.Lack{}, errBadCopy
	}
	t.mu.Lock()
	borrowed := t.borrowers[in.agent()] != nil
	t.mu.Unlock()
	if !borrowed && s.machine.current.Load().has(in.Part.At) {
		return rpc.Lack{}, nil // another agent was first
	}
	lack, have, err := s.sealer.shown.Accept(ctx, in.Part.Snapshot, in.Part.Parcel)
	if errors.Is(err, modelstore.ErrBadModel) {
		return rpc.Lack{}, rpc.Errorf(http.StatusBadRequest, "%v", err)
	}
	if ctx.Err() == nil && (err != nil || len(in.Part.Parcel.Chunks) > 0) {
		t.noteProgress(in.agent(), have, in.Part.Snapshot.Size, err)
	}
	return lack, err
}

// noteProgress keeps a closed HQ waiting for the agent's copy, and has status say how it stands.
func (t *tenure) noteProgress(a catchup.Agent, have, size int64, err error) {
	p := catchup.Progress{Have: have, Size: size, At: clock.Now()}
	if err != nil {
		p.Trouble = err.Error()
		slog.Error("cannot take a plant's copy of the log", "plant", a.Plant, "error", err)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.roll.Note(a, p)
}

// serveShown has a closed HQ take a copy or hold it against its own log, and an open one bury it.
func (s *server) serveShown(ctx context.Context, _ pki.Name, in shownCopy) (done struct{}, _ error) {
	t, err := s.admitAgent(ctx, in.Certificate)
	if err != nil {
		return done, err
	}
	complete := !in.Copy.HasSnapshot() || s.sealer.shown.Has(in.Copy.Snapshot.Digest)
	if complete {
		t.lend(in)
	}
	s.reading.Lock()
	defer s.reading.Unlock()
	switch still, _ := s.leading(); {
	case s.machine.current.Load().has(in.Copy.At):
		return done, nil // another agent was first
	case still != t:
		return done, errNotLeader
	case !complete:
		return done, errors.New("HQ's leader lacks the copy's snapshot")
	}
	other, err := s.sealer.open(in.Copy)
	if err != nil {
		slog.Error("cannot read a plant's copy of the log", "plant", in.Plant, "error", err)
		return done, err
	}
	if !s.closed(s.machine.current.Load()) {
		ctx, cancel := context.WithTimeout(ctx, api.Patience)
		defer cancel()
		_, err := s.commit(ctx, proposal{Request: rollout.Request{By: api.ByPlant(in.Plant), Command: rollout.Bury{Plant: in.Plant, Copy: other.State}}})
		return done, err
	}
	defer nudge(t.urgent)
	for err = rollout.ErrStale; errors.Is(err, rollout.ErrStale); {
		err = s.catchUp(ctx, t, in, other)
	}
	return done, err
}

// lacks reports whether HQ is closed, and its log is not the other's or a longer one with the same changes.
func (s *server) lacks(now, other *committed) bool {
	return s.closed(now) && (now.Head() != other.Head() || now.entries < other.entries)
}

func (s *server) catchUp(ctx context.Context, t *tenure, in shownCopy, other *committed) error {
	now := s.machine.current.Load()
	if !s.lacks(now, other) {
		return nil
	}
	t.mu.Lock()
	take := t.roll.Show(now.State, other.State)
	t.mu.Unlock()
	if !take {
		return nil
	}
	slog.Warn("taking a plant's copy of the log, which has more than HQ's own", "changes", other.Seq, "own_changes", now.Seq)
	if size := in.Copy.Snapshot.Size + int64(in.Copy.PieceBytes()); size > maxCopyInEntry {
		t.noteProgress(in.agent(), size, size, nil)
		err := s.installCopy(ctx, other)
		if err != nil {
			t.noteProgress(in.agent(), size, size, err)
		}
		return err
	}
	text, err := other.encode()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, api.Patience)
	defer cancel()
	return s.propose(ctx, &entry{Seq: now.Seq, Epoch: now.Epoch, Copy: snapshotCompressor.EncodeAll(text, nil)})
}

// takeCopy applies an entry's Copy.
func (c *committed) takeCopy(compressed []byte) (committed, error) {
	text, err := decompressor.DecodeAll(compressed, nil)
	if err != nil {
		return *c, err
	}
	other, err := decodeSnapshot(text)
	if err != nil {
		return *c, err
	}
	return *c.caughtUp(*other), nil
}

// caughtUp returns the closed HQ that has taken another log in the place of its own.
func (c *committed) caughtUp(other committed) *committed {
	other.State, other.signOuts, other.opened.Term = c.CatchUp(other.State), other.signOuts.WithAll(c.signOuts), 0
	return &other
}
