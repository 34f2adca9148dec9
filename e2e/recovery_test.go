package e2e

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/fleet"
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

func (r *rig) awaitClosed(words ...string) {
	r.t.Helper()
	r.await(func() error {
		out, err := r.Run(r.t.Context(), "status", "-o", "json")
		var s api.Status
		if err := cmp.Or(err, json.Unmarshal(out, &s)); err != nil || !s.Stale || !s.HQ.Closed || !hasAll(s.HQ.Trouble, words) {
			return fmt.Errorf("HQ is %+v: %w", s.HQ, err)
		}
		return nil
	})
}

func (r *rig) awaitDiverged(plant fleet.PlantID) {
	r.t.Helper()
	r.awaitHistory(string(plant) + " has diverged")
	r.run("status").says("kestrel hq rejoin " + string(plant))
}

// awaitCopies comes before a loss of HQ's disks. A plant whose copy lacks the change behind its plan would diverge.
func (r *rig) awaitCopies() {
	r.t.Helper()
	must(r.t, r.AwaitCopies(r.t.Context()))
}

func TestHQFromSnapshotsTakesNoChangeUntilItHasCaughtUp(t *testing.T) {
	if inVirtualTime(t, TestHQFromSnapshotsTakesNoChangeUntilItHasCaughtUp) {
		return
	}
	r := up(t, setup{fleet: twoPlants})
	r.publish("v2", goodModel)
	must(t, r.Snapshot(t.Context(), "hq"))
	r.trial("v2")
	r.promote("v2")
	r.awaitServing("*", "v2")
	r.token("newer", plan.Viewer)
	r.awaitCopies()
	promoted, history := clock.Now(), decode[[]api.Entry](r.run("history", "--limit", "0", "-o", "json"))

	r.step("HQ goes back while its plants are cut off")
	r.cut("p01")
	r.cut("p02")
	must(t, r.Rewind(t.Context(), "hq"))
	r.boot("hq")
	r.awaitClosed("p01", "p02", "force-start")
	r.exits(1, "fleet", "apply", filepath.Join(r.Dir(), "fleet.yaml")).says("takes no change")

	r.step("an agent with an empty disk is the first to call")
	r.wipe("p01/site/1")
	r.boot("p01/site/1")
	r.heal("p01")
	r.heal("p02")
	r.awaitWhole()
	after := decode[[]api.Entry](r.run("history", "--limit", "0", "-o", "json"))
	if len(after) <= len(history) || !reflect.DeepEqual(history, after[:len(history)]) {
		t.Errorf("the history went from %+v to %+v", history, after)
	}
	r.run("token", "list").says("newer")
	r.awaitRollout("v2", api.Done, 1)
	r.neverServed("*", "v1", promoted)
	r.rollBackAndWait("v2")
	r.awaitServing("*", "v1")
}

func TestHQLosesEveryDiskTwiceAndNeedsNoPerson(t *testing.T) {
	if inVirtualTime(t, TestHQLosesEveryDiskTwiceAndNeedsNoPerson) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	r.trial("v2")
	for range 2 {
		r.awaitCopies()
		r.wipe("hq")
		r.boot("hq")
		r.awaitRollout("v2", api.Running, 1)
	}
	r.promote("v2")
	r.run("hq", "replicas").says("v1")
	r.run("model", "publish", filepath.Join(r.Dir(), "models", "v1"), "--version", "v1")
	r.run("model", "publish", filepath.Join(r.Dir(), "models", "v2"), "--version", "v2")
	r.await(func() error {
		_, err := r.Run(t.Context(), "hq", "backup", filepath.Join(r.Dir(), "nightly.tar"))
		return err
	})
	r.rollBackAndWait("v2")
}

func TestAfterAPowerCutHQGoesOnWithoutAPlantAndARollbackAwaitsIt(t *testing.T) {
	if inVirtualTime(t, TestAfterAPowerCutHQGoesOnWithoutAPlantAndARollbackAwaitsIt) {
		return
	}
	r := up(t, setup{fleet: twoPlants})
	r.publish("v2", goodModel)
	r.cut("p02")
	r.kill("hq")
	r.boot("hq")
	r.answers()
	r.awaitHistory("has caught up with its plants, without p02")
	r.exits(3, "rollback", "v2", "--wait", "--timeout", "1s").says("p02")
	r.exits(3, "machine", "revoke", "p02/l01/n1", "--reason", "stolen").says("p02 may have keys")
	r.heal("p02")
	r.replace("p02/l01/n1", r.token("spare", plan.JoinNode, "--plant", "p02"))
	r.run("rollback", "v2", "--wait")
}

