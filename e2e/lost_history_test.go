package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/knownissue"
)

// loseHistory puts HQ back to its snapshots, and opens it while the plants are cut off.
func (r *rig) loseHistory(plants ...string) {
	r.t.Helper()
	for _, plant := range plants {
		r.cut(plant)
	}
	must(r.t, r.Rewind(r.t.Context(), "hq"))
	r.boot("hq")
	r.awaitClosed("force-start")
	r.run("hq", "force-start", "--reason", "the links are down")
}

// diverge has a plant call an HQ that has lost the plant's plan.
func (r *rig) diverge(plant fleet.PlantID) {
	r.t.Helper()
	r.loseHistory(string(plant))
	r.heal(string(plant))
	r.awaitDiverged(plant)
}

// plantOperator makes a token for p01, and returns a configuration with it once the plant takes that.
func (r *rig) plantOperator(name string) string {
	r.t.Helper()
	text, err := os.ReadFile(r.PlantConfig("p01"))
	must(r.t, err)
	token := r.token(name, plan.PlantOperator, "--plant", "p01")
	config := r.file(name+".yaml", regexp.MustCompile(`(?m)^token:.*$`).ReplaceAllLiteralString(string(text), "token: "+token))
	r.awaitToken(config, true)
	return config
}

// awaitToken waits until a plant takes the configuration's token, or calls it revoked.
func (r *rig) awaitToken(config string, taken bool) {
	r.t.Helper()
	r.await(func() error {
		out, err := r.try("plant", "status", "--config", config)
		if taken && err == nil || !taken && err != nil && strings.Contains(string(out), "revoked") {
			return nil
		}
		return fmt.Errorf("the plant answers: %s", out)
	})
}

func TestARollbackAwaitsThePlantsThatAnEmptyHQOpenedWithout(t *testing.T) {
	if inVirtualTime(t, TestARollbackAwaitsThePlantsThatAnEmptyHQOpenedWithout) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	r.trial("v2")
	r.cut("p01")
	r.wipe("hq")
	r.boot("hq")
	r.awaitClosed("force-start")
	r.run("hq", "force-start", "--reason", "the link is down").says("without p01")
	r.run("model", "publish", filepath.Join(r.Dir(), "models", "v2"), "--version", "v2")
	r.exits(3, "rollback", "v2", "--wait", "--timeout", "1s").says("p01")
}

func TestARollbackAwaitsADivergedPlantWhoseNodesHQHasInMaintenance(t *testing.T) {
	if inVirtualTime(t, TestARollbackAwaitsADivergedPlantWhoseNodesHQHasInMaintenance) {
		return
	}
	r := up(t, setup{fleet: twoPlants})
	r.publish("v2", goodModel)
	r.cut("p02")
	off := onePlant + "  - {id: p02, lines: [{id: l01, nodes: [{id: n1, maintenance: true}, {id: n2, maintenance: true}]}]}\n"
	r.run("fleet", "apply", r.file("off.yaml", r.fleetText(off)))
	must(t, r.Snapshot(t.Context(), "hq"))
	r.run("fleet", "apply", filepath.Join(r.Dir(), "fleet.yaml"))
	r.heal("p02")
	r.start("v2", atOnce+neverPassingGate)
	r.awaitServing("*", "v2")
	r.loseHistory("p01", "p02")
	r.heal("p01")
	r.heal("p02")
	r.awaitDiverged("p01")
	r.awaitDiverged("p02")
	r.run("hq", "rejoin", "p01", "--reason", "a choice")
	r.awaitServing("p01", "v1")
	r.cut("p02")
	r.exits(3, "rollback", "v2", "--wait", "--timeout", "1s").says("p02  has diverged")
}

func TestARollbackReachesAVersionThatOnlyADivergedPlantKnows(t *testing.T) {
	if inVirtualTime(t, TestARollbackReachesAVersionThatOnlyADivergedPlantKnows) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	must(t, r.Snapshot(t.Context(), "hq"))
	r.trial("v2")
	r.diverge("p01")
	r.run("rollback", "v2")
	r.awaitServing("p01", "v1")
}

// reuseName leaves p01 diverged on a v2 that HQ has lost, and p02 on other files of that name. It returns HQ's name for the lost ones.
func (r *rig) reuseName(whileCutOff func(lostFiles string)) string {
	r.t.Helper()
	r.awaitCopies()
	must(r.t, r.Snapshot(r.t.Context(), "hq"))
	r.cut("p02")
	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: [p01]}]\n"+neverPassingGate)
	r.awaitServing("p01", "v2")
	r.loseHistory("p01", "p02")
	r.heal("p02")
	// The checker of the verdicts knows a version by its name, so these files must judge as the lost ones do.
	lost, other := filepath.Join(r.Dir(), "models", "v2"), r.t.TempDir()
	must(r.t, os.CopyFS(other, os.DirFS(lost)))
	must(r.t, os.WriteFile(filepath.Join(other, "notes.txt"), []byte("another model"), 0o600))
	r.run("model", "publish", other, "--version", "v2")
	r.start("v2", "waves: [{on: [p02]}]\n"+neverPassingGate)
	r.awaitServing("p02", "v2")
	whileCutOff(lost)
	r.heal("p01")
	r.awaitDiverged("p01")
	out, err := r.try("hq", "rejoin", "p01", "--dry-run")
	if err != nil {
		r.t.Fatalf("the dry run gives %s", out)
	}
	return string(regexp.MustCompile(`v2\.[0-9a-f]{12}`).Find(out))
}

