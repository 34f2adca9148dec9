package e2e

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/lab/keeper"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// forever is a load time, in milliseconds, that outlasts any test.
const forever = 9 * 60_000

// mixedLine has two nodes that must leave service to swap, and one that need not.
const mixedLine = "plants: [{id: p01, lines: [{id: l01, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}, n3]}]}]\n"

const oneSlotLine = "plants: [{id: p01, lines: [{id: l01, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}, {id: n3, slots: 1}]}]}]\n"

func TestModelThatKillsItsNodeDoesNotLoop(t *testing.T) {
	const victim = "p01/l02/n1"
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 1}, {id: l02, nodes: 1}]}, {id: p02, lines: [{id: l01, nodes: 2}]}]\n"})
	r.allowStall("p01/l02") // a lone node has no mate to try a version for it
	r.publish("v2", except(goodModel, runtime.Override{Scope: victim, LoadKills: new(true)}))
	r.start("v2", "waves: [{on: [p01]}, {on: [p02]}]\n"+neverPassingGate)
	r.advance("v2")

	// The first death could have been a power cut, so the node tries once more.
	dead := func() error {
		if r.process(victim).State != keeper.Stopped {
			return errors.New("the model has not killed its node")
		}
		return nil
	}
	r.await(dead)
	// It may be dead again before the lab has seen it listen.
	if err := r.Start(t.Context(), victim); err != nil && !strings.Contains(err.Error(), "has ended") {
		t.Fatal(err)
	}
	r.await(dead)
	r.boot(victim)
	r.awaitRollout("v2", api.Running, 1, victim, "failed to load")
	r.staysInWave(1, "p02")
	r.awaitServing(victim, "v1")
	r.neverServed("p02", "v2", 0)
}

func TestModelThatLoadsNowhereIsCancelledAndNotWithdrawn(t *testing.T) {
	if inVirtualTime(t, TestModelThatLoadsNowhereIsCancelledAndNotWithdrawn) {
		return
	}
	r := up(t, setup{fleet: mixedLine})
	r.limitOutages("p01/l01", 1)
	r.publish("v2", except(goodModel, runtime.Override{Scope: "*", LoadFails: new(true)}))
	r.start("v2", atOnce+oneSlotGate)
	r.awaitRollout("v2", api.Cancelled, 1, "failed to load", "p01/l01")
	r.awaitServing("*", "v1")
	r.start("v2", atOnce+oneSlotGate)
}

func TestHQShowsWhatANodeFellBackTo(t *testing.T) {
	if inVirtualTime(t, TestHQShowsWhatANodeFellBackTo) {
		return
	}
	const victim = "p01/l01/n1"
	r := up(t, setup{fleet: onePlant})
	r.publish("v2", except(goodModel, runtime.Override{Scope: victim, JudgeCrashes: new(true)}))
	r.start("v2", atOnce+quickGate)
	if s := r.awaitNodes(victim, health.Pending, "failed to load or run"); s.Nodes[0].Version != "v1" {
		t.Fatalf("HQ shows %+v", s.Nodes[0])
	}
	r.awaitServing(victim, "v1")
	r.awaitServing("p01/l01/n2", "v2")
	r.awaitRollout("v2", api.Running, 1, victim)
}

// awaitTurns waits until one node loads a version and a line mate waits to see whether it works, and returns both.
func (r *rig) awaitTurns() (out, waiting string) {
	r.t.Helper()
	r.awaitStatus(func(s api.FleetView) error {
		i := slices.IndexFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Cause == health.Loading })
		j := slices.IndexFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Cause == health.WaitingForLineMate })
		if i < 0 || j < 0 {
			return fmt.Errorf("no node waits for another: %+v", s.Nodes)
		}
		out, waiting = string(s.Nodes[i].ID), string(s.Nodes[j].ID)
		return nil
	})
	return out, waiting
}

func TestALineThatWaitsBehindADeadNodeKeepsServingAndCallsAPerson(t *testing.T) {
	const dead = "p01/l01/n1"
	for name, c := range map[string]struct {
		fleet, settings, alsoDead, waits string
		cause                            health.Cause
	}{
		"an agent that might hear it is dead too": {
			fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 3}]}]\n", settings: "min_serving_per_line: 2",
			alsoDead: "p01/site/1", waits: "a line mate", cause: health.WaitingForLineMate,
		},
		"its plant has only one other node": {fleet: onePlant, waits: "another node of the plant", cause: health.NoCopy},
	} {
		t.Run(name, func(t *testing.T) {
			r := up(t, setup{fleet: c.fleet, settings: c.settings, maxAge: shortAge})
			r.publish("v2", goodModel)
			victims := strings.Fields(dead + " " + c.alsoDead)
			r.kill(victims...)
			r.start("v2", atOnce+neverPassingGate)
			r.run("rollout", "excuse", "v2", dead, "--reason", "it is being repaired")
			r.awaitStatus(func(s api.FleetView) error {
				waiting := slices.ContainsFunc(s.Nodes, func(n api.NodeStatus) bool { return n.Cause == c.cause })
				if got := rolloutOf(s, "v2"); !waiting || !hasAll(got.NeedsPerson, []string{c.waits, dead + " is silent"}) {
					return fmt.Errorf("the rollout is %+v, and the nodes are %+v", got, s.Nodes)
				}
				return nil
			})
			r.awaitParts("p01/l01", 200)
			r.neverServed("*", "v2", 0)
			r.boot(victims...)
			r.awaitServing("*", "v2")
		})
	}
}

