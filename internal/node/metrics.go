package node

import (
	"context"
	"errors"

	"kestrel/internal/metrics"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/oip"
)

// counted is the node as its camera port sees it, with each answer counted.
type counted struct{ *node }

// Judge implements oip.Judge.
func (c counted) Judge(ctx context.Context, id string, image oip.Tensor) (oip.Verdict, error) {
	arrived := clock.Now()
	verdict, err := c.node.Judge(ctx, id, image)
	switch {
	case errors.Is(err, oip.ErrBadInput):
		c.counters.BadInput.Add(1)
	case err != nil:
		c.counters.Unavailable.Add(1)
	case verdict.Reject:
		c.counters.Rejected.Add(1)
	default:
		c.counters.Passed.Add(1)
	}
	if verdict.Reinspect {
		c.counters.Reinspect.Add(1)
	}
	if err == nil {
		c.counters.Latency.Observe((clock.Now() - arrived).Seconds())
	}
	return verdict, err
}

func (n *node) settledPlan(context.Context) *plan.Plan {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.rules.Settled(clock.Now()) {
		return nil
	}
	return n.plan
}

func (n *node) report(o metrics.Out) {
	duty := n.current().Duty
	o.Node(n.counters, duty.Epoch, duty.Version, duty.Second)
}