func TestTheRollbackOfALostVersionSparesItsNamesakeInAnotherPlant(t *testing.T) {
	if inVirtualTime(t, TestTheRollbackOfALostVersionSparesItsNamesakeInAnotherPlant) {
		return
	}
	r := up(t, setup{fleet: twoPlants})
	lost := r.reuseName(func(lostFiles string) {
		r.run("model", "publish", lostFiles, "--version", "bad")
		r.run("rollback", "bad")
	})
	r.awaitServing("p01", "v1")
	r.run("hq", "rejoin", "p01", "--reason", "a choice").says("publish --from v2")
	r.run("rollback", lost, "--wait")
	r.run("rollout", "pause", "v2", "--reason", "it still runs")
	r.awaitServing("p02", "v2")
}

func TestAPlantRollsBackALostVersionAfterItsRejoin(t *testing.T) {
	if inVirtualTime(t, TestAPlantRollsBackALostVersionAfterItsRejoin) {
		return
	}
	r := up(t, setup{fleet: twoPlants})
	lost := r.reuseName(func(string) {})
	r.kill("p01/l01/n2")
	r.run("hq", "rejoin", "p01", "--reason", "a choice")
	r.awaitServing("p01/l01/n1", "v1")
	r.run("plant", "rollback", "v2", "--reason", "n2 may still run it", "--config", r.PlantConfig("p01"))
	r.awaitHistory("the operator of p01 rolled back " + lost)
	r.exits(3, "rollback", lost, "--wait", "--timeout", "1s").says("p01/l01")
	r.boot("p01/l01/n2")
	r.run("rollback", lost, "--wait")
	r.awaitServing("p02", "v2")
}

func TestALineJudgesAfterARestartBetweenARejoinAndItsDownload(t *testing.T) {
	if inVirtualTime(t, TestALineJudgesAfterARestartBetweenARejoinAndItsDownload) {
		return
	}
	r := up(t, setup{fleet: onePlant + "lab: {link: {rate: 2Mbps}}\n"})
	must(t, r.Snapshot(t.Context(), "hq"))
	r.trial("lost")
	r.promote("lost")
	r.diverge("p01")
	r.publishSized("v2", goodModel, 64<<20)
	r.run("rollback", "v1", "--to", "v2", "--reason", "a fault")
	r.run("hq", "rejoin", "p01", "--reason", "a choice").says("will serve v2 in the place of lost")
	epoch := r.view().Epoch
	for _, node := range []string{"p01/l01/n1", "p01/l01/n2"} {
		awaitMemory(r, node, func(m fence.Memory) bool {
			p, err := r.identity(node).OpenPlan(m.Signed, "p01")
			return err == nil && p.Epoch >= epoch
		})
	}
	r.cut("p01")
	r.allowStall("p01")
	r.kill("p01/l01")
	r.boot("p01/l01")
	var nodes []api.NodeStatus
	r.awaitPlant(func(s api.SiteStatus) bool {
		nodes = s.Nodes
		return nodes[0].Epoch >= epoch && nodes[1].Epoch >= epoch && nodes[0].Cause == health.Downloading && nodes[1].Cause == health.Downloading
	})
	knownissue.Expect(t, nodes[0].Version+nodes[1].Version != "", "no node serves: %+v", nodes)
}

func TestATokenThatOnlyADivergedPlantKnowsCanBeRevoked(t *testing.T) {
	if inVirtualTime(t, TestATokenThatOnlyADivergedPlantKnowsCanBeRevoked) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	must(t, r.Snapshot(t.Context(), "hq"))
	config, namesake := r.plantOperator("shift"), r.plantOperator("night")
	r.diverge("p01")
	r.run("token", "revoke", "shift")
	r.awaitToken(config, false)
	r.token("night", plan.Viewer)
	r.run("token", "revoke", "night").says("p01 no longer takes")
	r.awaitToken(namesake, false)
}

