package e2e

import (
	"testing"

	"kestrel/internal/clock"
	"kestrel/internal/rollout"
)

func TestGoodModelGoesToCanariesThenPlantByPlant(t *testing.T) {
	r := up(t, setup{fleet: `plants:
  - {id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 1}]}
  - {id: p02, lines: [{id: l01, nodes: 2}]}
`})
	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: [p01/l01]}, {on: [p01]}, {on: [p02]}]\n"+quickGate)
	r.run("rollout", "wait", "v2")
	r.awaitServing("*", "v2")
}

func TestBadModelIsRolledBackByItsGate(t *testing.T) {
	r := up(t, setup{fleet: twoPlants})
	r.publish("v2", badModel)
	r.start("v2", "waves: [{on: [p01]}, {on: [p02]}]\n"+quickGate)
	r.exits(1, "rollout", "wait", "v2")
	r.awaitRollout("v2", rollout.RolledBack, 1)
	r.run("rollback", "v2", "--wait")
	confirmed := clock.Now()
	r.awaitServing("*", "v1")
	r.neverServed("p01", "v2", confirmed)
	r.neverServed("p02", "v2", 0)
}
