package node

import (
	"context"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
)

// A runner may take minutes to compile a model. It gets a folder for the result, which goes when the model does. A fallback that
// would have to be compiled first is no fallback, so the node says when it has such a one.

const (
	loadTimesFormat = 1
	// longestFallbackLoad lets a line's nodes go back in two turns within the promised time.
	longestFallbackLoad = plan.RollbackPromise / 2
	// readinessEvery is how soon a new library shows in status as a fallback that is not ready.
	readinessEvery = 10 * time.Second
)

// compiled is what a node keeps beside one model's files.
type compiled string

func (n *node) compiled(files plan.Digest) compiled { return compiled(n.Store.Beside(files)) }

// cache is the runner's own folder.
func (c compiled) cache() string { return filepath.Join(string(c), "cache") }

func (c compiled) timesFile() string { return filepath.Join(string(c), "load-times.json") }

func (c compiled) isEmpty() bool {
	entries, _ := os.ReadDir(c.cache())
	return len(entries) == 0
}

// loadTimes is how long a model's loads have taken on this node. Only slow models have them.
type loadTimes struct {
	// Longest includes any compiling. Next is what to expect under Runner, while the cache is as that left it.
	Longest time.Duration  `json:"longest"`
	Next    time.Duration  `json:"next"`
	Runner  runtime.Runner `json:"runner"`
	Cached  bool           `json:"cached,omitempty"`
}

func (c compiled) times() (t loadTimes, known bool) {
	known = durable.Load(c.timesFile(), loadTimesFormat, &t) == nil
	return t, known
}

// note records a load. compiles says that it could not rely on the cache.
func (c compiled) note(took time.Duration, runner runtime.Runner, compiles bool) {
	old, known := c.times()
	if !known && took < slowLoad {
		return
	}
	t := loadTimes{Longest: max(old.Longest, took), Next: took, Runner: runner, Cached: !c.isEmpty()}
	if compiles && t.Cached {
		t.Next = 0 // the next load will tell what the cache saves
	}
	// Not MkdirAll, which would bring back the folder of a model that has just been removed.
	_ = os.Mkdir(string(c), 0o700)
	if err := durable.Save(c.timesFile(), loadTimesFormat, t); err != nil {
		slog.Warn("cannot note how long a load took, so status may not name a fallback that is slow to load", "error", err)
	}
}

// mustCompile reports whether the cache is empty, or was filled by a runner or driver that has since been replaced.
func (c compiled) mustCompile() bool {
	t, known := c.times()
	return c.isEmpty() || known && !t.Runner.Installed()
}

// nextLoad estimates the model's next load. One that has never been loaded here is taken to be like the serving one.
func (c compiled) nextLoad(serving compiled) time.Duration {
	t, known := c.times()
	switch {
	case !known && c.isEmpty() && !c.hasLoaded():
		like, _ := serving.times()
		return like.Longest
	case t.Cached && c.mustCompile():
		return t.Longest
	}
	return t.Next
}

// hasLoaded goes by the cache, which each load makes.
func (c compiled) hasLoaded() bool {
	_, err := os.Stat(c.cache())
	return err == nil
}

// watchFallbacks notes the names whose fallback is neither loaded nor quick to load. It reads the disk, so it runs apart.
func (n *node) watchFallbacks(ctx context.Context) {
	for clock.Sleep(ctx, readinessEvery) {
		type pair struct{ fallback, serving plan.Digest }
		pairs := map[fleet.ModelName]pair{}
		n.mu.Lock()
		for name, duty := range n.orders.Duties {
			if t, s := n.rules.Track(name), n.slots[duty.Version]; t != nil && s != nil {
				if fallback := t.UnloadedFallback(); fallback.Version != "" {
					pairs[name] = pair{fallback.Model.Digest, s.files}
				}
			}
		}
		was := n.slowFallbacks
		n.mu.Unlock()
		slow := map[fleet.ModelName]bool{}
		for name, p := range pairs {
			if takes := n.compiled(p.fallback).nextLoad(n.compiled(p.serving)); takes > longestFallbackLoad {
				slow[name] = true
				if !was[name] {
					slog.Warn("a rollback would wait for the fallback's load", "model", name, "takes", takes)
				}
			}
		}
		if !maps.Equal(slow, was) {
			n.update(func(time.Duration) { n.slowFallbacks = slow })
		}
	}
}
