package rollout

import (
	"maps"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

func TestAPlanNamesTheNodesThatHaveLeftOrBeenReplaced(t *testing.T) {
	const stays, leaves = "p1/l1/n1", "p1/l2/n1"
	backup := commit(t, founded(t, grid(2, 2)), enrolled(stays, "first"), enrolled(leaves, "other"))
	shrunk := commit(t, backup, ApplyFleet{File: fleetFile(t, grid(2, 1)), Retire: everything})
	revoked := commit(t, shrunk, RevokeMachines{[]string{stays}})
	again := commit(t, revoked, enrolled(stays, "second"), RevokeMachines{[]string{stays}})
	for name, s := range map[string]*State{"now": again} {
		// The line's other nodes never enrolled, so they cannot have judged a part.
		if p := s.Plan("p1"); !maps.Equal(p.Former, map[fleet.NodeID]plan.Epoch{leaves: shrunk.Epoch}) ||
			!maps.Equal(p.Replaced, map[fleet.NodeID]plan.Epoch{stays: revoked.Epoch}) {
			t.Errorf("%s: the plan has the former nodes %v, and the replaced %v", name, p.Former, p.Replaced)
		}
		if p := s.Plan("p2"); p.Former != nil || p.Replaced != nil {
			t.Errorf("%s: another plant hears of %v and %v", name, p.Former, p.Replaced)
		}
	}
}

func TestAPlanNamesEveryEnrolledNodeThatIsNotAtWork(t *testing.T) {
	const spare, retired = "p1/l1/n1", "p1/l2/n1"
	file := fleetFile(t, grid(2, 1))
	file.Plants[0].Lines[0].Nodes[0].Maintenance = true
	s := *commit(t, founded(t, grid(2, 2)), enrolled(retired, "first"), ApplyFleet{File: file, Retire: everything}, enrolled(spare, "second"))
	s.Former = nil // as after release 1
	if p := s.Plan("p1"); p.Former[retired] != s.Left[retired] || p.Former[spare] == 0 || len(p.Former) != 2 {
		t.Errorf("the plan has the former nodes %v", p.Former)
	}
}

func TestAPlantHearsOfANodeThatEnrolsInMaintenance(t *testing.T) {
	file := fleetFile(t, grid(2, 1))
	file.Plants[0].Lines[0].Nodes[0].Maintenance = true
	before := commit(t, founded(t, grid(2, 1)), ApplyFleet{File: file})
	if s := commit(t, before, enrolled("p1/l1/n2", "at work")); s.Epoch != before.Epoch {
		t.Error("a node at work raises the epoch by enrolling")
	}
	s := commit(t, before, enrolled("p1/l1/n1", "spare"))
	if p := s.Plan("p1"); p.Former["p1/l1/n1"] == 0 || p.Epoch == before.Plan("p1").Epoch {
		t.Errorf("the plan names the former nodes %v, and has the epoch %d", p.Former, p.Epoch)
	}
	if PlanEpoch(s, "p2") != PlanEpoch(before, "p2") {
		t.Error("it touches another plant")
	}
}
