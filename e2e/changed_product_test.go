package e2e

import (
	"testing"
	"time"

	"kestrel/internal/api"
)

func TestAWaveGoesOnWithoutALineThatHasChangedProduct(t *testing.T) {
	if inVirtualTime(t, TestAWaveGoesOnWithoutALineThatHasChangedProduct) {
		return
	}
	r := up(t, setup{fleet: twoLines, maxAge: 20 * time.Second, traffic: noLabels})
	must(t, r.cameras.stop())
	r.publishProduct("shaft", 1, 1)
	r.publishProduct("shaft", 2, 1)
	r.publishProduct("hub", 1, 1)
	const cells = "plants: [{id: p01, lines: [{id: l01, nodes: 2, models: [shaft]}, {id: l02, nodes: 3, slots: 4, models: [shaft, hub]}]}]\n"
	r.run("fleet", "apply", r.file("cells.yaml", r.fleetText(cells)), "--retire", "*", "--initial", "shaft-1", "--initial", "hub-1")
	canary, cell := r.produce("p01/l01", 2, "shaft"), r.produce("p01/l02", 3, "shaft")
	r.await(cell.judgedBy("shaft-1"))
	r.awaitWhole()
	r.run("rollout", "start", r.rolloutFile("shaft-2", "waves: [{on: [p01/l01]}, {on: ['*']}]\n"+neverPassingGate))
	r.await(canary.judgedBy("shaft-2"))

	r.step("l02 changes to hubs")
	cell.stop()
	r.await(r.produce("p01/l02", 3, "hub").judgedBy("hub-1"))
	r.advance("shaft-2")
	r.await(r.historyHas("p01/l02 has changed to another product before wave 2"))
	r.advance("shaft-2")
	r.awaitRollout("shaft-2", api.Done, 2)
}