func TestRollbackPreemptsALoadThatHangs(t *testing.T) {
	if inVirtualTime(t, TestRollbackPreemptsALoadThatHangs) {
		return
	}
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}]}, {id: l02, nodes: 1}]}]\n"})
	r.publish("v2", loading(goodModel, forever))
	r.start("v2", atOnce+oneSlotGate)
	r.awaitTurns()
	r.awaitNodes("p01/l02", health.Pending, "is loading")
	r.awaitServing("p01/l02", "v1") // a load holds up no verdict, however long it takes
	r.rollBackAndWait("v2")
	r.awaitServing("*", "v1")

	r.publish("v3", goodModel)
	r.start("v3", atOnce+oneSlotGate)
	r.awaitServing("*", "v3")
}

func TestNodeChecksThePlanAgainWhenItsTurnComes(t *testing.T) {
	r := up(t, setup{fleet: oneSlotLine})
	r.publish("v2", loading(goodModel, forever))
	r.start("v2", atOnce+oneSlotGate)
	out, waiting := r.awaitTurns()
	r.freeze(waiting)
	epoch := r.change("rollout", "cancel", "v2").Epoch
	r.awaitStamp(fleet.Scope(out), "v1", epoch)
	r.awaitParts("*", 160) // longer than HQ's last word to the frozen node counts

	r.thaw(waiting)
	r.awaitStamp("*", "v1", epoch)
	if r.logged(waiting, "msg=loaded") > 1 {
		t.Fatalf("%s left service for a rollout that had been cancelled", waiting)
	}
}

func TestSwapsGoOnWhenANodeAndThenItsAgentDieMidSwap(t *testing.T) {
	if inVirtualTime(t, TestSwapsGoOnWhenANodeAndThenItsAgentDieMidSwap) {
		return
	}
	r := up(t, setup{fleet: oneSlotLine})
	r.limitOutages("p01/l01", 1)
	r.publish("v2", loading(goodModel, 2500))
	r.start("v2", atOnce+oneSlotGate)
	out, _ := r.awaitTurns()
	r.kill(out)
	r.kill("p01/site/1")
	for _, node := range r.Nodes("*") {
		if string(node) != out {
			r.awaitServing(fleet.Scope(node), "v2")
		}
	}
}

func TestKillsAtAnyStepOfASwapOrRollbackUndoNothing(t *testing.T) {
	const node = "p01/l01/n1"
	r := up(t, setup{fleet: onePlant})
	restart := func(after time.Duration) {
		clock.Sleep(t.Context(), after)
		r.kill(node, "p01/site")
		r.boot(node, "p01/site")
	}
	// The pauses fall into the plan's way down, the download, the load and the wait for HQ's lease.
	for i, pause := range []time.Duration{0, 100 * time.Millisecond, 300 * time.Millisecond, 600 * time.Millisecond} {
		version := plan.Version(fmt.Sprint("v", i+2))
		r.publish(version, loading(goodModel, 300))
		r.start(version, atOnce+neverPassingGate)
		restart(pause)
		r.awaitServing("*", version)
		epoch := r.rollBack(version)
		restart(pause / 20)
		r.awaitStamp("*", "v1", epoch)
	}
}

func TestNoVerdictFailsWhileALargeModelLoads(t *testing.T) {
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 1}]}]\nlab: {link: {rate: 1Gbps}}\n"})
	r.limitOutages("p01/l01", 0)
	r.publishSized("v2", loading(goodModel, 1000), 64_000_000)
	r.start("v2", atOnce+neverPassingGate)
	r.awaitServing("*", "v2")
	r.rollBackAndWait("v2")
	must(t, r.cameras.stop())
	for _, a := range r.cameras.attempts {
		if a.Error != "" && !traffic.TimedOut(a.Error) {
			t.Fatalf("part %s: %s", a.Part, a.Error)
		}
	}
}

func TestRollbackThatNeedsALoadKeepsJudgingAndMarksItsVerdicts(t *testing.T) {
	if inVirtualTime(t, TestRollbackThatNeedsALoadKeepsJudgingAndMarksItsVerdicts) {
		return
	}
	r := up(t, setup{fleet: "plants: [{id: p01, lines: [{id: l01, nodes: 1}]}]\n", loadMS: 1500})
	r.limitOutages("p01/l01", 0)
	r.trial("v2")
	r.promote("v2")
	r.publishSized("v3", seeded(goodModel, "v2"), 2*smallModel)
	r.start("v3", atOnce+neverPassingGate)
	r.awaitServing("*", "v3")

	// The slots hold v2 and v3, and without its baseline the rollout of v3 cannot go on.
	r.rollBackAndWait("v2")
	r.awaitRollout("v3", api.Cancelled, 1)
	r.awaitServing("*", "v1")
	if !slices.ContainsFunc(r.verdicts("*", 0), func(v traffic.Attempt) bool { return v.Version == "v3" && v.Reinspect }) {
		t.Fatal("no verdict was marked while the node loaded v1")
	}
}

func TestStrandedCandidateGivesWayToTheVersionThatAnOperatorNames(t *testing.T) {
	if inVirtualTime(t, TestStrandedCandidateGivesWayToTheVersionThatAnOperatorNames) {
		return
	}
	r := up(t, setup{fleet: onePlant})
	r.publish("v2", goodModel)
	r.publish("v3", loading(goodModel, 500))
	r.start("v2", atOnce+neverPassingGate)
	r.awaitServing("*", "v2")
	// This cancels v2 and leaves no good version, so the nodes hear of v3 only through a notice.
	r.run("rollback", "v1", "--without-fallback")
	r.Verdicts.Allow("v3", 1)
	r.rollBackAndWait("v1", "--to", "v3", "--timeout", "1m")
	r.awaitServing("*", "v3")
}
