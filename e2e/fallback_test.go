package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/lab/keeper"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
)

const twoLines = "plants: [{id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 3}]}]\n"

// restartTheDead does what systemd does for the scope's nodes. deaths returns the nodes that have died so far.
func (r *rig) restartTheDead(scope fleet.Scope) (deaths func() map[string]bool) {
	var dead sync.Map
	r.always(500*time.Millisecond, func(ctx context.Context) error {
		s, _ := r.Status(ctx)
		for _, p := range s.Processes {
			if scope.Covers(p.Name) && p.State == keeper.Stopped {
				dead.Store(p.Name, true)
				_ = r.Start(ctx, p.Name) // it may be dead again before the lab has seen it listen
			}
		}
		return nil
	})
	return func() map[string]bool {
		names := map[string]bool{}
		for name := range dead.Range {
			names[name.(string)] = true
		}
		return names
	}
}

// releaseOn makes a published version good everywhere, on the word of one line.
func (r *rig) releaseOn(required fleet.Scope, version plan.Version) {
	r.t.Helper()
	r.start(version, fmt.Sprintf("waves: [{on: ['*'], require: [%s]}]\n%s", required, neverPassingGate))
	r.awaitServing(required, version)
	r.advance(version)
	r.run("rollout", "wait", string(version))
}

func TestLoadThatKillsNodesCostsALineOnlyOne(t *testing.T) {
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 4}]}]\n"})
	deaths := r.restartTheDead("p01/l01")
	r.publish("v2", except(loading(goodModel, 300), runtime.Override{Scope: "p01", LoadKills: new(true)}))
	r.start("v2", "")
	r.awaitRollout("v2", api.Cancelled, 1, "p01/l01")
	r.awaitServing("*", "v1")
	if dead := deaths(); len(dead) != 1 {
		t.Fatalf("want one node killed, got %v", dead)
	}
}

func TestONNXModelThatDoesNotLoadIsGivenUpAfterTwoNodesOfALine(t *testing.T) {
	needsONNX(t)
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 4}]}]\n", model: onnxExample + "v1"})
	// Its weights have the right length, so only the runtime finds the fault in its graph.
	dir := filepath.Join(r.Dir(), "broken")
	must(t, os.CopyFS(dir, os.DirFS(onnxExample+"v1")))
	graph, err := os.ReadFile(filepath.Join(dir, "model.onnx"))
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "model.onnx"), bytes.ReplaceAll(graph, []byte("Conv"), []byte("Nope")), 0o644))
	r.run("model", "publish", dir, "--version", "v2")
	r.start("v2", "")
	r.awaitRollout("v2", api.Cancelled, 1, "failed to load")
	tried := slices.DeleteFunc(r.Nodes("*"), func(n fleet.NodeID) bool { return r.logged(string(n), "load failed") == 0 })
	if len(tried) > 2 {
		t.Fatalf("want at most two nodes to try the version, got %v", tried)
	}
}

func TestLineKeepsItsVersionThroughReleasesThatItCannotLoad(t *testing.T) {
	if inVirtualTime(t, TestLineKeepsItsVersionThroughReleasesThatItCannotLoad) {
		return
	}
	r := up(t, setup{fleet: twoLines})
	for _, version := range []plan.Version{"v2", "v3", "v4", "v5"} {
		r.publish(version, except(goodModel, runtime.Override{Scope: "p01/l02", LoadFails: new(true)}))
		r.releaseOn("p01/l01", version)
	}
	r.awaitStatus(func(s api.FleetView) error {
		if !slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Cause == health.FailedOnLineMate && n.Version == "v1" }) {
			return fmt.Errorf("no node says that it keeps its version: %+v", s.Nodes)
		}
		return nil
	})
	r.exits(1, "model", "delete", "v1").says("p01/l02")

	end := r.allowStall("p01/l02")
	r.kill("p01/l02")
	r.boot("p01/l02")
	r.awaitServing("p01/l02", "v1")

	r.step("only HQ has v1 now")
	r.wipe("p01/l02", "p01/site")
	r.boot("p01/l02", "p01/site")
	r.awaitServing("p01/l02", "v1")
	end()

	r.publish("v6", goodModel)
	r.releaseOn("p01/l02", "v6")
	r.rollBackAndWait("v6")
	r.awaitServing("p01/l01", "v5")
	r.awaitServing("p01/l02", "v1")
}

