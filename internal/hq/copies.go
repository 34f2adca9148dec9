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
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/catchup"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// Each site agent keeps a copy of HQ's log: a snapshot and the entries since, sealed, for they hold every plant's secrets.

const (
	// pathShown takes a shownCopy from a follower.
	pathShown = "/peer/v1/shown-copy"
	// pathBorrow takes a plant's id, and gives its rpc.Copy.
	pathBorrow = "/peer/v1/borrow-copy"
	// borrowPatience is how long a restore waits for a plant's copy.
	borrowPatience = 40 * time.Second
	// An agent that is behind by more than the recent entries gets a snapshot.
	maxRecent      = 1024
	maxRecentBytes = 4 << 20
	// maxBytesWithPlan bounds the compressed entries that go with a plan, since a rollback waits for each byte.
	maxBytesWithPlan = 64 << 10
)

// The options are constants, so neither fails. Both may be shared.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
)

// recentEntries has the last entries that were applied.
type recentEntries struct {
	mu      sync.Mutex
	entries []appliedEntry
	bytes   int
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
	aead cipher.AEAD

	// mu makes the agents that ask for one snapshot share the work.
	mu       sync.Mutex
	snapshot rpc.Copy

	// latest has the pieces that lead to one position, since all agents ask for the same few.
	latest struct {
		mu   sync.Mutex
		to   plan.LogPosition
		from map[plan.LogPosition][][]byte
	}
}

func newSealer(authority *pki.Authority) *sealer {
	key := authority.CopyKey()
	block, _ := aes.NewCipher(key[:]) // neither fails with a key of this length
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return &sealer{aead: aead}
}

// follows ties a piece to the position that it continues, which is zero for a snapshot.
func follows(at plan.LogPosition) []byte {
	return fmt.Appendf(nil, "%d %d %d", at.Seq, at.Mark, at.Entries)
}

func (s *sealer) seal(from plan.LogPosition, text []byte) [][]byte {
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
		s.latest.from[from] = s.seal(from, text)
	}
	return rpc.Copy{At: to, Pieces: s.latest.from[from]}, true
}

// whole returns a copy that begins with a snapshot. All agents ask at about the same time, so they share one that is young.
func (s *sealer) whole(now *committed, recent *recentEntries) (rpc.Copy, error) {
	const young = 64 // entries
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.snapshot.At == now.position() {
		return s.snapshot, nil
	}
	if since, ok := s.entries(recent, s.snapshot.At, now.position()); ok && s.snapshot.Whole && now.entries < s.snapshot.At.Entries+young {
		return rpc.Copy{At: since.At, Whole: true, Pieces: slices.Concat(s.snapshot.Pieces, since.Pieces)}, nil
	}
	text, err := now.encode()
	if err != nil {
		return rpc.Copy{}, err
	}
	s.snapshot = rpc.Copy{At: now.position(), Whole: true, Pieces: s.seal(plan.LogPosition{}, text)}
	return s.snapshot, nil
}

var errBadCopy = rpc.Errorf(http.StatusUnprocessableEntity, "the copy of HQ's log is damaged, or is another cluster's")

