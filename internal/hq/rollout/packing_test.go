package rollout

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// checkPacking requires that a replica which has packed the earlier plan signs the same bytes as one that has not, and that
// those are the plant's plan.
func checkPacking(t fataler, before, after *State, id fleet.PlantID) {
	t.Helper()
	checkPacked(t, after, id, Pack(after, id, Pack(before, id, nil)))
}

func checkPacked(t fataler, s *State, id fleet.PlantID, packing *Packing) {
	t.Helper()
	got, err := packing.Plan.Unpack()
	if err != nil {
		t.Fatal(err)
	}
	want := s.Plan(id)
	got.Format = want.Format
	if !bytes.Equal(packing.Plan.Body, want.Split().Pack().Body) || !bytes.Equal(plan.Pack(got).Bytes(), plan.Pack(want).Bytes()) {
		t.Fatal(fmt.Sprintf("at epoch %d, the plan of %s is packed as\n%+v\nand not as\n%+v", s.Epoch, id, got, want))
	}
}

// threeProducts has two plants whose lines share some model names, each with two versions.
func threeProducts(t *testing.T) *State {
	s := New("test", plan.Digest{1})
	apply := ApplyFleet{File: fleetFile(t, `
plants:
- {id: p1, lines: [{id: l1, nodes: 3, models: [a, b]}, {id: l2, nodes: 3, models: [b, c]}]}
- {id: p2, lines: [{id: l1, nodes: 3, models: [c]}]}`)}
	for _, v := range []plan.Version{"a1", "a2", "b1", "b2", "c1", "c2"} {
		c := publish(v)
		c.Model.Name = fleet.ModelName(v[:1])
		if s = commit(t, s, c); strings.HasSuffix(string(v), "1") {
			apply.Initials = append(apply.Initials, v)
		}
	}
	return commit(t, s, apply)
}

// startRunning starts a rollout in a plant whose first line makes the version's product.
func startRunning(t fataler, v plan.Version, plant string) Start {
	c := start(t, fmt.Sprintf("{version: %s, waves: [{on: %s}]}", v, plant))
	c.Spec.Running = map[fleet.LineID]bool{fleet.LineID(plant + "/l1"): true}
	return c
}

func TestOnlyTheSectionsThatAChangeAltersAreMadeAndSent(t *testing.T) {
	s := threeProducts(t)
	last := Pack(s, "p1", nil)
	for _, step := range []struct {
		command    func() Command
		made, sent int
	}{
		{func() Command { return startRunning(t, "a2", "p1") }, 1, 1},
		{func() Command { return startRunning(t, "c2", "p2") }, 1, 0},
		// The list of withdrawals is a section too.
		{func() Command { return Rollback{Version: "a2"} }, 1, 2},
	} {
		c := step.command()
		s = commit(t, s, c)
		next := Pack(s, "p1", last)
		checkPacked(t, s, "p1", next)
		made := 0
		for i := range next.named {
			if &next.named[i].Bytes()[0] != &last.named[i].Bytes()[0] {
				made++
			}
		}
		if sent := len(next.Plan.Without(last.Plan.Inventory()).Sections); made != step.made || sent != step.sent {
			t.Errorf("%T makes %d of the names' sections, and sends %d sections", c, made, sent)
		}
		last = next
	}
}

func TestAHoldStaysInTheHeaderWhileOtherNamesChange(t *testing.T) {
	s := commit(t, threeProducts(t), startRunning(t, "a2", "p1"))
	s = commit(t, s, HoldFleet{Release: s.Rollouts["a2"].Release, Ground: plan.GroundSurge, Seq: s.Seq})
	last := Pack(s, "p1", nil)
	for _, c := range []Command{startRunning(t, "b2", "p1"), Cancel{Version: "b2"}} {
		s = commit(t, s, c)
		last = Pack(s, "p1", last)
		if checkPacked(t, s, "p1", last); len(s.Plan("p1").Holds) != 1 {
			t.Fatalf("the plan has the holds %v", s.Plan("p1").Holds)
		}
	}
}

func TestNoSectionOutlivesItsHistory(t *testing.T) {
	s := threeProducts(t)
	restored, err := DecodeState(marshalled(t, s))
	if err != nil {
		t.Fatal(err)
	}
	again, _ := DecodeState(marshalled(t, s))
	lost := commit(t, again, startRunning(t, "a2", "p1"))
	restored = commit(t, restored, startRunning(t, "b2", "p1"))
	checkPacking(t, lost, restored, "p1")
	// A poll may still hold an earlier state.
	checkPacking(t, lost, again, "p1")
}

func marshalled(t *testing.T, s *State) []byte {
	data, err := s.Encode()
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// A replica gives a plant only some of its plans, and makes each from the last that it gave.
func TestRandomCommandsOnSeveralNamesLeaveNoPlanOrSectionStale(t *testing.T) {
	names, first := []string{"inspect", "shaft", "gear"}, New("test", plan.Digest{1})
	for _, name := range names {
		model, _ := fleet.ParseModelName(name)
		for number := range byte(3) {
			// The second and third have the same files.
			first = commit(t, first, Publish{Version: plan.Version(fmt.Sprint(name, number+1)), Model: plan.Model{Name: model, Digest: plan.Digest{min(number, 1) + 1}}})
		}
	}
	first = commit(t, first, ApplyFleet{Initials: []plan.Version{"inspect1", "shaft1", "gear1"}, File: fleetFile(t, `
plants:
- {id: p1, lines: [{id: l1, nodes: 2, models: [inspect, shaft, gear]}, {id: l2, nodes: 2, models: [shaft, inspect]}]}
- {id: p2, lines: [{id: l1, nodes: 2, models: [gear]}]}
- {id: p3, lines: [{id: l1, nodes: 2}]}`)})
	rapid.Check(t, func(t *rapid.T) {
		s, last := first, map[fleet.PlantID]*Packing{}
		for i := range 25 {
			name := rapid.SampledFrom(names).Draw(t, "name")
			c := commandOn(t, s, name)
			if again := plan.Version(name + "2"); s.IsWithdrawn(again) && rapid.Bool().Draw(t, "republish") {
				to := plan.Version(fmt.Sprint(name, "-again", i))
				s, c = commit(t, s, Republish{From: again, Version: to}), startRunning(t, to, "p1")
			}
			next, _, _ := s.Enact(request(c)) // a refusal changes nothing
			checkPlanEpochs(t, s, next)
			s = next
			plant := rapid.SampledFrom(s.Fleet.Plants).Draw(t, "plant").ID
			last[plant] = Pack(s, plant, last[plant])
			checkPacked(t, s, plant, last[plant])
		}
	})
}
