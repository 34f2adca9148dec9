package ledger

import (
	"cmp"
	"context"
	"errors"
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

// The ledger turns away a second copy of a label or block that its log has lost, which would leave that on one disk for
// ever, and traces would vouch for it. So damage that it does not know of ends its run, whoever has met it. The next one
// knows only what can be read, and asks the other agent and the nodes for all that they hold. Lost labels cost the index too.

var errRecordsLost = errors.New("the log of records has lost some")

const (
	scrubEvery = time.Hour
	// scrubRate, in bytes a second, leaves the disk to labels and traces.
	scrubRate = 40 << 20
)

// scrub reads all logs now and then, so that damage is met while another machine still has a copy.
func (l *Ledger) scrub(ctx context.Context) {
	for {
		err := cmp.Or(readSlowly(ctx, l.labels, func(seglog.Entry) {}), l.scrubRecalls(ctx), l.scrubRecords(ctx))
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot check the stored records and labels", "error", err)
		}
		if !clock.Sleep(ctx, scrubEvery) {
			return
		}
	}
}

// pacer returns a function that takes the bytes that have been read, and sleeps as scrubRate asks.
func pacer(ctx context.Context) func(bytes int) error {
	var unpaid int
	return func(bytes int) error {
		unpaid += bytes
		if unpaid >= segmentSize {
			clock.Sleep(ctx, time.Duration(unpaid)*time.Second/scrubRate)
			unpaid = 0
		}
		return ctx.Err()
	}
}

func readSlowly(ctx context.Context, log seglog.Reader, visit func(seglog.Entry)) error {
	pace := pacer(ctx)
	for entry, err := range log.Read(seglog.Position{}) {
		if err = cmp.Or(err, pace(int(entry.Size))); err != nil {
			return err
		}
		visit(entry)
	}
	return nil
}

// awaitTurn is withTurn for work that can wait.
func (l *Ledger) awaitTurn(ctx context.Context, change func()) {
	for l.withTurn(ctx, func() error { change(); return nil }) != nil && ctx.Err() == nil {
		clock.Sleep(ctx, tick)
	}
}

// scrubRecalls has the other agents' recalls copied again if one of this agent's has new damage, or has lost a file.
func (l *Ledger) scrubRecalls(ctx context.Context) error {
	var holds map[plan.Version]*recall
	l.awaitTurn(ctx, func() { holds = maps.Clone(l.recalls) })
	for v, hold := range holds {
		readable := coverage.Map{}
		err := readSlowly(ctx, hold.Log, func(entry seglog.Entry) {
			if h, err := part.DecodeHeader(entry.Data); err == nil {
				readable.Add(h, nil)
			}
		})
		if err = cmp.Or(err, hold.Scrub(pacer(ctx))); err != nil {
			return err
		}
		l.awaitTurn(ctx, func() {
			hold.has.Merge(readable)
			holes := hold.noteHoles()
			if isNew(holes, hold.mended) || !hold.mending && l.history.hasLostRecall(v) {
				slog.Warn("held passes are damaged; fetching them again from the other agent", "version", v)
				hold.has, hold.mended, hold.mending = readable, holes, true
				l.recallLosses++
				l.freshness.askAgain(l.otherAgents)
			}
		})
	}
	return nil
}

func (l *Ledger) mendRecalls(ctx context.Context) {
	if l.recallDamaged.Swap(false) {
		_ = l.scrubRecalls(ctx) // the hourly scrub reports a failure
	}
}

// scrubRecords also keeps for a recall the blocks that the history has as dropped, and that release 2 left in the log alone.
// It comes after scrubRecalls, which finds out what is held already.
func (l *Ledger) scrubRecords(ctx context.Context) error {
	dropped := coverage.Map{}
	l.awaitTurn(ctx, func() { dropped.Merge(l.history.Dropped) })
	var blocks [][]byte
	var fault error
	hold := func() {
		l.awaitTurn(ctx, func() { fault = cmp.Or(fault, l.keepLoggedForRecall(blocks)) })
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
	return cmp.Or(err, fault, l.records.Scrub(pacer(ctx)))
}

func isNew(holes, known []seglog.Hole) bool {
	return slices.ContainsFunc(holes, func(h seglog.Hole) bool { return !h.Within(known) })
}

// noteHoles takes in the damage that the logs' readers have met. It needs the turn.
func (l *Ledger) noteHoles() {
	l.noteLostRecords()
	if isNew(l.labels.TakeHoles(), l.state.Holes) {
		l.lostLabels, l.saveSoon = true, true
	}
}

func (l *Ledger) noteLostRecords() {
	for _, hole := range l.records.TakeHoles() {
		if !hole.Within(l.state.Holes) && !hole.Within(l.newHoles) {
			l.newHoles, l.lostRecords, l.saveSoon = append(l.newHoles, hole), true, true
		}
	}
}

// saveOrCondemn ends a run that vouches for what is lost, but only on a disk that can take the next one's checkpoint.
func (l *Ledger) saveOrCondemn() error {
	if err := l.save(); err != nil || !l.lostRecords && !l.lostLabels {
		return err
	}
	slog.Warn("stored records or labels are damaged; fetching them again from the other machines")
	var err error
	if l.lostRecords {
		err = errRecordsLost
	}
	if l.lostLabels {
		err = errors.Join(err, fmt.Errorf("%w: it has labels that their log has lost", index.ErrDamaged))
	}
	return err
}
