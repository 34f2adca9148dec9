package e2e

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/modelstore"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

const (
	// mixedPlants has one node of the kind orin, beside two others on its line.
	mixedPlants = "plants:\n  - {id: p01, lines: [{id: l01, nodes: [n1, n2, {id: n3, tags: {hw: orin}}]}]}\n  - {id: p02, lines: [{id: l01, nodes: 2}]}\n"
	orinNode    = "p01/l01/n3"
)

// withVariants gives a model the variants orin, xeon and cpu, of which the last is for any node.
func withVariants(sim runtime.Sim) runtime.Sim {
	sim.Variants = []runtime.SimVariant{{Name: "orin", Tags: fleet.TagFilter{"hw": {"orin"}}}, {Name: "xeon", Tags: fleet.TagFilter{"hw": {"xeon"}}}, {Name: "cpu"}}
	return sim
}

// storesVariants waits until a machine's disk has just these variants, each once.
func (r *rig) storesVariants(machine string, want ...string) {
	r.t.Helper()
	r.await(func() error {
		var has []string
		paths, _ := filepath.Glob(filepath.Join(r.process(machine).Data, "models", "*", "files", modelstore.ChosenFile))
		for _, path := range paths {
			name, _ := os.ReadFile(path)
			folders, _ := filepath.Glob(filepath.Join(filepath.Dir(path), "*", "weights.bin"))
			if has = append(has, string(name)); len(folders) != 1 {
				return fmt.Errorf("%s has %v as %s", machine, folders, name)
			}
		}
		if slices.Sort(has); !slices.Equal(has, want) {
			return fmt.Errorf("%s has the variants %v, want %v", machine, has, want)
		}
		return nil
	})
}

// unmarked returns the verdicts of a version on a node that carry no mark.
func (r *rig) unmarked(node fleet.Scope, version plan.Version) []traffic.Attempt {
	return slices.DeleteFunc(r.verdicts(node, 0), func(a traffic.Attempt) bool { return a.Version != version || a.Reinspect })
}

func (r *rig) awaitImpairment(node string, want health.Impairment, has bool) {
	r.t.Helper()
	r.awaitStatus(func(s api.FleetView) error {
		if slices.ContainsFunc(s.Warnings, func(w api.Warning) bool { return w.Kind == string(want) && strings.Contains(w.Reason, node) }) != has {
			return fmt.Errorf("the warnings are %+v", s.Warnings)
		}
		return nil
	})
}

func TestAVersionWithVariantsIsOneRolloutAndOneRollback(t *testing.T) {
	if inVirtualTime(t, TestAVersionWithVariantsIsOneRolloutAndOneRollback) {
		return
	}
	const size = 2_000_000
	r := up(t, setup{fleet: mixedPlants})
	r.publishSized("v2", withVariants(goodModel), size)
	r.run("rollout", "plan", r.rolloutFile("v2", quickGate)).says("Variant orin", "p01", "Variant xeon", "on no line")
	before := map[fleet.PlantID]int64{"p01": r.link("p01").BytesToPlant, "p02": r.link("p02").BytesToPlant}
	r.start("v2", quickGate)
	r.run("rollout", "wait", "v2")
	r.awaitServing(fleet.Everything, "v2")
	for plant, want := range map[fleet.PlantID]int64{"p01": 2, "p02": 1} {
		if copies := (r.link(plant).BytesToPlant - before[plant]) / size; copies != want {
			t.Errorf("%d variants have crossed the link of %s, want %d", copies, plant, want)
		}
	}
	r.storesVariants("p01/site/1", "cpu", "orin")
	r.storesVariants("p01/site/2", "cpu", "orin")
	r.storesVariants("p02/site/1", "cpu")
	r.storesVariants("p01/l01/n1", "cpu")
	r.storesVariants(orinNode, "orin")

	r.awaitHistory("the variant orin of v2 has passed on its own parts in p01")
	r.run("node", "show", orinNode).says("the variant orin of v2")
	r.run("model", "show", "v2").says("Variant orin", "has passed on its own parts")
	r.run("rollout", "explain", "v2").says("Variant cpu")
	r.run("rollout", "report", "v2").says("Variant orin")
	r.await(func() error {
		if len(r.trace("v2", "--variant", "cpu")) == 0 || r.exitsWith("trace", "v2", "--variant", "orin") != 0 {
			return errors.New("the trace lacks a variant")
		}
		return nil
	})
	for _, narrowed := range [][]string{{"--variant", "orin"}, {"--node", "l01/n3"}} {
		for row := range r.trace(append([]string{"v2"}, narrowed...)...) {
			if !strings.HasSuffix(row, orinNode) {
				t.Fatalf("the trace with %v has %s", narrowed, row)
			}
		}
	}
	r.inPlant("p01", 0, "trace", "v2", "--variants").says("score,variant,runner", ",orin,")
	r.inPlant("p01", 2, "trace", "v2", "--variant", "orn").says("cpu", "orin")

	r.rollBackAndWait("v2")
	r.awaitServing(fleet.Everything, "v1")
	r.storesVariants(orinNode)
}

