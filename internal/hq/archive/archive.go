// Package archive writes and reads the segments into which HQ's past leaves its state. They are stored like models, so
// replicas copy, check and back them up in the same way.
package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/hq/past"
	"kestrel/internal/hq/refusal"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/snapshots"
	"kestrel/internal/modelstore"
	"kestrel/internal/plan"
)

const (
	fileName = "segment"
	// Recent is how many of the newest entries are never sealed, and also the fewest that a segment has.
	Recent = 256
	// A segment is read whole, so it is kept small.
	mostEntries, mostVersions = 2048, 512
	// mostSegments keeps one change within the size of a log entry.
	mostSegments = 64
)

// ErrUnavailable means that this replica cannot read a segment.
var ErrUnavailable = refusal.Refused("HQ has yet to get a part of its archive back from the other replicas or the plants: try again in a minute, or restore a backup")

// Archive reads and writes the segments in a store.
type Archive struct{ Store *modelstore.Store }

// Cut returns the segments that are due, of the entries up to told.
func Cut(s *rollout.State, told uint64) (segments []*rollout.Segment) {
	sealed := s.Past.Through()
	end := min(told, s.Seq-min(s.Seq, Recent), sealed+mostSegments*mostEntries)
	// An old HQ makes larger segments, since each costs every change a look.
	if least := min(max(Recent, sealed/16), mostEntries); end < sealed+least {
		return nil
	}
	for entries := range slices.Chunk(s.History.After(sealed)[:end-sealed], mostEntries) {
		segments = append(segments, &rollout.Segment{Entries: entries})
	}
	over := slices.SortedFunc(maps.Keys(rollout.Over(s, end)), func(a, b plan.Version) int {
		x, y := s.Models[a].Digest, s.Models[b].Digest
		return cmp.Or(slices.Compare(x[:], y[:]), cmp.Compare(a, b))
	})
	// Names for the same files share a segment, since they leave together. What finds no room waits for the next.
	room := min(mostVersions, len(over)/len(segments)+1)
	for _, g := range segments {
		for len(over) > 0 && (len(g.Versions) < room || g.Versions[len(g.Versions)-1].Model.Digest == s.Models[over[0]].Digest) {
			g.Versions, over = append(g.Versions, rollout.Archive(s, over[0])), over[1:]
		}
	}
	return segments
}

// Write stores a segment of the state.
func (a Archive) Write(ctx context.Context, s *rollout.State, g *rollout.Segment) (past.Segment, error) {
	described := g.Describe(s)
	described.Key = make([]byte, keySize)
	_, _ = rand.Read(described.Key) // it never fails
	text, err := g.Encode()
	if err != nil {
		return described, err
	}
	packed, err := packerOf(&described).Pack(text)
	if err != nil {
		return described, err
	}
	described.File, err = a.Store.Put(ctx, fileName, packed)
	return described, err
}

const keySize = 32

func packerOf(g *past.Segment) *snapshots.Packer {
	var key [keySize]byte
	copy(key[:], g.Key)
	return snapshots.NewPacker(key)
}

// Read returns a segment's contents.
func (a Archive) Read(ctx context.Context, g *past.Segment) (*rollout.Segment, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	packed, err := a.Store.ReadFile(g.File.Digest, fileName)
	if err != nil {
		_ = a.Store.Verify(ctx, g.File) // this marks a damaged one for repair
		return nil, ErrUnavailable
	}
	text, err := packerOf(g).Unpack(packed)
	if err != nil {
		return nil, err
	}
	return rollout.DecodeSegment(text)
}

// Search returns a page of the whole history, oldest first.
func (a Archive) Search(ctx context.Context, s *rollout.State, q api.HistoryQuery) ([]*api.Entry, error) {
	page := rollout.Search(s, s.History.After(s.Past.Through()), q)
	for i := s.Past.Released - 1; i >= 0 && len(page) < q.Limit; i-- {
		g := &s.Past.Segments[i]
		tooNew := q.Before != 0 && i > 0 && s.Past.Segments[i-1].Last+1 >= q.Before
		if tooNew || q.Version != "" && !g.MayKnow(string(q.Version)) {
			continue
		}
		contents, err := a.Read(ctx, g)
		if err != nil {
			return nil, err
		}
		rest := q
		rest.Limit -= len(page)
		page = slices.Concat(rollout.Search(s, contents.Entries, rest), page)
	}
	return append([]*api.Entry{}, page...), nil
}
