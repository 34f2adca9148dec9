package e2e

import (
	"path/filepath"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/platform/clock"
)

func TestHQFoundedAgainSendsNoLineBackAndSpoilsNoBackup(t *testing.T) {
	if inVirtualTime(t, TestHQFoundedAgainSendsNoLineBackAndSpoilsNoBackup) {
		return
	}
	r := up(t, setup{fleet: twoPlants})
	r.trial("v2")
	r.promote("v2")
	r.awaitServing("*", "v2")
	backup, promoted := filepath.Join(r.Dir(), "nightly.tar"), clock.Now()
	r.run("hq", "backup", backup)
	r.run("hq", "verify", backup, "--identity", r.config("hq/1").Identity).says("whole backup", "2 plants")
	r.exits(2, "hq", "verify", backup, "--identity", t.TempDir()).says("is whole, but a restore cannot use")

	r.step("the install steps run again on empty disks, and then the nightly backup")
	r.cut("p01")
	r.cut("p02")
	r.wipe("hq")
	r.boot("hq")
	r.awaitClosed("HQ is empty")
	r.run("hq", "force-start", "--reason", "it is a new HQ")
	r.exits(1, "hq", "backup", backup, "--replace")
	r.run("model", "publish", filepath.Join(r.Dir(), "models", "v1"), "--version", "v1")
	r.run("fleet", "apply", filepath.Join(r.Dir(), "fleet.yaml"), "--initial", "v1")
	r.exits(1, "hq", "backup", backup, "--replace").says("changes that HQ lacks")
	r.heal("p01")
	r.heal("p02")
	r.awaitDiverged("p01")
	r.awaitDiverged("p02")

	r.run("hq", "restore", backup, "--replace", "--reason", "the disks were lost")
	r.awaitWhole()
	r.awaitStamp("*", "v2", r.view().Epoch)
	r.neverServed("*", "v1", promoted)
	r.awaitRollout("v2", api.Done, 1)
	r.audited(api.ActionRestore, "the disks were lost")
	r.run("hq", "backup", backup, "--replace")
}

func TestAnEmptyHQAndOneAgentOnAnOldDiskSendNoLineBack(t *testing.T) {
	if inVirtualTime(t, TestAnEmptyHQAndOneAgentOnAnOldDiskSendNoLineBack) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	r.awaitCopies()
	must(t, r.Snapshot(t.Context(), "p01/site/1"))
	r.trial("v2")
	r.promote("v2")
	r.awaitServing("*", "v2")
	r.awaitCopies()
	promoted := clock.Now()

	r.step("HQ has lost its disks, and that agent starts before its plant")
	r.allowStall("p01")
	r.kill("p01")
	r.wipe("hq")
	must(t, r.Rewind(t.Context(), "p01/site/1"))
	r.boot("hq", "p01/site/1")
	r.answers()
	r.awaitHistory("caught up with")
	r.boot("p01")
	r.awaitServing("*", "v2")
	r.awaitDiverged("p01")
	r.awaitHistory("in another history: published v2")
	r.run("hq", "restore", "--from-plant", "p01", "--replace", "--reason", "the plant is ahead")
	r.awaitWhole()
	r.awaitStamp("*", "v2", r.view().Epoch)
	r.neverServed("*", "v1", promoted)
}
