package tracker_test

import (
	"io"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/tracker"
	"kestrel/internal/plan"
)

// rolling returns the standard fleet in a rollout of v2 with the given waves, after some steps.
func rolling(t *testing.T, waves string, steps ...string) *script {
	t.Helper()
	s := &script{world: newWorld(), out: io.Discard}
	s.read = func(name string) string {
		return "version: " + strings.TrimSuffix(name, ".yaml") + "\ngate: {min_soak: 1m}\n" + waves
	}
	if err := s.found(); err != nil {
		t.Fatal(err)
	}
	s.play(t, append([]string{"hq start v2.yaml"}, steps...)...)
	return s
}

// ring lets a plant's alarm hold v2 in a scope.
func (s *script) ring(scope fleet.Scope) {
	p := s.plants[fleet.LineID(scope).Plant()]
	p.locals = append(p.locals, plan.Hold{Version: "v2", Since: s.state.Rollouts["v2"].Since, Scope: scope}.Local(plan.GroundPassesRejects))
}

func (s *script) wantDone(t *testing.T) {
	t.Helper()
	if r, _ := s.tracker.Rollout(s.state, "v2", s.now); s.state.Rollouts["v2"].Phase != api.Done {
		t.Fatalf("v2 is %s: %s", r.State, r.Reason)
	}
}

func TestTimeUnderAHoldIsNoSoak(t *testing.T) {
	s := rolling(t, "waves: [{on: p01}]", "sim run 10s", "sim fault unlabelled p01/l02")
	s.ring("p01/l02")
	s.play(t, "sim run 70s", "sim heal unlabelled", "sim run 30s")
	if r, _ := s.tracker.Rollout(s.state, "v2", s.now); !strings.Contains(r.Reason, "it has soaked for") {
		t.Errorf("after 40 s of verdicts v2 is %s: %s", r.State, r.Reason)
	}
	s.play(t, "sim run 5m")
	s.wantDone(t)
}

func TestAnExcusedDeadLineIsHeldAndItsWavePasses(t *testing.T) {
	s := rolling(t, "waves: [{on: p01}]", "sim fault unlabelled p01/l02", "sim run 5s", "sim fault silent p01/l02", "hq excuse v2 p01/l02", "sim run 3m")
	s.wantDone(t)
	if holds := s.state.Holds; len(holds) != 1 || holds[0].Scope != "p01/l02" {
		t.Errorf("the holds are %+v", holds)
	}
}

func TestALineThatFellIdleWithoutLabelsIsHeld(t *testing.T) {
	s := rolling(t, "waves: [{on: p01, shadow: true, require: p01/l01}, {on: p01, require: p01/l01}]",
		"sim fault unlabelled p01/l02", "sim run 5s", "sim fault idle p01/l02", "sim run 40m", "sim run 40m", "sim run 5m")
	s.wantDone(t)
	if holds := s.state.Holds; len(holds) != 1 || holds[0].Scope != "p01/l02" {
		t.Errorf("the holds are %+v", holds)
	}
}

func TestAnExcusedPlantThatHasRolledBackHoldsNoWave(t *testing.T) {
	s := rolling(t, "waves: [{on: '*'}]", "sim fault unlabelled p02", "sim run 10s")
	s.ring("p02")
	s.play(t, "sim run 5s", "sim local p02 operator_rollback v2", "sim run 5s", "hq excuse v2 p02", "hq resume v2", "sim run 3m")
	s.wantDone(t)
}

func TestASkippedPlantsCountsWithdrawNoPromotedVersion(t *testing.T) {
	for _, skipped := range []string{"p02", "p02/l01"} {
		s := rolling(t, "waves: [{on: '*'}]", "sim run 5s")
		lost := s.losses("p02", 90, 100)
		lost.Wave, lost.Stretch = 1, health.Stretch{}
		s.play(t, "hq skip v2 "+skipped, "sim run 3m")
		s.send("p02", 1, health.Report{Agent: s.agentOf("p02"), Tallies: []health.Tally{lost}})
		s.play(t, "sim run 1m")
		s.wantDone(t)
	}
}

