package site

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/internal/modelstore"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
	"kestrel/internal/platform/watch"
	"kestrel/internal/rpc"
)

const (
	copyFile     = "hq-log.json"
	snapshotsDir = "hq-log-snapshots"
	copyFormat   = 1
	// A copy with more pieces than these, or more bytes in them, needs a new snapshot. The pieces go to HQ as one message,
	// and are written anew at each change.
	maxPieces     = 500
	maxPieceBytes = 4 << 20
	// scrubCopyEvery is the time between two readings of a stored snapshot.
	scrubCopyEvery = time.Hour
)

// logCopy is the agent's copy of HQ's log, from which HQ catches up when its own disks are old or empty. The agent cannot read it.
type logCopy struct {
	path  string
	store *modelstore.Store
	// segments has the archive, which is the part of HQ's past that no snapshot has.
	segments *modelstore.Store
	kept     atomic.Pointer[rpc.Copy]
	wanted   chan struct{}
	// snapshots changes whenever the copy begins anew.
	snapshots watch.Value[plan.LogPosition]
	// offered has the entries that came with the latest plan. No plan waits for their write.
	offered watch.Value[*extension]
	// saving guards the fields below.
	saving sync.Mutex
	// saved is the snapshot that the pieces on the disk continue, and fetched the last that HQ has offered.
	saved, fetched plan.Digest
	saveFailures   failures
}

// extension is what HQ has answered to an agent that held the copy base.
type extension struct {
	base *rpc.Copy
	news rpc.Copy
}

// savedCopy is the content of copyFile. A copy with a stored snapshot has a field of its own, so that an agent which goes back
// to release 5 finds no copy, and not half of one.
type savedCopy struct {
	rpc.Copy
	Stored *rpc.Copy `json:"stored,omitempty"`
}

func loadCopy(data string) (*logCopy, error) {
	store, err := modelstore.Open(filepath.Join(data, snapshotsDir))
	if err != nil {
		return nil, err
	}
	segments, err := modelstore.Open(filepath.Join(data, segmentsDir))
	if err != nil {
		return nil, err
	}
	c := &logCopy{path: filepath.Join(data, copyFile), store: store, segments: segments, wanted: make(chan struct{}, 1)}
	var saved savedCopy
	err = durable.Load(c.path, copyFormat, &saved)
	held := cmp.Or(saved.Stored, &saved.Copy)
	if err == nil && held.HasSnapshot() && !store.Has(held.Snapshot.Digest) {
		err = fmt.Errorf("%w: its snapshot is not all here", durable.ErrDamaged)
	}
	c.saved, c.fetched = held.Snapshot.Digest, held.Snapshot.Digest
	switch {
	case errors.Is(err, durable.ErrDamaged):
		slog.Warn("starting without the copy of HQ's log", "error", err)
		held = &rpc.Copy{}
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return nil, err
	}
	c.kept.Store(held)
	return c, nil
}

// get returns the copy, which must not be modified.
func (c *logCopy) get() *rpc.Copy { return c.kept.Load() }

// ask has the copy shown to HQ.
func (c *logCopy) ask() {
	select {
	case c.wanted <- struct{}{}:
	default:
	}
}

func (c *logCopy) offer(base *rpc.Copy, news rpc.Copy) {
	if len(news.Pieces) > 0 {
		c.offered.Set(&extension{base, news})
	}
}

// extend saves the longer copy, unless another answer has meanwhile replaced its snapshot or taken it further.
func (c *logCopy) extend(e *extension) {
	if e == nil {
		return
	}
	next := e.news
	if !next.Whole {
		next.Whole, next.Snapshot, next.Pieces = true, e.base.Snapshot, slices.Concat(e.base.Pieces, next.Pieces)
	}
	c.saving.Lock()
	defer c.saving.Unlock()
	if held := c.get(); held != e.base {
		sameSnapshot := len(held.Pieces) > 0 && len(e.base.Pieces) > 0 && bytes.Equal(held.Pieces[0], e.base.Pieces[0])
		if !sameSnapshot || next.At.Entries < held.At.Entries || next.At == held.At && !e.news.Whole {
			return
		}
	}
	c.saveFailures.note("cannot save the copy of HQ's log", c.save(&next))
	c.kept.Store(&next)
	if e.news.Whole {
		c.snapshots.Set(next.At)
		c.keepSnapshots()
	}
}

// save needs c.saving.
func (c *logCopy) save(next *rpc.Copy) error {
	saved := savedCopy{Copy: *next}
	if next.HasSnapshot() {
		saved = savedCopy{Stored: next}
	}
	if err := durable.Save(c.path, copyFormat, saved); err != nil {
		return err
	}
	c.saved = next.Snapshot.Digest
	return nil
}

// keepSnapshots removes all but those of the copy, in memory and on the disk, and the given ones. It needs c.saving.
func (c *logCopy) keepSnapshots(more ...plan.Digest) {
	if err := c.store.Keep(append(more, c.saved, c.get().Snapshot.Digest)...); err != nil {
		slog.Warn("cannot remove an old snapshot of HQ's log", "error", err)
	}
}

// fetch gets a snapshot. It takes the chunks that it can from the copy's own, and from the last fetch, however that ended.
func (c *logCopy) fetch(ctx context.Context, snapshot plan.Model, from modelstore.Source) error {
	c.saving.Lock()
	if snapshot.Digest != c.fetched {
		c.keepSnapshots(c.fetched, snapshot.Digest)
		c.fetched = snapshot.Digest
	}
	c.saving.Unlock()
	return c.store.FetchFrom(ctx, snapshot, from)
}

// drop gives up a copy that is of no use, so that HQ gives a new one.
func (c *logCopy) drop(damaged *rpc.Copy, cause error) {
	c.saving.Lock()
	defer c.saving.Unlock()
	if held := c.get(); held == damaged || damaged.HasSnapshot() && held.Snapshot == damaged.Snapshot && !c.store.Has(held.Snapshot.Digest) {
		slog.Error("dropping the copy of HQ's log", "error", cause)
		c.kept.Store(&rpc.Copy{})
	}
}

// scrub reads the snapshot now and then, so that damage is mended while HQ still has its disks.
func (c *logCopy) scrub(ctx context.Context) {
	for next := true; next; next = clock.Sleep(ctx, scrubCopyEvery) {
		if held := c.get(); held.HasSnapshot() {
			if err := c.store.Verify(ctx, held.Snapshot); errors.Is(err, modelstore.ErrDamaged) {
				c.drop(held, err)
			}
		}
	}
}

// outgrown reports whether the copy's pieces are too many or too large, or a new snapshot would be much smaller than they are.
func outgrown(c *rpc.Copy) bool {
	const slack = 256 << 10
	size := c.PieceBytes()
	return len(c.Pieces) > maxPieces || size > maxPieceBytes || size > slack && size > 2*len(c.Pieces[0])+int(c.Snapshot.Size)
}
