package e2e

import (
	"encoding/csv"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
)

func TestModelThatIsBadInOneLatePlantIsWithdrawnEverywhere(t *testing.T) {
	if inVirtualTime(t, TestModelThatIsBadInOneLatePlantIsWithdrawnEverywhere) {
		return
	}
	r := up(t, setup{fleet: twoPlants + "  - {id: p03, lines: [{id: l01, nodes: 1}]}\n"})
	r.publish("v2", except(goodModel, runtime.Override{Scope: "p03", Recall: new(0.6)}))
	r.start("v2", "waves: [{on: [p01]}, {on: ['*']}]\n"+quickGate)
	r.awaitRollout("v2", api.RolledBack, 2, "p03")
	r.rollBackAndWait("v2")
	r.awaitServing("*", "v1")
}

func TestModelThatPassesEverythingLeavesServiceWithoutLabels(t *testing.T) {
	r := up(t, setup{fleet: onePlant, traffic: noLabels})
	r.publish("v2", runtime.Sim{})
	r.start("v2", atOnce+quickGate)
	// A node also runs v2 in shadow for a moment before it first serves it.
	r.await(func() error {
		if r.Verdicts.Last("*", "v2") == 0 {
			return errors.New("v2 never served, so nothing was tested")
		}
		return nil
	})
	r.awaitShadow("*")
	r.awaitServing("*", "v1")
	// A better model can trip the wire too, so labels have the last word.
	r.staysInWave(1, "*")
	r.inPlant("p01", 0, "status").says("held v2 in shadow")
}

// awaitShadow waits until HQ shows that v1 gives the scope's verdicts and v2 its second opinions.
func (r *rig) awaitShadow(scope fleet.Scope) {
	r.t.Helper()
	r.awaitStatus(func(s api.FleetView) error {
		for _, n := range s.Nodes {
			if scope.Covers(string(n.ID)) && (n.Version != "v1" || n.Second != "v2") {
				return fmt.Errorf("%s does not run v2 in shadow: %+v", n.ID, n)
			}
		}
		return nil
	})
}

func TestShadowWaveJudgesAModelThatGivesNoVerdict(t *testing.T) {
	if inVirtualTime(t, TestShadowWaveJudgesAModelThatGivesNoVerdict) {
		return
	}
	r := up(t, setup{fleet: onePlant, traffic: func(o *traffic.Options) { o.Rate = 80 }})
	const shadowFirst = "waves: [{on: [p01], shadow: true}, {on: [p01], approve: true}]\n" + quickGate
	r.publish("bad", badModel)
	r.start("bad", shadowFirst)
	r.awaitRollout("bad", api.RolledBack, 1)
	r.neverServed("*", "bad", 0)

	r.publish("v2", goodModel)
	r.start("v2", shadowFirst)
	r.awaitShadow("*")
	r.awaitRollout("v2", api.Running, 1, "approv")
	r.neverServed("*", "v2", 0)
	r.run("rollout", "approve", "v2")
	r.awaitServing("*", "v2")
}

// subtlyBad misses some of the defects that the first model finds: too few for the disagreement alarm, and only labels can tell.
var subtlyBad = runtime.Sim{Seed: "v1", Recall: 0.68, FalseRejectRate: firstModel.FalseRejectRate}

func TestReinspectMarksEveryDefectThatOnlyTheCandidateMisses(t *testing.T) {
	if inVirtualTime(t, TestReinspectMarksEveryDefectThatOnlyTheCandidateMisses) {
		return
	}
	r := up(t, setup{fleet: onePlant, traffic: noLabels})
	r.publish("v2", subtlyBad)
	r.start("v2", atOnce+neverPassingGate)
	r.awaitServing("*", "v2")
	verdicts := r.awaitParts("*", 400)

	// A node that comes near its deadline gives up some second opinions.
	pressed := slices.ContainsFunc(r.verdicts("*", 0), func(v traffic.Attempt) bool { return v.Received-v.Sent > 700*time.Millisecond })
	marked := 0
	for _, v := range verdicts {
		missed := !v.Reject && seeded(firstModel, "v1").Rejects(v.Node, v.Part, v.Defective)
		if v.Reinspect && !missed || missed && !v.Reinspect && !pressed {
			t.Fatalf("only the candidate passed it: %t, but %+v", missed, v)
		}
		if v.Reinspect {
			marked++
		}
	}
	if marked == 0 {
		t.Fatal("no verdict was marked")
	}
}

