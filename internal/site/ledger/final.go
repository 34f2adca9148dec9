package ledger

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/platform/clock"
)

// finalRetry is the pause while no final totals are due, or HQ does not take them.
const finalRetry = 10 * time.Second

// DeliverFinalTotals hands commit the final totals of each ended release until that returns nil, and only then has the ledger
// forget the release. It runs until ctx ends.
func DeliverFinalTotals(ctx context.Context, l *Ledger, commit func(context.Context, health.FinalTotals) error) {
	for clock.Sleep(ctx, finalRetry) {
		deliverFinalTotals(ctx, l, commit)
	}
}

func deliverFinalTotals(ctx context.Context, l *Ledger, commit func(context.Context, health.FinalTotals) error) {
	for ctx.Err() == nil && l.plan.Load() != nil && !l.freshness.isBehind() {
		model, final, due := l.evidence.nextFinal(l.totals.Load().Totals)
		if !due {
			return
		}
		if err := commit(ctx, final); err != nil {
			slog.Debug("HQ has yet to commit the final totals of a release", "version", final.Version, "error", err)
			return
		}
		l.evidence.forgetFinal(model, final)
	}
}

// nextFinal returns the totals of a release that counts no more labels.
func (e *evidence) nextFinal(record gate.Totals) (_ fleet.ModelName, _ health.FinalTotals, due bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, model := range slices.Sorted(maps.Keys(e.reported)) {
		if i := slices.IndexFunc(e.reported[model], reportedRelease.isFinal); i >= 0 {
			r := e.reported[model][i]
			tallies := slices.DeleteFunc(e.of(model).Recorded(r.Release, record), r.omits)
			return model, health.FinalTotals{Version: r.Version, Rollout: r.Since, Tallies: tallies}, true
		}
	}
	return "", health.FinalTotals{}, false
}

// forgetFinal keeps a release that a plan has brought back meanwhile.
func (e *evidence) forgetFinal(model fleet.ModelName, final health.FinalTotals) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.reported[model] = slices.DeleteFunc(slices.Clone(e.reported[model]), func(r reportedRelease) bool {
		return r.isFinal() && r.Version == final.Version && r.Since == final.Rollout
	})
	e.reportedUnsaved = true
}
