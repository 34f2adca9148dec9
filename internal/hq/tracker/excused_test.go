package tracker_test

import (
	"io"
	"strings"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
	"kestrel/internal/plan"
	"kestrel/internal/platform/knownissue"
)

var excused = []string{"sim fault cut p02", "hq start v2.yaml", "hq excuse v2 p02"}

const twoWindows = `time_zone: UTC, windows: ["Mon 12:00-12:02", "Mon 18:00-19:00"], `

// missedPromotion has v2 promoted on a Monday at noon, after steps that start its rollout and keep it from p02.
func missedPromotion(t *testing.T, calendar string, steps ...string) (s *script, play func(lines ...string), want func(plan.Version, string)) {
	files := map[string]string{
		"v2.yaml":    "version: v2\nwaves: [{on: '*'}]\ngate: {min_soak: 1m}",
		"fleet.yaml": "plants: [{id: p01, lines: [{id: l01, nodes: 2}]}, {id: p02, " + calendar + "lines: [{id: l01, nodes: 2}]}]",
	}
	s = &script{world: newWorld(), read: func(name string) string { return files[name] }, out: io.Discard}
	play = func(lines ...string) {
		t.Helper()
		for _, line := range lines {
			args := strings.Fields(line)
			if err := map[string]func(words) error{"hq": s.hq, "sim": s.sim}[args[0]](args[1:]); err != nil {
				t.Fatal(err)
			}
		}
	}
	want = func(v plan.Version, reason string) {
		t.Helper()
		view, err := s.tracker.Status(s.state, fleet.Scope("p02"), s.now)
		if err != nil {
			t.Fatal(err)
		}
		serving, said := s.plants["p02"].nodes["p02/l01/n1"].Serving, view.Plants[0].Reason
		if serving != v || !strings.Contains(said, reason) || reason == "" && strings.Contains(said, "missed") {
			t.Fatalf("p02 serves %s, and status says %q; want %s and %q", serving, said, v, reason)
		}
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
	return s, play, want
}

func TestAnExcusedPlantThatReturnsInAFreezeKeepsItsVersion(t *testing.T) {
	_, play, want := missedPromotion(t, "", excused...)
	play("hq freeze", "sim heal cut", "sim run 30s")
	want("v1", "waits for kestrel fleet unfreeze")
	play("sim failover", "sim run 30s")
	want("v1", "waits for kestrel fleet unfreeze")
	play("hq unfreeze", "sim run 30s", "hq freeze", "sim run 30s")
	want("v2", "")
}

func TestAnExcusedPlantTakesThePromotedVersionInItsNextWindow(t *testing.T) {
	_, play, want := missedPromotion(t, twoWindows, excused...)
	play("sim heal cut", "sim run 30s")
	want("v1", "waits for its change window, which opens Mon")
	play("sim step-hq-clock 6h", "sim run 30s")
	want("v2", "")
}

func TestAFreezeDefersNoVersionThatARollbackNames(t *testing.T) {
	s, play, want := missedPromotion(t, "", excused...)
	play("hq freeze", "sim heal cut", "sim run 30s")
	if _, err := s.commit(rollout.Request{Command: rollout.Rollback{Version: "v3", To: "v2"}}); err != nil {
		t.Fatal(err)
	}
	play("sim run 30s")
	want("v2", "")
}

func TestAPlantThatItsTripwireHeldTakesThePromotedVersionInItsNextWindow(t *testing.T) {
	_, play, want := missedPromotion(t, twoWindows, "hq start v2.yaml", "sim local p02 tripwire v2", "hq pause v2", "sim run 3m", "hq resume v2")
	want("v1", "waits for its change window")
	play("sim step-hq-clock 6h", "sim run 30s")
	want("v2", "")
}

func startWithReason(t *testing.T, s *script, file string) {
	t.Helper()
	spec, err := rollout.ParseSpec("rollout.yaml", []byte(file))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := s.commit(rollout.Request{Reason: "a reason", Command: rollout.Start{Spec: spec}}); err != nil {
		t.Fatal(err)
	}
}

func TestAWayBackThatHasNotBegunEndsNoWaitForAFreeze(t *testing.T) {
	s, play, want := missedPromotion(t, "", excused...)
	play("hq freeze", "sim heal cut", "sim run 30s")
	startWithReason(t, s, "version: v1\nwaves: [{on: '*'}]")
	play("sim run 30s")
	want("v1", "waits for kestrel fleet unfreeze")
}

func TestARollbackOfTheVersionThatAPlantWaitsOnEndsItsWait(t *testing.T) {
	s, play, want := missedPromotion(t, "", excused...)
	play("hq freeze", "sim heal cut", "sim run 30s")
	if _, err := s.commit(rollout.Request{Command: rollout.Rollback{Version: "v1"}}); err != nil {
		t.Fatal(err)
	}
	if deferred := s.tracker.Exchange(s.state, tracker.Arrival{Plant: "p02", Agent: 1}, s.now).Deferred; len(deferred) > 0 {
		t.Errorf("%v is deferred", deferred)
	}
	play("sim run 30s")
	want("v2", "")
}

func TestAnExcusedPlantStillWaitsAfterASecondRolloutOfTheVersion(t *testing.T) {
	s, play, _ := missedPromotion(t, "", excused...)
	startWithReason(t, s, "version: v1\nwaves: [{on: p01}]\ngate: {min_soak: 1m}")
	play("sim run 5m")
	startWithReason(t, s, "version: v2\nwaves: [{on: p01}]\ngate: {min_soak: 1m}")
	play("sim run 5m", "hq freeze", "sim heal cut", "sim run 30s")
	serving := s.plants["p02"].nodes["p02/l01/n1"].Serving
	knownissue.Expect(t, serving == "v1", "p02 changes to %s in the freeze", serving)
}

func TestAPlantThatMissedARolloutWithoutAnExcuseWaitsForTheEndOfAFreeze(t *testing.T) {
	s, play, _ := missedPromotion(t, "", "hq start v2.yaml")
	s.read = func(string) string {
		return "plants: [{id: p01, lines: [{id: l01, nodes: 2}]}, {id: p02, lines: [{id: l01, nodes: 2}, {id: l02, nodes: 2}]}]"
	}
	play("hq apply two-lines.yaml", "sim run 30s", "sim fault cut p02")
	startWithReason(t, s, "version: v3\nwaves: [{on: '*', require: [p01/l01, p02/l02]}]\ngate: {min_soak: 1m}")
	play("hq skip v3 p02/l02", "sim run 5m")
	if phase := s.state.Rollouts["v3"].Phase; phase.Active() {
		t.Fatalf("the rollout is %s", phase)
	}
	play("hq freeze", "sim heal cut", "sim run 30s")
	serving := s.plants["p02"].nodes["p02/l01/n1"].Serving
	knownissue.Expect(t, serving == "v2", "p02 changes to %s in the freeze", serving)
}
