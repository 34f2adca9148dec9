package rollout

import (
	"errors"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

func TestANewPlantDoesNotStartOnAVersionThatTheFleetHolds(t *testing.T) {
	s := shipWithout(t, founded(t, grid(1, 1)), "v2")
	s = commit(t, s, HoldFleet{Release: s.Rollouts["v2"].Release, Seq: s.Seq})
	if len(s.Standing()) != 1 {
		t.Fatalf("the holds are %v", s.Standing())
	}
	grow := ApplyFleet{File: fleetFile(t, grid(2, 1)), Initial: "v2"}
	if _, _, err := s.Enact(request(grow)); err == nil || !strings.Contains(err.Error(), "v2 is held there") {
		t.Fatalf("--initial v2 gives %v", err)
	}
	s = commit(t, commit(t, s, Lift{Version: "v2", Scope: fleet.Everything}), grow)
	if got := s.serves(fleet.TrackID{Line: "p2/l1"}); got != "v2" {
		t.Errorf("after the lift the new line serves %q", got)
	}
}

func TestAHoldOutlastsThreeLaterReleases(t *testing.T) {
	s := shipWithout(t, founded(t, grid(1, 1)), "v2")
	s = commit(t, s, HoldFleet{Release: s.Rollouts["v2"].Release, Seq: s.Seq})
	for _, v := range []plan.Version{"v3", "v4", "v5", "v6"} {
		s = shipWithout(t, s, v)
	}
	// Recording a hold sweeps the old records.
	s = commit(t, s, HoldFleet{Release: s.Rollouts["v6"].Release, Seq: s.Seq})
	s = answers(t, s, Rollback{Version: "v6", To: "v2"}, "will serve v5, not v2: it is held there")
	if len(s.Standing()) > 0 || len(s.Plan("p1").Holds) != 1 {
		t.Errorf("behind v5, %v stand and the plan has %v", s.Standing(), s.Plan("p1").Holds)
	}
	lifted := commit(t, s, Lift{Version: "v2", Scope: fleet.Everything})
	answers(t, lifted, Rollback{Version: "v5", To: "v2"}, "v2 is now the good version")
	for _, v := range []plan.Version{"v5", "v4", "v3"} {
		s = commit(t, s, Rollback{Version: v})
	}
	if s.serves(fleet.TrackID{Line: "p1/l1"}) != "v1" || len(s.Standing()) != 1 {
		t.Errorf("the line serves %s, and %v stand", s.serves(fleet.TrackID{Line: "p1/l1"}), s.Standing())
	}
}

// answers commits a command whose result must have some words.
func answers(t *testing.T, s *State, c Command, words string) *State {
	t.Helper()
	s, result, err := s.Enact(request(c))
	if err != nil || !strings.Contains(result.Summary+strings.Join(result.Details, "\n"), words) {
		t.Fatalf("%T gives %+v and %v, want %q", c, result, err, words)
	}
	return s
}

func TestARetiredLineReturnsUnderItsHold(t *testing.T) {
	s := shipWithout(t, founded(t, grid(1, 2)), "v2")
	hold := func(line fleet.Scope) {
		h := plan.Hold{Version: "v2", Since: s.Rollouts["v2"].Since, Scope: line}
		s = commit(t, s, Heard{Plant: "p1", Local: h.Local(plan.GroundSurge)})
		if e := s.History[len(s.History)-1]; len(e.Held) != 1 || e.Held[0] != h {
			t.Errorf("the history has %+v", e)
		}
	}
	hold("p1/l2")
	s = commit(t, s, ApplyFleet{File: fleetFile(t, grid(1, 1)), Retire: []fleet.Scope{"p1/l2"}})
	hold("p1/l1")
	s = commit(t, s, Lift{Version: "v2", Scope: "p1/l1"})
	if e := s.History[len(s.History)-1]; len(e.Lifted) != 1 || e.Lifted[0].Scope != "p1/l1" || len(s.Standing()) > 0 {
		t.Errorf("the history has %+v, and %v stand", e, s.Standing())
	}
	answers(t, s, ApplyFleet{File: fleetFile(t, grid(1, 2))}, "p1/l2 will serve v1, since v2 is held there")
}

func TestRollbackToGivesNoHeldVersionToALineThatHasNone(t *testing.T) {
	s := shipWithout(t, founded(t, grid(1, 1)), "v2")
	s = commit(t, s, HoldFleet{Release: s.Rollouts["v2"].Release, Seq: s.Seq})
	s = commit(t, s, ApplyFleet{File: fleetFile(t, grid(2, 1)), Initial: "v1"})
	answers(t, s, Rollback{Version: "v1", To: "v2", WithoutFallback: true}, "p2 will not serve v2: it is held there")
}

func TestALiftSparesAHoldThatItsGiverHasNotSeen(t *testing.T) {
	s := shipWithout(t, founded(t, grid(1, 1)), "v2")
	s = commit(t, s, HoldFleet{Release: s.Rollouts["v2"].Release, Seq: s.Seq})
	if _, _, err := s.Enact(request(Lift{Version: "v2", Scope: fleet.Everything, Seen: s.Seq - 1})); !errors.Is(err, ErrRefused) {
		t.Errorf("the lift gives %v", err)
	}
	answers(t, s, Lift{Version: "v2", Scope: fleet.Everything, Seen: s.Seq}, "is lifted")
}

// passed promotes v2, which no line has served, with some lines untried.
func passed(t *testing.T, s *State, untried ...fleet.LineID) *State {
	s = commit(t, s, start(t, "{version: v2, waves: [{on: '*', require: [p1/l1]}], gate: {min_recall: 0.5}}"))
	j := judgement(s, "v2", gate.Advance)
	j.Taken, j.Decision.Untried = nil, untried
	return commit(t, s, j)
}

func TestOnlyALineThatCanCompareInShadowWaitsForItsLabels(t *testing.T) {
	s := founded(t, "plants: [{id: p1, lines: [{id: l1, nodes: 2}, {id: l2, nodes: 2}, {id: l3, nodes: [{id: a, slots: 1}, {id: b, slots: 1}]}]}]")
	if holds := passed(t, s, "p1/l2", "p1/l3").Standing(); len(holds) != 1 || holds[0].Scope != "p1/l2" {
		t.Errorf("the holds are %v", holds)
	}
}

func TestAPlantThatRejoinsKeepsWhatItHasTakenAndWhatIsHeld(t *testing.T) {
	backup := passed(t, founded(t, grid(1, 3)))
	r := backup.Rollouts["v2"].Release
	lost := commit(t, backup, Take{Lines: map[fleet.LineID]plan.Epoch{"p1/l1": r.Since, "p1/l2": r.Since}})
	lost = commit(t, lost, Heard{Plant: "p1", Local: plan.Hold{Version: "v2", Since: r.Since, Scope: "p1/l2"}.Local(plan.GroundSurge)})
	s, _ := New("test", plan.Digest{1}).Restore(backup, RescueStep{What: "restored"}, true)
	s = commit(t, s, Open{Run: 7})
	theirs := lost.Plan("p1")
	s = answers(t, s, Rejoin{Divergence: Divergence{Plant: "p1", Plan: theirs, Points: []plan.Point{theirs.Point()}}}, "the hold of v2 on p1/l2 stays")
	for line, want := range map[fleet.LineID]plan.Version{"p1/l1": "v2", "p1/l2": "v2", "p1/l3": "v1"} {
		if head := s.Releases(fleet.TrackID{Line: line}).Head(); head.Version != want || s.HeldOn(line, r) != (line == "p1/l2") {
			t.Errorf("%s has the head %s, with the holds %v", line, head.Version, s.Holds)
		}
	}
}

func TestLiftingAWiderHoldLeavesALinesOwn(t *testing.T) {
	for _, wider := range []fleet.Scope{"p1", fleet.Everything} {
		s := shipWithout(t, founded(t, grid(1, 2)), "v2")
		r := s.Rollouts["v2"].Release
		heard := func(scope fleet.Scope) Command {
			return Heard{Plant: "p1", Local: plan.Hold{Version: "v2", Since: r.Since, Scope: scope}.Local(plan.GroundSurge)}
		}
		s = commit(t, s, heard("p1/l2"))
		answers(t, s, Lift{Version: "v2", Scope: wider}, "on p1/l2 is lifted")
		s = commit(t, s, map[fleet.Scope]Command{"p1": heard("p1"), fleet.Everything: HoldFleet{Release: r, Seq: s.Seq}}[wider])
		for range 2 {
			s = answers(t, s, Lift{Version: "v2", Scope: wider}, "v2 stays held on p1/l2")
		}
		if sound, blind := s.serves(fleet.TrackID{Line: "p1/l1"}), s.serves(fleet.TrackID{Line: "p1/l2"}); sound != "v2" || blind != "v1" {
			t.Errorf("after the lift of %s the lines serve %s and %s", wider, sound, blind)
		}
	}
}

func TestARolloutThatIsStartedAgainKeepsItsLinesHeld(t *testing.T) {
	file := start(t, "{version: v2, waves: [{on: '*', require: [p1/l1]}]}")
	s := commit(t, founded(t, grid(1, 2)), file)
	h := plan.Hold{Version: "v2", Since: s.Rollouts["v2"].Since, Scope: "p1/l2"}
	s = answers(t, s, Heard{Plant: "p1", Local: h.Local(plan.GroundPassesRejects)}, "so it is held")
	cancel := Cancel{Version: "v2"}
	s = commit(t, s, cancel)
	// A rollout in between leaves the line out, and the record of its own hold sweeps the old ones.
	swept := commit(t, s, start(t, "{version: v2, except: [p1/l2], waves: [{on: '*'}]}"))
	other := plan.Hold{Version: "v2", Since: swept.Rollouts["v2"].Since, Scope: "p1/l1"}
	swept = answers(t, swept, Heard{Plant: "p1", Local: other.Local(plan.GroundPassesRejects)}, "so it is held")
	swept = commit(t, commit(t, swept, Lift{Version: "v2", Scope: "p1/l1"}), cancel)
	for _, s := range []*State{s, swept} {
		s = answers(t, s, file, "v2 stays held on p1/l2,")
		if r := s.Rollouts["v2"].Release; !s.HeldOn("p1/l2", r) || s.HeldOn("p1/l1", r) || len(s.Plan("p1").Holds) != 1 {
			t.Errorf("the holds are %v, and the plan has %v", s.Holds, s.Plan("p1").Holds)
		}
		s = commit(t, s, Lift{Version: "v2", Scope: "p1/l2"})
		if s = commit(t, commit(t, s, cancel), file); len(s.Standing()) > 0 {
			t.Errorf("a lifted hold returns: %v", s.Standing())
		}
	}
}

func TestARolloutThatIsStartedAgainKeepsAHoldHeardAfterItsCancel(t *testing.T) {
	file := start(t, "{version: v2, waves: [{on: '*', require: [p1/l1]}]}")
	running := commit(t, founded(t, grid(1, 2)), file)
	h := plan.Hold{Version: "v2", Since: running.Rollouts["v2"].Since, Scope: "p1/l2"}
	heard, cancel := Heard{Plant: "p1", Local: h.Local(plan.GroundPassesRejects)}, Cancel{Version: "v2"}
	heldAfter := func(commands ...Command) bool {
		s := commit(t, running, commands...)
		return s.HeldOn("p1/l2", s.Rollouts["v2"].Release)
	}
	if !heldAfter(heard, cancel, file) {
		t.Fatal("a hold that was heard before the cancel is forgotten")
	}
	if before, after := heldAfter(cancel, heard, file), heldAfter(cancel, file, heard); !before || !after {
		t.Errorf("held if heard before the new start: %t, and if heard after it: %t", before, after)
	}
	// A plant repeats its latest decisions, and the record of another hold sweeps the old ones.
	other := heard
	other.Local.Line = "p1/l1"
	if heldAfter(heard, cancel, Lift{Version: "v2", Scope: "p1/l2"}, other, heard, file, heard) {
		t.Error("a hold that was lifted returns")
	}
}

func TestAHoldFollowsItsFilesToAnotherName(t *testing.T) {
	s := commit(t, founded(t, grid(1, 2)), start(t, "{version: v2, waves: [{on: '*'}]}"))
	order := plan.Decision{Local: plan.Hold{Version: "v2", Since: s.Rollouts["v2"].Since, Scope: "p1/l2"}.Local(plan.GroundSurge), Epoch: s.Epoch}.Stopping(s.Files("v2"))
	s = commit(t, s, Cancel{Version: "v2"}, Republish{From: "v2", Version: "twin"}, start(t, "{version: twin, waves: [{on: '*'}]}"))
	if s.Plan("p1").Settles(order) {
		t.Error("the plant drops its order before HQ has heard of it")
	}
	s = commit(t, s, Heard{Plant: "p1", Local: order.Local})
	if p := s.Plan("p1"); len(p.Holds) != 1 || !p.Line("p1/l2").Candidate.Shadow || p.Line("p1/l1").Candidate.Shadow || len(s.GateInput(s.Rollouts["twin"]).Holds) != 1 {
		t.Errorf("with the holds %v, the plan has the lines %+v", s.Holds, p.Lines)
	}
	s = answers(t, s, Lift{Version: "twin", Scope: "p1/l2"}, "is lifted")
	if p := s.Plan("p1"); p.Line("p1/l2").Candidate.Shadow || !p.Settles(order) {
		t.Errorf("the hold or its order outlasts the lift: %v", s.Holds)
	}
}

func TestAWaitForLabelsDoesNotSwallowTheAlarmOfAPlantThatWasCutOff(t *testing.T) {
	waiting := passed(t, founded(t, grid(1, 2)), "p1/l2")
	heard := Heard{Plant: "p1", Local: waiting.Holds[0].Local(plan.GroundPassesRejects)}
	for _, s := range []*State{waiting, commit(t, waiting, Lift{Version: "v2", Scope: "p1/l2"})} {
		if holds := commit(t, s, heard).Standing(); len(holds) != 1 || !holds[0].Alarm() {
			t.Errorf("the holds are %v", holds)
		}
	}
}

func TestACanaryThatLiftsItsPlantsEarlierHoldFreesNoLineOfALaterWave(t *testing.T) {
	s := commit(t, founded(t, grid(2, 2)), start(t, "{version: v2, waves: [{on: '*'}]}"))
	h := plan.Hold{Version: "v2", Since: s.Rollouts["v2"].Since, Scope: "p1"}
	s = commit(t, s, Heard{Plant: "p1", Local: h.Local(plan.GroundPassesRejects)}, Cancel{Version: "v2"},
		start(t, "{version: v2, waves: [{on: '*', shadow: true}, {on: p1/l1}, {on: '*'}]}"))
	s = pass(t, s, "v2")
	byLabels, _, err := s.Enact(Request{By: api.ByGate, Command: LiftHolds{Version: "v2", Holds: []plan.Hold{h}}})
	if err != nil {
		t.Fatal(err)
	}
	byLabels = commit(t, byLabels, Lift{Version: "v2", Scope: "p1/l1"})
	for s, want := range map[*State]int{byLabels: 1, commit(t, s, Lift{Version: "v2", Scope: "p1"}): 0} {
		next := commit(t, s, judgement(s, "v2", gate.Advance))
		third := commit(t, s, Cancel{Version: "v2"}, start(t, "{version: v2, waves: [{on: [p1/l2, p2]}]}"))
		for _, holds := range [][]plan.HoldRecord{next.Standing(), third.Standing()} {
			if len(holds) != want || want > 0 && (holds[0].Scope != "p1/l2" || holds[0].Alarm()) {
				t.Errorf("the holds are %v, want %d", holds, want)
			}
		}
	}
}

func TestEachLineWaitsForItsOwnLabelsOnceOthersHaveLiftedItsPlantsEarlierHold(t *testing.T) {
	for file, liftedFirst := range map[string]bool{
		"waves: [{on: '*'}]":                          false, // the line may have stood still
		"waves: [{on: '*', approve: true}]":           true,
		"waves: [{on: '*', shadow: true}, {on: '*'}]": true,
		"waves: [{on: p1/l1}, {on: '*'}], gate: {max_recall_drop: off, min_recall: 0.9}": false,
	} {
		s := commit(t, founded(t, grid(2, 2)), start(t, "{version: v2, waves: [{on: '*'}]}"))
		h := plan.Hold{Version: "v2", Since: s.Rollouts["v2"].Since, Scope: "p1"}
		again := start(t, "{version: v2, "+file+"}")
		s = commit(t, s, Heard{Plant: "p1", Local: h.Local(plan.GroundPassesRejects)}, Cancel{Version: "v2"}, again)
		s, _, err := s.Enact(Request{By: api.ByGate, Command: LiftHolds{Version: "v2", Holds: []plan.Hold{h}}})
		if err != nil {
			t.Fatal(err)
		}
		if liftedFirst {
			s = commit(t, s, Cancel{Version: "v2"}, again)
		}
		if s.Rollouts["v2"].NeedsApproval() {
			s = commit(t, s, Approve{Version: "v2"})
		}
		if s.Rollouts["v2"].Wave() < len(again.Spec.Waves) {
			s = commit(t, s, judgement(s, "v2", gate.Advance))
		}
		if r := s.Rollouts["v2"].Release; !s.HeldOn("p1/l2", r) || s.HeldOn("p2/l2", r) {
			t.Errorf("%s: the holds are %v", file, s.Standing())
		}
	}
}
