package hq

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/catchup"
	"kestrel/internal/hq/snapshots"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// Each site agent keeps a copy of HQ's log: a snapshot and the entries since, sealed, for they hold every plant's secrets.
// This file makes and opens copies. shown_copies.go takes them back.

const (
	// An agent that is behind by more than the recent entries gets a snapshot.
	maxRecent      = 1024
	maxRecentBytes = 4 << 20
	// maxBytesWithPlan bounds the compressed entries that go with a plan, since a rollback waits for each byte.
	maxBytesWithPlan = 64 << 10
	// maxSnapshotInMessage is the largest sealed snapshot that is not worth a download of its own.
	maxSnapshotInMessage = 1 << 20
	// givenLife is how long a snapshot is kept for agents after their last request, unless it is the newest.
	givenLife = 30 * time.Second
)

// The options are constants, so none fails. All may be shared. Snapshots have a compressor of their own, so that no plan's
// entries wait behind one. The default window would keep 16 MB for each.
var (
	entryCompressor, _    = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
	snapshotCompressor, _ = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
	decompressor, _       = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
)

// recentEntries has the last entries that were applied.
type recentEntries struct {
	mu      sync.Mutex
	entries []appliedEntry
	bytes   int
	// added counts the bytes of all that were ever added.
	added atomic.Uint64
}

type appliedEntry struct {
	from, to plan.LogPosition
	data     json.RawMessage
}

func (r *recentEntries) add(before, after *committed, data []byte) {
	if before.Rescue != nil || after.Rescue != nil || !after.Upgraded() {
		r.clear() // an agent's copy may be at the same position as these, and have other entries
		return
	}
	r.added.Add(uint64(len(data)))
	r.mu.Lock()
	defer r.mu.Unlock()
	r.entries, r.bytes = append(r.entries, appliedEntry{before.position(), after.position(), data}), r.bytes+len(data)
	for len(r.entries) > maxRecent || r.bytes > maxRecentBytes {
		r.entries, r.bytes = r.entries[1:], r.bytes-len(r.entries[0].data)
	}
}

func (r *recentEntries) clear() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.entries, r.bytes = nil, 0
}

// between returns the entries that lead from one position to another, or nil if it lacks some.
func (r *recentEntries) between(from, to plan.LogPosition) (entries []json.RawMessage) {
	r.mu.Lock()
	defer r.mu.Unlock()
	first := slices.IndexFunc(r.entries, func(e appliedEntry) bool { return e.from == from })
	last := slices.IndexFunc(r.entries, func(e appliedEntry) bool { return e.to == to })
	for i := first; first >= 0 && i <= last; i++ {
		entries = append(entries, r.entries[i].data)
	}
	return entries
}

// sealer makes and opens the pieces of copies.
type sealer struct {
	aead   cipher.AEAD
	packer *snapshots.Packer
	// given has the large snapshots that this replica has made, and shown those that plants have sent it.
	given, shown *snapshots.Store

	// mu makes the agents that ask for one snapshot share the work.
	mu sync.Mutex
	// snapshot is the last that was made, and release5Snapshot the last for an agent that cannot fetch one.
	snapshot, release5Snapshot rpc.Copy

	// latest has the pieces that lead to one position, since all agents ask for the same few.
	latest struct {
		mu   sync.Mutex
		to   plan.LogPosition
		from map[plan.LogPosition][][]byte
	}
}

// openSealer keeps its snapshots in the folder.
func openSealer(authority *pki.Authority, dir string) (*sealer, error) {
	key := authority.CopyKey()
	block, _ := aes.NewCipher(key[:]) // neither fails with a key of this length
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	given, givenErr := snapshots.Open(filepath.Join(dir, "given"), givenLife)
	shown, shownErr := snapshots.Open(filepath.Join(dir, "shown"), shownLife)
	return &sealer{aead: aead, packer: snapshots.NewPacker(key), given: given, shown: shown}, errors.Join(givenErr, shownErr)
}

// follows ties a piece to the position that it continues, which is zero for a snapshot.
func follows(at plan.LogPosition) []byte {
	return fmt.Appendf(nil, "%d %d %d", at.Seq, at.Mark, at.Entries)
}

// names ties a first piece to the stored snapshot that it stands for.
func names(snapshot plan.Model) []byte {
	return fmt.Appendf(nil, "snapshot %s %s %d", snapshot.Digest, snapshot.Index, snapshot.Size)
}

// vouches reports whether a replica of this cluster has made the stored snapshot.
func (s *sealer) vouches(snapshot plan.Model, seal []byte) bool {
	_, err := s.aead.Open(nil, nil, seal, names(snapshot))
	return err == nil
}

