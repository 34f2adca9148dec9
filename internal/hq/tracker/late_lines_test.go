package tracker_test

import (
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
)

func (s *script) wantServing(t *testing.T, line fleet.LineID, want plan.Version) {
	t.Helper()
	if got := s.plants[line.Plant()].nodes[fleet.NodeID(line+"/n1")].Serving; got != want {
		t.Fatalf("%s serves %s, want %s", line, got, want)
	}
}

func (s *script) wantReason(t *testing.T, want string) {
	t.Helper()
	if r, _ := s.tracker.Rollout(s.state, "v2", s.now); !strings.Contains(r.Reason, want) {
		t.Errorf("v2 is %s: %s", r.State, r.Reason)
	}
}

func (s *script) command(t *testing.T, reason string, c rollout.Command) {
	t.Helper()
	if _, err := s.commit(rollout.Request{By: "ann", Reason: reason, Command: c}); err != nil {
		t.Fatal(err)
	}
}

// refit applies the standard fleet with further settings of one plant.
func (s *script) refit(t *testing.T, plant, settings string) {
	t.Helper()
	s.command(t, "", rollout.ApplyFleet{File: must[*fleet.File](t)(fleet.Parse("fleet.yaml", []byte(strings.Replace(standardFleet, plant, plant+", "+settings, 1))))})
}

func TestNoLineTakesAVersionLateWhileOnlyAnAbsentPlantKnowsOfItsRollback(t *testing.T) {
	absent := func() *script {
		s := rolling(t, "waves: [{on: '*'}]", "sim fault silent p03", "hq excuse v2 p03", "sim run 3m", "sim fault cut p02", "sim failover")
		s.wantDone(t)
		s.command(t, "", rollout.Open{Run: 7, Plants: []fleet.PlantID{"p01", "p02", "p03"}, Absent: []fleet.PlantID{"p02"}})
		s.play(t, "sim heal silent", "sim run 1m")
		s.wantServing(t, "p03/l01", "v1")
		s.wantReason(t, "until HQ hears p02")
		return s
	}
	s := absent()
	s.play(t, "sim heal cut", "sim run 20s")
	s.wantServing(t, "p03/l01", "v2")

	s = absent()
	s.command(t, "p02 has no such rollback", rollout.Start{Spec: must[rollout.Spec](t)(s.spec("v2.yaml"))})
	s.play(t, "sim run 20s")
	s.wantServing(t, "p03/l01", "v2")
}

func TestALineWhoseLabelsMissItsWindowServesInTheNext(t *testing.T) {
	s := rolling(t, "waves: [{on: p01}, {on: p03}]", "sim fault unlabelled p03")
	s.refit(t, "p03", `time_zone: UTC, windows: ["00:00-00:10", "01:00-01:10"]`)
	s.play(t, "sim run 15m", "sim heal unlabelled", "sim run 5m")
	s.wantServing(t, "p03/l01", "v1")
	s.wantReason(t, "waits for the next, which opens")
	s.play(t, "sim run 45m")
	s.wantDone(t)
}

func TestAnEmergencyNamesTheLineThatHadNoLabelsAndASecondReachesIt(t *testing.T) {
	s := rolling(t, "waves: [{on: p02}, {on: p01, require: p01/l01}]", "hq cancel v2", "hq freeze", "sim fault unlabelled p01/l02")
	s.state.Runs.Current = 1
	urgent := must[rollout.Spec](t)(s.spec("v2.yaml"))
	urgent.Emergency = true
	s.command(t, "escapes", rollout.Start{Spec: urgent})
	s.play(t, "sim run 5m")
	s.wantDone(t)
	if r, _ := s.tracker.Rollout(s.state, "v2", s.now); len(r.Holds) != 1 || r.Holds[0].Scope != "p01/l02" {
		t.Errorf("the rollout names the holds %+v", r.Holds)
	}
	s.play(t, "sim heal unlabelled", "sim run 1m")
	s.wantServing(t, "p01/l02", "v1")
	s.command(t, "escapes", rollout.Start{Spec: urgent})
	s.play(t, "sim run 20s")
	s.wantServing(t, "p01/l02", "v2")
}

