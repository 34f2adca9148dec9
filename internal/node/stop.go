package node

import (
	"context"
	"log/slog"
	"time"

	"kestrel/internal/platform/systemd"
)

// extendEvery is how often a node that waits to stop asks systemd for more time.
const extendEvery = 10 * time.Second

// awaitTurnToStop returns once the node has been told to stop and its line can spare it, or when ctx ends.
func (n *node) awaitTurnToStop(ctx, told context.Context) {
	select {
	case <-ctx.Done():
		return
	case <-told.Done():
	}
	slog.Info("told to stop: judging on until the line can spare this node, or a second signal comes")
	n.update(func(now time.Duration) { n.rules.Quit(now) })
	for ctx.Err() == nil {
		// A line's last node waits for as long as parts arrive.
		systemd.Extend(6 * extendEvery)
		spared, unchanged := n.dispensable.Get()
		if spared {
			return
		}
		select {
		case <-ctx.Done():
		case <-unchanged.Done():
		case <-time.After(extendEvery):
		}
	}
}
