package e2e

import (
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

func TestAnEmergencyPassesAFreezeAndNoGate(t *testing.T) {
	if inVirtualTime(t, TestAnEmergencyPassesAFreezeAndNoGate) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	start := func(v plan.Version) {
		file := r.rolloutFile(v, atOnce+quickGate)
		r.Verdicts.Allow(v, r.change("rollout", "start", file, "--emergency", "--reason", "v1 passes cracks").Epoch)
	}
	r.publish("v2", badModel)
	r.publish("v3", goodModel)
	r.run("fleet", "freeze", "--reason", "the year ends")
	start("v2")
	r.awaitRollout("v2", api.RolledBack, 0)
	r.Verdicts.Withdraw("v2", r.withdrawnAt("v2"))
	start("v3")
	r.awaitRollout("v3", api.Done, 0)
	r.awaitServing(fleet.Everything, "v3")
}
