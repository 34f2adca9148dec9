package rollout

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/gate"
	"kestrel/internal/hq/quality"
	"kestrel/internal/plan"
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
				if s.alarmOn("p1/l1", own.Version) || slices.ContainsFunc(s.Locals["p1"], func(l plan.Local) bool { return s.ends(l, own.Version) }) {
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

func TestNoPlanGivesAPlantOtherFilesUnderTheNameOfItsLostVersion(t *testing.T) {
	s, shown := lostV9(t)
	namesake := publish("other")
	namesake.Version = "v9"
	says(t, commit(t, s, Diverge{shown}), namesake, ErrBadInput, "already names other files")
	s = commit(t, s, namesake)
	started := commit(t, s, start(t, "version: v9"))
	promoted := started
	for promoted.Rollouts["v9"].Phase.Active() {
		promoted = commit(t, promoted, judgement(promoted, "v9", gate.Advance))
	}
	for name, s := range map[string]*State{"published": s, "started": started, "promoted": promoted} {
		after, result, err := s.Enact(request(Rejoin{Divergence: shown}))
		if err != nil || !slices.Contains(result.Details, WhyNamesake("p1", "v9")) || !strings.Contains(fmt.Sprint(result.Details), "serve v1 in the place of v9") {
			t.Fatalf("with HQ's v9 %s, the rejoin gives %q, %v", name, result.Details, err)
		}
		if p := after.Plan("p1"); p.Files("v9") != (plan.Files{}) || p.Lines[0].Candidate != nil || p.Lines[0].Good[0].Version != "v1" {
			t.Errorf("with HQ's v9 %s, the plan has %+v", name, p.Lines)
		}
	}
	s = commit(t, s, Rejoin{Divergence: shown})
	if _, _, err := s.Enact(request(start(t, "version: v9"))); err == nil || !strings.Contains(err.Error(), "publish --from v9") {
		t.Errorf("a later start gives %v", err)
	}
	if s = commit(t, s, Republish{From: "v9", Version: "v9b"}, start(t, "version: v9b")); s.Plan("p1").Lines[0].Candidate == nil {
		t.Error("the plant does not get the files under a new name")
	}
}

func TestALostRollbackSparesHQsNamesake(t *testing.T) {
	old, namesake := founded(t, grid(2, 1)), publish("other")
	namesake.Version = "v9"
	lost := commit(t, old, publish("v9"), start(t, "version: v9"), Rollback{Version: "v9"})
	shown := Divergence{Plant: "p1", Plan: lost.Plan("p1"), Points: []plan.Point{lost.Point()}}
	for _, first := range []Command{Diverge{shown}, Bury{Plant: "p1", Copy: lost}} {
		s := commit(t, old, Open{Run: 2, Foreign: lost.Epoch}, namesake, first, Rejoin{Divergence: shown})
		if s.IsWithdrawn("v9") || !s.WithdrawnFiles().End(lost.Files("v9")) || !slices.Contains(s.Plan("p1").Withdrawn, "v9") || !s.WithdrawnIn("p1", "v9") {
			t.Errorf("after a %T, HQ has withdrawn %v, and the plan %v", first, s.withdrawals(), s.Plan("p1").Withdrawn)
		}
	}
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
	s := commit(t, old, Open{Run: 2, Foreign: lost.Epoch}, Diverge{shown}, Diverge{shown}, publish("v9"))
	if !s.alarmOn("p1/l1", "v9") {
		t.Error("the hold is lost")
	}
	if told := without(s.History, func(e *api.Entry) bool { return e.Version != "v9" || !strings.Contains(e.Summary, "it is held") }); len(told) != 1 {
		t.Errorf("the hold has %d entries", len(told))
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

func TestASuspensionOfALostVersionIsDecidedAlthoughItsNamesakeIsWithdrawn(t *testing.T) {
	s, shown := lostV9(t)
	namesake := publish("other")
	namesake.Version = "v9"
	order := plan.Decision{Local: plan.Local{Kind: plan.Suspension, Version: "v9"}, By: "ann", Epoch: shown.Plan.Epoch}.Stopping(shown.Plan.Files("v9"))
	s = commit(t, s, namesake, Rollback{Version: "v9"}, Diverge{shown})
	for _, refusal := range []string{"", "the session has been ended"} {
		req, due := s.Settle(order, refusal)
		if !due {
			t.Fatal("the order counts as settled")
		}
		after, _, err := s.Enact(req)
		if err != nil || after.WithdrawnFiles().End(order.Files()) != (refusal == "") || !commit(t, after, Refuse{Version: "v1"}).Settles(order) {
			t.Errorf("with the refusal %q, HQ has withdrawn %v, and has the refusals %v: %v", refusal, after.withdrawals(), after.Refusals, err)
		}
	}
}

func TestAPlantCanRejoinWithoutTheRollbackOfHQsNamesake(t *testing.T) {
	s, shown := lostV9(t)
	namesake := publish("other")
	namesake.Version = "v9"
	s = commit(t, s, namesake, Diverge{shown})
	rollBack, rejoin := Rollback{Version: s.nameFor("v9", shown.Plan.Files("v9"))}, Rejoin{Divergence: shown}
	for _, commands := range [][]Command{{rollBack, rejoin}, {rejoin, rollBack}} {
		after := commit(t, s, commands...)
		if after.IsWithdrawn("v9") || !slices.Contains(after.Plan("p1").Withdrawn, "v9") || len(after.Unheard("p1", plan.Locals{{Kind: plan.Remembered, Version: "v9"}})) > 0 {
			t.Errorf("with the %T first, HQ has withdrawn %v, and the plan %v", commands[0], after.withdrawals(), after.Plan("p1").Withdrawn)
		}
	}
	s = commit(t, s, rejoin)
	s = commit(t, s, Heard{Plant: "p1", Local: s.Unheard("p1", plan.Locals{{Kind: plan.OperatorRollback, Version: "v9"}})[0]})
	if !s.WithdrawnIn("p1", rollBack.Version) || !s.Plan("p1").Locals.Withdrawn("v9") {
		t.Errorf("HQ takes the plant's own rollback as %v, and repeats it as %v", s.Locals["p1"], s.Plan("p1").Locals)
	}
}

func TestTheReportOfALostNamesakeGivesNoAllClear(t *testing.T) {
	s, shown := lostV9(t)
	namesake := publish("other")
	namesake.Version = "v9"
	s = commit(t, s, namesake, Rejoin{Divergence: shown})
	lost := s.NameIn("p1", "v9")
	r, err := commit(t, s, Rollback{Version: lost}).Report(api.RollbackStatus{Version: lost, Done: true}, quality.Log{}, time.Time{})
	if err != nil || !r.Incomplete || !slices.Contains(r.Unreported, "p1") {
		t.Errorf("got %+v, %v", r, err)
	}
}
