package e2e

import (
	"slices"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/node/runtime"
	"kestrel/internal/platform/clock"
)

func TestALineGoesBackOnlyOnceItsOwnLabelsClearTheOlderVersion(t *testing.T) {
	older := except(runtime.Sim{Recall: 1, FalseRejectRate: 0.002}, runtime.Override{Scope: "p01/l02", Recall: new(0.4)})
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 1}, {id: l02, nodes: 1}, {id: l03, nodes: 1}]}]\n", first: &older})
	r.publish("v2", runtime.Sim{Recall: 1, FalseRejectRate: 0.002})
	r.start("v2", atOnce+neverPassingGate)
	r.promoteDespiteHolds("v2")
	r.started["v1"] = true
	goBack := func(line string) {
		r.run("rollout", "start", r.rolloutFile("v1", "waves: [{on: [p01/l01]}, {on: ["+line+"]}]\n"+neverPassingGate), "--reason", "v2 is noisy on "+line)
		r.awaitServing("p01/l01", "v1")
		r.advance("v1")
	}

	began := clock.Now()
	goBack("p01/l02")
	r.awaitRollout("v1", api.Cancelled, 2, "")
	r.neverServed("p01/l02", "v1", began)
	r.awaitServing("*", "v2")

	goBack("p01/l03")
	r.awaitServing("p01/l03", "v1")
	if !slices.ContainsFunc(r.entries(api.ActionLiftHold), func(e api.Entry) bool { return e.By == api.ByGate && e.Version == "v1" }) {
		t.Error("the line went back, and no labels ended its wait")
	}
}