func TestAWaiverCoversNoDoubtThatReferencesRaiseLater(t *testing.T) {
	s := rolling(t, "waves: [{on: p01}]", "sim fault references-scoring p01/l02", "sim fault unlabelled p01/l02", "sim run 5s", "hq advance v2",
		"sim heal references-scoring", "sim fault references-doubt p01/l02", "sim run 1m")
	s.wantServing(t, "p01/l02", "v1")
	s.wantReason(t, "leave v2 in doubt")
	answer := must[api.Result](t)(s.commit(rollout.Request{By: "ann", Reason: "old images", Command: s.tracker.Waiver(s.state, "v2", 0)}))
	s.play(t, "sim run 1m")
	s.wantDone(t)
	if !slices.Contains(answer.Details, "the waiver accepts the doubt that reference images leave on p01/l02") {
		t.Errorf("the second waiver answers %+v", answer)
	}
}

func TestAProvenLossOnMasterImagesIsNotCalledADoubt(t *testing.T) {
	s := rolling(t, "waves: [{on: p01}]", "sim fault references-scoring p01/l02", "sim fault references-loss p01/l02", "sim run 10s")
	s.wantReason(t, "the reference images of p01/l02 prove v2 worse")
}

func TestAHoldInAPlantWithoutLabelsCallsAPersonAtOnce(t *testing.T) {
	s := rolling(t, "waves: [{on: p01}, {on: '*'}]", "sim run 5m", "sim fault unlabelled p03")
	s.refit(t, "p03", "labels: none")
	s.ring("p03/l01")
	s.play(t, "sim run 5s")
	if r, _ := s.tracker.Rollout(s.state, "v2", s.now); len(r.Holds) != 1 || !r.Holds[0].NeedsPerson {
		t.Errorf("the holds are %+v", r.Holds)
	}
}

func TestAHeldPlantBeginsItsShadowWhenItsWindowOpens(t *testing.T) {
	s := rolling(t, "waves: [{on: '*'}]", "sim fault unlabelled p03", "sim run 5s")
	s.ring("p03")
	s.play(t, "sim run 5s", "hq cancel v2")
	s.refit(t, "p03", `time_zone: UTC, windows: ["00:02-00:30"]`)
	s.play(t, "hq start v2.yaml", "sim run 3m")
	if n := s.plants["p03"].nodes["p03/l01/n1"]; n.Serving != "v1" || n.Second != "v2" {
		t.Errorf("the line serves %s beside %q", n.Serving, n.Second)
	}
}

func TestAWaveThatWaitsForASilentPlantsLabelsCallsAPerson(t *testing.T) {
	s := rolling(t, "", "sim fault unlabelled p03", "sim run 10m", "sim fault silent p03", "hq excuse v2 p03/l01/n1", "sim run 5m")
	if r, _ := s.tracker.Rollout(s.state, "v2", s.now); !strings.HasPrefix(r.NeedsPerson, "p03/l01/n2 is silent") {
		t.Errorf("the rollout waits since %s, and asks %q", r.Reason, r.NeedsPerson)
	}
	s.play(t, "hq excuse v2 p03/l01/n2", "sim run 5m")
	s.wantDone(t)
}

func TestAWaveThatNoLabelsCanJudgeCallsAPerson(t *testing.T) {
	s := rolling(t, "waves: [{on: p03}]")
	s.refit(t, "p03", "labels: none")
	s.play(t, "sim run 2m")
	if r, _ := s.tracker.Rollout(s.state, "v2", s.now); !strings.Contains(r.NeedsPerson, "cancel the rollout") {
		t.Errorf("the rollout waits since %s, and asks %q", r.Reason, r.NeedsPerson)
	}
}

func TestStatusListsALineThatHasYetToBeginItsServingWave(t *testing.T) {
	s := rolling(t, "waves: [{on: p01}]", "sim run 5m", "sim fault references-scoring p01/l02", "hq start v3.yaml", "sim run 10s")
	view := must[api.FleetView](t)(s.tracker.Status(s.state, fleet.Everything, s.now))
	if !slices.ContainsFunc(view.Unwatched, func(u api.Unwatched) bool { return slices.Equal(u.On, []fleet.Scope{"p01/l02"}) }) {
		t.Errorf("v2 serves beside the next version only, and status lists %+v", view.Unwatched)
	}
}

