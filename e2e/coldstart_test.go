package e2e

import (
	"slices"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

const twoPairs = "plants: [{id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 2}]}]\n"

// awaitAddresses gives the nodes the two seconds in which they learn and save each other's addresses.
func (r *rig) awaitAddresses() {
	r.t.Helper()
	r.awaitServing("*", "v1")
	r.awaitParts("p01/l01", 120)
}

func TestCutOffPlantJudgesAgainWhicheverTwoMachinesComeBack(t *testing.T) {
	for name, back := range map[string][]string{
		"all but an agent":    {"p01/site/1", "p01/l01", "p01/l02"},
		"every node":          {"p01/l01", "p01/l02"},
		"one line":            {"p01/l01"},
		"a node and an agent": {"p01/l01/n1", "p01/site/2"},
	} {
		t.Run(name, func(t *testing.T) {
			r := up(t, setup{fleet: twoPairs})
			r.awaitAddresses()
			epoch := r.view().Epoch
			r.cut("p01")
			r.allowStall("p01")
			r.kill("p01")
			r.boot(back...)
			r.awaitStamp("p01/l01/n1", "v1", epoch)
		})
	}
}

func TestNodeOnAnOldDiskLearnsOfARollbackFromAnotherNode(t *testing.T) {
	if inVirtualTime(t, TestNodeOnAnOldDiskLearnsOfARollbackFromAnotherNode) {
		return
	}
	const node = "p01/l01/n1"
	r := up(t, setup{fleet: twoPairs})
	r.awaitAddresses()
	r.trial("v2")
	r.promote("v2")
	putBack := r.image(node)
	epoch := r.rollBack("v2")
	r.awaitStamp("*", "v1", epoch)

	r.cut("p01")
	r.allowStall("p01")
	r.kill("p01")
	putBack()
	rewound := clock.Now()
	r.boot("p01/l01", "p01/l02")
	r.awaitStamp(node, "v1", epoch)
	r.neverServed("*", "v2", rewound)
}

func TestNodeThatReachesNobodyWaitsForACommandOnItsMachine(t *testing.T) {
	const node = "p01/l01/n1"
	r := up(t, setup{fleet: onePlant})
	r.awaitAddresses()
	start := []string{"plant", "start-node", "--here", "--config", r.process(node).Config, "--reason", "the switch is dead"}
	r.exits(1, start...).says("is not waiting")

	r.allowStall("p01")
	r.kill("p01")
	restarted := clock.Now()
	r.boot(node)
	r.await(func() error { return r.hasLogged(node, "start-node --here") })
	r.neverServed(node, "v1", restarted)
	r.run(start...).says("let node " + node + " start")
	r.awaitServing(node, "v1")

	r.boot("p01")
	r.awaitPlant(func(s api.SiteStatus) bool {
		return slices.ContainsFunc(s.Audit, func(e api.Audit) bool {
			return e.Kind == plan.StartNode && e.Node == node && e.Reason == "the switch is dead"
		})
	})
	r.awaitHistory("the operator of p01 started a node")
}

func TestThawedNodeAsksItsAgentsBeforeItsNextVerdict(t *testing.T) {
	freezeThroughARollback(t, func(*rig) {})
}

func TestThawedNodeWithoutAgentsAsksItsMateBeforeItsNextVerdict(t *testing.T) {
	freezeThroughARollback(t, func(r *rig) { r.kill("p01/site") })
}

func freezeThroughARollback(t *testing.T, beforeThaw func(*rig)) {
	const node = "p01/l01/n1"
	r := up(t, setup{fleet: onePlant})
	r.trial("v2")
	r.promote("v2")
	r.freeze(node)
	// Its open polls die with the agents, so no answer is waiting for it when it thaws.
	r.kill("p01/site")
	r.boot("p01/site")
	r.rollBack("v2")
	r.awaitServing("p01/l01/n2", "v1")
	r.awaitParts("p01/l01/n2", 80)
	beforeThaw(r)
	thawed := clock.Now()
	r.thaw(node)
	r.awaitServing(node, "v1")
	for _, a := range r.verdicts(node, thawed) {
		if a.Version == "v2" && !a.Reinspect {
			t.Fatalf("the thawed node stamped the withdrawn version: %+v", a.Verdict)
		}
	}
}
