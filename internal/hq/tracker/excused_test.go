package tracker_test

import (
	"io"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

var excused = []string{"sim fault cut p02", "hq start v2.yaml", "hq excuse v2 p02"}

const twoWindows = `time_zone: UTC, windows: ["Mon 12:00-12:02", "Mon 18:00-19:00"], `

// missedPromotion has v2 promoted on a Monday at noon, after steps that start its rollout and keep it from p02.
func missedPromotion(t *testing.T, calendar string, steps ...string) (play func(lines ...string), serving func() plan.Version) {
	files := map[string]string{
		"v2.yaml":    "version: v2\nwaves: [{on: '*'}]\ngate: {min_soak: 1m}",
		"fleet.yaml": "plants: [{id: p01, lines: [{id: l01, nodes: 2}]}, {id: p02, " + calendar + "lines: [{id: l01, nodes: 2}]}]",
	}
	s := &script{world: newWorld(), read: func(name string) string { return files[name] }, out: io.Discard}
	play = func(lines ...string) {
		t.Helper()
		s.play(t, lines...)
	}
	if err := s.found(); err != nil {
		t.Fatal(err)
	}
	play("sim set-hq-clock 2027-01-04T12:00:00Z", "hq apply fleet.yaml", "sim run 10s")
	play(steps...)
	play("sim run 5m")
	if phase := s.state.Rollouts["v2"].Phase; phase.Active() {
		t.Fatalf("the rollout is %s", phase)
	}
	return play, func() plan.Version { return s.plants["p02"].nodes["p02/l01/n1"].Serving }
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

func TestAPlantThatItsTripwireHeldTakesThePromotedVersionInItsNextWindow(t *testing.T) {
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