func TestADivergedPlantRefusesARevokedTokenAfterARestart(t *testing.T) {
	if inVirtualTime(t, TestADivergedPlantRefusesARevokedTokenAfterARestart) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	r.kill("p01/site/2")
	config := r.plantOperator("shift")
	must(t, r.Snapshot(t.Context(), "hq"))
	r.trial("v2")
	r.diverge("p01")
	r.run("token", "revoke", "shift")
	r.awaitToken(config, false)
	r.cut("p01")
	r.kill("p01/site/1")
	r.boot("p01/site/1")
	r.awaitToken(r.PlantConfig("p01"), true)
	r.exits(1, "plant", "status", "--config", config).says("revoked")
}

func TestNoRollbackAwaitsADivergedPlantThatHasBeenShut(t *testing.T) {
	if inVirtualTime(t, TestNoRollbackAwaitsADivergedPlantThatHasBeenShut) {
		return
	}
	r := up(t, setup{fleet: twoPlants})
	r.publish("v2", goodModel)
	r.awaitCopies()
	must(t, r.Snapshot(t.Context(), "hq"))
	r.kill("p01/site")
	r.start("v2", "waves: [{on: [p02]}]\n"+neverPassingGate)
	r.awaitServing("p02", "v2")
	r.diverge("p02")
	r.cut("p02")
	r.boot("p01/site")
	r.run("fleet", "apply", r.file("one.yaml", r.fleetText(onePlant)), "--retire", "p02")
	r.run("machine", "revoke", "p02/site/1", "p02/site/2", "p02/l01/n1", "p02/l01/n2", "--reason", "the plant is shut")
	r.run("rollback", "v2", "--wait")
}

// lagCopies returns a function that stops p01's agents, and leaves them with their latest plans and the copies of HQ's log
// that they have now. So it is if HQ's disks are lost right after a change, or if the agents ran release 3 until then.
func (r *rig) lagCopies() (stop func()) {
	r.t.Helper()
	r.awaitCopies()
	copies := map[string][]byte{}
	for _, agent := range []string{"p01/site/1", "p01/site/2"} {
		path := filepath.Join(r.config(agent).Data, "hq-log.json")
		data, err := os.ReadFile(path)
		must(r.t, err)
		copies[path] = data
	}
	return func() {
		r.t.Helper()
		r.kill("p01/site")
		for path, data := range copies {
			must(r.t, os.WriteFile(path, data, 0o600))
		}
	}
}

func TestHQLosesItsDisksBeforeAnyCopyHasItsLastChanges(t *testing.T) {
	if inVirtualTime(t, TestHQLosesItsDisksBeforeAnyCopyHasItsLastChanges) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	config := r.plantOperator("shift")
	r.trial("v2")
	r.promote("v2")
	stopAgents := r.lagCopies()
	r.rollBackAndWait("v2")
	r.run("token", "revoke", "shift")
	r.trial("v3")
	r.promote("v3")
	promoted, epoch := clock.Now(), r.view().Epoch

	r.wipe("hq")
	stopAgents()
	r.boot("hq", "p01/site")
	r.answers()
	r.awaitDiverged("p01")
	r.awaitHistory("has lost a part of its history")
	if now := r.view().Epoch; now <= epoch {
		t.Errorf("the epoch went from %d to %d", epoch, now)
	}
	r.exits(2, "rollout", "start", r.file("again.yaml", "version: v2\n"+atOnce)).says("rolled back")
	r.awaitToken(config, false)
	r.run("hq", "rejoin", "p01", "--dry-run").says("will serve v1 in the place of v3")
	r.awaitParts("*", 40)
	r.neverServed("*", "v1", promoted)

	r.run("hq", "rejoin", "p01", "--reason", "no copy has v3")
	r.awaitStamp("*", "v1", r.view().Epoch)
	r.run("rollback", "v2", "--wait")
	r.neverServed("*", "v2", promoted)
}

func TestRevokingAnAgentEndsAKeyThatOnlyItsMateKnows(t *testing.T) {
	if inVirtualTime(t, TestRevokingAnAgentEndsAKeyThatOnlyItsMateKnows) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	const agent = "p01/site/2"
	stopAgents := r.lagCopies()
	r.run("machine", "revoke", agent, "--reason", "it is dead")
	r.replace(agent, r.token("spare", plan.JoinSite, "--plant", "p01"))
	r.awaitWhole()
	key := string(r.identity(agent).KeyID())
	r.await(func() error {
		book, err := os.ReadFile(filepath.Join(r.config("p01/site/1").Identity, "keys.json"))
		if !strings.Contains(string(book), key) {
			return fmt.Errorf("its mate has yet to learn the key: %w", err)
		}
		return nil
	})

	r.wipe("hq")
	stopAgents()
	r.boot("hq", "p01/site/1")
	r.answers()
	r.awaitDiverged("p01")
	r.run("hq", "rejoin", "p01", "--reason", "there is no other history")
	r.await(func() error {
		_, err := r.Run(t.Context(), "machine", "revoke", agent, "--reason", "stolen")
		return err
	})
	must(t, r.historyHas("revoked "+agent)())
	r.run("history", "-o", "json").says(agent + " had the key " + key)
}
