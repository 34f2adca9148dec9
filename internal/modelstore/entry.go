package modelstore

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/plan"
)

// entry is what a store knows of one model. One download at a time changes it, and any number of streams read it.
type entry struct {
	dir folder
	// work holds a token while a download runs, and for ever once the entry is retired.
	work chan struct{}
	// alive ends when the entry is retired.
	alive context.Context
	end   context.CancelFunc
	// complete is written under mu, and read without it.
	complete atomic.Bool
	strain   strain

	mu sync.Mutex
	// sealed is the model that the seal named, by which the manifest is checked when it is first needed.
	sealed plan.Model
	m      *manifest
	chunks []presence
	// bytes is the size of the chunks that are held.
	bytes int64
	// audited says that chunks was learnt from the disk, and that no damage has been seen since.
	audited bool
	feed    feed
	// changed is closed and replaced when a waiting stream should look again.
	changed chan struct{}
}

// presence says where a chunk is.
type presence uint8

const (
	missing presence = iota
	// borrowed chunks are being copied from the store's other models.
	borrowed
	onDisk
)

// feed describes the download under way, for the stores that would wait on it.
type feed struct {
	// until is when the download counts as dead, unless it hears more.
	until time.Time
	// trouble is set while no source works.
	trouble error
}

func newEntry(dir folder) *entry {
	e := &entry{dir: dir, work: make(chan struct{}, 1), changed: make(chan struct{})}
	e.alive, e.end = context.WithCancel(context.Background())
	return e
}

// update runs change under the lock, and wakes the streams.
func (e *entry) update(change func()) {
	e.mu.Lock()
	defer e.mu.Unlock()
	change()
	close(e.changed)
	e.changed = make(chan struct{})
}

// adopt takes the folder as complete, on the word of its seal.
func (e *entry) adopt(model plan.Model) {
	e.update(func() {
		e.sealed = model
		e.complete.Store(true)
	})
}

// retire ends the entry's download and waits for it.
func (e *entry) retire() {
	e.end()
	e.work <- struct{}{}
	e.update(func() {
		e.complete.Store(false)
		clear(e.chunks)
	})
}

// manifest returns nil if the entry has none yet.
func (e *entry) manifest() *manifest {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.m != nil || !e.complete.Load() {
		return e.m
	}
	m, err := e.readManifest(e.sealed)
	if err != nil {
		e.unseal(err)
		return nil
	}
	e.m, e.chunks, e.bytes = m, slices.Repeat([]presence{onDisk}, len(m.chunks)), m.model.Size
	return m
}

func (e *entry) readManifest(model plan.Model) (*manifest, error) {
	raw, err := os.ReadFile(e.dir.manifest())
	if err != nil {
		return nil, err
	}
	return parseManifestOf(model, raw)
}

// mark records whether chunk i is on the disk. The caller holds mu.
func (e *entry) mark(i int, have bool) {
	size := int64(e.m.chunks[i].Len)
	if e.chunks[i] == onDisk {
		e.bytes -= size
	}
	if e.chunks[i] = missing; have {
		e.chunks[i], e.bytes = onDisk, e.bytes+size
	}
}

// lacking returns the numbers of the chunks that must come from a source.
func (e *entry) lacking() (chunks []int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for i, where := range e.chunks {
		if where == missing {
			chunks = append(chunks, i)
		}
	}
	return chunks
}

// unseal records damage, so that the next Fetch looks at everything again. The caller holds mu.
func (e *entry) unseal(cause error) {
	if e.alive.Err() != nil {
		return // the files are being removed, and the folder may soon be another entry's
	}
	slog.Warn("a stored model is damaged, and must be repaired", "dir", string(e.dir), "error", cause)
	e.complete.Store(false)
	e.audited = false
	_ = os.Remove(e.dir.sealPath()) // if it stays, the damage is found again after a restart
}

// read returns chunk i of m in buf. If it cannot, it marks the model for repair.
func (e *entry) read(m *manifest, i int, buf []byte) ([]byte, error) {
	data, err := e.dir.read(m.chunks[i], buf)
	if err != nil {
		e.update(func() {
			if e.m == m {
				e.mark(i, false)
				e.unseal(err)
			}
		})
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return data, nil
}

// readToSend reads a span to its place in buf. It checks the chunk only with its last span, and not while a download runs,
// which has just checked it. That saves a relay two hashes of three, and the reader checks every chunk anyway.
func (e *entry) readToSend(m *manifest, s span, buf []byte) error {
	defer e.strain.useDisk()()
	e.mu.Lock()
	downloading := e.feed.trouble == nil && !e.feed.until.IsZero()
	e.mu.Unlock()
	if part := m.chunks[s.chunk]; downloading || s.to < part.Len {
		part.offset, part.Len = part.offset+int64(s.from), s.to-s.from
		if _, err := e.dir.readUnchecked(part, buf[s.from:]); err == nil {
			return nil
		}
	}
	_, err := e.read(m, s.chunk, buf)
	return err
}

func (e *entry) verify(ctx context.Context) error {
	m := e.manifest()
	if m == nil {
		return fmt.Errorf("%w: its manifest is missing or wrong", ErrDamaged)
	}
	if err := cmp.Or(e.dir.checkManifest(m), e.dir.checkLayout(m)); err != nil {
		e.update(func() { e.unseal(err) })
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	// A rollback may be waiting for this. One core is left for verdicts.
	readers, ctx := errgroup.WithContext(ctx)
	var taken atomic.Int64
	for range max(1, runtime.GOMAXPROCS(0)-1) {
		readers.Go(func() error {
			buf := takeBuffer(m.longest)
			defer buffers.Put(buf)
			for ctx.Err() == nil {
				i := int(taken.Add(1)) - 1
				if i >= len(m.chunks) {
					return nil
				}
				if _, err := e.read(m, i, *buf); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return readers.Wait()
}
