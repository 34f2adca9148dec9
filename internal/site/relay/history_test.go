package relay

import (
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

func TestAnAgentCountsANodeOnceItHasCaughtUpWithIt(t *testing.T) {
	a := agentAt(1, planAt(5))
	hear := func(epoch plan.Epoch) {
		node := firstPlan().Lines[0].Nodes[0].ID
		a.Hear(time.Hour, poll.Poll{Statement: poll.Statement{Epoch: epoch, Report: health.Node{ID: node, Boot: 1, Seq: 1, Epoch: epoch}}})
	}
	want := func(when string, abreast int) {
		if asking, ready := a.Ask(time.Hour); !ready || asking.Abreast != abreast {
			t.Errorf("%s: ready %v, abreast of %d", when, ready, asking.Abreast)
		}
	}
	want("before any node", 0)
	hear(9)
	want("while the node is ahead", 0)
	a.Take(time.Hour, planAt(9), &plan.Signed{})
	want("with the node's plan", 1)
}
