package e2e

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/goccy/go-yaml"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// hasFields fails unless the JSON object has every one of the fields.
func hasFields(t *testing.T, object any, fields ...string) {
	t.Helper()
	for _, field := range fields {
		if _, ok := object.(map[string]any)[field]; !ok {
			t.Errorf("no field %q in %v", field, object)
		}
	}
}

func first(list any) any { return list.([]any)[0] }

// audited fails unless the history has the action with the reason.
func (r *rig) audited(action api.Action, reason string) {
	r.t.Helper()
	history := r.history()
	if !slices.ContainsFunc(history, func(e api.Entry) bool { return e.Action == action && strings.Contains(e.Reason, reason) }) {
		r.t.Fatalf("no %s for %q in %+v", action, reason, history)
	}
}

func TestOperatorSteersARollout(t *testing.T) {
	if inVirtualTime(t, TestOperatorSteersARollout) {
		return
	}
	// A node whose plant has no other node running takes no new version, so p02 has a third.
	r := up(t, setup{fleet: onePlant + "  - {id: p02, lines: [{id: l01, nodes: 3}]}\n"})
	r.publish("v2", goodModel)
	const waves = "waves: [{on: [p01]}, {on: [p02], approve: true}]\n" + neverPassingGate
	r.run("rollout", "plan", r.rolloutFile("v2", waves)).says("p01/l01", "p02", "min_soak")
	r.run("rollout", "plan", r.rolloutFile("v2", waves), "-o", "json").says(`"min_soak_s":3600,`)
	r.start("v2", waves)
	r.awaitServing("p01", "v2")
	if r.change("rollout", "start", r.rolloutFile("v2", waves)).Changed {
		t.Error("the same start twice changed something")
	}

	r.run("rollout", "cancel", "v2", "--reason", "not today")
	r.exits(1, "rollout", "wait", "v2")
	r.awaitRollout("v2", api.Cancelled, 1)
	r.awaitServing("*", "v1")
	r.start("v2", waves)
	r.awaitServing("p01", "v2")

	r.run("rollout", "pause", "v2", "--reason", "lunch")
	r.awaitRollout("v2", api.Paused, 1)
	r.exits(3, "rollout", "wait", "v2", "--timeout", "1s")
	r.run("rollout", "resume", "v2")
	r.advance("v2")
	r.awaitRollout("v2", api.Running, 1, "approv")
	r.neverServed("p02", "v2", 0)

	r.kill("p02/l01/n2")
	r.run("rollout", "approve", "v2")
	r.awaitRollout("v2", api.Running, 2)
	r.advance("v2")
	r.awaitServing("p02/l01/n1", "v2")
	r.awaitRollout("v2", api.Running, 2, "p02/l01/n2")
	r.run("rollout", "excuse", "v2", "p02/l01/n2", "--reason", "its fan broke")
	r.run("rollout", "wait", "v2")
	r.boot("p02/l01/n2")
	r.awaitServing("*", "v2")

	for action, reason := range map[api.Action]string{
		api.ActionCancel: "not today", api.ActionPause: "lunch", api.ActionResume: "", api.ActionApprove: "",
		api.ActionAdvance: "urgent", api.ActionExcuse: "its fan broke",
	} {
		r.audited(action, reason)
	}
}

func TestOperatorManagesVersions(t *testing.T) {
	if inVirtualTime(t, TestOperatorManagesVersions) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	r.trial("v2")
	r.promote("v2")
	for _, path := range []string{"v2", "v2/model.json", "v2/weights.bin"} {
		if r.change("model", "publish", filepath.Join(r.Dir(), "models", path), "--version", "v2").Changed {
			t.Errorf("publishing the same model again, as %s, changed something", path)
		}
	}
	r.exits(1, "model", "delete", "v1").says("fallback")
	r.rollBackAndWait("v2", "--reason", "a false alarm")
	if r.change("rollback", "v2").Changed {
		t.Error("the same rollback twice changed something")
	}

	r.Verdicts.Publish("v2b", seeded(goodModel, "v2"))
	r.run("model", "publish", "--from", "v2", "--version", "v2b", "--reason", "the alarm was false")
	r.run("model", "delete", "v2")
	r.start("v2b", atOnce+neverPassingGate)
	r.awaitServing("*", "v2b")
	r.promote("v2b")

	// --to skips a good version.
	twin := seeded(goodModel, "v2")
	r.publishSized("v3", twin, 2*smallModel)
	r.start("v3", atOnce+neverPassingGate)
	r.promote("v3")
	r.rollBackAndWait("v3", "--to", "v1")
	r.awaitServing("*", "v1")
	r.run("model", "list").says("v1", "v2b", "withdrawn")
}

func TestLineWithNoGoodVersionIsHeldUntilOneIsNamed(t *testing.T) {
	if inVirtualTime(t, TestLineWithNoGoodVersionIsHeldUntilOneIsNamed) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	r.publish("v2", goodModel)
	r.exits(1, "rollback", "v1").says("no good version", "--to", "--without-fallback")
	r.rollBack("v1", "--without-fallback")
	r.awaitNodes("*", health.Refused, "no good version")
	r.exits(1, "rollback", "v1", "--wait").says("p01/l01")
	r.awaitServing("*", "v1")
	r.neverServed("*", "v2", 0)

	// A node that restarts does not take up the withdrawn version again, and its line mate carries the line.
	r.kill("p01/l01/n1")
	r.boot("p01/l01/n1")
	r.awaitStatus(func(s api.FleetView) error {
		if n := s.Nodes[0]; n.State != health.Refused || n.Version != "" {
			return fmt.Errorf("%s is %s on %q", n.ID, n.State, n.Version)
		}
		return nil
	})

	// A node falls back before it has synced the plan, and stamps the epoch that is on its disk until then.
	r.Verdicts.Allow("v2", 1)
	r.run("rollback", "v1", "--to", "v2")
	r.rollBackAndWait("v1")
	r.awaitServing("*", "v2")
}

