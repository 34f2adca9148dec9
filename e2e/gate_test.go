package e2e

import (
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/node/runtime"
)

// The line's nodes have one slot, so only its two halves can show that the model is blind there.
func TestBlindLineWithNoSecondOpinionKeepsItsVersion(t *testing.T) {
	r := up(t, setup{fleet: `plants:
  - {id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}]}]}
`})
	blind := goodModel
	blind.Overrides = []runtime.Override{{Scope: "p01/l02", Recall: new(0.0)}}
	r.publish("v2", blind)
	r.run("rollout", "plan", r.rolloutFile("v2", quickGate)).says("p01/l02/n2", "keeps the old version", "max_false_reject_rise")
	r.start("v2", quickGate)
	r.awaitWithin("p01/l01", 8000, r.historyHas("wave 4 of v2 began"))
	r.awaitWithin("p01/l02", 2400, r.historyHas("tripwire"))
	r.awaitServing("p01/l02", "v1")
	r.awaitRollout("v2", api.Running, 4, "p01/l02")
	r.run("rollout", "explain", "v2").says("held back", "has gone back to the old one", "time left in this wave: unknown")
	r.neverServed("p01/l02/n2", "v2", 0)

	r.run("rollout", "skip", "v2", "p01/l02", "--reason", "blind there")
	r.awaitRollout("v2", api.Done, 4)
	r.awaitServing("p01/l01", "v2")
	r.awaitServing("p01/l02", "v1")
}

func TestStricterModelWaitsForAPerson(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	r.publish("v2", runtime.Sim{Recall: 0.99, FalseRejectRate: 0.3})
	r.start("v2", "waves: [{on: [p01]}]\ngate: {min_soak: 1s, max_late_fraction: off, max_false_reject_rate: 60%}\n")
	r.awaitRollout("v2", api.Paused, 1, "max_false_reject_rise")
	r.run("rollout", "resume", "v2")
	r.awaitRollout("v2", api.Done, 1)
}