func (s *sealer) seal(compressor *zstd.Encoder, from plan.LogPosition, text []byte) [][]byte {
	return [][]byte{s.aead.Seal(nil, nil, compressor.EncodeAll(text, nil), follows(from))}
}

// entries returns what takes a copy from one position to another, or false if some entries are no longer recent.
func (s *sealer) entries(recent *recentEntries, from, to plan.LogPosition) (rpc.Copy, bool) {
	entries := recent.between(from, to)
	if entries == nil {
		return rpc.Copy{}, false
	}
	s.latest.mu.Lock()
	defer s.latest.mu.Unlock()
	if s.latest.to != to {
		s.latest.to, s.latest.from = to, map[plan.LogPosition][][]byte{}
	}
	if s.latest.from[from] == nil {
		text, _ := json.Marshal(entries) // each has been decoded once
		s.latest.from[from] = s.seal(entryCompressor, from, text)
	}
	return rpc.Copy{At: to, Pieces: s.latest.from[from]}, true
}

// whole returns a copy that begins with a snapshot. All agents ask at about the same time, so they share one that is young.
func (s *sealer) whole(ctx context.Context, now *committed, recent *recentEntries, fetches bool) (rpc.Copy, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last := &s.snapshot
	if !fetches {
		last = &s.release5Snapshot
	}
	if c, young := s.continued(*last, now, recent); young {
		return c, nil
	}
	c, err := s.newSnapshot(ctx, now, fetches)
	if err == nil {
		*last = c
	}
	return c, err
}

// continued returns a snapshot with the entries since, if it is still young. A stored one stays so for longer, since an
// agent may be half-way through fetching it.
func (s *sealer) continued(snapshot rpc.Copy, now *committed, recent *recentEntries) (_ rpc.Copy, young bool) {
	const youngEntries = 64
	if !snapshot.Whole || snapshot.HasSnapshot() && !s.given.Has(snapshot.Snapshot.Digest) {
		return rpc.Copy{}, false
	}
	if snapshot.At == now.position() {
		return snapshot, true
	}
	since, ok := s.entries(recent, snapshot.At, now.position())
	young = ok && since.PieceBytes() <= maxSnapshotInMessage && (snapshot.HasSnapshot() || now.entries < snapshot.At.Entries+youngEntries)
	snapshot.At, snapshot.Pieces = since.At, slices.Concat(snapshot.Pieces, since.Pieces)
	return snapshot, young
}

// newSnapshot returns a copy of the state with no entries. With mayStore, a large snapshot goes into the store.
func (s *sealer) newSnapshot(ctx context.Context, state *committed, mayStore bool) (rpc.Copy, error) {
	c := rpc.Copy{At: state.position(), Whole: true}
	text, err := state.encode()
	var packed []byte
	if err == nil && mayStore && len(text) > maxSnapshotInMessage {
		packed, err = s.packer.Pack(text)
	}
	if err != nil {
		return rpc.Copy{}, err
	}
	if len(packed) <= maxSnapshotInMessage {
		c.Pieces = s.seal(snapshotCompressor, plan.LogPosition{}, text)
		return c, nil
	}
	// Other agents wait for the same work, so it goes on if this one hangs up.
	if c.Snapshot, err = s.given.Put(context.WithoutCancel(ctx), packed); err != nil {
		return rpc.Copy{}, fmt.Errorf("store a snapshot of HQ's state: %w", err)
	}
	c.Pieces = [][]byte{s.aead.Seal(nil, nil, nil, names(c.Snapshot))}
	return c, nil
}

var errBadCopy = rpc.Errorf(http.StatusUnprocessableEntity, "the copy of HQ's log is damaged, or is another cluster's")

// open returns the state that a whole copy leads to. A stored snapshot must have been shown to this replica.
func (s *sealer) open(c rpc.Copy) (*committed, error) {
	var state *committed
	var at plan.LogPosition
	for i, piece := range c.Pieces {
		var text []byte
		var err error
		if i == 0 && c.HasSnapshot() {
			text, err = s.openStored(c.Snapshot, piece)
		} else {
			text, err = s.openPiece(at, piece)
		}
		if err == nil {
			state, err = extend(state, text)
		}
		if err != nil {
			return nil, fmt.Errorf("read a copy of HQ's log: %w", err)
		}
		at = state.position()
	}
	if state == nil || at != c.At {
		return nil, errBadCopy
	}
	return state, nil
}

