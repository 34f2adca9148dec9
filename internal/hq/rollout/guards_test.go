package rollout

import (
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/platform/knownissue"
)

func TestFilesThatALostHistoryHasStoppedStaySoWhenTheyArePublishedAgain(t *testing.T) {
	old, namesake, again := founded(t, grid(2, 2)), publish("other"), publish("v9")
	namesake.Version, again.Version = "v9", "again"
	started := commit(t, old, publish("v9"), start(t, "version: v9"))
	alarm := plan.Hold{Version: "v9", Since: started.Rollouts["v9"].Since, Scope: "p1"}.Local(plan.GroundSurge)
	for _, stop := range []plan.Local{alarm, {Kind: plan.OperatorRollback, Version: "v9"}} {
		lost := commit(t, started, Heard{Plant: "p1", Local: stop})
		cutOff := Divergence{Plant: "p1", Plan: started.Plan("p1"), Points: []plan.Point{started.Point()}, Locals: plan.Locals{stop}}
		for _, own := range []Publish{publish("other"), namesake} {
			ours := commit(t, old, own)
			for name, s := range map[string]*State{
				"a plant's report": call(t, commit(t, ours, Open{Run: 2, Foreign: lost.Epoch}), cutOff),
				"a copy":           commit(t, ours, Open{Run: 2, Foreign: 1}, Bury{Plant: "p1", Copy: lost}),
				"a restore":        restoreOver(t, ours, lost),
			} {
				s = commit(t, s, again)
				if !s.alarmOn("p1/l1", "again") && !s.WithdrawnIn("p1", "again") {
					t.Errorf("after %s beside HQ's %s, the %s is lost", name, own.Version, stop.Kind)
				}
				if s.alarmOn("p1/l1", own.Version) || s.WithdrawnIn("p1", own.Version) {
					t.Errorf("after %s, the %s stops HQ's %s", name, stop.Kind, own.Version)
				}
			}
		}
	}
}

// lostV9 returns an HQ, and what a plant shows it that serves a v9 which HQ has never heard of.
func lostV9(t *testing.T) (*State, Divergence) {
	old := founded(t, grid(1, 1))
	lost := release(t, commit(t, old, publish("v9")), "v9", gate.Evidence{})
	return commit(t, old, Open{Run: 2, Foreign: lost.Epoch}), Divergence{Plant: "p1", Plan: lost.Plan("p1"), Points: []plan.Point{lost.Point()}}
}

func TestALostVersionCanBeRolledBackAfterItsPlantHasRejoined(t *testing.T) {
	s, shown := lostV9(t)
	twin := publish("v9")
	twin.Version = "twin"
	s = commit(t, s, twin, Rejoin{Divergence: shown})
	for _, v := range []plan.Version{"v9", "twin"} {
		if after, _, err := s.Enact(request(Rollback{Version: v})); err != nil || !after.IsWithdrawn("v9") || !after.IsWithdrawn("twin") {
			t.Errorf("the rollback of %s gives %v, and withdraws %v", v, err, after.withdrawals())
		}
	}
	if _, due := s.Settle(plan.Decision{Local: plan.Local{Kind: plan.Suspension, Version: "v9"}}, ""); !due {
		t.Error("its suspension is never decided")
	}
}

func TestADivergedPlantsProofWithdrawsTheFilesOfALostVersion(t *testing.T) {
	s, shown := lostV9(t)
	proof := Heard{Plant: "p1", Local: plan.Local{Kind: plan.CountsRollback, Version: "v9"}}
	for _, commands := range [][]Command{{proof, Diverge{shown}}, {Diverge{shown}, proof}} {
		if !commit(t, s, commands...).WithdrawnFiles().End(shown.Plan.Files("v9")) {
			t.Errorf("with %T first, the files stay", commands[0])
		}
	}
}

func TestNoPlantRejoinsAnHQThatHasGivenItsVersionsNameToOtherFiles(t *testing.T) {
	s, shown := lostV9(t)
	namesake := publish("other")
	namesake.Version = "v9"
	says(t, commit(t, s, Diverge{shown}), namesake, ErrBadInput, "already names other files")
	s = commit(t, s, namesake)
	says(t, s, Rejoin{Divergence: shown}, ErrRefused, "names other files in p1")
	commit(t, s, Rollback{Version: "v9"}, Rejoin{Divergence: shown})
}