func TestCutOffPlantRollsBackByItsOwnCountsAfterPromotion(t *testing.T) {
	if inVirtualTime(t, TestCutOffPlantRollsBackByItsOwnCountsAfterPromotion) {
		return
	}
	// The watch takes losses this dense for runs with one cause each, so it needs about 800 of them.
	r := up(t, setup{fleet: twoPlants, traffic: func(o *traffic.Options) {
		noLabels(o)
		o.Rate, o.DefectRate = 80, 0.9
	}})
	r.publish("v2", runtime.Sim{Recall: 0.05})
	r.start("v2", atOnce+neverPassingGate)
	r.promoteDespiteHolds("v2", "p01/l01", "p02/l01")
	r.cut("p01")

	r.await(func() error {
		labels := "part,line,defective\n"
		verdicts := r.awaitParts("p01", 200)
		for _, v := range r.verdicts("p01", 0) {
			labels += fmt.Sprintf("%s,l01,%t\n", v.Part, v.Defective)
		}
		if len(decode[api.SiteStatus](r.inPlant("p01", 0, "status", "-o", "json")).Withdrawn) > 0 {
			return nil
		}
		r.inPlant("p01", 0, "labels", r.file("audit.csv", labels))
		return fmt.Errorf("p01 serves %s, and has not rolled v2 back", verdicts[0].Version)
	})
	r.awaitServing("p01", "v1")
	r.awaitServing("p02", "v2")

	// A node that dies on the version may take its last records with it.
	r.kill("p02/l01/n2")
	r.heal("p01")
	r.awaitServing("p02/l01/n1", "v1")
	r.boot("p02/l01/n2")
	r.awaitServing("*", "v1")
	r.rollBackAndWait("v2")
	r.await(func() error {
		report := decode[api.Report](r.run("rollout", "report", "v2", "-o", "json"))
		if len(report.Plants) != 2 || report.Plants[0].Incomplete || !report.Plants[1].Incomplete || len(report.Proofs) != 1 {
			return fmt.Errorf("the report has the plants %+v and the proofs %+v", report.Plants, report.Proofs)
		}
		return nil
	})
	r.run("rollout", "report", "v2").says("by plant p01, automatically", "own counts proved a loss on p01", "or more", "Records of p02/l01 are missing")
}

func TestTraceAfterARollbackMatchesTheCamerasRecord(t *testing.T) {
	r := up(t, setup{fleet: onePlant, traffic: noLabels})
	r.publish("v2", subtlyBad)
	r.start("v2", atOnce+neverPassingGate)
	r.awaitServing("*", "v2")
	r.awaitParts("*", 200)
	r.rollBackAndWait("v2")
	must(t, r.cameras.stop())
	r.cut("p01")

	traced, suspects := r.trace("v2"), r.trace("v2", "--suspect")
	for _, a := range r.cameras.attempts {
		key := a.Part + " " + string(a.Node)
		passed := a.Error == "" && a.Version == "v2" && !a.Reject
		if passed && !traced[key] || passed && a.Reinspect && !suspects[key] {
			t.Errorf("a trace lacks %+v", a)
		}
		// A station that gave up waiting may have missed a verdict.
		if passed || a.Error != "" {
			delete(traced, key)
		}
	}
	if len(traced) > 0 {
		t.Errorf("no camera saw v2 pass %v", slices.Sorted(maps.Keys(traced)))
	}

	r.kill("p01/l01/n2")
	r.inPlant("p01", 3, "trace", "v1").says("p01/l01/n2")
}

// trace returns the rows of a trace in p01, each as its part and node.
func (r *rig) trace(args ...string) map[string]bool {
	r.t.Helper()
	rows, err := csv.NewReader(strings.NewReader(r.inPlant("p01", 0, append([]string{"trace"}, args...)...).stdout)).ReadAll()
	must(r.t, err)
	found := map[string]bool{}
	for _, row := range rows[1:] {
		found[row[0]+" "+row[3]] = true
	}
	return found
}
