package e2e

import (
	"fmt"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/lab"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/plan"
	"kestrel/internal/rollout"
	"kestrel/internal/status"
)

// Missing, stale and foreign evidence passes no wave.

// noLabels sends none at all, not even for the parts that are marked for reinspection.
func noLabels(o *traffic.Options) {
	for i := range o.Plants {
		o.Plants[i].Agents = nil
	}
}

func TestWaveWithoutDefectsNeverAdvances(t *testing.T) {
	r := up(t, setup{fleet: twoPlants, traffic: func(o *traffic.Options) { o.DefectRate = 0 }})
	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: [p01]}, {on: [p02]}]\ngate: {min_soak: 1s, min_labelled_defects: off, max_late_fraction: off}\n")
	r.awaitRollout("v2", rollout.Running, 1, "defect")
	r.staysInWave(1, "p01")
	r.staysInWave(1, "p01")
	r.neverServed("p02", "v2", 0)
}

func TestLateReportsOfAnEarlierRolloutDoNotCount(t *testing.T) {
	r := up(t, setup{fleet: onePlant, traffic: func(o *traffic.Options) { o.Rate = 80 }})
	r.trial("v2")
	hq, err := r.HQ()
	must(t, err)
	r.await(func() error {
		e, err := hq.Explain(t.Context(), "v2")
		if err == nil && (e.Evidence == nil || len(e.Missing) > 0) {
			return fmt.Errorf("the first rollout lacks evidence: %s", e.GateReason)
		}
		return err
	})
	r.run("token", "revoke", "lab-labels-1") // so that the second rollout has no evidence of its own
	r.awaitWhole()

	must(t, r.Cut(t.Context(), "p01", lab.ToHQ, lab.Blackhole))
	r.awaitParts("*", 100)
	r.run("rollout", "cancel", "v2")
	epoch := r.start("v2", atOnce+quickGate)
	r.heal("p01")
	r.awaitStamp("*", "v2", epoch)
	r.staysInWave(1, "*")
	r.awaitRollout("v2", rollout.Running, 1, "no labels yet")
}

func TestWaveWhoseNodesAreAllOfflineWaits(t *testing.T) {
	r := up(t, setup{fleet: twoPlants})
	end := r.allowStall("p01")
	r.kill("p01/l01")
	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: [p01]}, {on: [p02]}]\n"+quickGate)
	r.advance("v2")
	r.awaitRollout("v2", rollout.Running, 1, "p01/l01/n1")
	r.staysInWave(1, "p02")
	r.neverServed("p02", "v2", 0)

	r.boot("p01/l01")
	r.awaitServing("p01", "v2")
	end()
	r.awaitServing("p02", "v2")
}

func TestOldReportsAreNotFreshWhenAllPlantsReturnAtOnce(t *testing.T) {
	const dead = "p02/l01/n2"
	r := up(t, setup{fleet: twoPlants + "  - {id: p03, lines: [{id: l01, nodes: 1}]}\n", maxAge: shortAge})
	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: [p01, p02]}, {on: [p03]}]\n"+heldGate)
	r.awaitServing("p01", "v2")
	r.awaitServing("p02", "v2")
	r.awaitWhole()

	// The links hold reports which say that the dead node is well, and its agents remember the same.
	for _, plant := range []string{"p01", "p02"} {
		must(t, r.Cut(t.Context(), plant, lab.ToHQ, lab.Blackhole))
	}
	r.awaitParts("p02", 60)
	r.kill(dead)
	for _, plant := range []fleet.Scope{"p01", "p02"} {
		r.awaitNodes(plant, health.Unknown)
	}
	r.advance("v2")
	r.heal("*")

	r.awaitRollout("v2", rollout.Running, 1, "no report from "+dead)
	r.awaitStatus(func(s status.Status) error {
		if s.Totals.Unknown != 1 || s.Totals.Current != 4 {
			return fmt.Errorf("only %s should be unknown: %+v", dead, s.Totals)
		}
		return nil
	})
	r.staysInWave(1, "p03")
	r.neverServed("p03", "v2", 0)
}

func TestRollbackWaitsForNoSoakPauseOrApproval(t *testing.T) {
	r := up(t, setup{fleet: twoPlants})
	for version, reach := range map[plan.Version]func(){
		"soaking": func() { r.awaitRollout("soaking", rollout.Running, 1) },
		"paused":  func() { r.run("rollout", "pause", "paused") },
		"waiting": func() {
			r.advance("waiting")
			r.awaitRollout("waiting", rollout.Running, 1, "approv")
		},
	} {
		r.publish(version, goodModel)
		r.start(version, "waves: [{on: [p01]}, {on: [p02], approve: true}]\n"+heldGate)
		r.awaitServing("p01", version)
		reach()
		r.rollBackAndWait(version)
		r.awaitRollout(version, rollout.RolledBack, 1)
		r.neverServed("p02", version, 0)
	}
}