// open returns the state that a whole copy leads to.
func (s *sealer) open(c rpc.Copy) (*committed, error) {
	var state *committed
	var at plan.LogPosition
	for _, piece := range c.Pieces {
		text, err := s.aead.Open(nil, nil, piece, follows(at))
		if err != nil {
			return nil, errBadCopy
		}
		if text, err = decompressor.DecodeAll(text, nil); err == nil {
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

// serveCopy holds an agent's poll until an open HQ has entries that its copy lacks.
func (s *server) serveCopy(ctx context.Context, from pki.Name, req rpc.CopyRequest) (rpc.Copy, error) {
	ctx, cancel := context.WithTimeout(ctx, rpc.MaxPollWait)
	defer cancel()
	for {
		now := s.machine.current.Load()
		ahead := now.Head() != req.Has.Head || now.entries > req.Has.Entries
		if ahead && !s.closed(now) && now.GivesCopy(from.Plant(), req.Has.Head, req.Plans) {
			var err error
			news, ok := s.sealer.entries(&s.machine.recent, req.Has, now.position())
			if !ok || req.Whole || req.Has.Seq == 0 {
				news, err = s.sealer.whole(now, &s.machine.recent)
			}
			news.Generation = s.sealer.sealGeneration(s.log.Set())
			return news, err
		}
		select {
		case <-now.replaced:
		case <-ctx.Done():
			return rpc.Copy{}, nil
		}
	}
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

type shownCopy struct {
	Plant       fleet.PlantID `json:"plant"`
	Agent       int           `json:"agent"`
	Copy        rpc.Copy      `json:"copy"`
	Certificate []byte        `json:"certificate,omitempty"`
}

func (s *server) serveShowCopy(ctx context.Context, from pki.Name, c rpc.Copy) (struct{}, error) {
	return atLeader(ctx, s, pathShown, s.serveShown, shownCopy{from.Plant(), from.Number(), c, certificateOf(ctx)})
}

// serveShown has a closed HQ take a copy or hold it against its own log, and an open one bury it.
func (s *server) serveShown(ctx context.Context, _ pki.Name, in shownCopy) (done struct{}, _ error) {
	t, _ := s.leading()
	if t == nil {
		return done, errNotLeader
	}
	ctx, release := s.onBehalfOf(ctx, in.Certificate)
	defer release()
	ctx, cancel := context.WithTimeout(ctx, api.Patience)
	defer cancel()
	if err := s.trustedBarrier(ctx); err != nil {
		return done, err
	}
	t.lend(in)
	if now := s.machine.current.Load(); now.Supersedes(in.Copy.At.Head) && (now.Head() != in.Copy.At.Head || now.entries >= in.Copy.At.Entries) {
		return done, nil // another agent was first
	}
	other, err := s.sealer.open(in.Copy)
	if err != nil {
		return done, err
	}
	if !s.closed(s.machine.current.Load()) {
		_, err := s.commit(ctx, proposal{Request: rollout.Request{By: api.ByPlant(in.Plant), Command: rollout.Bury{Plant: in.Plant, Copy: other.State}}})
		return done, err
	}
	defer nudge(t.urgent)
	for err = rollout.ErrStale; errors.Is(err, rollout.ErrStale); {
		err = s.catchUp(ctx, t, other)
	}
	return done, err
}

func (s *server) catchUp(ctx context.Context, t *tenure, other *committed) error {
	now := s.machine.current.Load()
	if !s.closed(now) || now.Head() == other.Head() && now.entries >= other.entries {
		return nil
	}
	t.mu.Lock()
	take := t.roll.Show(now.State, other.State)
	t.mu.Unlock()
	if !take {
		return nil
	}
	text, err := other.encode()
	if err != nil {
		return err
	}
	slog.Warn("taking a plant's copy of the log, which has more than HQ's own", "changes", other.Seq, "own_changes", now.Seq)
	return s.propose(ctx, &entry{Seq: now.Seq, Epoch: now.Epoch, Copy: compressor.EncodeAll(text, nil)})
}

// takeCopy applies an entry's Copy. HQ stays closed.
func (c *committed) takeCopy(compressed []byte) (committed, error) {
	text, err := decompressor.DecodeAll(compressed, nil)
	if err != nil {
		return *c, err
	}
	next, err := decodeSnapshot(text)
	if err != nil {
		return *c, err
	}
	next.State, next.signOuts, next.opened.Term = c.CatchUp(next.State), next.signOuts.WithAll(c.signOuts), 0
	return *next, nil
}

// serveBorrow asks a plant for its copy.
func (s *server) serveBorrow(ctx context.Context, _ pki.Name, plant fleet.PlantID) (rpc.Copy, error) {
	t, _ := s.leading()
	if t == nil {
		return rpc.Copy{}, fmt.Errorf("plants reach HQ only while it has a majority: %s", s.trouble())
	}
	lent := make(chan rpc.Copy, 1)
	t.mu.Lock()
	agent, found := t.roll.Newest(s.machine.state(), plant)
	if found {
		t.borrowers[agent] = lent
	}
	t.mu.Unlock()
	if !found {
		return rpc.Copy{}, rpc.Errorf(http.StatusConflict, "no agent of %.80q has told HQ of a copy of its log", plant)
	}
	ctx, cancel := context.WithTimeout(ctx, borrowPatience)
	defer cancel()
	select {
	case c := <-lent:
		return c, nil
	case <-ctx.Done():
		return rpc.Copy{}, fmt.Errorf("%s has not sent its copy within %s", plant, borrowPatience)
	}
}

// lend hands a copy to whoever has asked for it.
func (t *tenure) lend(in shownCopy) {
	t.mu.Lock()
	defer t.mu.Unlock()
	agent := catchup.Agent{Plant: in.Plant, Number: in.Agent}
	if lent := t.borrowers[agent]; lent != nil {
		lent <- in.Copy
		delete(t.borrowers, agent)
	}
}
