package e2e

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/node/runtime"
	"kestrel/internal/platform/clock"
)

// awaitLastWave waits until v2 has passed three default waves on p01/l01. How many labels that takes is up to chance,
// and to when the gate's window ends. So the rest has limits of its own.
func (r *rig) awaitLastWave() {
	r.t.Helper()
	const line, shadowing = "p01/l01", "p01/l01/n1"
	const mostParts, mostIdle, mostBehind = 8000, 1200, 300
	hq, err := r.HQ()
	must(r.t, err)
	var second time.Duration
	var counted, idle, behind int
	began := clock.Now()
	r.awaitWithin(line, mostParts, func() error {
		inShadow := len(r.verdicts(shadowing, cmp.Or(second, clock.Now())))
		e, err := hq.Explain(r.t.Context(), "v2")
		if err != nil {
			return err
		}
		judged := len(r.verdicts(line, began))
		if e.Wave == 1 || strings.HasPrefix(e.GateReason, "every test passed") {
			idle += judged - counted
		}
		counted = judged
		if e.Evidence != nil && e.Evidence.Wave == 2 {
			second, behind = cmp.Or(second, clock.Now()), max(behind, inShadow-int(e.Evidence.Whole.Labelled))
		}
		if idle > mostIdle || behind > mostBehind {
			r.t.Fatalf("%d parts went by while the gate lacked no labels, and HQ's labels were %d behind: %s", idle, behind, e.Reason)
		}
		if e.Wave < 4 {
			return fmt.Errorf("v2 is in wave %d: %s", e.Wave, e.Reason)
		}
		return nil
	})
	r.step("wave 4 began after %d parts: %d idle, and labels up to %d behind", counted, idle, behind)
}

// The line's nodes have one slot, so only its two halves can show that the model is blind there.
func TestBlindLineWithNoSecondOpinionKeepsItsVersion(t *testing.T) {
	if inVirtualTime(t, TestBlindLineWithNoSecondOpinionKeepsItsVersion) {
		return
	}
	r := up(t, setup{fleet: `plants:
  - {id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}]}]}
`})
	blind := goodModel
	blind.Overrides = []runtime.Override{{Scope: "p01/l02", Recall: new(0.0)}}
	r.publish("v2", blind)
	r.run("rollout", "plan", r.rolloutFile("v2", quickGate)).says("p01/l02/n2", "keeps the old version", "max_false_reject_rise")
	r.start("v2", quickGate)
	r.awaitLastWave()
	r.awaitWithin("p01/l02", 2400, r.historyHas("so it is held"))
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
	if inVirtualTime(t, TestStricterModelWaitsForAPerson) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	r.publish("v2", runtime.Sim{Recall: 0.99, FalseRejectRate: 0.3})
	r.start("v2", "waves: [{on: [p01]}]\ngate: {min_soak: 1s, max_late_fraction: off, max_false_reject_rate: 60%}\n")
	r.awaitRollout("v2", api.Paused, 1, "max_false_reject_rise")
	r.run("rollout", "resume", "v2")
	r.awaitRollout("v2", api.Done, 1)
}
