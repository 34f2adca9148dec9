package rollout

import (
	"testing"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plan/preview"
)

func passOver(s *State, v plan.Version, lines ...fleet.LineID) PassedOver {
	return PassedOver{Version: v, Since: s.Rollouts[v].Since, Lines: lines}
}

func TestARollbacksPreviewAndAnswerGoPastAVersionThatTheLinePassedOver(t *testing.T) {
	s := ship(t, founded(t, grid(1, 1)), "v2", "p1")
	s = ship(t, commit(t, s, passOver(s, "v2", "p1/l1"), publish("new")), "v3", "p1")
	says(t, s, Rollback{Version: "v3", To: "new"}, nil, "will serve v1, not new")
	p := api.RollbackPreview{Version: "v3"}
	memory := fence.Memory{Plan: s.Plan("p1")}
	preview.AddPlant(&p, memory, memory, func(fleet.Line) account.Line { return account.Line{} })
	if len(p.Fallbacks) != 1 || p.Fallbacks[0].To != "v1" {
		t.Errorf("the preview has the fallbacks %+v", p.Fallbacks)
	}
}

func TestANewLineInheritsNothingThatItsNeighboursReferencesSaid(t *testing.T) {
	s := ship(t, founded(t, grid(1, 3)), "v2", "p1/l1, p1/l2")
	for _, lines := range [][]fleet.LineID{{"p1/l1"}, {"p1/l1", "p1/l2"}} {
		grown := commit(t, s, passOver(s, "v2", lines...), ApplyFleet{File: fleetFile(t, grid(1, 4))})
		if got := grown.Good["p1/l4"][0]; got.Version != "v2" || got.PassedOver {
			t.Errorf("where %v passed v2 over, the new line has %+v", lines, got)
		}
	}
}

func TestAReturningLinesReferencesLeaveAnotherPlantsLineItsOnlyVersion(t *testing.T) {
	loss := Heard{Plant: "p1", Local: plan.Local{Kind: plan.CountsRollback, Version: "v2", Line: "p1/l1", Ground: plan.GroundReferences}}
	shipped := ship(t, founded(t, grid(1, 1)), "v2", "p1")
	if commit(t, shipped, loss).IsWithdrawn("v2") {
		t.Error("one line's images have withdrawn the version everywhere")
	}
	backup := commit(t, shipped, ApplyFleet{File: fleetFile(t, grid(2, 1)), Initial: "v2"})
	heard := commit(t, backup, loss)
	for _, s := range []*State{heard, restoreOver(t, backup, heard)} {
		wantServes(t, s, "v1", "p1/l1")
		wantServes(t, s, "v2", "p2/l1")
		if !s.Plan("p1").Locals.Withdrawn("v2") {
			t.Error("the plant's plan does not repeat its rollback")
		}
	}
}
