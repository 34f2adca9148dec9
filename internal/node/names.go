package node

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/node/swap"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/durable"
	"kestrel/oip"
)

const (
	// measureEvery is how often a node looks how much room its disk has for parked names.
	measureEvery = 10 * time.Second
	// diskReserve is what those leave free for records, besides the room for the images of rejects.
	diskReserve = 2 << 30
)

// stream is what the node has learned from the parts of one model name. It needs the node's mu.
type stream struct {
	share       share
	sampler     swap.Sampler
	hazards     hazards
	impairments impairments
	speeds      speeds
	// unread has the frames that the serving version has lately failed on, so that a retry counts as no further part.
	unread frames
	// nextExcuse is when a candidate may next crash on a frame without counting as failed.
	nextExcuse time.Duration
	// safeFrame is a frame that the serving version has judged in time, for the next candidate's load.
	safeFrame      []oip.Tensor
	safeFrameTried bool
}

// stream needs n.mu.
func (n *node) stream(model fleet.ModelName) *stream {
	s := n.streams[model]
	if s == nil {
		s = &stream{}
		// A node without a plan is asked under any name at all.
		if line, _ := n.rules.Line(); line.Lists(model) {
			n.streams[model] = s
		}
	}
	return s
}

// announce tells the log and the journal which versions serve, if that has changed. A node that starts with every name
// parked says so too, or a trace could not tell which rollbacks it has obeyed. It needs n.mu.
func (n *node) announce() {
	same := func(d swap.Duty, v plan.Version) bool { return d.Version == v }
	if n.orders.Thawing || !n.orders.Started || n.announced != nil && maps.EqualFunc(n.orders.Duties, n.announced, same) {
		return
	}
	was := n.announced
	n.announced = map[fleet.ModelName]plan.Version{}
	for model, duty := range n.orders.Duties {
		n.announced[model] = duty.Version
		if duty.Version != was[model] {
			slog.Info("serving", "version", duty.Version, "was", was[model], "epoch", duty.Epoch, "model", model)
		}
		delete(was, model)
	}
	for model, v := range was {
		slog.Info("serving", "version", "", "was", v, "epoch", 0, "model", model)
	}
	n.journal.Serving()
	n.journal.Serves(slices.Collect(maps.Values(n.announced))...)
}

// measureDisk tells the rules how many bytes of models fit, on a line that parks names. A disk may hang, so this runs apart.
func (n *node) measureDisk(ctx context.Context, parks bool) {
	for parks && ctx.Err() == nil {
		n.mu.Lock()
		keep, reserve := n.orders.Keep, diskReserve+n.plan.Site.References.OnNode()
		n.mu.Unlock()
		var stored int64
		counted := map[plan.Digest]bool{}
		for _, model := range keep {
			if !counted[model.Digest] && n.Store.Has(model.Digest) {
				counted[model.Digest] = true
				stored += model.Size
			}
		}
		room := swap.AnyRoom
		if free := durable.FreeBytes(n.Config.Data); free >= 0 {
			room = stored + free - reserve
		}
		n.update(func(time.Duration) { n.rules.DiskRoom(room) })
		clock.Sleep(ctx, measureEvery)
	}
}
