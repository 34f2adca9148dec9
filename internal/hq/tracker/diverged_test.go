package tracker_test

import (
	"io"
	"maps"
	"slices"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// diverged returns the standard fleet on v2, with plans from a history whose last change to each plant HQ has lost.
func diverged(t *testing.T) *script {
	s := started(t)
	s.out = io.Discard
	for _, err := range []error{
		s.run(5 * time.Minute), s.sim(words{"backup"}), s.hq(words{"token", "lost", "labels", "p01"}),
		s.hq(words{"token", "lost2", "labels", "p02"}), s.hq(words{"token", "lost3", "labels", "p03"}), s.run(5 * time.Second),
		s.sim(words{"restore"}), s.run(5 * time.Second),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	if !s.state.HasDiverged("p01") {
		t.Fatal("p01 has not diverged")
	}
	return s
}

func TestADeadAgentKeepsNoPlanFromAPlantThatHasLostItsOwn(t *testing.T) {
	s := diverged(t)
	var empty health.Report
	for second := 1; second <= 25; second++ {
		empty.Agent.Beacon = s.send("p01", 2, empty)
		if err := s.step(); err != nil {
			t.Fatal(err)
		}
		if second == 15 && s.state.GivesPlan("p01", nil) {
			t.Error("the empty agent gets HQ's plan while the other may still show it the plant's")
		}
	}
	if !s.state.GivesPlan("p01", nil) {
		t.Error("the plant gets no plan")
	}
}

func TestHQTellsADivergedPlantOfTheFleetsHold(t *testing.T) {
	s := diverged(t)
	hold := rollout.HoldFleet{Release: s.state.Rollouts["v2"].Release, Ground: plan.GroundSurge, Seq: s.state.Seq}
	must[api.Result](t)(s.commit(rollout.Request{By: api.ByGate, Command: hold}))
	s.live("p01")
	if holds := s.plants["p01"].confirmed.Holds; len(holds) != 1 || holds[0].Version != "v2" {
		t.Errorf("the plant hears of the holds %+v", holds)
	}
}

func TestADivergedPlantsProofSparesHQsVersionOfTheSameName(t *testing.T) {
	s := started(t)
	s.out = io.Discard
	for _, err := range []error{
		s.hq(words{"cancel", "v2"}), s.sim(words{"backup"}), s.hq(words{"publish", "v9", "blind"}), s.hq(words{"start", "v9"}), s.run(5 * time.Second),
		s.sim(words{"local", "p01", string(plan.CountsRollback), "v9"}), s.sim(words{"restore"}),
		s.hq(words{"publish", "v9", "sound"}), s.hq(words{"publish", "twin", "blind"}), s.run(5 * time.Second),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	if s.state.IsWithdrawn("v9") || !s.state.IsWithdrawn("twin") {
		t.Errorf("HQ has withdrawn %v", slices.Sorted(maps.Keys(s.state.Withdrawn)))
	}
}

func TestARollbackThatADivergedPlantRemembersSparesHQsNamesake(t *testing.T) {
	s := started(t)
	s.out = io.Discard
	for _, err := range []error{
		s.hq(words{"cancel", "v2"}), s.sim(words{"backup"}), s.hq(words{"publish", "v9", "blind"}), s.hq(words{"start", "v9"}), s.run(5 * time.Second),
		s.sim(words{"local", "p01", string(plan.Remembered), "v9"}), s.sim(words{"restore"}),
		s.hq(words{"publish", "v9", "sound"}), s.run(5 * time.Second),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	if s.state.IsWithdrawn("v9") || !s.state.WithdrawnFiles().End(s.plants["p01"].plan.Files("v9")) {
		t.Errorf("HQ has withdrawn %v", slices.Sorted(maps.Keys(s.state.Withdrawn)))
	}
}