func TestAStepOfTheLeadersClockBeginsNoWave(t *testing.T) {
	for _, before := range []string{"sim run 1s", "sim fault cut p02", "sim failover"} {
		s := rolling(t, "waves: [{on: p01, shadow: true}, {on: p01}]", "hq cancel v2")
		s.refit(t, "p01", `time_zone: UTC, windows: ["05:00-07:00"]`)
		s.play(t, "hq start v2.yaml", "sim run 5s", before, "sim step-hq-clock 6h", "sim skew p01 -6h", "sim skew p02 -6h", "sim skew p03 -6h")
		if err := s.step(); err != nil {
			t.Fatal(err)
		}
		if s.play(t, "sim run 1m"); s.state.Rollouts["v2"].Wave() != 0 {
			t.Errorf("after %q, a wave begins five hours before its window", before)
		}
		if s.play(t, "hq cancel v2", "hq start v3.yaml"); s.state.Rollouts["v3"].Wave() != 0 {
			t.Errorf("after %q, a start begins a wave five hours before its window", before)
		}
		s.play(t, "sim skew p01 0s", "sim run 5m")
		s.wantServing(t, "p01/l01", "v3")
	}
}

func TestTheCanarysWaiverFreesNoLineOfTheNextPlant(t *testing.T) {
	s := rolling(t, "", "sim fault unlabelled *", "sim run 2m", "hq advance v2", "sim run 10s", "hq advance v2", "sim run 10s")
	s.wantServing(t, "p01/l01", "v2")
	if wave := s.state.Rollouts["v2"].Wave(); wave != 4 || s.state.Targets["v2"].Lines["p01/l02"].Live != 4 {
		t.Fatalf("the rollout is in wave %d of %+v", wave, s.state.Rollouts["v2"].Spec.Waves)
	}
	s.wantServing(t, "p01/l02", "v1")
	s.play(t, "hq advance v2", "sim run 10s", "hq advance v2", "sim run 10s")
	s.wantDone(t)
	for _, line := range []fleet.LineID{"p01/l02", "p02/l02", "p03/l01"} {
		s.wantServing(t, line, "v2")
	}
}

func TestAPlantThatIsJudgedOnAnExcusedLineAsksForItsSkip(t *testing.T) {
	s := rolling(t, "waves: [{on: p01}, {on: p02}]", "sim fault unlabelled p02", "sim run 3m", "hq excuse v2 p02/l01", "sim run 5s")
	for _, lags := range []bool{false, true} {
		place := s.state.Targets["v2"].Lines["p02/l02"]
		place.Lag.Skips = lags
		s.state.Targets["v2"].Lines["p02/l02"] = place
		if r, _ := s.tracker.Rollout(s.state, "v2", s.now); strings.HasPrefix(r.NeedsPerson, "p02/l01 is excused") != lags {
			t.Errorf("where the other line's lag is %t, the rollout asks %q", lags, r.NeedsPerson)
		}
	}
}

func TestALeaderThatHearsNoAgentOpensNoWindowByItsOwnClock(t *testing.T) {
	for _, then := range []string{"sim run 10m", "sim failover"} {
		s := rolling(t, "waves: [{on: p01, shadow: true}, {on: p01}]", "hq cancel v2")
		s.refit(t, "p01", `time_zone: UTC, windows: ["05:00-07:00"]`)
		if s.play(t, "sim run 5s", "sim fault cut p01 p02 p03", "sim step-hq-clock 6h", then, "hq start v2.yaml"); s.state.Rollouts["v2"].Wave() != 0 {
			t.Errorf("after %q, a wave begins five hours before its window", then)
		}
	}
}

func TestALineThatIsLateForItsWaveDoesNotBeginUnderAnothersAlarm(t *testing.T) {
	s := rolling(t, "waves: [{on: '*'}]", "sim fault waits-for-mate p03", "sim run 20s", "sim fault unlabelled p01")
	s.ring("p01")
	s.play(t, "sim run 10s", "sim failover", "sim heal waits-for-mate", "sim run 30s")
	s.wantServing(t, "p03/l01", "v1")
	s.wantServing(t, "p02/l01", "v2")
	s.wantReason(t, "does not serve v2 now, and waits for the end of a hold")
	for _, line := range []fleet.LineID{"p01/l01", "p02/l01"} {
		if !slices.Contains(s.plants[line.Plant()].confirmed.Lease(line), "v2") {
			t.Errorf("%s may no longer run v2", line)
		}
	}
	s.play(t, "sim heal unlabelled", "sim run 5m")
	s.wantServing(t, "p03/l01", "v2")
	s.wantDone(t)
}

