package ledger

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/platform/clock"
	"kestrel/internal/site/ledger/index"
)

const scrubEvery = time.Hour

// scrubLabels reads the log of labels now and then. The index would turn away a second copy of a label that the log has
// lost, which would leave it on one disk for ever. So new damage condemns the index, and the new one asks the other agent
// and the nodes for all that they hold.
func (l *Ledger) scrubLabels(ctx context.Context) {
	for {
		holes, err := holesIn(ctx, l.labels)
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot check the stored labels", "error", err)
		}
		for noted := err != nil; !noted && clock.Sleep(ctx, tick); {
			_ = l.withTurn(ctx, func() error { // maintain reports the damage, and a missed turn is tried again
				noted = true
				return l.noteHoles(holes)
			})
		}
		if !clock.Sleep(ctx, scrubEvery) {
			return
		}
	}
}

// holesIn returns the end of each stretch of the log that cannot be read.
func holesIn(ctx context.Context, log *seglog.Log) (holes []seglog.Position, _ error) {
	for entry, err := range log.Read(seglog.Position{}) {
		if err != nil {
			return nil, err
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if entry.Damaged {
			holes = append(holes, entry.Next)
		}
	}
	return holes, nil
}

// noteHoles needs the turn.
func (l *Ledger) noteHoles(holes []seglog.Position) error {
	segments := l.labels.Segments()
	// A segment that expired while it was being read is no damage.
	l.labelHoles = slices.DeleteFunc(holes, func(p seglog.Position) bool { return p.Segment < segments[0].End.Segment })
	if slices.ContainsFunc(l.labelHoles, func(p seglog.Position) bool { return !slices.Contains(l.state.LabelHoles, p) }) {
		slog.Warn("stored labels are damaged; fetching them again from the other machines")
		return fmt.Errorf("%w: it has labels that the log has lost", index.ErrDamaged)
	}
	return nil
}
