package ledger

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/platform/clock"
	"kestrel/internal/site/ledger/coverage"
	"kestrel/internal/site/ledger/index"
)

// The index turns away a second copy of a label or block that its log has lost, which would leave that on one disk for
// ever, and traces would vouch for it. So damage that the index does not know of condemns it, whoever has met it. The new
// one has only what can be read, and asks the other agent and the nodes for all that they hold.

const (
	scrubEvery = time.Hour
	// scrubRate, in bytes a second, leaves the disk to labels and traces.
	scrubRate = 40 << 20
)

// scrub reads all logs now and then, so that damage is met while another machine still has a copy.
func (l *Ledger) scrub(ctx context.Context) {
	for {
		err := cmp.Or(readSlowly(ctx, l.labels, func(seglog.Entry) {}), l.scrubHolds(ctx), l.scrubRecords(ctx))
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot check the stored records and labels", "error", err)
		}
		if !clock.Sleep(ctx, scrubEvery) {
			return
		}
	}
}

func readSlowly(ctx context.Context, log *seglog.Log, visit func(seglog.Entry)) error {
	for _, segment := range log.Segments() {
		for entry, err := range log.ReadSegment(segment) {
			if err != nil {
				return err
			}
			visit(entry)
		}
		if !clock.Sleep(ctx, time.Duration(segment.End.Offset)*time.Second/scrubRate) {
			return ctx.Err()
		}
	}
	return nil
}

// awaitTurn is withTurn for work that can wait.
func (l *Ledger) awaitTurn(ctx context.Context, change func()) {
	for l.withTurn(ctx, func() error { change(); return nil }) != nil && ctx.Err() == nil {
		clock.Sleep(ctx, tick)
	}
}

// scrubHolds has the other agents' holds copied again if one of this agent's has new damage, or has lost a file.
func (l *Ledger) scrubHolds(ctx context.Context) error {
	var holds map[plan.Version]*hold
	l.awaitTurn(ctx, func() { holds = maps.Clone(l.holds) })
	for v, hold := range holds {
		readable := coverage.Map{}
		err := readSlowly(ctx, hold.Log, func(entry seglog.Entry) {
			if h, err := part.DecodeHeader(entry.Data); err == nil {
				readable.Add(h, nil)
			}
		})
		if err != nil {
			return err
		}
		l.awaitTurn(ctx, func() {
			hold.has.Merge(readable)
			holes := hold.noteHoles()
			if isNew(holes, hold.mended) || !hold.mending && l.history.hasLostHeld(v) {
				slog.Warn("held passes are damaged; fetching them again from the other agent", "version", v)
				hold.has, hold.mended, hold.mending = readable, holes, true
				l.heldLosses++
			}
		})
	}
	return nil
}

// scrubRecords also holds the blocks that the history has as dropped, and that release 2 left in the log alone.
// It comes after scrubHolds, which finds out what is held already.
func (l *Ledger) scrubRecords(ctx context.Context) error {
	dropped := coverage.Map{}
	l.awaitTurn(ctx, func() { dropped.Merge(l.history.Dropped) })
	var blocks [][]byte
	var fault error
	hold := func() {
		l.awaitTurn(ctx, func() { fault = cmp.Or(fault, l.holdLogged(blocks)) })
		blocks = nil
	}
	err := readSlowly(ctx, l.records, func(entry seglog.Entry) {
		if h, err := part.DecodeHeader(entry.Data); err == nil && dropped.Has(h) {
			blocks = append(blocks, entry.Data)
		}
		if len(blocks) == blocksPerTurn {
			hold()
		}
	})
	hold()
	return cmp.Or(err, fault)
}

func isNew(holes, known []seglog.Hole) bool {
	return slices.ContainsFunc(holes, func(h seglog.Hole) bool { return !h.Within(known) })
}

// noteHoles takes in the damage that the logs' readers have met. It needs the turn.
func (l *Ledger) noteHoles() {
	records, labels := isNew(l.records.TakeHoles(), l.state.Holes), isNew(l.labels.TakeHoles(), l.state.Holes)
	l.lostRecords, l.lostLabels = l.lostRecords || records, l.lostLabels || labels
	l.saveSoon = l.saveSoon || records || labels
}

// saveOrCondemn gives up an index that vouches for what is lost, but only on a disk that can take a new one.
func (l *Ledger) saveOrCondemn() error {
	if err := l.save(); err != nil || !l.lostRecords && !l.lostLabels {
		return err
	}
	slog.Warn("stored records or labels are damaged; fetching them again from the other machines")
	return fmt.Errorf("%w: it has what the logs have lost", index.ErrDamaged)
}
