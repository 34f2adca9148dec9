package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/lab"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

func (r *rig) hasLogged(name, text string) error {
	if r.logged(name, text) == 0 {
		return fmt.Errorf("%s has not logged %q", name, text)
	}
	return nil
}

// historyHas returns a check of HQ's history. It logs no step, since one for each look would bury a failure.
func (r *rig) historyHas(text string) func() error {
	return func() error {
		if history := r.exitsQuietly(0, "history").stdout; !strings.Contains(history, text) {
			return fmt.Errorf("the history lacks %q:\n%s", text, history)
		}
		return nil
	}
}

func (r *rig) awaitHistory(text string) {
	r.t.Helper()
	r.await(r.historyHas(text))
	r.step("the history has %q", text)
}

func TestRollbackWithoutAMajorityTakesEffectAndIsDecidedLater(t *testing.T) {
	if inVirtualTime(t, TestRollbackWithoutAMajorityTakesEffectAndIsDecidedLater) {
		return
	}
	r := up(t, setup{fleet: twoPlants})
	r.trial("v2")
	r.promote("v2")
	r.cut("p02")
	r.kill("hq/1", "hq/2")
	r.exits(3, "rollback", "v2", "--reason", "it misses cracks").
		says("not saved", "Obeying the order: p01", "Not reached from this replica: p02", "plant rollback", "hq force-start")
	r.awaitServing("p01", "v1")
	suspended := clock.Now()

	// The plant is the only one left that knows of the order.
	r.wipe("hq/3")
	r.boot("hq")
	r.awaitRollout("v2", api.RolledBack, 1)
	r.audited(api.ActionRollback, "it misses cracks")
	r.heal("p02")
	r.awaitServing("*", "v1")
	r.neverServed("p01", "v2", suspended)
	r.awaitPlant(func(s api.SiteStatus) bool { return len(s.Locals) == 0 })
}

func TestReplicaThatWaitsToBootPassesOnARollback(t *testing.T) {
	if inVirtualTime(t, TestReplicaThatWaitsToBootPassesOnARollback) {
		return
	}
	r := up(t, setup{fleet: twoPlants})
	r.trial("v2")
	r.promote("v2")
	r.cut("p02")
	r.rollBack("v2")
	r.awaitServing("p01", "v1")
	// A disk learns that an entry is committed with the next one.
	r.publish("v3", goodModel)
	leader := r.leader()
	r.kill("hq")
	r.boot(leader)
	r.heal("p02")
	r.awaitServing("p02", "v1")
}

func TestAllowStopCoversOnlyTheSwapThatWasRefused(t *testing.T) {
	if inVirtualTime(t, TestAllowStopCoversOnlyTheSwapThatWasRefused) {
		return
	}
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: [{id: n1, slots: 1}]}, {id: l02, nodes: 2}]}]\n"})
	const line = "p01/l01"
	allow := func(version string) {
		t.Helper()
		r.awaitNodes(line, health.Refused, "min_serving_per_line")
		end := r.allowStall(line)
		r.await(func() error {
			_, err := r.Run(t.Context(), "plant", "allow-stop", "l01", "--reason", "the belt stands", "--config", r.PlantConfig("p01"))
			return err
		})
		r.awaitServing(line, plan.Version(version))
		end()
	}
	r.publish("v2", goodModel)
	r.start("v2", atOnce+oneSlotGate)
	r.run("rollout", "excuse", "v2", line, "--reason", "it is too small")
	r.awaitServing("p01/l02", "v2")
	r.advance("v2")
	r.run("rollout", "wait", "v2")
	allow("v2")
	r.rollBack("v2")
	allow("v1")

	// The line has been allowed to leave v1 once, and must ask again.
	r.publish("v0", goodModel)
	r.Verdicts.Allow("v0", r.view().Epoch+1)
	r.rollBack("v1", "--to", "v0")
	r.awaitServing("p01/l02", "v0")
	r.awaitNodes(line, health.Refused)
	r.awaitParts(line, 80)
	if slices.ContainsFunc(r.verdicts(line, 0), func(a traffic.Attempt) bool { return a.Version == "v0" }) {
		t.Fatal("the line stopped for a swap on an old permission")
	}
}

func TestAReplicaThatIsBehindSaysThatItsOrderIsVoid(t *testing.T) {
	if inVirtualTime(t, TestAReplicaThatIsBehindSaysThatItsOrderIsVoid) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	r.trial("v2")
	r.promote("v2")
	secret := strings.TrimSpace(r.run("token", "create", "leaver", "--role", "operator").stdout)
	stale, err := r.Replica("hq/3", secret)
	must(t, err)
	defer stale.Close()
	_, err = stale.Caller(t.Context()) // the majority that saved the token need not include this replica
	must(t, err)
	must(t, r.Split(t.Context(), lab.Reset, "hq/3"))
	r.run("token", "revoke", "leaver")

	r.step("the first order is lifted, and voids the next")
	_, _ = stale.Rollback(t.Context(), "v2", "", api.Options{}) // the lift may come before its answer or after
	r.awaitHistory("it returns to service")
	r.awaitServing("*", "v2")
	r.awaitNodes("*", health.Current)
	_, err = stale.Rollback(t.Context(), "v2", "", api.Options{})
	if err == nil || !strings.Contains(err.Error(), "v2 stays in service") || strings.Contains(err.Error(), "Obeying") {
		t.Fatalf("the second rollback: %v", err)
	}
	r.awaitServing("*", "v2")
}