func TestAVariantThatMissesHalfOfTheDefectsDoesNotHideBehindItsLineMates(t *testing.T) {
	if inVirtualTime(t, TestAVariantThatMissesHalfOfTheDefectsDoesNotHideBehindItsLineMates) {
		return
	}
	r := up(t, setup{fleet: strings.Replace(mixedPlants, "n1, n2,", "n1, n2, n4, n5, n6,", 1)})
	r.publish("v2", withVariants(except(goodModel, runtime.Override{Scope: orinNode, Recall: new(0.4)})))
	r.start("v2", quickGate)
	r.awaitHistory("the variant cpu of v2 has passed")
	// One node's loss may be the machine's, so it holds the line and withdraws nothing.
	r.awaitHistory("on p01/l01, v2 seems to have a lower recall")
	r.staysInWave(2, "p01/l01")
	if history := r.run("history").stdout; strings.Contains(history, "the variant orin of v2 has passed") {
		t.Errorf("the history is:\n%s", history)
	}
	r.neverServed(fleet.Everything, "v2", 0)
}

func TestASpareOfAnotherKindFetchesItsVariantAndMarksItsVerdictsUntilThatHasPassed(t *testing.T) {
	if inVirtualTime(t, TestASpareOfAnotherKindFetchesItsVariantAndMarksItsVerdictsUntilThatHasPassed) {
		return
	}
	const spare = "p01/l01/n2"
	r := up(t, setup{fleet: onePlant})
	r.publish("v2", withVariants(goodModel))
	r.start("v2", atOnce+quickGate)
	r.run("rollout", "wait", "v2")
	r.awaitWhole()
	r.run("fleet", "apply", r.file("spare.yaml", r.fleetText("plants: [{id: p01, lines: [{id: l01, nodes: [n1, {id: n2, tags: {hw: xeon}}]}]}]")))
	r.awaitImpairment(spare, health.UnpassedVariant, true)
	r.run("rollout", "report", "v2").says("Variant xeon")
	r.storesVariants(spare, "xeon")
	r.awaitHistory("the variant xeon of v2 has passed")
	r.awaitImpairment(spare, health.UnpassedVariant, false)
	passed := clock.Now()
	r.await(func() error {
		if !slices.ContainsFunc(r.unmarked(spare, "v2"), func(a traffic.Attempt) bool { return a.Sent > passed }) {
			return errors.New("the spare still marks every verdict")
		}
		return nil
	})
}

