package e2e

import (
	"fmt"
	"slices"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
)

// The plant has only this line, so its labels would withdraw the version without second looks.
func TestALossOnOneNodeHoldsItsLineNamesItAndWithdrawsNothing(t *testing.T) {
	if inVirtualTime(t, TestALossOnOneNodeHoldsItsLineNamesItAndWithdrawsNothing) {
		return
	}
	const node fleet.NodeID = "p01/l01/n2"
	r := up(t, setup{
		fleet: "plants:\n  - {id: p01, lines: [{id: l01, nodes: 3}]}\n",
		first: &runtime.Sim{Recall: 1}, traffic: func(o *traffic.Options) { o.DefectRate = 0.2 },
	})
	r.publish("v2", except(runtime.Sim{Recall: 1}, runtime.Override{Scope: fleet.Scope(node), Recall: new(0.2)}))
	r.start("v2", atOnce+neverPassingGate)
	named := func(s api.FleetView) error {
		if !slices.ContainsFunc(s.Holds, func(h api.Hold) bool { return len(h.Suspects) == 1 && h.Suspects[0].Node == node }) {
			return fmt.Errorf("the holds are %+v, and the rollout is %s", s.Holds, s.Rollouts[0].State)
		}
		return nil
	}
	r.awaitStatus(named)
	r.awaitServing("p01/l01", "v1")
	r.awaitRollout("v2", api.Running, 1, "but only on the node "+string(node))
	r.run("status").says("the loss shows on the node", string(node))
	r.inPlant("p01", 0, "status").says("the loss shows on the node", string(node))

	r.kill(r.leader())
	r.boot("hq")
	r.awaitParts("p01/l01", 1000)
	r.awaitStatus(named)
	r.awaitRollout("v2", api.Running, 1)
}

// The fleet is so small that the node's loss is far over the limit of HQ's own test.
func TestALossOnOneNodeWithdrawsNothingAfterThePromotionOrOnceItsHoldIsLifted(t *testing.T) {
	if inVirtualTime(t, TestALossOnOneNodeWithdrawsNothingAfterThePromotionOrOnceItsHoldIsLifted) {
		return
	}
	const node fleet.NodeID = "p01/l01/n2"
	r := up(t, setup{
		fleet: "plants:\n  - {id: p01, lines: [{id: l01, nodes: 3}, {id: l02, nodes: 2}]}\n  - {id: p02, lines: [{id: l01, nodes: 2}]}\n",
		first: &runtime.Sim{Recall: 1}, traffic: func(o *traffic.Options) { o.DefectRate = 0.2 },
	})
	r.publish("v2", except(runtime.Sim{Recall: 1}, runtime.Override{Scope: fleet.Scope(node), Recall: new(0.2)}))
	r.kill(string(node))
	r.start("v2", "waves: [{on: ['*'], require: [p01/l02, p02/l01]}]\n"+neverPassingGate)
	r.advance("v2")
	r.awaitRollout("v2", api.Done, 1)
	r.boot(string(node))
	r.awaitAnyHold()
	servesElsewhere := func() {
		t.Helper()
		r.awaitParts("p01/l01", 1200)
		if s := r.view(); s.Rollouts[0].State != api.Done {
			t.Fatalf("the rollout is %s", s.Rollouts[0].State)
		}
		r.awaitServing("p02/l01", "v2")
	}
	servesElsewhere()

	r.kill(string(node))
	r.run("rollout", "lift", "v2", "p01/l01", "--reason", "the node is out of service")
	servesElsewhere()
	r.awaitServing("p01/l01/n1", "v2")
}