func TestStatusListsALineWhoseOnlySecondOpinionIsTheNextVersions(t *testing.T) {
	s := rolling(t, "waves: [{on: p01, shadow: true}, {on: p01}]", "sim run 5m", "hq start v3.yaml", "sim run 10s")
	s.play(t, "sim run 70s", "sim fault unlabelled p01/l02")
	held := plan.Hold{Version: "v3", Since: s.state.Rollouts["v3"].Since, Scope: "p01/l02"}
	s.plants["p01"].locals = append(s.plants["p01"].locals, held.Local(plan.GroundSurge))
	s.play(t, "sim run 10s")
	view, err := s.tracker.Status(s.state, fleet.Everything, s.now)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.ContainsFunc(view.Unwatched, func(u api.Unwatched) bool { return strings.Contains(u.Reason, "the next version runs in shadow") }) {
		t.Error("every node runs the held version in shadow, and status does not list the line")
	}
}

func TestAPlantWithoutLabelsSoaksAVersionThatHasPassedElsewhere(t *testing.T) {
	s := rolling(t, "waves: [{on: p01}, {on: '*'}]", "hq skip v2 p03", "sim run 5m")
	rolloutFile := s.read
	s.read = func(string) string { return strings.Replace(standardFleet, "id: p03,", "id: p03, labels: none,", 1) }
	s.play(t, "hq apply fleet.yaml", "sim fault unlabelled p03")
	s.read = rolloutFile
	s.play(t, "hq start v2.yaml", "sim run 5m")
	if s.wantDone(t); s.plants["p03"].nodes["p03/l01/n1"].Serving != "v2" {
		t.Error("the plant does not serve v2")
	}
}

func TestHQGivesNoWordOnAVersionUntilItHasRecordedAnEarlierHoldOfIt(t *testing.T) {
	s := rolling(t, "waves: [{on: p01}]", "sim fault unlabelled p01", "sim run 5s", "sim fault cut p01")
	s.ring("p01/l01")
	s.play(t, "hq cancel v2", "hq start v2.yaml")
	report := tracker.Arrival{Plant: "p01", Agent: 1, Report: health.Report{Agent: s.agentOf("p01"), Locals: s.plants["p01"].locals}}
	for _, recorded := range []bool{false, true} {
		if c := s.tracker.Exchange(s.state, report, s.now); c.Recorded != recorded || slices.Contains(c.Starts, "v2") != recorded {
			t.Errorf("with the holds %+v, HQ answers %+v", s.state.Holds, c)
		}
		s.play(t, "sim run 1s")
	}
}

func TestTheLeadersClockAloneOpensNoWindow(t *testing.T) {
	s := &script{world: newWorld(), out: io.Discard}
	files := map[string]string{
		"v2.yaml":    "version: v2\nwaves: [{on: p01}]",
		"fleet.yaml": `plants: [{id: p01, time_zone: UTC, windows: ["05:00-07:00"], lines: [{id: l01, nodes: 2}]}]`,
	}
	s.read = func(name string) string { return files[name] }
	if err := s.found(); err != nil {
		t.Fatal(err)
	}
	s.play(t, "hq apply fleet.yaml", "hq start v2.yaml", "sim step-hq-clock 6h", "sim skew p01 -6h", "sim skew p02 -6h", "sim skew p03 -6h", "sim run 1m")
	if got := s.plants["p01"].nodes["p01/l01/n1"].Serving; got != "v1" {
		t.Errorf("five hours before the window the line serves %s", got)
	}
	if s.play(t, "sim skew p01 0s", "sim run 10s"); s.plants["p01"].nodes["p01/l01/n1"].Serving != "v2" {
		t.Error("the line does not take v2 in its window")
	}
}