func TestAVariantDoesNotPassBesideABaselineThatHasPassedNoGate(t *testing.T) {
	if inVirtualTime(t, TestAVariantDoesNotPassBesideABaselineThatHasPassedNoGate) {
		return
	}
	const spare = "p01/l01/n2"
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: [n1, n2]}]}]"})
	// The two versions agree on every part, as they would if both had been exported for the spare's kind with the same fault.
	alike := withVariants(goodModel)
	alike.Seed = "same"
	for i, v := range []plan.Version{"v2", "v3"} {
		alike.LoadMS = i
		r.publish(v, alike)
		r.start(v, atOnce+neverPassingGate)
		r.awaitServing(fleet.Everything, v)
		r.promote(v)
	}
	r.run("fleet", "apply", r.file("spare.yaml", r.fleetText("plants: [{id: p01, lines: [{id: l01, nodes: [n1, {id: n2, tags: {hw: xeon}}]}]}]")))
	r.awaitImpairment(spare, health.UnpassedVariant, true)
	since := clock.Now()
	r.awaitHistory("the variant cpu of v3 has passed")
	clock.Sleep(t.Context(), 40*time.Second)
	if got := slices.DeleteFunc(r.unmarked(spare, "v3"), func(a traffic.Attempt) bool { return a.Sent <= since }); len(got) > 0 {
		t.Errorf("%d verdicts are not marked, such as %+v", len(got), got[0])
	}
}

func TestARollbackToVariantsThatHavePassedNoGateMarksTheirVerdicts(t *testing.T) {
	if inVirtualTime(t, TestARollbackToVariantsThatHavePassedNoGateMarksTheirVerdicts) {
		return
	}
	r := up(t, setup{fleet: mixedPlants})
	r.publish("v2", withVariants(goodModel))
	r.Verdicts.Allow("v2", 1)
	r.rollBackAndWait("v1", "--to", "v2")
	r.awaitServing(fleet.Everything, "v2")
	r.storesVariants(orinNode, "orin")
	r.awaitImpairment("p02/l01", health.UnpassedVariant, true)
	if got := r.unmarked(fleet.Everything, "v2"); len(got) > 0 {
		t.Errorf("a verdict is not marked: %+v", got[0])
	}
}

func TestACutOffPlantRollsBackToEachNodesOwnVariant(t *testing.T) {
	if inVirtualTime(t, TestACutOffPlantRollsBackToEachNodesOwnVariant) {
		return
	}
	r := up(t, setup{fleet: strings.Replace(mixedPlants, "{hw: orin}", "{hw: orin}, slots: 1", 1)})
	for _, v := range []plan.Version{"v2", "v3"} {
		r.publish(v, withVariants(goodModel))
		r.start(v, atOnce+neverPassingGate)
		r.awaitServing(fleet.Everything, v)
		r.promote(v)
	}
	r.awaitStatus(func(s api.FleetView) error {
		if !strings.Contains(fmt.Sprint(s.Unwatched), "a variant of v3 has only nodes with one slot") {
			return fmt.Errorf("unwatched: %+v", s.Unwatched)
		}
		return nil
	})
	r.cut("p01")
	r.kill(orinNode)
	r.wipe(orinNode)
	r.inPlant("p01", 0, "rollback", "v3", "--reason", "test")
	r.boot(orinNode)
	r.awaitServing("p01", "v2")
	r.storesVariants(orinNode, "orin")
}

func TestAReplicaOnAnEmptyDiskDerivesTheVariantsAgain(t *testing.T) {
	if inVirtualTime(t, TestAReplicaOnAnEmptyDiskDerivesTheVariantsAgain) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	r.publish("v2", withVariants(goodModel))
	r.storesVariants("hq/2", "cpu", "orin", "xeon")
	r.kill("hq/2")
	r.wipe("hq/2")
	r.storesVariants("hq/2")
	r.boot("hq/2")
	r.storesVariants("hq/2", "cpu", "orin", "xeon")
}

