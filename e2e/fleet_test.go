package e2e

import (
	"errors"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/platform/clock"
)

func TestFleetChangesDuringARollout(t *testing.T) {
	if inVirtualTime(t, TestFleetChangesDuringARollout) {
		return
	}
	const (
		all = `plants:
  - {id: p01, lines: [{id: l01, nodes: 3}, {id: l02, nodes: 2}, {id: l03, nodes: 1}]}
  - {id: p02, lines: [{id: l01, nodes: 1}]}
  - {id: p03, lines: [{id: l01, nodes: 1}]}
`
		early = `plants:
  - {id: p01, lines: [{id: l01, nodes: 3}, {id: l02, nodes: 1}]}
  - {id: p02, lines: [{id: l01, nodes: 1}]}
`
		// A node has moved from l01 to l02, l03 is new, and p03 has taken the place of p02.
		late = `plants:
  - {id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 2}, {id: l03, nodes: 1}]}
  - {id: p03, lines: [{id: l01, nodes: 1}]}
`
	)
	// The lab has a process for every machine. Those that are yet to be added start again on empty disks.
	r := up(t, setup{fleet: all})
	added := []string{"p01/l02/n2", "p01/l03", "p03"}
	endL03, endP03 := r.allowStall("p01/l03"), r.allowStall("p03")
	r.wipe(added...)
	r.run("fleet", "apply", r.file("early.yaml", r.fleetText(early)), "--retire", "p01/l03,p03")

	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: [p01/l01]}, {on: ['*']}]\n"+neverPassingGate)
	r.awaitServing("p01/l01", "v2")
	r.boot(added...)

	file := r.file("late.yaml", r.fleetText(late))
	before := r.view().Epoch
	r.exits(1, "fleet", "apply", file).says("--retire p02")
	r.run("fleet", "apply", file, "--retire", "p02", "--dry-run").says("p01/l03, p03 will serve v1, as it did before")
	r.run("fleet", "apply", file, "--retire", "p02", "--initial", "v1", "--dry-run").says("p01/l01/n3", "p01/l02/n2", "p01/l03", "p02", "p03")
	if epoch := r.view().Epoch; epoch != before {
		t.Fatalf("a dry run moved the epoch from %d to %d", before, epoch)
	}
	r.allowStall("p02")
	r.run("fleet", "apply", file, "--retire", "p02", "--initial", "v1")
	for _, scope := range []fleet.Scope{"p01/l02", "p01/l03", "p03"} {
		r.awaitServing(scope, "v1")
	}
	endL03()
	endP03()
	r.await(func() error {
		if !refuses(t.Context(), r.process("p01/l01/n3").URL) {
			return errors.New("a retired node still judges")
		}
		return nil
	})
	retired := clock.Now()

	r.advance("v2")
	r.awaitRollout("v2", api.Running, 2)
	r.advance("v2")
	r.run("rollout", "wait", "v2")
	for _, scope := range []fleet.Scope{"p01/l01/n1", "p01/l01/n2", "p01/l02", "p01/l03", "p03"} {
		r.awaitServing(scope, "v2")
	}
	r.neverServed("p01/l01/n3", "v2", retired)
	r.neverServed("p02", "v2", 0)
	r.kill("p02")
	r.run("machine", "revoke", "p02/l01/n1", "--reason", "its plant has closed")
	r.rollBackAndWait("v2")
}

func TestRetirementThatWasTakenBackStopsNoLine(t *testing.T) {
	if inVirtualTime(t, TestRetirementThatWasTakenBackStopsNoLine) {
		return
	}
	const (
		whole = "plants: [{id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 1}]}]\n"
		less  = "plants: [{id: p01, lines: [{id: l02, nodes: 1}]}]\n"
	)
	r := up(t, setup{fleet: whole, loadMS: 400})
	r.limitOutages("p01/l01", 0)
	r.awaitWhole()

	// The link keeps the plan without l01, and delivers it before the one that takes it back.
	r.cut("p01")
	r.run("fleet", "apply", r.file("less.yaml", r.fleetText(less)), "--retire", "p01/l01")
	epoch := r.change("fleet", "apply", r.file("whole.yaml", r.fleetText(whole))).Epoch
	r.heal("p01")
	r.awaitStamp("p01", "v1", epoch)
}

func TestPlantColdStartsWithARetirementThatHQCannotConfirm(t *testing.T) {
	if inVirtualTime(t, TestPlantColdStartsWithARetirementThatHQCannotConfirm) {
		return
	}
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 1}]}]\n"})
	r.awaitWhole()

	// The plan comes down, and nothing goes up.
	must(t, r.Cut(t.Context(), "p01", lab.ToHQ, lab.Blackhole))
	r.run("fleet", "apply", r.file("less.yaml", r.fleetText("plants: [{id: p01, lines: [{id: l02, nodes: 1}]}]\n")), "--retire", "p01/l01")
	r.awaitParts("p01/l01", 40)
	r.allowStall("p01")
	r.kill("p01")
	r.boot("p01")
	r.awaitServing("p01", "v1")
}
