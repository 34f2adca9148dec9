package rollout

import (
	"testing"

	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
)

// The plant may be cut off again at any of these plans, so each must be safe by itself.
func TestAPlantsRollbackStopsRepublishedFilesUntilHQHasHeardIt(t *testing.T) {
	for _, kind := range []plan.LocalKind{plan.OperatorRollback, plan.CountsRollback} {
		s := founded(t, grid(2, 1))
		rollback := plan.Local{Kind: kind, Version: "v1"}
		var machine fence.Memory
		machine.Take(s.Plan("p1"), &plan.Signed{})
		machine.Obey(plan.NewOrder(plan.Decision{Local: rollback}.Stopping(s.Files("v1"))))

		s = commit(t, s, Rollback{Version: "v1", WithoutFallback: true}, Republish{From: "v1", Version: "v1b"}, Rollback{Version: "v1", To: "v1b"})
		if !machine.Take(s.Plan("p1"), &plan.Signed{}) || !machine.WithdrawnHere("v1b") {
			t.Errorf("%s: the plan that has waited for the plant brings the files back", kind)
		}
		s = commit(t, s, Heard{Plant: "p1", Local: rollback})
		if !machine.Take(s.Plan("p1"), &plan.Signed{}) || !machine.WithdrawnHere("v1b") || len(machine.Orders) > 0 {
			t.Errorf("%s: once HQ has heard, the plan has %v, and the machine %d orders", kind, machine.Plan.Locals, len(machine.Orders))
		}
	}
}

func TestAMachineThatWasOffUndoesNoRepublicationThatKnewOfItsOrder(t *testing.T) {
	s := founded(t, grid(2, 1))
	rollback := plan.Local{Kind: plan.OperatorRollback, Version: "v1"}
	var machine fence.Memory
	machine.Take(s.Plan("p1"), &plan.Signed{})
	machine.Obey(plan.NewOrder(plan.Decision{Local: rollback}.Stopping(s.Files("v1"))))
	s = commit(t, s, Heard{Plant: "p1", Local: rollback},
		Rollback{Version: "v1", WithoutFallback: true}, Republish{From: "v1", Version: "v1b"}, Rollback{Version: "v1", To: "v1b"})
	if !machine.Take(s.Plan("p1"), &plan.Signed{}) || machine.WithdrawnHere("v1b") || len(machine.Orders) > 0 {
		t.Errorf("the machine still has %d orders", len(machine.Orders))
	}
}

// One agent may be cut off from the other, which has HQ's rollback.
func TestARepeatHidesNoLaterRollbackFromTheSamePlant(t *testing.T) {
	s := commit(t, founded(t, grid(2, 1)), Rollback{Version: "v1", WithoutFallback: true}, Republish{From: "v1", Version: "v1b"}, Rollback{Version: "v1", To: "v1b"})
	rollback := plan.Local{Kind: plan.OperatorRollback, Version: "v1"}
	s = commit(t, s, Heard{Plant: "p1", Local: s.Plan("p1").Informed(rollback)}, Heard{Plant: "p1", Local: rollback})
	if !s.WithdrawnIn("p1", "v1b") {
		t.Errorf("the plant's decisions are %v", s.Locals["p1"])
	}
}
