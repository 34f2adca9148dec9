package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/lab"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// Missing, stale and foreign evidence passes no wave.

// noLabels sends none at all, not even for the parts that are marked for reinspection.
func noLabels(o *traffic.Options) {
	for i := range o.Plants {
		o.Plants[i].Agents = nil
	}
}

func TestWaveWithoutDefectsNeverAdvances(t *testing.T) {
	if inVirtualTime(t, TestWaveWithoutDefectsNeverAdvances) {
		return
	}
	r := up(t, setup{fleet: twoPlants, traffic: func(o *traffic.Options) { o.DefectRate = 0 }})
	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: [p01]}, {on: [p02]}]\ngate: {min_soak: 1s, min_labelled_defects: off, max_late_fraction: off}\n")
	r.awaitRollout("v2", api.Running, 1, "defect")
	r.staysInWave(1, "p01")
	r.staysInWave(1, "p01")
	r.neverServed("p02", "v2", 0)
}

func TestLateReportsOfAnEarlierRolloutDoNotCount(t *testing.T) {
	if inVirtualTime(t, TestLateReportsOfAnEarlierRolloutDoNotCount) {
		return
	}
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
	r.awaitRollout("v2", api.Running, 1, "no labels yet")
}

func TestWaveWhoseNodesAreAllOfflineWaits(t *testing.T) {
	r := up(t, setup{fleet: twoPlants})
	end := r.allowStall("p01")
	r.kill("p01/l01")
	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: [p01]}, {on: [p02]}]\n"+quickGate)
	r.advance("v2")
	r.awaitRollout("v2", api.Running, 1, "p01/l01/n1")
	r.staysInWave(1, "p02")
	r.neverServed("p02", "v2", 0)

	r.boot("p01/l01")
	r.awaitServing("p01", "v2")
	end()
	r.awaitServing("p02", "v2")
}

func TestOldReportsAreNotFreshWhenAllPlantsReturnAtOnce(t *testing.T) {
	if inVirtualTime(t, TestOldReportsAreNotFreshWhenAllPlantsReturnAtOnce) {
		return
	}
	const dead = "p02/l01/n2"
	r := up(t, setup{fleet: twoPlants + "  - {id: p03, lines: [{id: l01, nodes: 1}]}\n  - {id: p04, lines: [{id: l01, nodes: 1}]}\n", maxAge: shortAge})
	r.tapped("p04") // puts the tap on
	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: [p01, p02, p04]}, {on: [p03]}]\n"+neverPassingGate)
	away := []fleet.Scope{"p01", "p02", "p04"}
	for _, plant := range away {
		r.awaitServing(plant, "v2")
	}
	r.awaitWhole()
	r.neverLooksDown("p03")

	// Two links hold reports which say that the dead node is well, and its agents remember the same.
	// The third holds nothing, so whatever comes over it later is what its agents have kept.
	for _, plant := range []string{"p01", "p02"} {
		must(t, r.Cut(t.Context(), plant, lab.ToHQ, lab.Blackhole))
	}
	must(t, r.Cut(t.Context(), "p04", lab.Both, lab.Reset))
	r.awaitParts("p02", 60)
	r.kill(dead)
	for _, plant := range away {
		r.awaitNodes(plant, health.Unknown)
	}
	r.advance("v2")
	healed := clock.Now()
	r.heal("*")

	r.awaitRollout("v2", api.Running, 1, "no report from "+dead)
	r.awaitStatus(func(s api.FleetView) error {
		if s.Totals.Unknown != 1 || s.Totals.Current != 5 {
			return fmt.Errorf("only %s should be unknown: %+v", dead, s.Totals)
		}
		return nil
	})
	r.staysInWave(1, "p03")
	r.neverServed("p03", "v2", 0)
	r.keptNoBacklog("p04", healed)
}

// neverLooksDown fails the test if HQ ever shows that a node of the scope has been silent for health_max_age.
func (r *rig) neverLooksDown(scope fleet.Scope) {
	hq, err := r.HQ()
	must(r.t, err)
	r.always(100*time.Millisecond, func(ctx context.Context) error {
		s, _ := hq.Status(ctx, scope) // a call that fails shows no node
		for _, n := range s.Nodes {
			// A new leader has yet to hear from anyone, and shows that with a lower age.
			if n.State == health.Unknown && n.Age >= r.setup.maxAge.Seconds() {
				return fmt.Errorf("%s looks down: %s", n.ID, n.Reason)
			}
		}
		return nil
	})
}

// keptNoBacklog checks that the agents of a tapped plant came back from a cut with their latest state, and not with a queue.
func (r *rig) keptNoBacklog(plant fleet.PlantID, healed time.Duration) {
	r.t.Helper()
	// The cut was worth eight reports. An agent sends the one that was under way, and another if that one runs out of time.
	const mostOld = 3
	issued, old := map[health.Beacon]bool{}, map[string]map[uint64]bool{}
	for _, m := range r.tapped(plant) {
		if m.Path != rpc.PathExchange || m.Time < healed {
			continue
		}
		if !m.ToHQ {
			var answer health.Confirmation
			_ = json.Unmarshal(m.Body, &answer) // a refusal issues no beacon
			issued[answer.Beacon] = true
			continue
		}
		var e rpc.Exchange
		must(r.t, json.Unmarshal(m.Body, &e))
		keys := map[health.Key]bool{}
		for _, tally := range e.Report.Tallies {
			keys[tally.Key] = true
		}
		nodes := len(slices.Collect(e.Report.AllNodes()))
		for _, renewal := range e.Report.Renewals {
			nodes += len(renewal.Marks)
		}
		if nodes > len(r.Nodes(fleet.Scope(plant))) || len(e.Report.Tallies) > len(keys) {
			r.t.Fatalf("%s reported a node or a tally twice: %s", m.From, m.Body)
		}
		if old[m.From] == nil {
			old[m.From] = map[uint64]bool{}
		}
		if !issued[e.Report.Agent.Beacon] {
			old[m.From][e.Nonce] = true
		}
	}
	for n := range 2 {
		if agent := pki.AgentName(plant, n+1).ID; len(old[agent]) == 0 || len(old[agent]) > mostOld {
			r.t.Errorf("%s sent %d reports that it had made before HQ answered again, want 1 to %d", agent, len(old[agent]), mostOld)
		}
	}
}

func TestRollbackWaitsForNoSoakPauseOrApproval(t *testing.T) {
	if inVirtualTime(t, TestRollbackWaitsForNoSoakPauseOrApproval) {
		return
	}
	r := up(t, setup{fleet: twoPlants})
	for version, reach := range map[plan.Version]func(){
		"soaking": func() { r.awaitRollout("soaking", api.Running, 1) },
		"paused":  func() { r.run("rollout", "pause", "paused") },
		"waiting": func() {
			r.advance("waiting")
			r.awaitRollout("waiting", api.Running, 1, "approv")
		},
	} {
		r.publish(version, goodModel)
		r.start(version, "waves: [{on: [p01]}, {on: [p02], approve: true}]\n"+neverPassingGate)
		r.awaitServing("p01", version)
		reach()
		r.rollBackAndWait(version)
		r.awaitRollout(version, api.RolledBack, 1)
		r.neverServed("p02", version, 0)
	}
}
