package rollout

import (
	"errors"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

func TestARolloutThatWaitsForItsProductOutlivesTheLinesOfAWave(t *testing.T) {
	file := func(ids ...string) *fleet.File {
		text := "plants:\n- id: p1\n  lines:\n"
		for _, id := range ids {
			text += "  - {id: " + id + ", nodes: 2, models: [inspect, hub, axle], slots: 2}\n"
		}
		return fleetFile(t, text)
	}
	s := commit(t, New("test", publish("admin").Model.Digest), Open{Run: 1}, publish("v1"), publish("v2"), ApplyFleet{File: file("l1", "l2", "l3"), Initial: "v1"},
		start(t, "version: v2\nwaves: [{on: p1/l1}, {on: p1/l2, require: p1/l2, approve: true}, {on: '*'}]"))
	for _, c := range []Command{Skip{"v2", "p1/l2"}, ApplyFleet{File: file("l1", "l3"), Retire: everything}} {
		planned := commit(t, s, c, PlanWaves{s.Rollouts["v2"].Release, map[fleet.LineID]bool{"p1/l1": true, "p1/l3": true}})
		if r := planned.Rollouts["v2"]; r.Unplanned || len(r.Spec.Waves) != 2 || !r.Spec.Waves[1].Approve {
			t.Errorf("after %T the rollout is %+v", c, r)
		}
	}
}

func TestAFileRunsAgainForItsSkippedLines(t *testing.T) {
	const plants = "plants: [{id: p1, lines: [{id: l1, nodes: 2}, {id: l2, nodes: 2}]}, {id: p2, labels: none, lines: [{id: l1, nodes: 2}]}]"
	for _, c := range []struct {
		waves   string
		skipped fleet.LineID
	}{
		{"", "p2/l1"},
		{"waves: [{on: p1}, {on: '*'}]", "p2/l1"},
		{"waves: [{on: p1, require: p1/l1}]", "p1/l2"},
	} {
		file := start(t, "version: v2\n"+c.waves)
		s := commit(t, founded(t, plants), file, Skip{"v2", fleet.Scope(c.skipped)})
		for range 2 {
			for s.Rollouts["v2"].Phase.Active() {
				s = pass(t, s, "v2")
			}
			s = commit(t, s, file)
		}
		wantServes(t, s, "v2", c.skipped)
	}
	says(t, founded(t, plants), startOn(t, "v2", "p2"), ErrBadInput, "sends no labels")
}

func TestARepeatedStartSendsNoLineBackOnItsOldReason(t *testing.T) {
	job := request(startOn(t, "v2", "p1"))
	job.Reason = "misses cracks"
	s, _, err := founded(t, grid(1, 1)).Enact(job)
	if err != nil {
		t.Fatal(err)
	}
	s = ship(t, pass(t, s, "v2"), "v3", "p1")
	if _, _, err := s.Enact(job); !errors.Is(err, ErrRefused) {
		t.Errorf("the repeat gives %v", err)
	}
	job.Reason = "v3 is too strict"
	if _, result, err := s.Enact(job); err != nil || !result.Changed {
		t.Errorf("a new reason gives %+v and %v", result, err)
	}
}

func TestAnEmergencyReachesALineThatMissedThePromotion(t *testing.T) {
	file := startOn(t, "v2", "p1")
	s := commit(t, founded(t, grid(1, 2)), Open{Run: 1}, file)
	j := judgement(s, "v2", gate.Advance)
	delete(j.Taken, "p1/l2")
	s = commit(t, s, j, Freeze{})
	if _, result, err := s.Enact(Request{By: "ann", Command: file}); err != nil || result.Changed {
		t.Fatalf("a plain repeat gives %+v and %v", result, err)
	}
	file.Spec.Emergency = true
	if c := candidate(commit(t, s, file), "p1/l2"); c.Late || c.SentBack {
		t.Errorf("the line is left with %+v", c)
	}
}

func TestPlantsThatChangePlacesKeepTheirLinesWithSeveralNames(t *testing.T) {
	text := "plants:\n"
	for _, id := range []string{"p1", "p2"} {
		text += "- {id: " + id + ", lines: [{id: l1, nodes: 4}, {id: l2, nodes: 4}, {id: l3, nodes: 4}, {id: l4, nodes: 4}, {id: l5, nodes: 2, models: [inspect, hub]}]}\n"
	}
	file := start(t, "version: v2")
	file.Spec.Running = map[fleet.LineID]bool{"p1/l5": true, "p2/l5": true}
	s := commit(t, New("test", publish("admin").Model.Digest), Open{Run: 1}, publish("v1"), publish("v2"), ApplyFleet{File: fleetFile(t, text), Initial: "v1"}, file)
	s = pass(t, pass(t, s, "v2"), "v2")
	j := judgement(s, "v2", gate.Advance)
	j.Decision.Evidence.Next = []fleet.PlantID{"p2"}
	if lines := commit(t, s, j).Targets["v2"].Lines; lines["p2/l5"].Live != 4 || lines["p1/l5"].Live != 5 {
		t.Errorf("the places are %+v and %+v", lines["p2/l5"], lines["p1/l5"])
	}
}

func TestAnOldFileSendsNoSkippedLineBackFromAVersionThatOvertookIt(t *testing.T) {
	old := start(t, "{version: v2, waves: [{on: '*'}]}")
	s := commit(t, founded(t, grid(2, 1)), old, Skip{"v2", "p2"}, publish("v3"), start(t, "{version: v3, waves: [{on: p2}]}"))
	s = commit(t, s, judgement(s, "v3", gate.Advance))
	s = commit(t, s, judgement(s, "v2", gate.Advance))
	if _, _, err := s.Enact(Request{By: "ci", Command: old}); !errors.Is(err, ErrRefused) {
		t.Errorf("without a reason, the start gives %v", err)
	}
	s = commit(t, s, old)
	if s = commit(t, s, judgement(s, "v2", gate.RollBack)); s.IsWithdrawn("v2") {
		t.Error("v2 is withdrawn for being worse than its successor")
	}
}

func TestACancellationDoesNotHideThatAVersionOvertookTheRollout(t *testing.T) {
	old := start(t, "{version: v2, waves: [{on: '*'}]}")
	s := ship(t, commit(t, founded(t, grid(2, 1)), old, Skip{"v2", "p2"}), "v3", "p2")
	s = ship(t, commit(t, s, Cancel{"v2"}), "v2", "p1")
	if _, _, err := s.Enact(Request{By: "ci", Command: old}); !errors.Is(err, ErrRefused) {
		t.Errorf("without a reason, the start gives %v", err)
	}
}

const canaryThenAll = "version: v2\nwaves: [{on: p1/l1}, {on: '*'}]"

// owingLabels has v2 promoted, while p1/l2 waits for its labels and p1/l3 is skipped.
func owingLabels(t *testing.T) *State {
	t.Helper()
	s := pass(t, commit(t, founded(t, grid(1, 3)), start(t, canaryThenAll), Skip{"v2", "p1/l3"}), "v2")
	last := judgement(s, "v2", gate.Advance)
	delete(last.Taken, "p1/l2")
	return commit(t, s, last)
}

func TestStatusListsALinesWaitOnceDuringASecondRollout(t *testing.T) {
	s := commit(t, owingLabels(t), start(t, canaryThenAll))
	waits := without(s.Standing(), func(h plan.HoldRecord) bool { return h.Scope != "p1/l2" })
	if len(waits) != 1 {
		t.Errorf("the line has %d waits", len(waits))
	}
	if waits = commit(t, s, Advance{Version: "v2"}).Standing(); len(waits) > 0 {
		t.Errorf("the line serves the version, and status lists %+v", waits)
	}
	if waits = commit(t, s, Cancel{"v2"}).Standing(); len(waits) != 1 {
		t.Errorf("the line waits as before the second rollout, and status lists %+v", waits)
	}
}

func TestASecondRolloutMakesNoCanaryOfALineThatOwesItsLabels(t *testing.T) {
	s := owingLabels(t)
	wantServes(t, s, "v1", "p1/l2", "p1/l3")

	again := commit(t, s, start(t, canaryThenAll))
	wantServes(t, again, "v1", "p1/l2", "p1/l3")
	wantServes(t, commit(t, again, Advance{Version: "v2"}), "v2", "p1/l2", "p1/l3")

	lifted := commit(t, s, Lift{Version: "v2", Scope: "p1/l2"}, start(t, canaryThenAll))
	wantServes(t, lifted, "v2", "p1/l2")
	wantServes(t, lifted, "v1", "p1/l3")

	named := commit(t, s, start(t, "version: v2\nwaves: [{on: [p1/l2, p1/l3]}]"))
	wantServes(t, named, "v1", "p1/l2")
	wantServes(t, named, "v2", "p1/l3")
}
