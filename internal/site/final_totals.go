package site

import (
	"context"

	"kestrel/internal/health"
	"kestrel/internal/rpc"
	"kestrel/internal/site/ledger"
)

// deliverFinalTotals sends HQ the last counts of each release that has ended.
func (s *site) deliverFinalTotals(ctx context.Context) {
	ledger.DeliverFinalTotals(ctx, s.ledger, func(ctx context.Context, final health.FinalTotals) error {
		ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
		defer cancel()
		_, err := rpc.Call[struct{}](ctx, s.link, s.lastLeader(0), rpc.PathFinalTotals, final)
		return err
	})
}
