package relay

import (
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// HQ names a higher epoch only if a change has touched the plant. lab/sim has the plant whose neighbours raise the fleet's.
func TestAPlantThatLacksItsNewestPlanGetsNoLease(t *testing.T) {
	leases := func(lag plan.Epoch) (n int) {
		a := agentAt(1, planAt(1))
		for epoch := plan.Epoch(2); epoch < 60; epoch++ {
			now := time.Hour + time.Duration(epoch)*time.Second
			a.Take(now, planAt(epoch), &plan.Signed{})
			report := health.Node{ID: firstPlan().Lines[0].Nodes[0].ID, Boot: 1, Seq: uint64(epoch)}
			held := a.Hear(now, poll.Poll{Statement: poll.Statement{Format: poll.Format, Epoch: epoch, Report: report, Confirm: true}})
			a.Confirmed(now, a.Begin(now, nil, nil), health.Confirmation{Epoch: epoch + lag})
			if answer, _ := a.Answer(now, held); answer.Confirmed == epoch {
				n++
			}
		}
		return n
	}
	if leases(0) == 0 {
		t.Fatal("a plant that keeps up gets no lease either")
	}
	if n := leases(1); n > 0 {
		t.Errorf("a plant that is always one plan behind gets %d leases", n)
	}
}