func TestTheDefaultWavesSplitNoLineWhoseSecondSlotIsInMaintenance(t *testing.T) {
	const file = "plants: [{id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}, {id: n3, maintenance: true}]}]}]"
	s := rolling(t, "", "hq cancel v2")
	s.command(t, "", rollout.ApplyFleet{File: must[*fleet.File](t)(fleet.Parse("fleet.yaml", []byte(file))), Retire: []fleet.Scope{fleet.Everything}})
	s.play(t, "sim fault silent p01/l02/n3", "sim fault unlabelled p01/l02", "hq start v2.yaml", "sim run 10m")
	nodes := s.plants["p01"].nodes
	serving := []plan.Version{nodes["p01/l02/n1"].Serving, nodes["p01/l02/n2"].Serving}
	if slices.Contains(serving, "v2") {
		t.Fatalf("with no labels of its own, the line serves %q", serving)
	}
	s.wantDone(t)
	if r, _ := s.tracker.Rollout(s.state, "v2", s.now); len(r.Holds) != 1 || !r.Holds[0].NeedsPerson || !strings.Contains(r.Holds[0].Reason, "in maintenance") {
		t.Errorf("status has %+v", r.Holds)
	}
	s.command(t, "", rollout.ApplyFleet{File: must[*fleet.File](t)(fleet.Parse("fleet.yaml", []byte(strings.Replace(file, ", maintenance: true", "", 1))))})
	s.play(t, "sim heal silent", "sim run 1m")
	s.wantServing(t, "p01/l02", "v1")
	if second := s.plants["p01"].nodes["p01/l02/n3"].Second; second != "v2" {
		t.Errorf("the node that is back runs %q in shadow", second)
	}
	s.command(t, "", rollout.LiftHolds{Version: "v2", Holds: []plan.Hold{s.state.Standing()[0].Hold}}) // as its plant asks, once it has the labels
	s.play(t, "sim run 1m")
	s.wantServing(t, "p01/l02", "v2")
}

func TestTheDefaultWavesGoOnWithoutAPlantWhoseOnlySecondSlotIsInMaintenance(t *testing.T) {
	const file = "plants: [{id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 2}]}, " +
		"{id: p02, lines: [{id: l01, nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}, {id: n3, maintenance: true}]}]}]"
	s := rolling(t, "", "hq cancel v2")
	s.command(t, "", rollout.ApplyFleet{File: must[*fleet.File](t)(fleet.Parse("fleet.yaml", []byte(file))), Retire: []fleet.Scope{fleet.Everything}})
	s.play(t, "sim fault silent p02/l01/n3", "sim fault unlabelled p02", "hq start v2.yaml", "sim run 10m")
	s.wantDone(t)
	s.wantServing(t, "p02/l01", "v1")
}

func TestWithASpareInMaintenanceOnEveryLineOnlyTheCanaryIsSplit(t *testing.T) {
	const nodes = "nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}, {id: n3, maintenance: true}]"
	const file = "plants: [{id: p01, lines: [{id: l01, " + nodes + "}, {id: l02, " + nodes + "}]}]"
	s := rolling(t, "", "hq cancel v2")
	s.command(t, "", rollout.ApplyFleet{File: must[*fleet.File](t)(fleet.Parse("fleet.yaml", []byte(file))), Retire: []fleet.Scope{fleet.Everything}})
	s.play(t, "sim fault unlabelled p01/l02", "hq start v2.yaml", "sim run 10m")
	s.wantDone(t)
	s.wantServing(t, "p01/l01", "v2")
	s.wantServing(t, "p01/l02", "v1")
	s.command(t, "the spare stays off", rollout.Lift{Version: "v2", Scope: "p01"})
	s.play(t, "sim run 1m")
	s.wantServing(t, "p01/l02", "v2")
}

func TestNoLineTakesAVersionLateWhileANodeOfTheAbsentPlantIsUnheard(t *testing.T) {
	s := rolling(t, "waves: [{on: '*'}]", "sim fault silent p03", "hq excuse v2 p03", "sim run 3m", "sim fault cut p02", "sim failover")
	s.command(t, "", rollout.Trust(trust.Enrol{Applicants: []trust.Applicant{{Name: "p02/l01/n1", Key: "k", Certified: true}}}))
	s.command(t, "", rollout.Open{Run: 7, Plants: []fleet.PlantID{"p01", "p02", "p03"}, Absent: []fleet.PlantID{"p02"}})
	s.play(t, "sim heal silent", "sim fault silent p02/l01/n1", "sim heal cut", "sim run 1m")
	s.wantServing(t, "p03/l01", "v1")
	s.wantReason(t, "until HQ hears p02/l01/n1")
	s.play(t, "sim heal silent", "sim run 20s")
	s.wantServing(t, "p03/l01", "v2")
}

