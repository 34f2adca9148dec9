package modelstore

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"kestrel/internal/pki"
	"kestrel/internal/rpc"
)

var (
	errNotComing = errors.New("it lacks the next chunk, and is not getting it")
	errRing      = errors.New("it is waiting for this machine")
	errStalled   = errors.New("it has gone silent")
	errUntried   = errors.New("it has not answered yet")
)

// localError is a fault that no other source would cure.
type localError struct{ error }

func (e localError) Unwrap() error { return e.error }

// call is the use of one source, for a transfer or a probe. It gives up on a source that is silent for too long,
// but never on one that is merely slow. Its counters may be read while it runs.
type call struct {
	Source
	patience time.Duration
	// bytes counts what has been read, chunks what has been stored, and waits how often the source had to wait itself.
	bytes, chunks, waits atomic.Int64
	// far says that the source has turned out to be an HQ replica, and so across the plant's link.
	far atomic.Bool
}

// get asks for a path below the model's, and hands the answer to read. Each time that bytes arrive it calls heard.
func (c *call) get(ctx context.Context, d *download, path string, heard func(), read func(io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(c.patience, func() { cancel(errStalled) })
	defer silence.Stop()
	err := func() error {
		req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+c.Addr+PathPrefix+d.model.Digest.String()+path, nil)
		if err != nil {
			return err
		}
		resp, err := c.Client.Do(req) //nolint:bodyclose // it is closed below
		if err != nil {
			return errors.Unwrap(err) // without the URL
		}
		defer resp.Body.Close()
		c.far.Store(pki.Peer(resp.TLS).Role == pki.HQ)
		if resp.StatusCode != http.StatusOK {
			return rpc.ReadError(resp)
		}
		return read(readerFunc(func(p []byte) (int, error) {
			// Only time spent waiting for the source counts against it, not time spent on this machine's disk.
			silence.Reset(c.patience)
			n, err := resp.Body.Read(p)
			silence.Stop()
			if n > 0 {
				c.bytes.Add(int64(n))
				heard()
			}
			return n, err
		}))
	}()
	if _, local := errors.AsType[localError](err); err != nil && !local && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

// probe asks what the source has from chunk from on.
func (d *download) probe(ctx context.Context, c *call, from int) (o offer, err error) {
	err = c.get(ctx, d, fmt.Sprintf("/offer?from=%d", from), func() {}, func(r io.Reader) error {
		body, err := io.ReadAll(io.LimitReader(r, 1<<20))
		if err != nil {
			return err
		}
		return json.Unmarshal(body, &o)
	})
	return o, err
}

func (d *download) pullManifest(ctx context.Context, c *call) error {
	return c.get(ctx, d, fmt.Sprintf("/manifest?wait=%t", c.Expected), func() {}, func(r io.Reader) error {
		raw, err := io.ReadAll(io.LimitReader(r, maxManifest))
		if err == nil {
			d.m, err = parseManifestOf(d.model, raw)
		}
		if errors.Is(err, ErrBadModel) {
			return localError{err} // it is the right manifest, so every source has the same
		}
		return err
	})
}

// aim returns the runs of chunks to ask for next, and lets the stores that wait for this one know where they begin.
func (d *download) aim() (runs []run) {
	d.e.update(func() {
		if runs = d.e.gaps(maxRuns); len(runs) > 0 {
			d.e.feed.next = runs[0].from
		}
	})
	return runs
}

// pullChunks gets every missing chunk.
func (d *download) pullChunks(ctx context.Context, c *call) error {
	defer d.e.update(func() { d.e.feed.via = nil })
	heard := func() {
		d.e.mu.Lock()
		defer d.e.mu.Unlock()
		if !d.e.feed.starving {
			d.e.feed.until = d.liveUntil()
		}
	}
	for runs := d.aim(); len(runs) > 0; runs = d.aim() {
		if d.partialOf != runs[0].from {
			d.partial = d.partial[:0]
		}
		path := fmt.Appendf(nil, "/chunks?wait=%t&skip=%d", c.Expected, len(d.partial))
		for _, r := range runs {
			path = fmt.Appendf(path, "&from=%d&to=%d", r.from, r.to)
		}
		if err := c.get(ctx, d, string(path), heard, func(r io.Reader) error { return d.readStream(c, r, runs) }); err != nil {
			return err
		}
	}
	return nil
}

func (d *download) readStream(c *call, r io.Reader, runs []run) error {
	for _, run := range runs {
		for d.partialOf = run.from; d.partialOf < run.to; {
			if err := d.readFrame(c, r); err != nil {
				return err
			}
		}
	}
	_, _ = r.Read(make([]byte, 1)) // a connection is reused only if its answer was read to the end
	return nil
}

func (d *download) readFrame(c *call, r io.Reader) error {
	var kind [1]byte
	if _, err := io.ReadFull(r, kind[:]); err != nil {
		return err
	}
	switch kind[0] {
	case frameChunk:
		return d.readChunk(c, r)
	case frameVia, frameWait:
		return d.readVia(c, r, kind[0] == frameWait)
	case frameEnd:
		_, _ = r.Read(kind[:])
		return errNotComing
	}
	return fmt.Errorf("a frame of unknown kind: %w", errWrongBytes)
}

func (d *download) readChunk(c *call, r io.Reader) error {
	i := d.partialOf
	chunk := d.m.chunks[i]
	data := d.partial[:chunk.Len]
	if n, err := io.ReadFull(r, data[len(d.partial):]); err != nil {
		d.partial = data[:len(d.partial)+n]
		return err
	}
	d.partial = d.partial[:0]
	if !chunk.matches(data) {
		return fmt.Errorf("%s at byte %d: %w", chunk.path, chunk.offset, errWrongBytes)
	}
	if err := d.w.write(chunk, data); err != nil {
		return localError{err}
	}
	d.partialOf++
	d.e.update(func() {
		d.e.mark(i, true)
		d.e.feed.next, d.e.feed.until, d.e.feed.starving = i+1, d.liveUntil(), false
	})
	c.chunks.Add(1)
	d.report(nil)
	return nil
}

func (d *download) readVia(c *call, r io.Reader, waiting bool) error {
	via, err := readChain(r)
	if err != nil {
		return err
	}
	before, leave := via.upTo(d.s.id)
	if waiting && leave {
		return errRing
	}
	if waiting {
		c.waits.Add(1)
	}
	var revived bool
	d.e.update(func() {
		d.e.feed.via = before
		if !slices.Contains(via, d.s.id) {
			revived = d.e.feed.starving
			d.e.feed.until, d.e.feed.starving = d.liveUntil(), false
		}
	})
	if revived {
		d.report(nil)
	}
	return nil
}