func (s *sealer) openPiece(from plan.LogPosition, piece []byte) ([]byte, error) {
	compressed, err := s.aead.Open(nil, nil, piece, follows(from))
	if err != nil {
		return nil, errBadCopy
	}
	return decompressor.DecodeAll(compressed, nil)
}

func (s *sealer) openStored(snapshot plan.Model, seal []byte) ([]byte, error) {
	if !s.vouches(snapshot, seal) {
		return nil, errBadCopy
	}
	packed, err := s.shown.Read(snapshot)
	if err != nil {
		return nil, err
	}
	return s.packer.Unpack(packed)
}

// extend applies a piece: a snapshot if there is no state yet, and otherwise entries.
func extend(state *committed, text []byte) (*committed, error) {
	if state == nil {
		return decodeSnapshot(text)
	}
	var entries []json.RawMessage
	if err := json.Unmarshal(text, &entries); err != nil {
		return nil, err
	}
	for _, data := range entries {
		next, err := state.apply(data)
		if err != nil {
			return nil, err
		}
		state = &next
	}
	return state, nil
}

// serveCopy holds an agent's poll until an open HQ has entries that its copy lacks, and that cannot wait for the poll's end.
func (s *server) serveCopy(ctx context.Context, from pki.Name, req rpc.CopyRequest) (rpc.Copy, error) {
	ctx, cancel := context.WithTimeout(ctx, rpc.MaxPollWait)
	defer cancel()
	gathering, gathered := context.WithTimeout(ctx, rpc.MaxPollWait-time.Second)
	defer gathered()
	due, before := gathering.Done(), s.machine.recent.added.Load()
	s.machine.keepers.hear(catchup.Agent{Plant: from.Plant(), Number: from.Number()}, req.Has)
	// The keepers must have the log up to owed when patience ends.
	var patience <-chan time.Time
	owed := req.Has
	for {
		now := s.machine.current.Load()
		ahead := now.Head() != req.Has.Head || now.entries > req.Has.Entries
		waits := ahead && due != nil && s.copyMayWait(now, from.Plant(), req.Has, s.machine.recent.added.Load()-before)
		if ahead && !waits && !s.closed(now) && now.GivesCopy(from.Plant(), req.Has.Head, req.Plans) {
			news, err := s.newsFor(ctx, now, req)
			if err != nil {
				slog.Error("an agent gets no copy of HQ's log", "agent", from.ID, "error", err)
				<-ctx.Done() // it would ask again at once, and the work is not small
			}
			return news, err
		}
		if waits && patience == nil && owed != now.position() {
			owed, patience = now.position(), time.After(keeperPatience)
		}
		select {
		case <-now.replaced:
		case <-patience:
			if patience = nil; !s.machine.keepers.hold(s.machine.current.Load(), owed) {
				due = nil
			}
		case <-due:
			due = nil
		case <-ctx.Done():
			return rpc.Copy{}, nil
		}
	}
}

var errCopyTooLarge = rpc.Errorf(http.StatusRequestEntityTooLarge, "HQ's state is too large for an agent of release 5 to copy: upgrade the agent")

// newsFor returns what takes an agent's copy to the state.
func (s *server) newsFor(ctx context.Context, now *committed, req rpc.CopyRequest) (rpc.Copy, error) {
	news, continues := s.sealer.entries(&s.machine.recent, req.Has, now.position())
	if continues = continues && req.Has.Seq != 0; !continues || req.Whole {
		whole, err := s.sealer.whole(ctx, now, &s.machine.recent, req.Fetches)
		if err == nil && !whole.FitsMessage() {
			err = errCopyTooLarge
		}
		switch {
		case err == nil:
			news = whole
		case !continues:
			return rpc.Copy{}, err
		default:
			slog.Debug("an agent's copy of HQ's log goes on from its old snapshot", "error", err)
		}
	}
	news.Generation = s.sealer.sealGeneration(s.log.Set())
	return news, nil
}

// entriesWithPlan returns what continues a copy up to the state's plan, or nothing if that must wait for serveCopy.
func (s *server) entriesWithPlan(now *committed, plant fleet.PlantID, holds plan.LogPosition) rpc.Copy {
	if holds.Seq == 0 || !now.GivesCopy(plant, holds.Head, nil) {
		return rpc.Copy{}
	}
	news, ok := s.sealer.entries(&s.machine.recent, holds, now.position())
	if ok && len(news.Pieces[0]) > maxBytesWithPlan {
		news = rpc.Copy{}
	}
	news.Generation = s.sealer.sealGeneration(s.log.Set())
	return news
}