func TestASecondRunTakesOverTheOfferOfALineThatMissedTheFirst(t *testing.T) {
	for command, want := range map[string]plan.Version{"hq skip v2 p02": "v1", "hq pause v2": "v1", "sim run 1s": "v2"} {
		t.Run(command, func(t *testing.T) {
			s := rolling(t, "waves: [{on: p01}, {on: '*'}]", "sim fault cut p02", "hq excuse v2 p02", "hq skip v2 p01/l02", "sim run 5m")
			s.wantDone(t)
			s.command(t, "its labels are slow", rollout.Lift{Version: "v2", Scope: "p02"})
			s.play(t, "hq start v2.yaml", command, "sim heal cut", "sim run 20s")
			s.wantServing(t, "p02/l01", "v1")
			s.play(t, "sim run 5m")
			s.wantServing(t, "p02/l01", want)
		})
	}
}

func TestAWayBackAsksNoLabelsOfALineThatNeverLeft(t *testing.T) {
	for _, waves := range []string{"[{on: '*'}]", "[{on: p02}]", "[{on: p01}, {on: p02}]", "[{on: p02}, {on: '*'}]"} {
		t.Run(waves, func(t *testing.T) {
			s := rolling(t, "waves: [{on: '*'}]", "sim fault cut p02", "hq excuse v2 p02", "sim run 3m", "sim fault unlabelled p02")
			s.command(t, "v2 is noisy", rollout.Start{Spec: must[rollout.Spec](t)(rollout.ParseSpec("v1.yaml", []byte("{version: v1, gate: {min_soak: 1m}, waves: "+waves+"}")))})
			s.play(t, "sim heal cut", "sim run 20s")
			s.wantServing(t, "p02/l01", "v1")
			s.play(t, "sim run 5m")
			if r, _ := s.tracker.Rollout(s.state, "v1", s.now); r.State != api.Done {
				t.Fatalf("v1 is %s: %s", r.State, r.Reason)
			}
			s.wantServing(t, "p02/l01", "v1")
		})
	}
}

func TestAHoldOfRelease4ComesToCoverALineThatBeganOnItsVersion(t *testing.T) {
	s := rolling(t, "waves: [{on: '*'}]", "sim fault unlabelled p01")
	file := *s.state.Fleet
	file.Plants = slices.Clone(file.Plants)
	file.Plants[0].Lines = append(slices.Clip(file.Plants[0].Lines), fleet.Line{ID: "p01/new", Nodes: []fleet.Node{{ID: "p01/new/n1"}}})
	s.command(t, "", rollout.ApplyFleet{File: &file, Initial: "v2"})
	s.ring("p01")
	s.play(t, "sim run 5s")
	s.state = must[*rollout.State](t)(rollout.DecodeState([]byte(strings.Replace(string(must[[]byte](t)(s.state.Encode())), `"from":1,`, "", 1))))
	track := fleet.TrackID{Line: "p01/new"}
	if s.state.StandingOf(track).Marked() != fence.Sound {
		t.Fatal("release 4 did not record that")
	}
	if s.play(t, "sim failover", "sim run 5s"); s.state.StandingOf(track).Marked() != fence.Held {
		t.Error("the hold still spares the line")
	}
}

func TestAnEmergencyReturnsALineToAVersionThatWasLiftedAfterItsPromotion(t *testing.T) {
	s := rolling(t, "waves: [{on: '*'}]", "sim run 3m", "sim fault unlabelled p01")
	s.ring("p01")
	s.play(t, "sim run 5s")
	s.command(t, "audit", rollout.Freeze{})
	s.command(t, "a false alarm", rollout.Lift{Version: "v2", Scope: "p01"})
	for _, n := range s.plants["p01"].nodes {
		n.Serving, n.Since, n.Invited = "v1", 1, false // these nodes obey only a candidate's hold
	}
	s.plants["p01"].asked = nil
	s.play(t, "sim run 10s")
	s.wantServing(t, "p01/l01", "v1")
	spec := must[rollout.Spec](t)(s.spec("v2.yaml"))
	spec.Emergency = true
	s.command(t, "it is urgent", rollout.Start{Spec: spec})
	s.play(t, "sim run 3m")
	s.wantServing(t, "p01/l01", "v2")
	s.wantDone(t)
	if again := must[api.Result](t)(s.commit(rollout.Request{By: "ann", Reason: "it is urgent", Command: rollout.Start{Spec: spec}})); again.Changed {
		t.Errorf("a repeat acts again: %s", again.Summary)
	}
}

