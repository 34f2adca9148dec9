package tracker_test

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// promoted returns a fleet whose lines are on v2, after a rollout with the given gate.
func promoted(t *testing.T, fleetFile, gate string) *script {
	s := &script{world: newWorld(), out: io.Discard}
	files := map[string]string{"fleet.yaml": fleetFile, "v2.yaml": "version: v2\nwaves: [{on: p03}, {on: '*'}]\ngate: " + gate}
	s.read = func(name string) string { return files[name] }
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	check(s.found())
	for _, command := range []words{{"apply", "fleet.yaml", "v1"}, {"start", "v2.yaml"}, {"advance", "v2"}, {"advance", "v2"}} {
		check(s.hq(command))
		check(s.run(10 * time.Second))
	}
	if phase := s.state.Rollouts["v2"].Phase; phase != api.Done {
		t.Fatalf("v2 is %s", phase)
	}
	return s
}

// losses returns a tally of the release of v2 that a plant has, which has lost some of its labelled defects.
func (s *script) losses(plant fleet.PlantID, lost, defects int64) health.Tally {
	since := s.state.Rollouts["v2"].Since
	if good := s.state.Good[""][fleet.LineID(plant+"/l01")]; good[0].Version == "v2" {
		since = good[0].Since
	}
	all := func(n int64) health.Cell { return health.Cell{Judged: n, Labelled: n, Defective: n} }
	span := health.Stretch{From: s.wall.Unix() / 300 * 5, Minutes: 5}
	return health.Tally{
		Key: health.Key{Scope: fleet.Scope(plant), Version: "v2", Rollout: since, Stretch: span}, Span: span, Epoch: s.state.Epoch, Labels: defects,
		Counts: health.Counts{Both: all(defects - lost), OnlyIncumbent: all(lost), Neither: health.Cell{Judged: 500 * defects}},
	}
}

func (s *script) sendTotals(from, about fleet.PlantID, lost int64, labelled ...fleet.LineID) {
	tally := s.losses(about, lost, 100)
	own := health.Tally{Key: health.Key{Scope: tally.Scope, Version: "v2", Rollout: tally.Rollout}, Labelled: labelled}
	agent := s.agentOf(from)
	agent.Copy = &plan.LogPosition{}
	s.send(from, 1, health.Report{Agent: agent, Tallies: []health.Tally{own, tally}})
}

// The loss rings the fleet's alarm and proves nothing. The parts under the hold then decide, and each step has a new leader.
func TestAHoldOfTheFleetOutlivesItsLeaders(t *testing.T) {
	for lost, withdrawn := range map[int64]bool{0: false, 100: true} {
		s := promoted(t, standardFleet, "{}")
		var all []health.Tally
		hear := func(tally health.Tally) {
			all = append(all, tally)
			s.send("p01", 1, health.Report{Agent: s.agentOf("p01"), Tallies: all})
			s.commitTotals(t)
			s.play(t, "sim failover", "sim run 5m")
		}
		hear(s.losses("p01", 0, 5000))
		hear(s.losses("p01", 15, 100))
		if holds := s.state.Standing(); len(holds) != 1 || holds[0].Scope != fleet.Everything || len(s.plants["p02"].plan.Holds) != 1 {
			t.Fatalf("the holds are %+v", holds)
		}
		held := s.losses("p01", lost, 1000)
		held.Held = true
		hear(held)
		if s.state.IsWithdrawn("v2") != withdrawn || len(s.state.Standing()) > 0 {
			t.Errorf("%d of 1,000 lost under the hold: withdrawn is %t, with the holds %+v", lost, !withdrawn, s.state.Standing())
		}
	}
}

func TestRollbackToLeavesOutTheLinesWhereThatVersionIsHeld(t *testing.T) {
	s := promoted(t, standardFleet, "{}")
	held := plan.Hold{Version: "v2", Since: s.state.Rollouts["v2"].Since, Scope: "p01/l01"}
	s.plants["p01"].locals = append(s.plants["p01"].locals, held.Local(plan.GroundSurge))
	s.faults["unlabelled"] = fleet.NewScopes("p01/l01")
	s.read = func(string) string { return "version: v3\nwaves: [{on: p03}, {on: '*'}]" }
	s.play(t, "sim run 10s", "hq start v3.yaml", "hq advance v3", "sim run 10s", "hq advance v3", "sim run 10s")
	if _, err := s.commit(rollout.Request{By: "operator", Command: rollout.Rollback{Version: "v3", To: "v2"}}); err != nil {
		t.Fatal(err)
	}
	if head := s.state.Releases(fleet.TrackID{Line: "p01/l01"}).Head(); !s.state.HeldOn("p01/l01", head) {
		t.Errorf("the line is on %+v, with the holds %+v", head, s.state.Holds)
	}
}

func TestWatchWithdrawsOnlyAComparedVersionOnPlantsOwnTotals(t *testing.T) {
	for name, c := range map[string]struct {
		gate      string
		from      fleet.PlantID
		withdrawn bool
	}{
		"compared":            {"{}", "p02", true},
		"another plant's say": {"{}", "p03", false},
		"comparison off":      {"{max_recall_drop: off, min_recall: 0.5}", "p02", false},
	} {
		t.Run(name, func(t *testing.T) {
			s := promoted(t, standardFleet, c.gate)
			s.sendTotals("p01", "p01", 10)
			if err := s.step(); err != nil || s.state.IsWithdrawn("v2") {
				t.Fatalf("ten lost defects were taken for proof: %v", err)
			}
			s.sendTotals(c.from, "p02", 10)
			if err := s.step(); err != nil || s.state.IsWithdrawn("v2") != c.withdrawn {
				t.Fatalf("withdrawn is %t: %v", !c.withdrawn, err)
			}
			if last := s.state.History[len(s.state.History)-1]; c.withdrawn && (last.Evidence == nil || !strings.Contains(last.Reason, "of 200 labelled defects it missed 20")) {
				t.Errorf("the history has %+v", last)
			}
		})
	}
}

