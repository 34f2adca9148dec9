package e2e

import (
	"slices"
	"testing"

	"kestrel/internal/lab/traffic"
	"kestrel/internal/platform/clock"
)

func TestRollbackToSaysWhatServesMeanwhile(t *testing.T) {
	r := up(t, setup{fleet: twoPlants, loadMS: 1000})
	r.trial("v2")
	r.promote("v2")
	r.exits(0, "rollout", "plan", r.rolloutFile("v1", atOnce)).says("cancels")
	r.trial("v3")
	r.promote("v3")
	r.awaitServing("*", "v3")
	began := clock.Now()
	r.run("rollback", "v3", "--to", "v1").says("will serve v2 until v1 has loaded", "roll it back too")
	r.awaitServing("*", "v1")
	r.withdrawnAt("v3")
	if !slices.ContainsFunc(r.verdicts("*", began), func(a traffic.Attempt) bool { return a.Version == "v2" }) {
		t.Error("the lines stayed on v3 while v1 loaded, although they had v2 in memory")
	}
}