func TestAWayBackIsJudgedOnTheLinesThatChangeBesideARequiredOneThatNeverLeft(t *testing.T) {
	for _, waves := range []string{"[{on: p01, require: [p01/l01]}]", "[{on: p01/l01}, {on: p01, require: [p01/l01]}]"} {
		s := rolling(t, "waves: [{on: '*'}]", "sim fault silent p01/l01", "hq excuse v2 p01/l01", "sim run 3m")
		s.command(t, "v2 is noisy", rollout.Start{Spec: must[rollout.Spec](t)(rollout.ParseSpec("v1.yaml", []byte("{version: v1, gate: {min_soak: 1m, min_labelled_defects: 100000}, waves: "+waves+"}")))})
		s.play(t, "sim heal silent", "sim run 4m")
		if r, _ := s.tracker.Rollout(s.state, "v1", s.now); !strings.Contains(r.Reason, "min_labelled_defects") {
			t.Errorf("with %s, v1 is %s: %s", waves, r.State, r.Reason)
		}
	}
}

func TestTheDefaultWavesOfAWayBackQueueNoPlantThatNeverLeft(t *testing.T) {
	for _, plant := range []string{"p01", "p02", "p03"} {
		s := rolling(t, "waves: [{on: '*'}]", "sim fault cut "+plant, "hq excuse v2 "+plant, "sim run 3m", "sim fault unlabelled "+plant)
		s.command(t, "v2 is noisy", rollout.Start{Spec: must[rollout.Spec](t)(rollout.ParseSpec("v1.yaml", []byte("{version: v1, gate: {min_soak: 1m}}")))})
		s.play(t, "sim heal cut", "sim run 10m")
		if r, _ := s.tracker.Rollout(s.state, "v1", s.now); r.State != api.Done {
			t.Errorf("without %s, v1 is %s: %s", plant, r.State, r.Reason)
		}
	}
}

func TestSparesInMaintenanceLeaveTheDefaultWavesTheirCanary(t *testing.T) {
	const nodes = "nodes: [{id: n1, slots: 1}, {id: n2, slots: 1}, {id: n3, maintenance: true}]"
	const file = "plants: [{id: p01, lines: [{id: l01, " + nodes + "}, {id: l02, " + nodes + "}]}]"
	s := rolling(t, "", "hq cancel v2")
	s.command(t, "", rollout.ApplyFleet{File: must[*fleet.File](t)(fleet.Parse("fleet.yaml", []byte(file))), Retire: []fleet.Scope{fleet.Everything}})
	s.play(t, "sim fault unlabelled p01", "hq start v2.yaml", "sim run 10m")
	for _, id := range []fleet.NodeID{"p01/l02/n1", "p01/l02/n2"} {
		if got := s.plants["p01"].nodes[id].Serving; got != "v1" {
			t.Errorf("%s serves %s before the canary has passed", id, got)
		}
	}
}

func TestAWayBackWaitsForNoExcusedLineBesideARequiredOneThatNeverLeft(t *testing.T) {
	const file = "{version: v1, gate: {min_soak: 1m}, waves: [{on: [p01, p02], require: [p01/l01, p02/l01]}]}"
	s := rolling(t, "waves: [{on: '*'}]", "sim fault silent p01/l01", "hq excuse v2 p01/l01", "sim run 3m")
	s.command(t, "v2 is noisy", rollout.Start{Spec: must[rollout.Spec](t)(rollout.ParseSpec("v1.yaml", []byte(file)))})
	s.play(t, "sim heal silent", "sim fault silent p01/l02", "sim fault unlabelled p01", "hq excuse v1 p01/l02", "sim run 10m")
	r, _ := s.tracker.Rollout(s.state, "v1", s.now)
	if r.State != api.Done {
		t.Errorf("v1 is %s: %s", r.State, r.Reason)
	}
}