func TestAPlantThatHasDivergedKeepsItsPlanUntilAnAdminChooses(t *testing.T) {
	for name, c := range map[string]struct {
		choice []string
		serves plan.Version
	}{
		"HQ's history":        {[]string{"hq", "rejoin", "p01"}, "v1"},
		"the plant's history": {[]string{"hq", "restore", "--from-plant", "p01", "--replace"}, "v3"},
	} {
		t.Run(name, func(t *testing.T) {
			r := up(t, setup{fleet: onePlant})
			r.publish("v2", goodModel)
			backup := filepath.Join(r.Dir(), "nightly.tar")
			must(t, r.Snapshot(t.Context(), "hq"))
			for _, v := range []plan.Version{"v3", "v2"} {
				r.trial(v)
				r.promote(v)
			}
			r.awaitServing("*", "v2")
			r.run("hq", "backup", backup)
			r.awaitCopies()

			r.cut("p01")
			must(t, r.Rewind(t.Context(), "hq"))
			r.boot("hq")
			r.awaitClosed("p01")
			r.run("hq", "force-start", "--reason", "the link is down").says("without p01")
			r.exits(1, "hq", "backup", backup, "--replace").says("changes that HQ lacks")
			r.exits(1, "hq", "restore", backup, "--reason", "it is newer").says("--replace", "opened by force")
			r.heal("p01")
			r.awaitDiverged("p01")
			r.awaitHistory("in another history: published v3")
			r.run("hq", "rejoin", "p01", "--dry-run").says("will serve v1 in the place of v2")

			r.exits(3, "rollback", "v2", "--wait", "--timeout", "1s").says("has diverged")
			r.awaitServing("*", "v3")
			r.run(append(c.choice, "--reason", "a choice")...)
			r.awaitWhole()
			r.awaitStamp("*", c.serves, r.view().Epoch)
			r.run("rollback", "v2", "--wait")
		})
	}
}

// TestHQGoesFromThreeReplicasToFive follows docs/recover.md.
func TestHQGoesFromThreeReplicasToFive(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	r.trial("v2")
	backup, cluster, replicas := filepath.Join(r.Dir(), "backup.tar"), filepath.Join(r.Dir(), "cluster5"), r.config("hq/1").Replicas
	replicas = append(replicas, r.freeAddress(), r.freeAddress())
	r.run("hq", "backup", backup)
	r.run("hq", "init", cluster, "--from", r.config("hq/1").Identity, "--replicas", strings.Join(replicas, ",")).says("Stop all")
	r.token("newer", plan.Viewer)
	r.awaitCopies()
	began := clock.Now()

	r.wipe("hq")
	for _, n := range []string{"1", "2", "3"} {
		r.reconfigure("hq/"+n, func(c *config.Machine) {
			c.Identity, c.Replicas, c.Proxy = filepath.Join(cluster, "hq"+n), replicas, ""
		})
	}
	for _, n := range []string{"4", "5"} {
		added := exec.CommandContext(t.Context(), binary, "hq", "--config", filepath.Join(cluster, "hq"+n+".yaml"))
		must(t, added.Start())
		t.Cleanup(func() { _ = added.Wait() }) // it is killed
	}
	r.boot("hq")
	r.answers()
	r.run("hq", "restore", backup, "--reason", "five replicas").says("only the model files")
	r.run("token", "list").says("newer")
	r.awaitRollout("v2", api.Running, 1)
	r.neverServed("*", "v1", began)

	for _, agent := range []string{"p01/site/1", "p01/site/2"} {
		r.kill(agent)
		r.reconfigure(agent, func(c *config.Machine) { c.Replicas, c.Proxy = replicas, "" })
		r.boot(agent)
	}
	r.awaitStamp("*", "v2", decode[api.Result](r.run("hq", "rotate-key", "--reason", "a new plan", "-o", "json")).Epoch)
	r.neverServed("*", "v1", began)

	r.kill("hq/1", "hq/2")
	r.rollBackAndWait("v2")
}