func TestAPlantsRollbackTakesTwinsAndOutlivesItsKeys(t *testing.T) {
	if inVirtualTime(t, TestAPlantsRollbackTakesTwinsAndOutlivesItsKeys) {
		return
	}
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 2}]}]\n"})
	r.publish("v2", goodModel)
	r.run("model", "publish", r.model("v2", goodModel, smallModel), "--version", "twin").says("same files as v2")
	r.Verdicts.Publish("twin", seeded(goodModel, "v2"))
	r.start("v2", "waves: [{on: [p01/l01]}]\n"+neverPassingGate)
	r.start("twin", "waves: [{on: [p01/l02]}]\n"+neverPassingGate)
	r.awaitServing("p01/l01", "v2")
	r.awaitServing("p01/l02", "twin")

	r.cut("p01")
	r.kill("p01/site/2")
	r.inPlant("p01", 0, "rollback", "v2", "--reason", "it misses cracks").says("twin")
	r.awaitServing("p01", "v1")
	stopped := clock.Now()

	r.step("HQ revokes the agent that gave the order and rotates its plan key, and the other agent must take the order from a node")
	r.kill("p01/site/1")
	r.run("machine", "revoke", "p01/site/1", "--reason", "stolen")
	r.run("hq", "rotate-key", "--reason", "stolen")
	r.boot("p01/site/2")
	r.heal("p01")
	r.awaitRollout("v2", api.Paused, 1)
	r.awaitRollout("twin", api.Paused, 1)
	r.wipe("p01/l01/n1")
	r.boot("p01/l01/n1")
	r.awaitServing("p01", "v1")
	r.awaitPlant(func(s api.SiteStatus) bool { return len(s.Locals) == 2 })
	r.neverServed("p01", "v2", stopped)
	r.neverServed("p01", "twin", stopped)
}

// twinOnTrial returns a plant whose l02 has only v1, and whose l01 has moved on to v2 and now tries v1's files as "twin".
func twinOnTrial(t *testing.T) *rig {
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 2}]}]\n"})
	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: [p01/l01]}]\n"+neverPassingGate)
	r.awaitServing("p01/l01", "v2")
	r.promote("v2")
	r.run("model", "publish", "--from", "v1", "--version", "twin", "--reason", "a new name")
	r.Verdicts.Publish("twin", seeded(firstModel, "v1"))
	r.Verdicts.Allow("twin", r.change("rollout", "start", r.rolloutFile("twin", "waves: [{on: [p01/l01]}]\n"+neverPassingGate), "--reason", "another try").Epoch)
	r.awaitServing("p01/l01", "twin")
	return r
}

func TestAPlantsRollbackNamesAVersionWithTheSameWeights(t *testing.T) {
	if inVirtualTime(t, TestAPlantsRollbackNamesAVersionWithTheSameWeights) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	r.trial("v2")
	r.promote("v2")
	tuned := goodModel
	tuned.Seed, tuned.Recall = "v2", 0.93
	r.publish("tuned", tuned)
	r.start("tuned", atOnce+neverPassingGate)
	r.awaitServing("*", "tuned")
	r.inPlant("p01", 0, "rollback", "tuned", "--reason", "it looks odd").says("with the same weights: v2.")
}

func TestAPlantsRollbackOfATwinNamesTheLinesThatItLeavesWithNoVersion(t *testing.T) {
	if inVirtualTime(t, TestAPlantsRollbackOfATwinNamesTheLinesThatItLeavesWithNoVersion) {
		return
	}
	twinOnTrial(t).inPlant("p01", 0, "rollback", "twin", "--reason", "it looks odd").says("No good version is left on p01/l02")
}

func TestAPlantsRollbackOfATwinNeedsTheFlagIfItTakesTheOnlyGoodVersion(t *testing.T) {
	if inVirtualTime(t, TestAPlantsRollbackOfATwinNeedsTheFlagIfItTakesTheOnlyGoodVersion) {
		return
	}
	r := twinOnTrial(t)
	r.cut("p01")
	r.inPlant("p01", 0, "rollback", "v2", "--reason", "it misses cracks")
	r.inPlant("p01", 1, "rollback", "twin", "--reason", "it looks odd").says("nothing was rolled back", "--without-fallback")
	r.inPlant("p01", 0, "rollback", "twin", "--reason", "it looks odd", "--without-fallback").says("No good version is left on p01/l01", "p01/l02")
}

func TestHQWithdrawsTheVersionThatALineLeftFirst(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	r.trial("v2")
	r.promote("v2")
	r.awaitWhole()
	r.kill("hq/2", "hq/3")
	r.exits(3, "rollback", "v2").says("v2 is suspended")
	r.awaitServing("*", "v1")
	left := clock.Now()
	r.wipe("hq/1")
	r.cut("p01")
	r.boot("hq/2")
	r.exits(3, "rollback", "v1").says("v1 is suspended")
	r.heal("p01")
	// Once the plant has told the replica of the first order, it no longer repeats the second.
	r.await(func() error {
		if out, _ := r.try("rollback", "v1"); !strings.Contains(string(out), "HQ is unavailable") {
			return fmt.Errorf("a repeat gives %s", out)
		}
		return nil
	})

	r.cut("p01")
	r.boot("hq/1", "hq/3")
	r.awaitClosed("force-start")
	r.run("hq", "force-start", "--reason", "the link is down")
	r.awaitHistory("rolled back v")
	r.run("history").says("rolled back v2")
	r.heal("p01")
	r.run("rollback", "v2", "--wait")
	r.neverServed("*", "v2", left)
}