func TestAWayBackTakesTheLabelsOfAnExcusedLineIfAServingWaveHasNoOthers(t *testing.T) {
	goBackBesideAnExcusedLine(t, "[{on: p01, require: p01/l01}]", "sim run 10m")
	goBackBesideAnExcusedLine(t, "[{on: p01, shadow: true, require: p01/l01}, {on: p01, require: p01/l01}]", "sim run 10m")
}

func TestAWayBackThatBeginsInShadowWaitsForNoExcusedLine(t *testing.T) {
	goBackBesideAnExcusedLine(t, "[{on: p01, shadow: true, require: p01/l01}, {on: '*'}]", "sim fault idle p01/l02", "sim run 10m")
}

// goBackBesideAnExcusedLine wants v2 promoted again, where p01/l01 has never left it and p01/l02 is excused.
func goBackBesideAnExcusedLine(t *testing.T, waves string, then ...string) {
	t.Helper()
	start := func(file string) rollout.Start {
		return rollout.Start{Spec: must[rollout.Spec](t)(rollout.ParseSpec("rollout.yaml", []byte(file)))}
	}
	s := rolling(t, "waves: [{on: '*'}]", "sim run 5m", "sim fault silent p01/l01")
	s.command(t, "", rollout.Publish{Version: "v9", Model: plan.Model{Digest: plan.Digest{9}, Size: 1}})
	s.command(t, "", start("{version: v9, gate: {min_soak: 1m}, waves: [{on: '*'}]}"))
	s.play(t, "hq excuse v9 p01/l01", "sim run 5m")
	s.command(t, "v9 is noisy", start("{version: v2, gate: {min_soak: 1m}, waves: "+waves+"}"))
	s.play(t, "sim heal silent", "hq excuse v2 p01/l02")
	if first := s.state.GateInput(s.state.Rollouts["v2"]).Waves[0]; first.Strata[0].NoLabels != first.Shadow {
		t.Errorf("only a wave that serves may ask for the excused line's labels, but the first is %+v", first)
	}
	s.play(t, then...)
	if r, _ := s.tracker.Rollout(s.state, "v2", s.now); r.State != api.Done {
		t.Errorf("v2 is %s: %s", r.State, r.Reason)
	}
}

func TestTheDefaultWavesStartBesideALineThatMaintenanceLeavesOneHalf(t *testing.T) {
	const file = "plants: [{id: p01, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 2}]}, " +
		"{id: p02, lines: [{id: l01, nodes: [{id: n1, slots: 1}, {id: n2, maintenance: true}, {id: n3, slots: 1}]}]}]"
	s := rolling(t, "", "hq cancel v2")
	s.command(t, "", rollout.ApplyFleet{File: must[*fleet.File](t)(fleet.Parse("fleet.yaml", []byte(file))), Retire: []fleet.Scope{fleet.Everything}})
	s.play(t, "sim fault silent p02/l01/n2", "sim fault unlabelled p02", "hq start v2.yaml", "sim run 10m")
	s.wantServing(t, "p02/l01", "v1")
	if r, _ := s.tracker.Rollout(s.state, "v2", s.now); !strings.Contains(r.NeedsPerson, "excuse") {
		t.Errorf("the rollout asks %q", r.NeedsPerson)
	}
	s.play(t, "hq excuse v2 p02", "sim run 5m")
	s.wantDone(t)
	s.wantServing(t, "p02/l01", "v1")
}

func TestAWayBackAsksForAPersonOnceAHoldLeavesNothingToCompareWith(t *testing.T) {
	s := rolling(t, "waves: [{on: p01}]", "sim run 5m", "sim fault unlabelled p01")
	s.wantDone(t)
	s.command(t, "v2 is noisy", rollout.Start{Spec: must[rollout.Spec](t)(s.spec("v1.yaml"))})
	asks := func() string {
		s.play(t, "sim run 20s")
		r, _ := s.tracker.Rollout(s.state, "v1", s.now)
		return r.NeedsPerson
	}
	if s.ring("p01/l01"); !strings.Contains(asks(), "a hold has sent p01/l01 back to v1 already") {
		t.Errorf("the rollout asks %q", asks())
	}
	s.command(t, "a false alarm", rollout.Lift{Version: "v2", Scope: "p01/l01"})
	if asks() != "" {
		t.Errorf("after the lift, the rollout asks %q", asks())
	}
}
