package modelstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"kestrel/internal/rpc"
)

var (
	errNotComing = errors.New("it lacks the next chunk, and is not getting it")
	errStalled   = errors.New("it has gone silent")
)

// localError is a fault that no other source would cure.
type localError struct{ error }

func (e localError) Unwrap() error { return e.error }

// call is one use of a source. It gives up on a request that is silent for too long, but never on one that is merely slow.
type call struct {
	Source
	patience time.Duration
	window   *window
	// bytes counts what has been read, and waits how often the source had to wait itself.
	bytes, waits atomic.Int64
	// limit is the one in the source's last wait frame.
	limit atomic.Uint64
	// gained says that bytes of a chunk have come, and not only frames.
	gained atomic.Bool
	// bbr has requests ask the source to send with BBR.
	bbr atomic.Bool
	// rank is the source's latest Rank.
	rank atomic.Int32
	// leaving says that no further request is to be made.
	leaving atomic.Bool
}

// get asks for a resource of the model, and hands the answer to read.
func (d *download) get(ctx context.Context, c *call, resource string, read func(io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(c.patience, func() { cancel(errStalled) })
	defer silence.Stop()
	if c.Expected {
		resource += "&wait=true&limit=true"
	}
	if c.bbr.Load() {
		resource += "&" + rpc.AskBBR
	}
	if rank := c.rank.Load(); rank != 0 {
		resource += fmt.Sprintf("&%s=%d", rankParameter, rank)
	}
	err := func() error {
		req, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+c.Addr+PathPrefix+d.model.Digest.String()+resource, nil)
		if err != nil {
			return err
		}
		req.Header.Set("User-Agent", "") // a model takes thousands of requests
		resp, err := c.Client.Do(req)    //nolint:bodyclose // it is closed below
		if err != nil {
			return errors.Unwrap(err) // without the URL
		}
		defer resp.Body.Close()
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
				d.stillAlive()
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

// stillAlive keeps others waiting for this download while bytes arrive. They end no trouble, since they may be wrong.
func (d *download) stillAlive() {
	d.e.mu.Lock()
	defer d.e.mu.Unlock()
	if d.e.feed.trouble == nil {
		d.e.feed.until = d.liveUntil()
	}
}

func (d *download) pullManifest(ctx context.Context, c *call) error {
	c.bbr.Store(c.Far) // the manifest has only one connection
	defer d.connectAhead(ctx, c)()
	return d.get(ctx, c, "/manifest?", func(r io.Reader) error {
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

// pullChunks gets all that is wanted. Within a plant one request does that, and TCP keeps the port busy.
func (d *download) pullChunks(ctx context.Context, c *call) error {
	if c.Far {
		return d.pullFromFar(ctx, c)
	}
	for !d.wants.empty() {
		spans, _ := d.wants.take(MaxSize)
		if err := d.pullSpans(ctx, c, spans); err != nil {
			return err
		}
	}
	return nil
}

// pullSpans makes one request. Whatever does not arrive is wanted again.
func (d *download) pullSpans(ctx context.Context, c *call, spans []span) error {
	defer func() { d.wants.giveBack(spans...) }()
	return d.get(ctx, c, "/chunks?"+d.wants.query(spans), func(r io.Reader) error {
		for len(spans) > 0 {
			if err := d.awaitChunk(c, r); err != nil {
				return err
			}
			s := &spans[0]
			n, err := io.ReadFull(r, d.wants.place(*s))
			if n > 0 {
				c.gained.Store(true)
			}
			s.from += n
			whole := d.wants.arrived(s.chunk, n)
			if err != nil {
				return err
			}
			spans = spans[1:]
			if whole != nil {
				if err := d.keep(s.chunk, whole); err != nil {
					return err
				}
			}
		}
		_, _ = r.Read(make([]byte, 1)) // a connection is reused only if its answer was read to the end
		return nil
	})
}

// awaitChunk reads frames until a chunk's bytes come next.
func (d *download) awaitChunk(c *call, r io.Reader) error {
	for {
		var kind [1]byte
		if _, err := io.ReadFull(r, kind[:]); err != nil {
			return err
		}
		switch kind[0] {
		case frameChunk:
			return nil
		case frameEnd:
			_, _ = r.Read(kind[:])
			return errNotComing
		case frameWait:
			c.waits.Add(1)
			d.heard()
		default:
			return fmt.Errorf("a frame of unknown kind: %w", errWrongBytes)
		}
		limit, err := readWait(r)
		if err != nil {
			return err
		}
		c.limit.Store(limit)
	}
}

// keep checks a chunk and stores it.
func (d *download) keep(i int, buf *[]byte) error {
	defer buffers.Put(buf)
	chunk := d.m.chunks[i]
	data := (*buf)[:chunk.Len]
	if !chunk.matches(data) {
		d.wants.giveBack(span{i, 0, chunk.Len})
		return fmt.Errorf("%s at byte %d: %w", chunk.path, chunk.offset, errWrongBytes)
	}
	if err := d.w.write(chunk, data); err != nil {
		return localError{err}
	}
	d.e.update(func() {
		d.e.mark(i, true)
		d.e.feed = feed{until: d.liveUntil()}
	})
	d.report()
	return nil
}
