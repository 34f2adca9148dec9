package ledger

import (
	"context"
	"time"

	"kestrel/internal/platform/clock"
)

// A stream of labels has the totals worked out and saved at most every totalsGap, and for a tenth of the time.
const totalsGap, restFactor = 100 * time.Millisecond, 10

// publishAfterLabels works the totals out as soon as labels are counted, so that HQ's evidence waits for no tick.
// Each total still has a whole batch of labels more than the last.
func publishAfterLabels(ctx context.Context, l *Ledger) {
	for ctx.Err() == nil {
		select {
		case <-l.Told.Due:
			began := clock.Now()
			l.check()                                                                   // a loss that the plant can prove itself should reach HQ with that proof
			_ = l.withTurn(ctx, func() error { return l.publishTotals(l.plan.Load()) }) // maintain tries again
			clock.Sleep(ctx, max(totalsGap, restFactor*(clock.Now()-began)))
		case <-ctx.Done():
		}
	}
}