func TestLineThatCannotLoadAPromotedVersionIsNamed(t *testing.T) {
	if inVirtualTime(t, TestLineThatCannotLoadAPromotedVersionIsNamed) {
		return
	}
	r := up(t, setup{fleet: twoLines})
	r.publish("v2", except(goodModel, runtime.Override{Scope: "p01/l02", LoadFails: new(true)}))
	r.releaseOn("p01/l01", "v2")
	r.awaitRollout("v2", api.Done, 1, "does not load or fit on p01/l02")
	same := r.file("again.yaml", "version: v2\nwaves: [{on: ['*'], require: [p01/l01]}]\n"+neverPassingGate)
	r.exits(1, "rollout", "start", same).says("does not load or fit on p01/l02")
	r.limitOutages("p01/l02", 2)
	r.run("rollback", "v1").says("p01/l02 has only versions left that it has not taken", "kestrel rollback v1 --to")
}

func TestNodesThatCannotFallBackStopDownToTheMinimum(t *testing.T) {
	if inVirtualTime(t, TestNodesThatCannotFallBackStopDownToTheMinimum) {
		return
	}
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 3}]}]\n"})
	r.limitOutages("p01/l02", 2)
	broken := except(goodModel, runtime.Override{Scope: "p01/l01/n2", LoadFails: new(true)})
	r.publish("v0", except(broken, runtime.Override{Scope: "p01/l02", LoadFails: new(true)}))
	r.Verdicts.Allow("v0", 1)
	r.exits(1, "rollback", "v1", "--to", "v0", "--wait").says("p01/l02")
	r.awaitServing("p01/l01/n1", "v0")
	r.awaitStatus(func(s api.FleetView) error {
		left := slices.DeleteFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Version != "v1" })
		if len(left) != 1 || left[0].ID.Line() != "p01/l02" || left[0].State != health.Refused {
			return fmt.Errorf("want one refused node of l02 on v1, got %+v", left)
		}
		return nil
	})
}

func TestRollbackTakesTheSameFilesOutOfServiceUnderEveryName(t *testing.T) {
	if inVirtualTime(t, TestRollbackTakesTheSameFilesOutOfServiceUnderEveryName) {
		return
	}
	r := up(t, setup{fleet: twoLines})
	release := func(version plan.Version, line fleet.Scope) {
		r.start(version, fmt.Sprintf("waves: [{on: [%s]}]\n%s", line, neverPassingGate))
		r.awaitServing(line, version)
		r.promote(version)
	}
	r.publish("v2", goodModel)
	release("v2", "p01/l01")
	r.Verdicts.Publish("v3", seeded(goodModel, "v2"))
	r.run("model", "publish", filepath.Join(r.Dir(), "models", "v2"), "--version", "v3").says("same files as v2")
	r.exits(2, "rollout", "start", r.file("same.yaml", "version: v3\nwaves: [{on: [p01/l01]}]\n")).says("same files")
	release("v3", "p01/l02")
	r.exits(2, "rollback", "v3", "--to", "v2").says("same files")
	r.run("rollback", "v3", "--wait").says("v2 has the same files")
	r.awaitServing("*", "v1")
}

func TestRolloutOfThePreviousVersionSendsOneLineBack(t *testing.T) {
	r := up(t, setup{fleet: twoLines})
	r.trial("v2")
	r.promote("v2")
	r.started["v1"] = true
	r.start("v1", "waves: [{on: [p01/l01]}]\ngate: {min_soak: 1h, max_recall_drop: off, min_recall: 0.5, max_false_reject_rate: off, max_late_fraction: off}\n")
	r.awaitServing("p01/l01", "v1")
	r.promote("v1")
	r.awaitServing("p01/l01", "v1")
	r.awaitServing("p01/l02", "v2")
	if switches := r.logged("p01/l01/n1", "msg=serving"); switches != 3 {
		t.Fatalf("the node switched %d times, want to v1, to v2 and back", switches)
	}
}