func TestALineWithoutAComparisonLeavesTheOthersWatched(t *testing.T) {
	s := promoted(t, standardFleet, "{}")
	// As after a rollback --to, or a rollout of its own with the comparison off.
	chosen := *s.state
	chosen.Good = maps.Clone(chosen.Good)
	chosen.Good[""]["p03/l01"] = []plan.Release{{Version: "v2", Since: chosen.Epoch, Unwatched: true}}
	chosen.Seq++
	s.state = &chosen
	view := must[api.FleetView](t)(s.tracker.Status(s.state, fleet.Everything, s.now))
	if !slices.ContainsFunc(view.Unwatched, func(u api.Unwatched) bool { return u.Lines == 1 && strings.Contains(u.Reason, "without a comparison") }) {
		t.Errorf("status has %+v", view.Unwatched)
	}

	s.sendTotals("p03", "p03", 60)
	if err := s.step(); err != nil || s.state.IsWithdrawn("v2") {
		t.Fatalf("a loss that was accepted has withdrawn v2: %v", err)
	}
	s.sendTotals("p01", "p01", 10)
	s.sendTotals("p02", "p02", 10)
	if err := s.step(); err != nil || !s.state.IsWithdrawn("v2") {
		t.Fatalf("the other lines' loss has not withdrawn v2: %v", err)
	}
}

func TestStatusSaysWhichLinesNothingWatches(t *testing.T) {
	s := promoted(t, `
plants:
  - {id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 2}, {id: l03, nodes: 2}, {id: l04, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}]}]}
  - {id: p02, labels: none, lines: [{id: l01, nodes: 2}]}
  - {id: p03, lines: [{id: l01, nodes: 2}]}
`, "{min_recall: 0.5}")
	want := func(reasons map[string]string) {
		t.Helper()
		view := must[api.FleetView](t)(s.tracker.Status(s.state, fleet.Everything, s.now))
		for _, u := range view.Unwatched {
			if words := reasons[fmt.Sprint(u.On)]; words == "" || !strings.Contains(u.Reason, words) {
				t.Errorf("%v: %s", u.On, u.Reason)
			}
		}
		if len(view.Unwatched) != len(reasons) {
			t.Errorf("want %d reasons, got %+v", len(reasons), view.Unwatched)
		}
	}
	if err := s.enrol("p01/l04"); err != nil {
		t.Fatal(err)
	}
	s.faults["cut"] = fleet.NewScopes("p03")
	if err := s.run(time.Minute); err != nil {
		t.Fatal(err)
	}
	var report health.Report
	for _, id := range []fleet.NodeID{"p01/l01/n1", "p01/l02/n2"} {
		n := *s.plants["p01"].nodes[id]
		n.Seq, n.Second = n.Seq+1, "v1"
		report.Nodes = append(report.Nodes, n)
	}
	s.send("p01", 1, report)
	want(map[string]string{
		"[p01/l01 p01/l02]": "fewer than ten labels", "[p01/l03]": "no node gives a second opinion on v2", "[p01/l04]": "one slot",
		"[p02]": "sends no labels", "[p03]": "no fresh report",
	})
	s.sendTotals("p01", "p01", 0, "p01/l01")
	want(map[string]string{
		"[p01/l02]": "fewer than ten labels", "[p01/l03]": "no node gives a second opinion on v2", "[p01/l04]": "one slot",
		"[p02]": "sends no labels", "[p03]": "no fresh report",
	})

	s.failOver()
	want(map[string]string{"[p01/l04]": "one slot", "[p02]": "sends no labels"})

	if err := s.hq(words{"rollback", "v2"}); err != nil {
		t.Fatal(err)
	}
	want(map[string]string{"[p01/l01 p01/l02 p01/l04 p03]": "v1 has no earlier version", "[p02]": "sends no labels"})

	s = promoted(t, standardFleet, "{max_recall_drop: off, min_recall: 0.5}")
	want(map[string]string{"[*]": "v2 was chosen without a comparison"})
}

func TestANewLeaderHasNoEvidenceForARollbackUntilItHasHeardThePlants(t *testing.T) {
	s := promoted(t, standardFleet, "{}")
	s.read = func(string) string { return "version: v3\nwaves: [{on: p03}, {on: '*'}]" }
	if err := errors.Join(s.hq(words{"start", "v3.yaml"}), s.run(time.Minute)); err != nil || s.tracker.LatestEvidence("v3") == nil {
		t.Fatalf("the first leader has no evidence: %v", err)
	}
	s.failOver()
	if err := s.step(); err != nil || s.tracker.LatestEvidence("v3") != nil {
		t.Errorf("the new leader has %+v: %v", s.tracker.LatestEvidence("v3"), err)
	}
	if err := s.run(time.Minute); err != nil || s.tracker.LatestEvidence("v3") == nil {
		t.Errorf("after a minute it has none: %v", err)
	}
}
