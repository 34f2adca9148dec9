package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

// These tests leave health_max_age at its five minutes, which is more than any of them may wait.

func (r *rig) awaitLine(id fleet.LineID, state api.LineState) {
	r.t.Helper()
	r.awaitStatus(func(s api.FleetView) error {
		if !slices.ContainsFunc(s.Lines, func(l api.LineStatus) bool { return l.ID == id && l.State == state }) {
			return fmt.Errorf("want %s %s in %+v", id, state, s.Lines)
		}
		return nil
	})
}

// leaderMetrics returns what the leader shows Prometheus.
func (r *rig) leaderMetrics(token string) webAnswer {
	r.t.Helper()
	return webCall(r.t, webClient(r.t, r.CA(), pki.HQ), http.MethodGet, r.process(r.leader()).URL+"/metrics", nil, "Authorization", "Bearer "+token)
}

func (r *rig) clone(name string) (stop func()) {
	r.t.Helper()
	r.step("a spare starts from an image of %s", name)
	stop, err := r.Clone(r.t.Context(), name)
	must(r.t, err)
	r.t.Cleanup(stop)
	return stop
}

func (r *rig) awaitClones(names ...fleet.Scope) {
	r.t.Helper()
	r.awaitStatus(func(s api.FleetView) error {
		if !slices.EqualFunc(s.Cloned, names, func(o api.Obstacle, name fleet.Scope) bool { return o.Scope == name }) {
			return fmt.Errorf("HQ names the clones %v, want %v", s.Cloned, names)
		}
		return nil
	})
}

func TestDeadLinesAndCutPlantsStopLookingWell(t *testing.T) {
	if inVirtualTime(t, TestDeadLinesAndCutPlantsStopLookingWell) {
		return
	}
	const built = "plants:\n  - {id: p01, lines: [{id: l01, nodes: 1}, {id: l02, nodes: 1}]}\n  - {id: p02, lines: [{id: l01, nodes: 1}]}\n"
	r := up(t, setup{fleet: built})
	r.run("fleet", "apply", r.file("more.yaml", r.fleetText(built+"  - {id: p03, lines: [{id: l01, nodes: 2}]}\n")), "--initial", "v1")
	viewer := r.token("prometheus", plan.Viewer)
	r.awaitNodes("p01", health.Current)
	r.allowStall("p01/l02")
	r.kill("p01/l02", "p01/site/2")
	r.cut("p02")

	r.awaitStatus(func(s api.FleetView) error {
		if len(s.Stopped) != 1 || s.Stopped[0].Scope != "p01/l02" {
			return fmt.Errorf("want an alarm for p01/l02 alone, got %+v", s.Stopped)
		}
		return nil
	})
	r.awaitLine("p01/l02", api.LineUnknown)
	r.awaitLine("p02/l01", api.LineUnknown)
	r.awaitLine("p03/l01", api.LineNotBuilt)
	r.awaitNodes("p01/l01", health.Current)
	r.await(func() error { // an agent may be silent for longer than a node before HQ says so
		if said := r.run("status").stdout; !strings.Contains(said, "p01/site/2") {
			return fmt.Errorf("want p01/site/2 in:\n%s", said)
		}
		return nil
	})
	for _, out := range []output{r.run("status"), r.inPlant("p01", 0, "status")} {
		if first, _, _ := strings.Cut(out.says("p01/site/2").stdout, "\n"); first != "No node is known to serve on p01/l02" {
			t.Errorf("status begins with %q", first)
		}
	}
	r.leaderMetrics(viewer).is(http.StatusOK, `kestrel_line_without_verdicts{line="p01/l02",plant="p01",state="stopped"} 1`,
		`kestrel_plant_silent{plant="p02"} 1`, `kestrel_plant_silent{plant="p03"} 0`, `kestrel_plant_agents_reporting{plant="p01"} 1`)
}

func TestLineWhosePartsGetNoVerdictsIsNamedFirst(t *testing.T) {
	if inVirtualTime(t, TestLineWhosePartsGetNoVerdictsIsNamedFirst) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	r.allowStall("p01")
	r.run("rollback", "v1", "--without-fallback")
	r.awaitNodes("p01", health.Refused)
	r.kill("p01/l01")
	r.boot("p01/l01")
	r.awaitLine("p01/l01", api.LineStalled)
	for _, out := range []output{r.run("status"), r.inPlant("p01", 0, "status")} {
		if !strings.HasPrefix(out.stdout, "Parts get no verdicts on p01/l01\n") {
			t.Errorf("status says:\n%s", out.stdout)
		}
	}
}

