package modelstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Source is another store.
type Source struct {
	// Addr is its host:port.
	Addr string
	// Client should come from rpc.NewBulkClient, so that no message queues behind its bytes.
	Client *http.Client
	// Expected says that it fetches the model too, and is to be waited for. Stores must not wait for each other in a ring.
	// Any other source gives only what it has.
	Expected bool
	// Far says that it lies across a link that may be long, lose packets and carry other traffic.
	// RoundTrip is that link's, if it is known.
	Far       bool
	RoundTrip time.Duration
	// Rate is what that link is said to carry, or zero.
	Rate fleet.BitRate
	// Rank is told to a source across a link. It may change during a download.
	Rank plan.Rank
}

// FetchOptions says where to get a model, and whom to tell.
type FetchOptions struct {
	// Sources lists the stores to try, best first. It is asked again several times a second.
	Sources func() []Source
	// Progress, which may be nil, hears how many bytes are held. trouble is nil unless every source is failing
	// or the disk is. It hears about once a second at least. Calls do not overlap, and must be quick.
	Progress func(have int64, trouble error)
	// Slow, which may be nil, hears when this machine's own disk or processor begins or ceases to hold the download back.
	// Its calls overlap with none of Progress.
	Slow func(bool)
}

// Fetch gets the chunks of the model that the store lacks, and returns nil once Has is true.
// It tries its sources until ctx ends. It gives up only for a fault of its own disk, such as ErrDiskFull, or with ErrRemoved.
func (s *Store) Fetch(ctx context.Context, model plan.Model, options FetchOptions) error {
	model = model.Bytes()
	if s.Has(model.Digest) {
		return nil
	}
	s.moving.Lock()
	e := s.entry(model.Digest)
	s.moving.Unlock()

	d := &download{s: s, e: e, model: model, options: options, records: records{}}
	err := d.takeTurn(ctx)
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return ctx.Err()
	case e.alive.Err() == nil:
		err = diskError(err)
		d.tell(err)
		return err
	}
	// An upload of the same model may be taking the download's place.
	s.moving.Lock()
	defer s.moving.Unlock()
	if s.Has(model.Digest) {
		return nil
	}
	return ErrRemoved
}

// download is one call of Fetch.
type download struct {
	s       *Store
	e       *entry
	model   plan.Model
	options FetchOptions
	records records
	// leftAtRate is the rate of the last source that was left for being slow.
	leftAtRate float64
	// idle says that the download has mostly waited for its source, and so would gain from a faster one.
	idle atomic.Bool
	// reconsidered is when the download last gave the other sources a new try.
	reconsidered time.Time
	// reporting keeps calls of Progress apart.
	reporting sync.Mutex

	// The rest belongs to the transfer under way, if there is one.
	m     *manifest
	w     *writer
	wants *wants
}

