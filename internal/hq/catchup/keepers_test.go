package catchup

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// manyPlants returns a fleet of 24, with its keepers and the others.
func manyPlants() (s *rollout.State, keepers, others []fleet.PlantID) {
	text := "plants:\n"
	for p := range 24 {
		text += fmt.Sprintf("- {id: p%02d, lines: [{id: l1, nodes: 2}]}\n", p)
	}
	s = after(blank(), publish("v1"), publish("v2"), rollout.ApplyFleet{File: must(fleet.Parse("fleet.yaml", []byte(text))), Initial: "v1"})
	for _, p := range s.Fleet.Plants {
		s = after(s, enrol(string(p.ID)+"/site/1", plan.KeyID(p.ID)))
	}
	keepers = Keepers(s.Enrolled())
	return s, keepers, slices.DeleteFunc(s.Enrolled(), func(id fleet.PlantID) bool { return slices.Contains(keepers, id) })
}

func TestHQDoesNotOpenWithoutTheKeepersThatHaveItsLastChange(t *testing.T) {
	old, keepers, others := manyPlants()
	lost := after(old, token("new", plan.Labels, keepers[0]))
	for name, lose := range losses {
		h := &closedHQ{lose(old), NewRoll()}
		for _, plant := range others {
			if !MayWait(lost, plant, old.Head()) {
				t.Fatalf("%s gets at once a change that does not touch it", plant)
			}
			h.hear(plant, old)
		}
		h.waiting(0)
		if waiting := h.waiting(10 * Grace); !strings.Contains(waiting, string(keepers[8])) {
			t.Fatalf("after %s, with over half of the plants and no keeper, HQ says %q", name, waiting)
		}
		// Two of them were cut off at the time.
		h.hear(keepers[1], old)
		h.hear(keepers[2], old)
		if h.waiting(20*Grace) == "" {
			t.Fatalf("after %s, HQ opens on two keepers", name)
		}
		h.hear(keepers[3], lost)
		if s := h.open(t); !s.Continues(lost.Head()) {
			t.Errorf("after %s, HQ opens without its last change", name)
		}
	}
}

func TestAPlantGetsTheChangeBehindItsPlanAtOnce(t *testing.T) {
	old, _, others := manyPlants()
	touched := after(old, token("new", plan.Labels, others[0]))
	later := after(touched, token("newer", plan.Labels, others[1]))
	switch {
	case MayWait(touched, others[0], old.Head()), MayWait(later, others[0], old.Head()):
		t.Error("its copy may lack that change")
	case !MayWait(later, others[0], touched.Head()):
		t.Error("it gets another plant's change at once")
	case MayWait(after(old, rollout.Rollback{Version: "v2"}), others[2], old.Head()):
		t.Error("its copy may lack a rollback")
	case MayWait(later, others[2], plan.Head{}), MayWait(later, others[2], after(old, publish("v3")).Head()):
		t.Error("a copy may stay empty, or of another history")
	}
}

func TestOnePlantMoreReplacesAtMostOneKeeper(t *testing.T) {
	s, keepers, _ := manyPlants()
	for p := range 50 {
		next := Keepers(append(s.Enrolled(), fleet.PlantID(fmt.Sprint("new", p))))
		if kept := slices.DeleteFunc(next, func(id fleet.PlantID) bool { return !slices.Contains(keepers, id) }); len(kept) < mostKeepers-1 {
			t.Errorf("the keepers were %v, and only %v stay", keepers, kept)
		}
	}
}