func TestAnAgentThatIsCutOffFromItsPlantDoesNotSpeakForIt(t *testing.T) {
	r := up(t, setup{fleet: onePlant + withLAN})
	r.trial("v2")
	r.cut("p01/site/1")
	r.run("rollout", "advance", "v2", "--reason", "so that agent 1 is behind")
	r.awaitRollout("v2", api.Done, 0)
	r.awaitNodes("p01", health.Current) // until the plan has crossed the link, both agents know as much
	r.inPlant("p01", 0, "status").says("seen by p01/site/2")
	r.inPlant("p01", 0, "rollback", "v2", "--reason", "it misses cracks")
	r.awaitServing("*", "v1")
}

func TestClonedNodeConfirmsNothingUntilItsKeyIsReplaced(t *testing.T) {
	const node = "p01/l01/n1"
	r := up(t, setup{fleet: onePlant + withLAN})
	r.trial("v2")
	r.promote("v2")
	// A restart is no clone.
	r.kill(node)
	r.boot(node)
	r.awaitWhole()
	r.awaitClones()

	stopSpare := r.clone(node)
	r.awaitClones(node)
	r.leaderMetrics(r.token("prometheus", plan.Viewer)).is(http.StatusOK, `kestrel_machine_cloned{name="p01/l01/n1"} 1`)
	r.inPlant("p01", 0, "status").says("Two machines under one name", node)
	r.cut(node)
	r.kill("hq/leader")
	r.exits(3, "rollback", "v2", "--wait", "--timeout", "8s").says(node, "two machines")

	stopSpare()
	must(t, r.Replace(t.Context(), node))
	r.heal(node)
	r.boot(node)
	r.rollBackAndWait("v2")
	r.awaitClones()

	r.clone("p01/site/2")
	r.awaitClones("p01/site/2")
}

func TestCopyThatStartsAfterTheOriginalIsCutOffConfirmsNoRollback(t *testing.T) {
	const node = "p01/l01/n1"
	r := up(t, setup{fleet: "plants:\n  - {id: p01, lines: [{id: l01, nodes: 2}]}\n" + withLAN})
	r.trial("v2")
	r.promote("v2")
	r.cut(node)
	stopSpare := r.clone(node)
	r.run("rollback", "v2")
	r.await(func() error {
		out, _ := r.Run(t.Context(), "status")
		if !strings.Contains(string(out), "key of another machine") {
			return fmt.Errorf("status does not name the copy: %s", out)
		}
		return nil
	})
	r.exits(3, "rollback", "v2", "--wait", "--timeout", "5s").says(node, "key of another machine")

	stopSpare()
	must(t, r.Replace(t.Context(), node))
	r.heal(node)
	r.boot(node)
	r.rollBackAndWait("v2")
}

func TestPlantThatLeavesTheFleetStillHearsOfRevocations(t *testing.T) {
	if inVirtualTime(t, TestPlantThatLeavesTheFleetStillHearsOfRevocations) {
		return
	}
	r := up(t, setup{fleet: twoPlants})
	manager := r.configWith(r.PlantConfig("p02"), r.token("manager", plan.PlantOperator, "--plant", "p02"))
	r.awaitParts("p02", 10)
	r.trial("v2")
	r.promote("v2")
	r.allowStall("p02")
	r.cut("p02")
	r.run("fleet", "apply", r.file("less.yaml", r.fleetText(onePlant)), "--retire", "p02")
	r.exits(3, "rollback", "v2", "--wait", "--timeout", "3s").says("p02/l01/n1")
	r.run("status").says("not in the fleet file", "p02/l01/n2")
	r.leaderMetrics(r.token("prometheus", plan.Viewer)).is(http.StatusOK, `kestrel_plant_nodes_unlisted{plant="p02"} 2`)
	r.heal("p02")
	r.run("rollback", "v2", "--wait")

	traces := func() error {
		out, err := r.Run(t.Context(), "plant", "trace", "v1", "--config", manager)
		if !strings.Contains(string(out), "p02/l01/n") {
			return fmt.Errorf("the trace has no part: %w", err)
		}
		return nil
	}
	r.await(traces)
	r.run("token", "revoke", "manager")
	r.await(func() error {
		if err := traces(); err == nil || !strings.Contains(err.Error(), "revoked") {
			return fmt.Errorf("the token is not refused: %w", err)
		}
		return nil
	})
}
