package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// answers waits until HQ takes requests.
func (r *rig) answers() {
	r.t.Helper()
	r.await(func() error {
		_, err := r.Run(r.t.Context(), "history")
		return err
	})
}

func TestHQFromSnapshotsSendsNoLineBack(t *testing.T) {
	r := up(t, setup{fleet: twoPlants})
	must(t, r.Snapshot(t.Context(), "hq"))
	r.trial("v2")
	r.promote("v2")
	r.awaitServing("*", "v2")
	lost, promoted := r.view().Epoch, clock.Now()

	r.step("HQ goes back, and overtakes its plants before they reach it")
	r.cut("p01")
	r.cut("p02")
	must(t, r.Rewind(t.Context(), "hq"))
	r.boot("hq")
	r.answers()
	for i := 0; r.view().Epoch <= lost; i++ {
		r.token(fmt.Sprint("shift", i), plan.Labels, "--plant", "p01")
	}
	r.step("an agent with an empty disk is the first to call")
	r.wipe("p01/site/1")
	r.boot("p01/site/1")
	r.heal("p01")
	r.heal("p02")
	r.awaitWhole()
	r.awaitStamp("*", "v2", r.view().Epoch)
	r.neverServed("*", "v1", promoted)
	r.run("history").says("caught up with the plan that p01 had")

	r.rollBackAndWait("v2")
	r.awaitServing("*", "v1")
}

func TestAnEmptyHQAndOneAgentOnAnOldDiskSendNoLineBack(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	must(t, r.Snapshot(t.Context(), "p01/site/1"))
	r.trial("v2")
	r.promote("v2")
	r.awaitServing("*", "v2")
	promoted := clock.Now()

	r.step("HQ has lost its list of machines, and that agent starts before its plant")
	r.allowStall("p01")
	r.kill("p01")
	r.wipe("hq")
	must(t, r.Rewind(t.Context(), "p01/site/1"))
	r.boot("hq", "p01/site/1")
	r.awaitHistory("caught up with")
	r.awaitStatus(func(s api.FleetView) error {
		p := s.Plants[0]
		if !strings.Contains(p.Reason, "half of its nodes") && !slices.ContainsFunc(p.Agents, func(a api.AgentStatus) bool { return a.Epoch == s.Epoch }) {
			return fmt.Errorf("the agent neither waits nor has the plan: %+v", p)
		}
		return nil
	})
	r.boot("p01")
	r.awaitWhole()
	r.awaitStamp("*", "v2", r.view().Epoch)
	r.neverServed("*", "v1", promoted)
}

func TestHQFoundedAgainSendsNoLineBackAndSpoilsNoBackup(t *testing.T) {
	r := up(t, setup{fleet: twoPlants})
	r.trial("v2")
	r.promote("v2")
	r.awaitServing("*", "v2")
	backup, promoted := filepath.Join(r.Dir(), "nightly.tar"), clock.Now()
	r.run("hq", "backup", backup)

	r.step("the install steps run again on empty disks, and then the nightly backup")
	r.cut("p02")
	r.wipe("hq")
	r.boot("hq")
	r.answers()
	r.exits(1, "hq", "backup", backup, "--replace").says("empty")
	r.run("model", "publish", filepath.Join(r.Dir(), "models", "v1"), "--version", "v1")
	r.run("fleet", "apply", filepath.Join(r.Dir(), "fleet.yaml"), "--initial", "v1")
	r.exits(1, "hq", "backup", backup, "--replace").says("changes that HQ lacks")
	r.heal("p02")
	r.awaitWhole()
	r.awaitStamp("*", "v2", r.view().Epoch)

	r.run("hq", "verify", backup, "--identity", r.config("hq/1").Identity).says("whole backup", "2 plants")
	r.exits(2, "hq", "verify", backup, "--identity", t.TempDir()).says("is whole, but a restore cannot use")
	epoch := r.change("hq", "restore", backup, "--replace", "--reason", "the disks were lost").Epoch
	r.awaitStamp("*", "v2", epoch)
	r.neverServed("*", "v1", promoted)
	r.awaitRollout("v2", api.Done, 1)
	r.run("hq", "backup", backup, "--replace")
}