func TestRevokedTokensStopWorkingAtHQAndInThePlant(t *testing.T) {
	if inVirtualTime(t, TestRevokedTokensStopWorkingAtHQAndInThePlant) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	viewer := r.configWith(r.OperatorConfig(), r.run("token", "create", "anna", "--role", "viewer").stdout)
	r.run("status", "--config", viewer)
	r.exits(1, "rollback", "v1", "--config", viewer).says("viewer")
	r.run("token", "list").says("anna")
	r.run("token", "revoke", "anna")
	r.exits(1, "status", "--config", viewer)

	local := r.configWith(r.PlantConfig("p01"), r.run("token", "create", "ben", "--role", "plant-operator", "--plant", "p01").stdout)
	r.awaitWhole()
	r.run("plant", "status", "--config", local)
	const agent = "p01/site/1"
	putBack := r.image(agent)
	revokedAt := r.change("token", "revoke", "ben").Epoch
	r.awaitWhole()
	r.exits(1, "plant", "status", "--config", local).says("revoked")

	// An agent's old disk lists the token. It believes that disk only after the rest have had their time, and never on that token.
	r.allowStall("p01")
	r.cut("p01")
	r.kill("p01")
	putBack()
	booted := clock.Now()
	r.boot(agent)
	r.inPlant("p01", 0, "status")
	if waited := clock.Now() - booted; waited < 3*time.Second {
		t.Errorf("the agent took its old disk's word after %s", waited)
	}
	r.exits(1, "plant", "status", "--config", local).says("revoked")
	r.heal("p01")
	r.boot("p01/site/2", "p01/l01")
	r.awaitPlant(func(s api.SiteStatus) bool { return s.Agent == agent && s.Epoch >= revokedAt })
	r.exits(1, "plant", "status", "--config", local).says("revoked")
}

func TestCommandsTakeNoRevokedTokenToAnAgentThatIsCutOff(t *testing.T) {
	if inVirtualTime(t, TestCommandsTakeNoRevokedTokenToAnAgentThatIsCutOff) {
		return
	}
	r := up(t, setup{fleet: onePlant + withLAN})
	const stale = "p01/site/1"
	token := r.token("ben", plan.PlantOperator, "--plant", "p01")
	leaver := r.operatorFile("ben", "p01", token)
	alone := r.file("alone.yaml", fmt.Sprintf("agents: [%s]\nca: %s\ntoken: %s\n", r.config(stale).Agents[0], r.CA(), token))
	awaitStale := func(isolated bool) {
		r.await(func() error {
			out, err := r.Run(t.Context(), "plant", "status", "-o", "json", "--config", alone)
			if err == nil && decode[api.SiteStatus](output{t: t, stdout: string(out)}).Isolated != isolated {
				return fmt.Errorf("%s says %s", stale, out)
			}
			return err
		})
	}
	r.trial("v2")
	awaitStale(false)
	r.cut(stale)
	newcomer := r.operatorFile("cleo", "p01", r.token("cleo", plan.PlantOperator, "--plant", "p01"))
	revokedAt := r.change("token", "revoke", "ben").Epoch
	r.awaitPlant(func(s api.SiteStatus) bool { return s.Epoch >= revokedAt })
	awaitStale(true)

	r.exits(1, "plant", "rollback", "v2", "--reason", "my last day", "--config", leaver).says("revoked")
	r.exits(1, "plant", "status", "--config", leaver).says("revoked")
	r.exits(1, "plant", "queue", "--config", leaver).says("revoked")
	r.exits(1, "plant", "references", "remove", "--all", "--line", "l01", "--config", leaver).says("revoked")
	// An agent that has merely not heard of a token has no such say.
	r.run("plant", "status", "--config", newcomer)
}

func TestStatusHasItsDocumentedFields(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	watch := r.Command(t.Context(), "status", "--watch", "-o", "json")
	views, err := watch.StdoutPipe()
	must(t, errors.Join(err, watch.Start()))
	t.Cleanup(func() { _ = watch.Wait() })
	r.trial("v2")

	s := decode[map[string]any](r.run("status", "-o", "json"))
	hasFields(t, s, "epoch", "rollouts", "nodes")
	hasFields(t, first(s["rollouts"]), "version", "state", "wave", "reason")
	hasFields(t, first(s["nodes"]), "id", "state", "version", "epoch", "age_s")
	r.run("status", "p01").says("l01")
	r.run("status", "p01/l01").says("n1", "n2")
	r.run("hq", "replicas").says("leader")

	l := decode[map[string]any](r.run("lab", "status", "--dir", r.Dir(), "-o", "json"))
	hasFields(t, l, "ca")
	hasFields(t, first(l["processes"]), "name", "role", "pid", "data", "url")
	hasFields(t, first(l["plants"]), "id", "label_token", "bytes_to_plant", "bytes_to_hq")

	lines := bufio.NewScanner(views)
	for lines.Scan() {
		var view struct {
			Nodes []struct{ Version plan.Version }
		}
		must(t, json.Unmarshal(lines.Bytes(), &view))
		if view.Nodes[0].Version == "v2" {
			return
		}
	}
	t.Fatalf("the watch ended before it showed v2: %v", lines.Err())
}

// configWith returns a copy of an operator's configuration with another token.
func (r *rig) configWith(path, token string) string {
	r.t.Helper()
	c, err := config.LoadOperator(path)
	must(r.t, err)
	c.Token = strings.TrimSpace(token)
	text, err := yaml.Marshal(c)
	must(r.t, err)
	return r.file("other-"+filepath.Base(path), string(text))
}
