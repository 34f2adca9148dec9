package rollout

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
)

// checkPlanEpochs requires that a plan which keeps its epoch keeps every byte, and that any other gets the fleet's.
func checkPlanEpochs(t fataler, before, after *State) {
	t.Helper()
	plants := slices.Collect(maps.Keys(after.Closed))
	for _, plant := range after.Fleet.Plants {
		plants = append(plants, plant.ID)
	}
	for _, id := range plants {
		old, next := before.Plan(id), after.Plan(id)
		was, _ := json.Marshal(old)
		is, _ := json.Marshal(next)
		if next.Epoch != after.Epoch && string(was) != string(is) {
			t.Fatal(fmt.Sprintf("at the fleet's epoch %d, the plan of %s changes from\n%s\nto\n%s", after.Epoch, id, was, is))
		}
		checkPacking(t, before, after, id)
	}
}

const threePlants = `
plants:
- {id: p1, lines: [{id: l1, nodes: 3}]}
- {id: p2, lines: [{id: l1, nodes: 3}]}
- {id: p3, lines: [{id: l1, nodes: %d}]}
`

func TestAChangeRaisesOnlyTheEpochsOfThePlantsThatItTouches(t *testing.T) {
	s := commit(t, founded(t, fmt.Sprintf(threePlants, 3)), publish("v3"))
	all := []fleet.PlantID{"p1", "p2", "p3"}
	for _, step := range []struct {
		what    string
		command func() Command
		want    []fleet.PlantID
	}{
		{"a start", func() Command { return start(t, "{version: v2, waves: [{on: p1}, {on: p2}, {on: p3}]}") }, all},
		{"the second wave", func() Command { return judgement(s, "v2", gate.Advance) }, all[:2]},
		{"a cancel", func() Command { return Cancel{Version: "v2"} }, all},
		{"a start in one plant", func() Command { return start(t, "{version: v3, waves: [{on: p2}]}") }, all[1:2]},
		{"its promotion", func() Command { return judgement(s, "v3", gate.Advance) }, all[1:2]},
		{"a plant's token", func() Command {
			return Trust(trust.CreateToken{Name: "lab", Role: plan.Labels, Plant: "p1", Hash: plan.Digest{9}})
		}, all[:1]},
		{"a new node", func() Command { return ApplyFleet{File: fleetFile(t, fmt.Sprintf(threePlants, 4))} }, all[2:]},
		{"a rollback, whose stop order goes everywhere", func() Command { return Rollback{Version: "v3"} }, all},
	} {
		before := s
		s = commit(t, s, step.command())
		touched := slices.DeleteFunc(slices.Clone(all), func(id fleet.PlantID) bool { return s.Plan(id).Epoch == before.Plan(id).Epoch })
		if !slices.Equal(touched, step.want) {
			t.Errorf("%s touches %v, want %v", step.what, touched, step.want)
		}
	}
}

func TestReplicasThatDisagreeOnAPlansEpochConfirmEachOthersPlans(t *testing.T) {
	s := commit(t, founded(t, grid(2, 1)), start(t, "{version: v2, waves: [{on: p1}]}"))
	upgraded := *s
	upgraded.PlanEpochs = PlanEpochs{} // as release 5 has stored it
	own, theirs := s.Plan("p2"), upgraded.Plan("p2")
	if own.Epoch >= theirs.Epoch || theirs.Epoch != s.Epoch || !theirs.Follows(own.Point()) {
		t.Fatalf("the plans have the epochs %d and %d", own.Epoch, theirs.Epoch)
	}
	if CurrentEpoch(s, "p2", theirs.Epoch) != theirs.Epoch || CurrentEpoch(s, "p2", own.Epoch) != own.Epoch {
		t.Error("a plan that no change has touched is not confirmed")
	}
	if stale := s.Epoch - 1; CurrentEpoch(s, "p1", stale) == stale {
		t.Error("a plan that a change has touched is confirmed")
	}
}

func TestAFieldThatNobodyHasWeighedTouchesEveryPlant(t *testing.T) {
	s := founded(t, grid(2, 1))
	d := &draft{State: *s, before: s}
	d.raise()
	if touched := touchedBy(d); touched == nil || len(touched.Plants) > 0 {
		t.Errorf("no patch touches %v", touched)
	}
	d.put(Patch{BuriedHeads: []plan.Head{{Seq: 1}}})
	if touched := touchedBy(d); touched != nil {
		t.Errorf("such a field touches only %v", touched)
	}
}
