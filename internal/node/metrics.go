package node

import (
	"context"
	"net/http"
	"time"

	"kestrel/internal/metrics"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/oip"
)

func (n *node) countVerdict(v oip.Verdict, took time.Duration) {
	if v.Reject {
		n.counters.Rejected.Add(1)
	} else {
		n.counters.Passed.Add(1)
	}
	if v.Reinspect {
		n.counters.Reinspect.Add(1)
	}
	n.counters.Latency.Observe(took.Seconds())
	n.vitals.judged(took)
}

func (n *node) countRefusal(status int) {
	if status == http.StatusServiceUnavailable {
		n.counters.Unavailable.Add(1)
	} else {
		n.counters.BadInput.Add(1)
	}
}

// count counts what became of a job's opinions, which have all ended.
func (n *node) count(j *job) {
	if j.first.err != nil && j.given != nil {
		n.counters.StandIns.Add(1)
	}
	switch {
	case j.duty.Second == "":
	case j.second == nil:
		n.counters.SecondSkipped.Add(1)
	case j.second.err != nil:
		n.counters.SecondFailed.Add(1)
	case j.second.at < j.due():
		n.counters.SecondInTime.Add(1)
	default:
		n.counters.SecondLate.Add(1)
	}
}

func (n *node) settledPlan(context.Context) *plan.Plan {
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.rules.Settled(clock.Now()) {
		return nil
	}
	return n.rules.Newest()
}

func (n *node) report(o metrics.Out) {
	var serving, second []plan.Version
	sampling := false
	n.mu.Lock()
	epoch := n.orders.Epoch()
	for model, duty := range n.orders.Duties {
		serving = append(serving, duty.Version)
		if duty.Second != "" {
			second, sampling = append(second, duty.Second), sampling || n.stream(model).sampler.Sampling()
		}
	}
	n.mu.Unlock()
	n.counters.Sampling.Store(sampling)
	o.Node(n.counters, epoch, serving, second)
}