// call commits what the leader does when a plant that has diverged calls: first its plan, and then its decisions.
func call(t *testing.T, s *State, shown Divergence) *State {
	s = commit(t, s, Diverge{shown})
	for _, l := range s.Unheard(shown.Plant, shown.Locals) {
		s = commit(t, s, Heard{Plant: shown.Plant, Local: l})
	}
	return s
}

func TestWhatADivergedPlantDecidedWhileCutOffReachesTheHistory(t *testing.T) {
	old := commit(t, founded(t, grid(2, 2)), publish("v9"), start(t, "version: v9"))
	lost := commit(t, old, Rollback{Version: "v2"})
	alarm := plan.Hold{Version: "v9", Since: old.Rollouts["v9"].Since, Scope: "p1"}.Local(plan.GroundSurge)
	for action, stop := range map[api.Action]plan.Local{api.ActionHold: alarm, api.ActionLocal: {Kind: plan.OperatorRollback, Version: "v9"}} {
		shown := Divergence{Plant: "p1", Plan: lost.Plan("p1"), Points: []plan.Point{lost.Point()}, Locals: plan.Locals{stop}}
		s := call(t, commit(t, old, Open{Run: 2, Foreign: lost.Epoch}), shown)
		if last := s.History[len(s.History)-1]; !s.HasDiverged("p1") || last.Action != action {
			t.Errorf("after the %s, the history ends with %q", stop.Kind, last.Summary)
		}
	}
}

func TestALostVersionThatRelease4OnlyNotedCanBeRolledBack(t *testing.T) {
	s, shown := lostV9(t)
	noted := *commit(t, s, Diverge{shown})
	noted.Models = s.Models
	if after := commit(t, &noted, Rollback{Version: "v9"}); !after.IsWithdrawn("v9") || !after.WithdrawnFiles().End(shown.Plan.Files("v9")) {
		t.Errorf("it withdraws %v and the files %v", after.withdrawals(), after.WithdrawnFiles())
	}
}

// The leader weighs a report's decisions when they arrive, and passes over a hold of a version that it does not know yet.
func TestADivergedPlantsPlanBringsItsHoldOfALostVersion(t *testing.T) {
	old := founded(t, grid(2, 2))
	lost := commit(t, old, publish("v9"), start(t, "version: v9"))
	alarm := plan.Hold{Version: "v9", Since: lost.Rollouts["v9"].Since, Scope: "p1"}.Local(plan.GroundSurge)
	shown := Divergence{Plant: "p1", Plan: lost.Plan("p1"), Points: []plan.Point{lost.Point()}, Locals: plan.Locals{alarm}}
	if s := commit(t, old, Open{Run: 2, Foreign: lost.Epoch}, Diverge{shown}, publish("v9")); !s.alarmOn("p1/l1", "v9") {
		t.Error("the hold is lost")
	}
}

func TestASuspensionOfALostVersionSparesHQsNamesake(t *testing.T) {
	s, shown := lostV9(t)
	namesake := publish("other")
	namesake.Version = "v9"
	order := plan.Decision{Local: plan.Local{Kind: plan.Suspension, Version: "v9"}, By: "ann", Epoch: shown.Plan.Epoch}.Stopping(shown.Plan.Files("v9"))
	s = commit(t, s, namesake)
	if _, due := s.Settle(order, ""); due {
		t.Error("the order is decided before HQ knows its files")
	}
	s = commit(t, s, Diverge{shown})
	for range 2 {
		if req, due := s.Settle(order, ""); due {
			var err error
			if s, _, err = s.Enact(req); err != nil {
				t.Fatal(err)
			}
		}
	}
	if s.IsWithdrawn("v9") || !s.WithdrawnFiles().End(order.Files()) || !s.Settles(order) || !s.Plan("p1").Settles(order) {
		t.Errorf("HQ has withdrawn %v, and has the refusals %v", s.withdrawals(), s.Refusals)
	}
}

func TestAPlantCanRejoinWithoutTheRollbackOfHQsNamesake(t *testing.T) {
	s, shown := lostV9(t)
	namesake := publish("other")
	namesake.Version = "v9"
	s = commit(t, s, namesake, Diverge{shown})
	s = commit(t, s, Rollback{Version: s.nameFor("v9", shown.Plan.Files("v9"))})
	_, _, err := s.Enact(request(Rejoin{Divergence: shown}))
	knownissue.Expect(t, err == nil, "with the plant's files rolled back, the rejoin gives %v", err)
}
