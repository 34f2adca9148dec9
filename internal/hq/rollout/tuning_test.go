package rollout

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

func tuned(v plan.Version, base byte, overrides map[fleet.Scope]string) Command {
	return PublishChecked{Publish: publish(v), Needs: api.ModelNeeds{Tuning: api.Tuning{Base: plan.Digest{base}, Overrides: overrides}}}
}

func TestAChangeOfOneLinesThresholdIsTriedOnThatLine(t *testing.T) {
	s := commit(t, New("test", plan.Digest{1}), tuned("v1", 1, map[fleet.Scope]string{"p1/l1": "a"}), ApplyFleet{File: fleetFile(t, grid(2, 2)), Initial: "v1"})
	for want, next := range map[string]Command{
		"[p1/l2]":                   tuned("v2", 1, map[fleet.Scope]string{"p1/l1": "a", "p1/l2": "b"}),
		"[p1/l1 p2/l1 p2/l2]":       tuned("v2", 1, map[fleet.Scope]string{"p2": "b"}),
		"[p1/l1 p1/l2 p2/l1 p2/l2]": tuned("v2", 2, map[fleet.Scope]string{"p1/l1": "b"}),
	} {
		takesLines(t, commit(t, s, next, start(t, "version: v2")), "v2", want)
	}
}

func takesLines(t *testing.T, s *State, v plan.Version, want string) {
	t.Helper()
	if got := fmt.Sprint(slices.Sorted(maps.Keys(s.Targets[v].Lines))); got != want {
		t.Errorf("the rollout of %s takes %s, want %s", v, got, want)
	}
}

func TestAVersionThatChangesNoThresholdOfItsOwnLinesLeavesNoneOut(t *testing.T) {
	const roster = "plants: [{id: p1, lines: [{id: l1, nodes: 2, models: [bore]}, {id: l2, nodes: 2, models: [bore]}, {id: l3, nodes: 2}]}]"
	bore := func(v plan.Version, overrides map[fleet.Scope]string) Command {
		c := tuned(v, 2, overrides).(PublishChecked)
		c.Model.Name = "bore"
		return c
	}
	s := New("test", plan.Digest{1})
	s.Runs.Current = 1
	s = commit(t, s, tuned("v1", 1, nil), bore("b1", nil), ApplyFleet{File: fleetFile(t, roster), Initials: []plan.Version{"v1", "b1"}})
	takesLines(t, commit(t, s, bore("b2", map[fleet.Scope]string{"p9": "a"}), start(t, "version: b2")), "b2", "[p1/l1 p1/l2]")
	takesLines(t, commit(t, s, bore("b2", map[fleet.Scope]string{"p1/l2": "a"}), start(t, "version: b2")), "b2", "[p1/l2]")
	takesLines(t, commit(t, s, tuned("v2", 1, map[fleet.Scope]string{"p1/l2": "a"}), start(t, "version: v2")), "v2", "[p1/l3]")
}

func TestTuningOneLineBringsBackNoThresholdThatAnotherHasRolledBack(t *testing.T) {
	running := commit(t, New("test", plan.Digest{1}), tuned("v1", 1, nil), ApplyFleet{File: fleetFile(t, grid(2, 2)), Initial: "v1"},
		tuned("v2", 1, map[fleet.Scope]string{"p1/l1": "a"}), tuned("v3", 1, map[fleet.Scope]string{"p1/l1": "a", "p1/l2": "b"}),
		tuned("v4", 1, map[fleet.Scope]string{"p1/l1": "a", "p9": "b"}), start(t, "version: v2"))
	inPlant := Heard{Plant: "p1", Local: plan.Local{Kind: plan.OperatorRollback, Version: "v2"}}
	const note = "leaves out p1/l1, where %s has the threshold of v2, which was rolled back"
	for _, s := range []*State{commit(t, running, Rollback{Version: "v2"}), commit(t, running, inPlant, Cancel{Version: "v2"})} {
		takesLines(t, answers(t, s, start(t, "version: v3"), fmt.Sprintf(note, "v3")), "v3", "[p1/l2]")
		takesLines(t, commit(t, s, start(t, "{version: v3, waves: [{on: '*'}]}")), "v3", "[p1/l2 p2/l1 p2/l2]")
		if _, _, err := s.Enact(request(start(t, "version: v4"))); err == nil || !strings.Contains(err.Error(), fmt.Sprintf(note, "v4")) {
			t.Errorf("a version with no other change gives %v", err)
		}
		takesLines(t, commit(t, s, Republish{From: "v2", Version: "v2r"}, start(t, "version: v3")), "v3", "[p1/l1 p1/l2]")
	}
}

func TestWeightsThatWereRolledBackForOneLinesThresholdReturnToEveryLine(t *testing.T) {
	s := commit(t, New("test", plan.Digest{1}), tuned("v1", 1, nil), ApplyFleet{File: fleetFile(t, grid(1, 2)), Initial: "v1"},
		tuned("v2", 2, nil), start(t, "version: v2"), Rollback{Version: "v2"}, tuned("v3", 2, map[fleet.Scope]string{"p1/l1": "a"}))
	takesLines(t, commit(t, s, start(t, "version: v3")), "v3", "[p1/l1 p1/l2]")
}

func TestAThresholdForAPlantWithoutLabelsShipsBehindALineThatHasThem(t *testing.T) {
	roster := fleetFile(t, "plants: [{id: p1, lines: [{id: l1, nodes: 2}]}, {id: p2, labels: none, lines: [{id: l1, nodes: 2}]}]")
	s := commit(t, New("test", plan.Digest{1}), tuned("v1", 1, nil), ApplyFleet{File: roster, Initial: "v1"}, tuned("v2", 1, map[fleet.Scope]string{"p2": "a"}))
	says(t, s, start(t, "version: v2"), ErrBadInput, "a plant that sends labels")
	wantServes(t, pass(t, commit(t, s, start(t, "{version: v2, waves: [{on: p1/l1}, {on: p2}]}")), "v2"), "v2", "p2/l1")
}

func TestAVersionThatWasTunedBeforeARollbackDoesNotUndoIt(t *testing.T) {
	s := commit(t, founded(t, grid(2, 1)), tuned("w1", 1, nil), tuned("w2", 1, map[fleet.Scope]string{"p1/l1": "a"}), start(t, "{version: w1, waves: [{on: '*'}]}"))
	s = commit(t, pass(t, s, "w1"), start(t, "version: w2"))
	s = answers(t, s, Rollback{Version: "w1"}, "w2 has the same weights")
	if lines := commit(t, s, start(t, "version: w2")).Targets["w2"].Lines; len(lines) != 1 || lines["p1/l1"] == (Place{}) {
		t.Errorf("the earlier version goes to %v", lines)
	}
	if lines := commit(t, s, tuned("w3", 1, map[fleet.Scope]string{"p1/l1": "b"}), start(t, "version: w3")).Targets["w3"].Lines; len(lines) != 2 {
		t.Errorf("one that answers the rollback goes to %v", lines)
	}
}

func TestNoFirstVersionHasAThresholdThatItsPlantHasRolledBack(t *testing.T) {
	s := commit(t, founded(t, grid(2, 1)), tuned("w1", 1, nil), tuned("w2", 1, map[fleet.Scope]string{"p1/l1": "a"}),
		Heard{Plant: "p2", Local: plan.Local{Kind: plan.OperatorRollback, Version: "w1"}})
	says(t, s, ApplyFleet{File: fleetFile(t, grid(2, 2)), Initial: "w2"}, ErrBadInput, "the threshold of w1")
}