func TestEachModelNameChoosesItsOwnVariant(t *testing.T) {
	if inVirtualTime(t, TestEachModelNameChoosesItsOwnVariant) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	must(t, r.cameras.stop())
	big := goodModel
	big.Variants = []runtime.SimVariant{{Name: "big", Tags: fleet.TagFilter{"memory": {"big"}}}, {Name: "small"}}
	r.run("model", "publish", r.model("top-1", withVariants(goodModel), smallModel), "--version", "top-1", "--model", "top")
	r.run("model", "publish", r.model("side-1", big, smallModel), "--version", "side-1", "--model", "side")
	roster := "plants: [{id: p01, lines: [{id: l01, models: [top, side], tags: {hw: orin}, nodes: [n1, {id: n2, tags: {memory: big}}]}]}]"
	r.run("fleet", "apply", r.file("names.yaml", r.fleetText(roster)), "--retire", "p01/l01", "--initial", "top-1", "--initial", "side-1")
	r.storesVariants("p01/l01/n1", "orin", "small")
	r.storesVariants("p01/l01/n2", "big", "orin")
	r.await(func() error {
		if r.exitsWith("prepare", "l01", "side") != 0 {
			return errors.New("the line is not ready for side")
		}
		return nil
	})
}

func TestARetaggedLineChangesProductBeforeItHasItsNewVariants(t *testing.T) {
	if inVirtualTime(t, TestARetaggedLineChangesProductBeforeItHasItsNewVariants) {
		return
	}
	r := up(t, setup{fleet: onePlant, settings: "uplink_cap: 1Mbps"})
	must(t, r.cameras.stop())
	roster := "plants: [{id: p01, lines: [{id: l01, models: [a, b, c], tags: {hw: orin}, nodes: 2}]}]"
	apply := []string{"fleet", "apply", r.file("names.yaml", r.fleetText(roster)), "--retire", "p01/l01"}
	names := []string{"a", "b", "c"}
	for _, name := range names {
		r.run("model", "publish", r.model(plan.Version(name+"-1"), withVariants(goodModel), 1_000_000), "--version", name+"-1", "--model", name)
		apply = append(apply, "--initial", name+"-1")
	}
	r.run(apply...)
	for _, node := range bothNodes {
		r.storesVariants(node, "orin", "orin", "orin")
	}
	r.run("fleet", "apply", r.file("retag.yaml", r.fleetText(strings.Replace(roster, "orin", "xeon", 1))))
	clock.Sleep(t.Context(), 3*time.Second)
	r.cut("p01")
	clock.Sleep(t.Context(), time.Minute)
	for _, name := range names {
		r.await(func() error {
			if r.exitsWith("prepare", "l01", name) != 0 {
				return fmt.Errorf("the line is not ready for %s", name)
			}
			return nil
		})
	}
	r.heal("p01")
	r.storesVariants(bothNodes[0], "xeon", "xeon", "xeon")
}

func TestStatusNamesANodeWhoseFallbackWouldComeTooLate(t *testing.T) {
	if inVirtualTime(t, TestStatusNamesANodeWhoseFallbackWouldComeTooLate) {
		return
	}
	const oneSlot = "p01/l01/n2"
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: [n1, {id: n2, slots: 1}]}]}]"})
	r.publish("v2", except(goodModel, runtime.Override{Scope: oneSlot, LoadMS: new(160_000)}))
	r.start("v2", atOnce+neverPassingGate)
	clock.Sleep(t.Context(), 2*time.Minute)
	r.awaitServing(fleet.Everything, "v2")
	r.promote("v2")
	r.awaitImpairment(oneSlot, health.SlowFallback, false)
	r.trial("v3")
	r.awaitImpairment(oneSlot, health.SlowFallback, true)
}

// exitsWith runs a command in p01, and returns its exit status.
func (r *rig) exitsWith(args ...string) int {
	status, _ := r.Execute(r.t.Context(), io.Discard, io.Discard, slices.Concat([]string{"plant"}, args, []string{"--config", r.PlantConfig("p01")})...)
	return status
}
