package tracker_test

import (
	"io"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

var excused = []string{"sim fault cut p02", "hq start v2.yaml", "hq excuse v2 p02"}

const twoWindows = `time_zone: UTC, windows: ["Mon 12:00-12:02", "Mon 18:00-19:00"], `

// waitingPlant has v2 promoted on a Monday at noon, after steps that start its rollout and keep it from p02.
func waitingPlant(t *testing.T, calendar string, steps ...string) *script {
	files := map[string]string{
		"v2.yaml":    "version: v2\nwaves: [{on: '*'}]\ngate: {min_soak: 1m}",
		"grown.yaml": "plants: [{id: p01, lines: [{id: l01, nodes: 2}]}, {id: p02, lines: [{id: l01, nodes: 2}, {id: l09, nodes: 2}]}]",
		"fleet.yaml": "plants: [{id: p01, lines: [{id: l01, nodes: 2}]}, {id: p02, " + calendar + "lines: [{id: l01, nodes: 2}]}]",
	}
	s := &script{world: newWorld(), read: func(name string) string { return files[name] }, out: io.Discard}
	if err := s.found(); err != nil {
		t.Fatal(err)
	}
	s.play(t, "sim set-hq-clock 2027-01-04T12:00:00Z", "hq apply fleet.yaml", "sim run 10s")
	s.play(t, steps...)
	s.play(t, "sim run 5m")
	if phase := s.state.Rollouts["v2"].Phase; phase.Active() {
		t.Fatalf("the rollout is %s", phase)
	}
	return s
}

func missedPromotion(t *testing.T, calendar string, steps ...string) (play func(lines ...string), serving func() plan.Version) {
	s := waitingPlant(t, calendar, steps...)
	return func(lines ...string) { s.play(t, lines...) }, func() plan.Version { return s.plants["p02"].nodes["p02/l01/n1"].Serving }
}

func wantServing(t *testing.T, serving func() plan.Version, want plan.Version, when string) {
	t.Helper()
	if got := serving(); got != want {
		t.Fatalf("%s the plant serves %q, want %s", when, got, want)
	}
}

func TestAnExcusedPlantThatReturnsInAFreezeKeepsItsVersion(t *testing.T) {
	play, serving := missedPromotion(t, "", excused...)
	wantServing(t, serving, "v1", "while cut off")
	play("hq freeze", "sim heal cut", "sim run 30s")
	wantServing(t, serving, "v1", "in the freeze")
	play("hq unfreeze", "sim run 10s")
	wantServing(t, serving, "v2", "after the freeze")
}

func TestAPlantThatItsDisagreementAlarmHeldTakesThePromotedVersionInItsNextWindow(t *testing.T) {
	play, serving := missedPromotion(t, twoWindows, "hq start v2.yaml", "sim local p02 tripwire v2", "hq pause v2", "sim run 3m", "hq resume v2")
	wantServing(t, serving, "v1", "outside its window")
	play("sim set-hq-clock 2027-01-04T18:00:00Z", "sim run 10s")
	wantServing(t, serving, "v2", "in its next window")
}

func TestAWindowInWhichOnlyAPlantsAgentsAreHeardDoesNotEndItsWait(t *testing.T) {
	play, serving := missedPromotion(t, "", "sim fault silent p02", "hq start v2.yaml", "hq excuse v2 p02")
	play("sim run 1m", "hq freeze", "sim heal silent", "sim run 30s")
	wantServing(t, serving, "v1", "in the freeze")
}

func TestAPlantDoesNotBeginToServeAPausedRollout(t *testing.T) {
	s := begun(t, "waves: [{on: '*'}]")
	serving := func(node fleet.NodeID) func() plan.Version {
		return func() plan.Version { return s.plants[node.Plant()].nodes[node].Serving }
	}
	s.play(t, "sim fault waits-for-mate p01/l01/n2 p02", "sim run 10s", "hq pause v2", "sim run 2s", "sim heal waits-for-mate", "sim run 30s")
	wantServing(t, serving("p01/l01/n2"), "v2", "having begun before the pause,")
	wantServing(t, serving("p02/l01/n1"), "v1", "in the pause")
	s.play(t, "hq resume v2", "sim run 10s")
	wantServing(t, serving("p02/l01/n1"), "v2", "after the pause")
}

func TestANewLineDoesNotEndItsPlantsWait(t *testing.T) {
	play, serving := missedPromotion(t, "", excused...)
	play("hq freeze", "sim heal cut", "sim run 10s", "hq apply grown.yaml", "sim enrol p02/l09", "sim run 30s")
	wantServing(t, serving, "v1", "in the freeze")
}

func TestAPlantThatIsCutOffJustBeforeAPromotionWaitsToo(t *testing.T) {
	s := begun(t, "waves: [{on: '*'}]")
	s.play(t, "sim fault waits-for-mate p02", "sim fault holds-candidate p02", "sim run 10s", "sim fault cut p02", "hq excuse v2 p02", "hq advance v2", "sim run 8s")
	if phase := s.state.Rollouts["v2"].Phase; phase.Active() {
		t.Fatalf("the rollout is %s", phase)
	}
	s.play(t, "hq freeze", "sim heal cut", "sim run 30s")
	wantServing(t, func() plan.Version { return s.plants["p02"].nodes["p02/l01/n1"].Serving }, "v1", "in the freeze")
}

func TestANodeThatFallsBackToAMissedVersionTakesNoMateAlong(t *testing.T) {
	s := waitingPlant(t, "", excused...)
	s.play(t, "hq freeze", "sim heal cut", "sim run 10s")
	s.plants["p02"].nodes["p02/l01/n2"].Serving = "v2"
	s.play(t, "sim run 30s")
	wantServing(t, func() plan.Version { return s.plants["p02"].nodes["p02/l01/n1"].Serving }, "v1", "in the freeze")
}

func TestADeadNodesLastReportLetsNoPlantBeginInAPause(t *testing.T) {
	s := begun(t, "waves: [{on: '*'}]")
	serving := func() plan.Version { return s.plants["p02"].nodes["p02/l01/n1"].Serving }
	s.play(t, "sim run 10s")
	wantServing(t, serving, "v2", "before the pause")
	s.play(t, "sim fault silent p02/l01/n2", "sim fault waits-for-mate p02", "hq pause v2", "sim run 1m")
	wantServing(t, serving, "v1", "having given the candidate up,")
	s.play(t, "sim heal waits-for-mate", "sim run 30s")
	wantServing(t, serving, "v1", "in the pause")
	s.play(t, "hq resume v2", "sim run 10s")
	wantServing(t, serving, "v2", "after the pause")
}

func TestTheLastWaveWaitsForALineThatAFreezeHasKeptFromStarting(t *testing.T) {
	s := begun(t, "waves: [{on: [p01, p02/l02, p03]}, {on: '*', require: [p02/l02]}], gate: {min_soak: 1m}")
	s.play(t, "sim fault waits-for-mate p02/l01", "sim run 90s")
	if r := s.state.Rollouts["v2"]; r.Wave() != 2 || !r.Phase.Active() {
		t.Fatalf("the rollout is %s in wave %d", r.Phase, r.Wave())
	}
	s.play(t, "hq freeze", "sim run 2s", "sim heal waits-for-mate", "sim run 10m", "hq unfreeze", "sim run 30s")
	if r := s.state.Rollouts["v2"]; !r.Phase.Active() {
		t.Fatalf("the rollout is %s before p02/l01 has had the time of a soak", r.Phase)
	}
	if s.play(t, "sim run 1m"); s.state.Rollouts["v2"].Phase.Active() {
		t.Error("the rollout still waits")
	}
}

func TestTheLastWaveWaitsForALineThatASilentCanaryHasKeptFromStarting(t *testing.T) {
	for _, end := range []string{"sim heal silent", "hq excuse v2 p01/l01/n1"} {
		s := begun(t, "waves: [{on: [p01, p02/l02, p03]}, {on: '*', require: [p02/l02]}], gate: {min_soak: 1m}")
		s.play(t, "sim fault waits-for-mate p02/l01", "sim run 90s")
		if r := s.state.Rollouts["v2"]; r.Wave() != 2 || !r.Phase.Active() {
			t.Fatalf("the rollout is %s in wave %d", r.Phase, r.Wave())
		}
		s.play(t, "sim fault silent p01/l01/n1", "sim run 25s", "sim heal waits-for-mate", "sim run 4m")
		if serving := s.plants["p02"].nodes["p02/l01/n1"].Serving; serving != "v1" {
			t.Fatalf("p02/l01 has begun to serve %s", serving)
		}
		if s.play(t, end, "sim run 30s"); !s.state.Rollouts["v2"].Phase.Active() {
			t.Fatalf("%s: the rollout is over before p02/l01 has had the time of a soak", end)
		}
		if s.play(t, "sim run 1m"); s.state.Rollouts["v2"].Phase.Active() {
			t.Errorf("%s: the rollout still waits", end)
		}
	}
}

func TestAPlantThatGivesTheCandidateUpInACutAtItsPromotionWaitsToo(t *testing.T) {
	s := begun(t, "waves: [{on: '*'}]")
	serving := func() plan.Version { return s.plants["p02"].nodes["p02/l01/n1"].Serving }
	s.play(t, "sim run 10s")
	wantServing(t, serving, "v2", "before the cut")
	s.play(t, "sim fault cut p02", "hq advance v2", "sim run 8s")
	if phase := s.state.Rollouts["v2"].Phase; phase.Active() {
		t.Fatalf("the rollout is %s", phase)
	}
	s.play(t, "sim run 1h")
	for _, n := range s.plants["p02"].nodes {
		n.Serving = "v1" // a candidate does not outlive HQ's word
	}
	s.play(t, "hq freeze", "sim heal cut", "sim run 30s")
	wantServing(t, serving, "v1", "in the freeze")
}
