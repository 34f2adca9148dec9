package site

import (
	"context"
	"errors"
	"slices"
	"time"

	"kestrel/internal/modelstore"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

const (
	segmentsDir = "hq-archive"
	// segmentsInterval is the time between two questions about HQ's archive, and scrubSegmentsEvery between two readings of it.
	segmentsInterval   = 30 * time.Second
	scrubSegmentsEvery = 24 * time.Hour
)

// segmentKeeper holds the agent's copy of HQ's archive, which it cannot read. It deletes no segment, since an HQ that names
// none of them may have lost its disks.
type segmentKeeper struct {
	*site
	store *modelstore.Store
	// listed has the segments that HQ last named.
	listed []plan.Model
}

// keepSegments fetches the segments that the agent lacks, and gives back those that HQ has lost.
func (s *site) keepSegments(ctx context.Context) {
	k := segmentKeeper{site: s, store: s.logCopy.segments}
	var rounds failures
	nextScrub := clock.Now() + scrubSegmentsEvery
	for tries := 0; clock.Sleep(ctx, segmentsInterval); {
		if p := s.currentPlan(); p == nil || p.Level < 1 {
			continue
		}
		if clock.Now() >= nextScrub {
			nextScrub = clock.Now() + scrubSegmentsEvery
			for _, file := range k.listed {
				_ = k.store.Verify(ctx, file) // a damaged one is fetched again
			}
		}
		err := k.exchange(ctx, s.lastLeader(tries))
		if tries++; err == nil {
			tries = 0
		}
		if cutOff, _ := s.cutOff.Get(); cutOff.IsZero() && ctx.Err() == nil {
			rounds.note("cannot keep the copy of HQ's archive in step", err)
		}
	}
}

func (k *segmentKeeper) lacks(file plan.Model) bool { return !k.store.Has(file.Digest) }

// exchange goes on for as long as it moves a segment, so that HQ soon hears of each.
func (k *segmentKeeper) exchange(ctx context.Context, replica string) error {
	for {
		held := rpc.HeldSegments{Count: len(k.listed)}
		if i := slices.IndexFunc(k.listed, k.lacks); i >= 0 {
			held.Count = i
		}
		if held.Count > 0 {
			held.Last = k.listed[held.Count-1].Digest
		}
		answer, err := callForCopy[rpc.Segments](ctx, k.link, replica, rpc.PathSegments, held)
		if err != nil {
			return err
		}
		before := len(k.listed)
		k.listed = slices.Concat(k.listed[:min(answer.From, held.Count)], answer.Files)
		moved, err := k.move(ctx, replica, answer.Lost)
		if err != nil || !moved && len(k.listed) == before {
			return err
		}
	}
}

// move gives back the lost segments that the agent has, and fetches the others that it lacks.
func (k *segmentKeeper) move(ctx context.Context, replica string, lost []plan.Digest) (moved bool, err error) {
	for _, digest := range lost {
		file, has := k.store.Model(digest)
		if !has || k.lacks(file) {
			continue
		}
		err = errors.Join(err, k.store.Push(file, func(p rpc.Parcel) (rpc.Lack, error) {
			return callForCopy[rpc.Lack](ctx, k.bulkLink, replica, rpc.PathGiveSegment, rpc.SnapshotParcel{Snapshot: file, Parcel: p})
		}))
		if err != nil && !errors.Is(err, modelstore.ErrDamaged) {
			return moved, err
		}
	}
	for _, file := range k.listed {
		if k.lacks(file) && !slices.Contains(lost, file.Digest) {
			if err := k.store.FetchFrom(ctx, file, k.snapshotSource(replica)); err != nil {
				return moved, err
			}
			moved = true
		}
	}
	return moved, err
}
