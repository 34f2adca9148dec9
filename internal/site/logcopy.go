package site

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
	"kestrel/internal/platform/watch"
	"kestrel/internal/rpc"
)

const (
	copyFile   = "hq-log.json"
	copyFormat = 1
	// copyGap gathers changes that come close together into one write.
	copyGap = 100 * time.Millisecond
	// copyTimeout allows for a whole copy on a slow link.
	copyTimeout = 5 * time.Minute
	// maxPieces is how many pieces a copy may have before the agent asks for a new snapshot.
	maxPieces = 500
)

// logCopy is the agent's copy of HQ's log, from which HQ catches up when its own disks are old or empty. The agent cannot read it.
type logCopy struct {
	path   string
	kept   atomic.Pointer[rpc.Copy]
	wanted chan struct{}
	// snapshots changes whenever the copy begins anew.
	snapshots watch.Value[plan.LogPosition]
	// offered has the entries that came with the latest plan. No plan waits for their write.
	offered watch.Value[*extension]
	saving  sync.Mutex
}

// extension is what HQ has answered to an agent that held the copy base.
type extension struct {
	base *rpc.Copy
	news rpc.Copy
}

func loadCopy(data string) (*logCopy, error) {
	c, held := &logCopy{path: filepath.Join(data, copyFile), wanted: make(chan struct{}, 1)}, &rpc.Copy{}
	switch err := durable.Load(c.path, copyFormat, held); {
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
		next.Whole, next.Pieces = true, slices.Concat(e.base.Pieces, next.Pieces)
	}
	c.saving.Lock()
	defer c.saving.Unlock()
	if held := c.get(); held != e.base {
		sameSnapshot := len(held.Pieces) > 0 && len(e.base.Pieces) > 0 && bytes.Equal(held.Pieces[0], e.base.Pieces[0])
		if !sameSnapshot || next.At.Entries < held.At.Entries || next.At == held.At && !e.news.Whole {
			return
		}
	}
	if err := durable.Save(c.path, copyFormat, next); err != nil {
		slog.Debug("cannot save the copy of HQ's log", "error", err)
	}
	c.kept.Store(&next)
	if e.news.Whole {
		c.snapshots.Set(next.At)
	}
}

// outgrown reports whether a new snapshot would be much smaller than the copy.
func outgrown(c *rpc.Copy) bool {
	const slack = 256 << 10
	size := 0
	for _, piece := range c.Pieces {
		size += len(piece)
	}
	return len(c.Pieces) > maxPieces || size > slack && size > 2*len(c.Pieces[0])
}

// keepCopy holds a long poll for what follows the copy.
func (s *site) keepCopy(ctx context.Context) {
	var saver sync.WaitGroup
	defer saver.Wait()
	saver.Go(func() { s.logCopy.offered.Follow(ctx, func(_ context.Context, e *extension) { s.logCopy.extend(e) }) })
	var backoff clock.Backoff
	for tries := 0; ctx.Err() == nil; {
		asking, held := s.nextAsking(ctx), s.logCopy.get()
		request := rpc.CopyRequest{Has: held.At, Plans: append([]plan.Point{asking.Has}, asking.Strays...), Whole: outgrown(held)}
		news, err := callForCopy[rpc.Copy](ctx, s, tries, rpc.PathCopy, request)
		if err != nil || len(news.Pieces) == 0 {
			tries++ // that replica may be cut off from the others
			backoff.Wait(ctx)
			continue
		}
		tries = 0
		backoff.Reset()
		// A plan that has come from within the plant meanwhile may be of the history that this would replace.
		if news.Whole && len(held.Pieces) > 0 && s.currentPlan().Point() != asking.Has {
			continue
		}
		s.logCopy.extend(&extension{held, news})
		clock.Sleep(ctx, copyGap)
	}
}

// showCopy sends HQ the copy whenever it has asked.
func (s *site) showCopy(ctx context.Context) {
	for tries := 0; ; {
		select {
		case <-ctx.Done():
			return
		case <-s.logCopy.wanted:
		}
		held := s.logCopy.get()
		_, err := callForCopy[struct{}](ctx, s, tries, rpc.PathShowCopy, held)
		if rpc.StatusOf(err) == http.StatusUnprocessableEntity {
			slog.Error("dropping the copy of HQ's log", "error", err)
			s.logCopy.kept.CompareAndSwap(held, &rpc.Copy{})
		} else if err != nil {
			tries++
		}
		select {
		case <-s.logCopy.wanted: // HQ asked again while it was on its way, and will once more if it must
		default:
		}
	}
}

// callForCopy calls the last leader, or after failed tries the replicas that follow it.
func callForCopy[Out any](ctx context.Context, s *site, tries int, path string, in any) (Out, error) {
	s.mu.Lock()
	replica := s.Config.Replicas[(s.leader+tries)%len(s.Config.Replicas)]
	s.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	return rpc.Call[Out](ctx, s.link, replica, path, in)
}
