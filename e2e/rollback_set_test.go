package e2e

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// onAFlawedBackbone leaves every line on v3, with v2 loaded as its fallback. Both have the metadata backbone=vit-3.
func onAFlawedBackbone(t *testing.T) *rig {
	t.Helper()
	r := up(t, setup{fleet: twoPlants})
	r.shipOnBackbone("vit-3", "v2", "v3")
	return r
}

func (r *rig) shipOnBackbone(backbone string, versions ...plan.Version) {
	r.t.Helper()
	for _, v := range versions {
		r.run("model", "publish", r.model(v, goodModel, smallModel), "--version", string(v), "--meta", "backbone="+backbone)
		r.start(v, atOnce+neverPassingGate)
		r.awaitServing(fleet.Everything, v)
		r.promote(v)
	}
}

// goesStraightToV1 checks the verdicts since a rollback of both.
func (r *rig) goesStraightToV1(scope fleet.Scope, since time.Duration) {
	r.t.Helper()
	r.awaitServing(scope, "v1")
	r.neverServed(scope, "v2", since)
}

func TestSeveralVersionsGoBackAsOneChange(t *testing.T) {
	if inVirtualTime(t, TestSeveralVersionsGoBackAsOneChange) {
		return
	}
	r := onAFlawedBackbone(t)
	asked, entries := clock.Now(), len(r.history())
	r.run("rollback", "--meta", "backbone=vit-3", "--dry-run").says("Would withdraw 2 versions for ever: v2, v3", "would serve v1", "nothing has changed")
	r.run("rollback", "v3", "--dry-run").says("would serve v2")
	r.run("rollback", "v3", "--to", "v1", "--dry-run").says("will serve v1")
	r.exits(1, "rollback", "v1", "v2", "v3", "--dry-run").says("No good version would be left", "--without-fallback")
	r.exits(2, "rollback", "v2", "v3", "--to", "v1").says("--to goes with one version")
	r.exits(2, "rollback", "--meta", "backbone=vit-4").says("no version was published with backbone=vit-4")
	r.exits(2, "rollback", "v3", "v9").says("v9")
	if now := len(r.history()); now != entries {
		t.Fatalf("those made %d entries", now-entries)
	}
	r.exits(1, "rollback", "v1", "v2", "v3").says("nothing was rolled back")
	r.awaitServing(fleet.Everything, "v3")

	r.cut("p02")
	r.exits(3, "rollback", "--meta", "backbone=vit-3", "--wait", "--timeout", "8s").says("rolled back v2, v3", "Not confirmed", "p02", "0 of 2 versions")
	r.heal("p02")
	report := decode[struct {
		Done      bool
		Rollbacks []api.RollbackStatus
	}](r.run("rollback", "v2", "v3", "--wait", "-o", "json"))
	confirmed := clock.Now()
	if !report.Done || len(report.Rollbacks) != 2 || report.Rollbacks[0].Epoch != report.Rollbacks[1].Epoch {
		t.Errorf("the report is %+v", report)
	}
	r.goesStraightToV1(fleet.Everything, asked)
	r.neverServed(fleet.Everything, "v3", confirmed)
}

func TestSeveralVersionsGoBackWithoutAMajority(t *testing.T) {
	if inVirtualTime(t, TestSeveralVersionsGoBackWithoutAMajority) {
		return
	}
	r := onAFlawedBackbone(t)
	asked := clock.Now()
	r.cut("p02")
	r.kill("hq/1", "hq/2")
	r.exits(3, "rollback", "--meta", "backbone=vit-3", "--reason", "the backbone is blind").says("the set of 2 versions is suspended", "Obeying the order: p01", "plant rollback")
	r.goesStraightToV1("p01", asked)
	r.inPlant("p02", 1, "rollback", "v1", "v2", "v3", "--reason", "all of them").says("nothing was rolled back")
	r.inPlant("p02", 2, "rollback", "v3", "v9", "--reason", "a slip").says("has no version")
	r.inPlant("p02", 0, "rollback", "v3", "v2", "--reason", "the backbone is blind").says("rolled back v3, v2 in this plant")
	r.goesStraightToV1("p02", asked)

	// The plant is the only one left that knows of the orders.
	r.wipe("hq/3")
	r.boot("hq")
	r.awaitHistory("rolled back v2, v3")
	r.heal("p02")
	r.run("rollback", "v2", "v3", "--wait").says("already rolled back")
	r.goesStraightToV1(fleet.Everything, asked)
	if rollbacks := slices.DeleteFunc(r.history(), func(e api.Entry) bool { return e.Action != api.ActionRollback }); len(rollbacks) != 1 {
		t.Errorf("the history has %+v", rollbacks)
	}
}
