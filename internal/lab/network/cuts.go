package network

import (
	"context"
	"errors"
	"slices"
	"sync"

	"kestrel/internal/fleet"
)

// Cut parts some hosts from all others.
type Cut struct {
	// Name is what Heal knows the cut by. A second cut of the same name replaces the first.
	Name string        `json:"name"`
	Side []fleet.Scope `json:"side"`
	// Within, if set, limits the cut to the paths that have both ends in it.
	Within fleet.Scope `json:"within,omitempty"`
	// From, if set, limits it to the paths that have one end there.
	From fleet.Scope `json:"from,omitempty"`
	// In and Out say whether bytes are held on their way into the side, and out of it.
	In  bool `json:"in"`
	Out bool `json:"out"`
	// Reset ends the connections and refuses new ones, instead of holding their bytes.
	// TCP needs both directions, so a reset of one is a reset of both.
	Reset bool `json:"reset,omitempty"`
}

var errReset = errors.New("the link is cut")

func (c Cut) inside(host Host) bool {
	return slices.ContainsFunc(c.Side, func(s fleet.Scope) bool { return s.Covers(host.Name) })
}

func (c Cut) crosses(p path) bool {
	reaches := c.From == "" || c.From.Covers(p.from.Name) || c.From.Covers(p.to.Name)
	return reaches && c.inside(p.from) != c.inside(p.to) && (c.Within == "" || c.Within.Covers(p.from.Name) && c.Within.Covers(p.to.Name))
}

func (c Cut) holds(p path) bool {
	return c.crosses(p) && (c.Out && c.inside(p.from) || c.In && c.inside(p.to))
}

func (c Cut) resets(p path) bool { return c.Reset && c.crosses(p) }

// cuts is the cuts in force, and the connections that a reset would end.
type cuts struct {
	mu      sync.RWMutex
	list    []Cut
	changed chan struct{}
	live    map[*path]context.CancelCauseFunc
}

func newCuts() *cuts {
	return &cuts{changed: make(chan struct{}), live: map[*path]context.CancelCauseFunc{}}
}

func (c *cuts) all() []Cut {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return slices.Clone(c.list)
}

func (c *cuts) add(cut Cut) {
	c.change(func(old Cut) bool { return old.Name == cut.Name }, cut)
}

// heal ends the cuts whose names lie in the scope.
func (c *cuts) heal(scope fleet.Scope) {
	c.change(func(old Cut) bool { return scope.Covers(old.Name) })
}

func (c *cuts) change(drop func(Cut) bool, add ...Cut) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.list = append(slices.DeleteFunc(c.list, drop), add...)
	for p := range c.live {
		c.resetIfCut(p)
	}
	close(c.changed)
	c.changed = make(chan struct{})
}

// resetOnce ends the connections that the cut would, and lets new ones be.
func (c *cuts) resetOnce(cut Cut) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for p, end := range c.live {
		if cut.resets(*p) {
			end(errReset)
		}
	}
}

func (c *cuts) resetIfCut(p *path) {
	if slices.ContainsFunc(c.list, func(cut Cut) bool { return cut.resets(*p) }) {
		c.live[p](errReset)
	}
}

// untilReset returns a context that ends when the path is reset.
func (c *cuts) untilReset(ctx context.Context, p path) (_ context.Context, release func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.live[&p] = cancel
	c.resetIfCut(&p)
	return ctx, func() {
		cancel(nil)
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.live, &p)
	}
}

// waitOpen waits until no cut holds the path, and reports false if ctx ended first.
func (c *cuts) waitOpen(ctx context.Context, p path) bool {
	for ctx.Err() == nil {
		c.mu.RLock()
		held, changed := slices.ContainsFunc(c.list, func(cut Cut) bool { return cut.holds(p) }), c.changed
		c.mu.RUnlock()
		if !held {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return false
}
