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

func TestALinesNodesPrepareAProductBetweenThem(t *testing.T) {
	if inVirtualTime(t, TestALinesNodesPrepareAProductBetweenThem) {
		return
	}
	r := up(t, setup{fleet: onePlant, traffic: noLabels})
	must(t, r.cameras.stop())
	const cell = "plants: [{id: p01, lines: [{id: l01, nodes: 2, slots: 3, models: [top, bore, shaft, hub]}]}]\n"
	apply := []string{"fleet", "apply", r.file("cell.yaml", r.fleetText(cell)), "--retire", "*"}
	for _, name := range []string{"top", "bore", "shaft", "hub"} {
		r.publishProduct(name, 1, 1)
		apply = append(apply, "--initial", name+"-1")
	}
	r.run(apply...)
	top, bore := r.produce("p01/l01", 2, "top"), r.produce("p01/l01", 2, "bore")
	r.await(top.judgedBy("top-1"))
	r.await(bore.judgedBy("bore-1"))
	time.Sleep(5 * time.Second)

	r.inPlant("p01", 0, "prepare", "l01", "shaft", "hub").says("is ready", "p01/l01/n1 leaves", "p01/l01/n2 leaves")
	r.awaitWhole()
	top.stop()
	bore.stop()
	shaft, hub := r.produce("p01/l01", 2, "shaft"), r.produce("p01/l01", 2, "hub")
	time.Sleep(10 * time.Second)
	shaft.stop()
	hub.stop()
	if shaft.refused+hub.refused > 0 {
		t.Errorf("%d shafts and %d hubs had no verdict", shaft.refused, hub.refused)
	}
}