// takeTurn runs the download once no other of the same model does.
func (d *download) takeTurn(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(d.e.alive, cancel)()
	select {
	case d.e.work <- struct{}{}:
		defer func() { <-d.e.work }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if d.e.complete.Load() {
		return nil
	}
	defer d.e.update(func() { d.e.feed = feed{} })
	var measuring sync.WaitGroup
	defer measuring.Wait()
	defer cancel()
	measuring.Go(func() { d.measureStrain(ctx) })
	d.heard()
	if err := d.getManifest(ctx); err != nil {
		return err
	}
	// Damage that a stream finds meanwhile takes another round.
	for done := false; !done; done = d.finish() {
		if err := d.round(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (d *download) getManifest(ctx context.Context) error {
	var err error
	if d.m, err = d.e.readManifest(d.model); err != nil {
		d.m = d.e.manifest()
	}
	if d.m == nil || d.m.model != d.model {
		if err := d.drive(ctx, d.pullManifest); err != nil {
			return err
		}
		d.records.forgetRefusals() // stores that lacked the manifest a moment ago may have it too by now
	}
	_, statErr := os.Lstat(d.e.dir.files())
	fresh := errors.Is(statErr, fs.ErrNotExist)
	d.e.update(func() {
		if e := d.e; e.m == nil || e.m.model != d.model {
			e.m, e.chunks, e.bytes, e.audited = d.m, make([]presence, len(d.m.chunks)), 0, fresh
		}
		d.e.feed = feed{until: d.liveUntil()}
	})
	d.s.announce()
	if err != nil {
		defer d.e.strain.useDisk()()
		return d.e.dir.writeManifest(d.m)
	}
	return nil
}

// round learns what is on the disk, gets the rest and seals the folder.
func (d *download) round(ctx context.Context) error {
	if err := d.audit(ctx); err != nil {
		return err
	}
	if err := d.s.disk.checkRoom(d.s.dir, d.model.Size-d.onDisk()); err != nil {
		return err
	}
	d.report()
	d.w = newWriter(d.e.dir, d.e.strain.timing(d.s.disk))
	err := d.fill(ctx)
	if syncErr := d.w.close(); syncErr != nil {
		return d.distrust(syncErr)
	}
	if err != nil {
		return err
	}
	if err := d.e.dir.seal(d.m); err != nil {
		return d.distrust(err)
	}
	return nil
}

// fill gets every missing chunk: from the store's other models if they have it, and otherwise from a source.
func (d *download) fill(ctx context.Context) error {
	pull := func(ctx context.Context) error {
		d.wants = newWants(d.m, d.e.lacking())
		if d.wants.empty() {
			return nil
		}
		return d.drive(ctx, d.pullChunks)
	}
	loans := d.borrow()
	group, together := errgroup.WithContext(ctx)
	group.Go(func() error { return d.copyLoans(together, loans) })
	group.Go(func() error { return pull(together) })
	if err := group.Wait(); err != nil {
		return err
	}
	return pull(ctx) // for the loans that fell through
}

// distrust makes the next Fetch look at the disk again: after a failed sync or write, it may not hold what was written.
func (d *download) distrust(err error) error {
	d.e.update(func() { d.e.audited = false })
	return err
}

// audit hashes what an earlier run, or the damage, has left, and writes again what is sound. After a failed sync, Linux keeps
// the bytes in its cache as if they were on the disk, and the next sync succeeds without them.
func (d *download) audit(ctx context.Context) error {
	defer d.e.strain.useDisk()()
	// Someone may have deleted files since the last Fetch, above all if that failed for want of room.
	audited := d.onDisk() == 0 || d.e.dir.hasFiles(d.m)
	d.e.update(func() {
		audited = audited && d.e.audited
		d.e.audited = true
		if !audited {
			clear(d.e.chunks) // a download passes on what it holds without another look
			d.e.bytes = 0
		}
	})
	if err := d.e.dir.prepare(d.m); err != nil {
		return d.distrust(err)
	}
	if audited {
		return nil
	}
	if err := d.s.disk.overwrite(d.e.dir.manifest(), d.m.raw, 0); err != nil {
		return d.distrust(err)
	}
	buf := make([]byte, d.m.longest)
	for i, c := range d.m.chunks {
		if err := ctx.Err(); err != nil {
			return d.distrust(err)
		}
		data, err := d.e.dir.read(c, buf)
		if err == nil {
			if err := d.s.disk.overwrite(d.e.dir.file(c.path), data, c.offset); err != nil {
				return d.distrust(err)
			}
		}
		d.e.update(func() {
			d.e.mark(i, err == nil)
			d.e.feed.until = d.liveUntil()
		})
	}
	return nil
}

// finish makes Has true, unless damage was found since the audit.
func (d *download) finish() (done bool) {
	d.e.update(func() {
		if done = d.e.audited && d.e.bytes == d.model.Size; done {
			d.e.sealed = d.model
			d.e.complete.Store(true)
		} else {
			d.e.unseal(fmt.Errorf("%w during the download", ErrDamaged))
		}
	})
	return done
}

func (d *download) liveUntil() time.Time { return time.Now().Add(d.s.times.dead) }

func (d *download) onDisk() int64 {
	d.e.mu.Lock()
	defer d.e.mu.Unlock()
	return d.e.bytes
}

// report tells the owner how far the download is, and whether any source works.
func (d *download) report() {
	d.e.mu.Lock()
	trouble := d.e.feed.trouble
	d.e.mu.Unlock()
	d.tell(trouble)
}

func (d *download) tell(trouble error) {
	if d.options.Progress != nil {
		d.reporting.Lock()
		defer d.reporting.Unlock()
		d.options.Progress(d.onDisk(), trouble)
	}
}