func TestReplacedVersionDivertsFewPartsAndNoneAfterARollback(t *testing.T) {
	r := up(t, setup{fleet: onePlant, traffic: func(o *traffic.Options) { o.Rate = 200 }})
	marked := func(parts int) (n int) {
		for _, v := range r.awaitParts("*", parts) {
			if v.Reinspect {
				n++
			}
		}
		return n
	}
	r.trial("v2")
	if n := marked(500); n < 15 {
		t.Fatalf("%d of 500 parts were marked in the rollout, where v1 rejects a tenth of the good ones", n)
	}
	r.promote("v2")
	r.awaitParts("*", 500)
	r.awaitStatus(func(s api.FleetView) error {
		if len(s.Uncapped) > 0 {
			return fmt.Errorf("labels have yet to rule out a loss: %+v", s.Uncapped)
		}
		return nil
	})
	r.awaitParts("*", 2000) // the nodes spend their bursts
	if n := marked(3000); n == 0 || n > 60 {
		t.Fatalf("%d of 3,000 parts were marked under the cap, want about 30", n)
	}

	r.publish("v3", seeded(goodModel, "v2 again"))
	r.start("v3", atOnce+neverPassingGate)
	r.promote("v3")
	r.rollBackAndWait("v3", "--to", "v1")
	r.awaitServing("*", "v1")
	if n := marked(1500); n > 0 {
		t.Fatalf("%d parts were marked after the rollback", n)
	}
}

func TestMaintenanceLeavesTheMateOnItsCandidate(t *testing.T) {
	if inVirtualTime(t, TestMaintenanceLeavesTheMateOnItsCandidate) {
		return
	}
	const line = "plants: [{id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1, maintenance: %t}]}]}]\n"
	r := up(t, setup{fleet: fmt.Sprintf(line, false)})
	r.publish("v2", goodModel)
	r.start("v2", atOnce+oneSlotGate)
	r.awaitServing("*", "v2")
	r.kill("p01/l02/n2")
	epoch := r.change("fleet", "apply", r.file("repair.yaml", r.fleetText(fmt.Sprintf(line, true)))).Epoch
	r.awaitStamp("p01/l02/n1", "v2", epoch)
	if slices.ContainsFunc(r.awaitParts("p01/l02", 40), func(v traffic.Attempt) bool { return v.Reinspect }) {
		t.Fatal("the mate marks its parts for re-inspection")
	}
}

func TestANodeThatRefusesOneRollbackConfirmsTheNext(t *testing.T) {
	if inVirtualTime(t, TestANodeThatRefusesOneRollbackConfirmsTheNext) {
		return
	}
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: [{id: n1, slots: 1}]}]}]\n"})
	for _, v := range []plan.Version{"v2", "v3"} {
		r.publish(v, goodModel)
		r.start(v, "waves: [{on: [p01/l01]}]\n"+neverPassingGate)
		r.awaitServing("p01/l01", v)
		r.promote(v)
	}
	r.run("rollback", "v1", "--to", "v2")
	r.awaitStatus(func(s api.FleetView) error {
		if len(s.Refused) == 0 {
			return errors.New("the lone node has yet to refuse")
		}
		return nil
	})
	r.rollBackAndWait("v3")
	r.awaitServing("p01/l02", "v1")
}

func TestADeletedVersionIsNoFallback(t *testing.T) {
	if inVirtualTime(t, TestADeletedVersionIsNoFallback) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	for _, v := range []plan.Version{"v2", "v3", "v4"} {
		r.trial(v)
		r.promote(v)
	}
	r.run("model", "delete", "v1")
	r.rollBackAndWait("v2")
	r.run("rollback", "v3", "--wait").says("no version to fall back to is left")
	r.exits(1, "rollback", "v4").says("nothing was rolled back", "publish the deleted v1 again")
	r.awaitWhole()
	r.inPlant("p01", 1, "rollback", "v4", "--reason", "a fault").says("nothing was rolled back")
	r.run("model", "publish", filepath.Join(r.Dir(), "models", "v1"), "--version", "v1")
	r.rollBackAndWait("v4")
	r.awaitServing("*", "v1")
}
