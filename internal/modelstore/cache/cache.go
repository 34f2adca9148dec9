// Package cache keeps a node's or a site agent's model store as its rules want it: it downloads what is missing,
// removes what is no longer needed, and finds what has rotted.
package cache

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/modelstore"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/watch"
)

const (
	// cleanDelay keeps the removal of files out of the way of the rollback that made them useless.
	cleanDelay = 3 * time.Second
	// sourceGrace lets a source that heard of the model at the same moment begin its own download.
	sourceGrace = 3 * time.Second
	// scrubEvery is the mean time between checks of every stored byte.
	scrubEvery = time.Hour
)

// Cache carries out the orders given to Want.
type Cache struct {
	Store *modelstore.Store
	// Sources lists where the download may come from, best first.
	Sources func() []modelstore.Source
	// Progress reports on the download.
	Progress func(health.Fetch)
	// ProgressEvery is the least time between two reports that differ only in their count of bytes.
	ProgressEvery time.Duration
	// Changed says that the store has gained or lost a model.
	Changed func()

	fetch watch.Value[order]
	// lists counts the changes to keep.
	lists watch.Value[uint64]
	mu    sync.Mutex
	keep  []plan.Model
}

// order is a download. round tells it from an earlier one of the same model, whose result has been damaged since.
type order struct {
	plan.Item
	round int
}

// Want sets the download, if any, and the models to keep. With nothing to keep, nothing is removed.
func (c *Cache) Want(fetch plan.Item, keep []plan.Model) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.Equal(keep, c.keep) {
		c.keep = keep
		lists, _ := c.lists.Get()
		c.lists.Set(lists + 1)
	}
	old, _ := c.fetch.Get()
	c.fetch.Set(order{fetch, old.round})
}

// Run works until ctx ends.
func (c *Cache) Run(ctx context.Context) {
	var wg sync.WaitGroup
	wg.Go(func() { c.fetch.Follow(ctx, c.download) })
	wg.Go(func() { c.lists.Follow(ctx, c.clean) })
	for pause := time.Minute; clock.Sleep(ctx, pause/2+rand.N(pause)); pause = scrubEvery {
		c.scrub(ctx)
	}
	wg.Wait()
}

func (c *Cache) kept() []plan.Model {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.keep
}

func (c *Cache) download(ctx context.Context, o order) {
	if o.Version == "" {
		return
	}
	state, fine := health.Fetch{Version: o.Version}, clock.Now()
	// A disk that has failed stays the cause until it takes more than it did, however well each retry begins.
	failedAt := int64(-1)
	var nextReport time.Duration
	progress := func(have int64, trouble error) {
		was, now := state.Trouble, clock.Now()
		state.Have, state.Trouble = have, ""
		switch {
		case have <= failedAt || errors.Is(trouble, modelstore.ErrDiskFull):
			state.Trouble = health.DiskFull
		case trouble == nil:
			fine = now
		case now-fine >= sourceGrace:
			state.Trouble = health.SourceFailing
		}
		if state.Trouble != was || now >= nextReport {
			nextReport = now + c.ProgressEvery
			c.Progress(state)
		}
	}
	slow := func(slow bool) {
		state.Slow = slow
		c.Progress(state)
	}
	for began := clock.Now(); ; {
		err := c.Store.Fetch(ctx, o.Model, modelstore.FetchOptions{Sources: c.Sources, Progress: progress, Slow: slow})
		if err == nil {
			slog.Info("downloaded", "version", o.Version, "took", clock.Now()-began)
			break
		}
		if ctx.Err() != nil {
			return
		}
		slog.Warn("download failed", "version", o.Version, "error", err)
		if !errors.Is(err, modelstore.ErrRemoved) {
			failedAt = max(failedAt, state.Have)
		}
		state.Slow = false
		progress(state.Have, err)
		if !clock.Sleep(ctx, time.Second) {
			return
		}
	}
	c.Changed()
	c.mu.Lock()
	defer c.mu.Unlock()
	if ctx.Err() == nil {
		c.fetch.Set(order{o.Item, o.round + 1})
	}
}

func (c *Cache) clean(ctx context.Context, _ uint64) {
	if !clock.Sleep(ctx, cleanDelay) {
		return
	}
	var digests []plan.Digest
	for _, model := range c.kept() {
		digests = append(digests, model.Digest)
	}
	if len(digests) == 0 {
		return
	}
	if err := c.Store.Keep(digests...); err != nil {
		slog.Warn("could not remove old models", "error", err)
	}
	c.Changed()
}

func (c *Cache) scrub(ctx context.Context) {
	checked := map[plan.Digest]bool{}
	for _, model := range c.kept() {
		if checked[model.Digest] || !c.Store.Has(model.Digest) {
			continue
		}
		checked[model.Digest] = true
		if err := c.Store.Verify(ctx, model); err != nil && ctx.Err() == nil {
			slog.Warn("a stored model failed its check", "digest", model.Digest, "error", err)
			c.Changed()
		}
	}
}
