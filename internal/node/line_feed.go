package node

import (
	"context"
	"maps"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/watch"
	"kestrel/internal/rpc"
)

// lineRoster has the known addresses of a node's line mates, and of those that are not in maintenance.
type lineRoster struct{ all, inService map[fleet.NodeID]string }

// noteLineMates needs n.mu.
func (n *node) noteLineMates() {
	is := lineRoster{n.rules.LineMatesByName(), n.rules.LineMatesInService()}
	if was, _ := n.lineMates.Get(); was == nil || !maps.Equal(was.all, is.all) || !maps.Equal(was.inService, is.inService) {
		n.lineMates.Set(&is)
	}
}

// lineFeed keeps line mates up to date with each other's T. A call carries the caller's, and its answer the other's.
// Whoever has news calls until each line mate has answered, so nobody has to keep asking.
type lineFeed[T any] struct {
	node *node
	path string
	// news changes when own has something new to tell.
	news *watch.Value[uint64]
	own  func() T
	// hear gets nothing from a node in maintenance, which may be on a bench with another camera or runner.
	hear func(fleet.NodeID, T)
	// repeat is the pause between calls that have no news. They are for a line mate of release 5, which tells nothing unasked.
	repeat func() time.Duration
}

func (f lineFeed[T]) serve(_ context.Context, from pki.Name, theirs T) (T, error) { //nolint:unparam // rpc.Handle needs the error
	f.hearIfInService(fleet.NodeID(from.ID), theirs)
	return f.own(), nil
}

func (f lineFeed[T]) hearIfInService(id fleet.NodeID, theirs T) {
	if mates, _ := f.node.lineMates.Get(); mates != nil && mates.inService[id] != "" {
		f.hear(id, theirs)
	}
}

// run calls each line mate as soon as its address is known, and again after any news, until ctx ends.
func (f lineFeed[T]) run(ctx context.Context) {
	f.node.lineMates.Follow(ctx, func(ctx context.Context, mates *lineRoster) {
		if mates == nil {
			return
		}
		var feeds sync.WaitGroup
		for id, addr := range mates.all {
			feeds.Go(func() { f.feed(ctx, id, addr) })
		}
		feeds.Wait()
	})
}

func (f lineFeed[T]) feed(ctx context.Context, id fleet.NodeID, addr string) {
	var backoff clock.Backoff
	var told uint64
	for met := false; ctx.Err() == nil; {
		news, noMore := f.news.Get()
		call, cancel := context.WithTimeout(rpc.Expect(ctx, pki.NodeName(id)), poll.Window)
		theirs, err := rpc.Call[T](call, f.node.LAN, addr, f.path, f.own())
		cancel()
		if err == nil {
			f.hearIfInService(id, theirs)
			met, told = true, news
			backoff.Reset()
		}
		if !met || told != news {
			backoff.Wait(ctx)
			continue
		}
		pause := time.NewTimer(f.repeat())
		select {
		case <-pause.C:
		case <-noMore.Done():
		case <-ctx.Done():
		}
		pause.Stop()
	}
}
