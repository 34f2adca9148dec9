package rollout

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plan/preview"
)

// shipWithout promotes the version everywhere, while some lines have not begun to serve it.
func shipWithout(t *testing.T, s *State, v plan.Version, lines ...fleet.LineID) *State {
	t.Helper()
	if _, known := s.Models[v]; !known {
		s = commit(t, s, publish(v))
	}
	s = commit(t, s, startOn(t, v, "'*'"))
	last := judgement(s, v, gate.Advance)
	for _, line := range lines {
		delete(last.Taken, line)
	}
	return commit(t, s, last)
}

// wantTrack compares a line's plan, in which brackets mark the releases that have only passed.
func wantTrack(t *testing.T, s *State, id fleet.LineID, want string) {
	t.Helper()
	var words []string
	line := s.Plan(id.Plant()).Line(id)
	for _, r := range line.Track("").Releases() {
		words = append(words, fmt.Sprintf(map[bool]string{true: "%s", false: "(%s)"}[r.Taken()], r.Version))
	}
	if c := line.Candidate; c != nil {
		words = append(words, "offers", string(c.Version))
	}
	if got := strings.Join(words, " "); got != want {
		t.Errorf("%s has %s, want %s", id, got, want)
	}
}

func TestALineThatMissesPromotionsIsOfferedItsTargetUntilItTakesIt(t *testing.T) {
	s := shipWithout(t, shipWithout(t, founded(t, grid(2, 1)), "v2", "p2/l1"), "v3", "p2/l1")
	wantTrack(t, s, "p1/l1", "v3 v2 v1")
	wantTrack(t, s, "p2/l1", "(v3) (v2) v1 offers v3")
	if line := s.Plan("p2").Lines[0]; len(line.Good) != 1 || !line.Candidate.Late || len(s.Plan("p2").Rollouts) != 1 {
		t.Errorf("release 3 would read %+v", line)
	}
	wantTrack(t, commit(t, s, Rollback{Version: "v3"}), "p2/l1", "(v2) v1 offers v2")
	wantTrack(t, commit(t, s, publish("v4"), startOn(t, "v4", "'*'")), "p2/l1", "(v3) (v2) v1 offers v4")
	s = commit(t, s, Take{Lines: map[fleet.LineID]plan.Epoch{"p2/l1": s.Rollouts["v3"].Since}})
	wantTrack(t, s, "p2/l1", "v3 (v2) v1")
}

func TestALineWithoutAHeadIsOfferedNothingUntilAPersonChooses(t *testing.T) {
	s := shipWithout(t, founded(t, grid(1, 1)), "v2", "p1/l1")
	s = says(t, s, Rollback{Version: "v1"}, nil, "its verdicts are marked: name one with kestrel rollback v1 --to VERSION")
	wantTrack(t, s, "p1/l1", "(v2)")
	wantTrack(t, commit(t, s, startOn(t, "v2", "p1/l1")), "p1/l1", "(v2) offers v2")
	s = says(t, s, Rollback{Version: "v1", To: "v2"}, nil, "had not taken v2")
	if wantTrack(t, s, "p1/l1", "v2"); s.Good[""]["p1/l1"][0].Stage() != plan.Chosen {
		t.Error("its nodes would wait for HQ's word")
	}
}

func TestALineOnWhichTheNewestVersionNeverLoadsTakesOneThatItsReferencesHaveCleared(t *testing.T) {
	s := shipWithout(t, shipWithout(t, founded(t, grid(1, 2)), "v2", "p1/l2"), "v3", "p1/l2")
	s = ship(t, s, "v2", "p1/l2")
	wantTrack(t, s, "p1/l1", "v3 v2 v1")
	if wantTrack(t, s, "p1/l2", "v2 (v3) v1"); !s.Good[""]["p1/l2"][0].Compared() {
		t.Error("v2 is not compared with v1")
	}
}

func TestAPromotionKeepsEveryVersionThatAHeardLineHasYetToTry(t *testing.T) {
	s := founded(t, grid(1, 2))
	for week := range 20 {
		s = shipWithout(t, s, plan.Version(fmt.Sprint("w", week)), "p1/l2")
	}
	p := s.Plan("p1")
	for _, line := range p.Lines {
		if releases := line.Track("").Releases(); len(releases) != 21 || p.Models["w0"] != s.Models["w0"].Model {
			t.Errorf("%s has %d releases", line.ID, len(releases))
		}
	}
	if used := slices.Sorted(maps.Keys(s.InUse(""))); fmt.Sprint(used) != "[v1 w17 w18 w19]" {
		t.Errorf("HQ must keep the files of %v", used)
	}
}

func TestAReleaseInheritsTheAllowanceOfAWithdrawnOneThatItWasComparedWith(t *testing.T) {
	weaker := commit(t, founded(t, grid(1, 1)), publish("v3"), start(t, "{version: v2, waves: [{on: p1}], gate: {max_recall_drop: 0.27}}"))
	weaker = pass(t, weaker, "v2")
	for want, s := range map[float64]*State{
		0.25: commit(t, ship(t, weaker, "v3", "p1"), Rollback{Version: "v2"}),
		0:    ship(t, commit(t, weaker, Rollback{Version: "v2"}), "v3", "p1"),
	} {
		for _, s := range []*State{s, ship(t, s, "v4", "p1")} {
			good := s.Plan("p1").Lines[0].Good
			if got := good[len(good)-2]; math.Abs(got.AllowedLoss-want) > 1e-9 {
				t.Errorf("%+v may lose more or less than %v against v1", got, want)
			} else if uncapped := got.MaxReinspect() == 1; uncapped != (want > 0) {
				t.Errorf("%+v has the wrong cap on marks", got)
			}
		}
	}
}

func TestLinesOfRelease3AreConvertedWithoutAChangeOfVersion(t *testing.T) {
	shipped := ship(t, ship(t, ship(t, founded(t, grid(1, 1)), "v2", "p1"), "v3", "p1"), "v4", "p1")
	for want, c := range map[string]struct {
		runs   plan.Version
		stored func(good []plan.Release)
	}{
		"v4 v3 v2 v1":               {"v4", func([]plan.Release) {}},
		"(v4) (v3) v2 v1 offers v4": {"v2", func([]plan.Release) {}},
		"v4 (v3) v2 v1":             {"v4", func(good []plan.Release) { good[0].StoredMissed, good[1].StoredPassed = true, true }},
		"(v4) v3 v2 v1 offers v4":   {"v3", func(good []plan.Release) { good[0].StoredMissed = true }},
		"v4 (v3) (v2) v1":           {"v1", func(good []plan.Release) { good[0].Since, good[0].Unwatched = good[0].Since+1, true }},
	} {
		s := *shipped
		s.Recorded, s.Good = nil, ByTrack[[]plan.Release]{"": {"p1/l1": slices.Clone(shipped.Good[""]["p1/l1"])}}
		c.stored(s.Good[""]["p1/l1"])
		converted := commit(t, &s, Convert{Lines: map[fleet.LineID]plan.Version{"p1/l1": c.runs}})
		wantTrack(t, converted, "p1/l1", want)
		wantTrack(t, commit(t, converted, Convert{Lines: map[fleet.LineID]plan.Version{"p1/l1": "v1"}}), "p1/l1", want)
	}
}

func TestARollbacksPreviewAndAnswerGoPastAVersionThatTheLinePassedOver(t *testing.T) {
	s := shipWithout(t, founded(t, grid(1, 1)), "v2", "p1/l1")
	s = ship(t, commit(t, s, publish("new")), "v3", "p1")
	says(t, s, Rollback{Version: "v3", To: "new"}, nil, "will serve v1, not new")
	p := api.RollbackPreview{Version: "v3"}
	memory := fence.Memory{Plan: s.Plan("p1")}
	preview.AddPlant(&p, "", memory, memory, func(fleet.Line) account.Line { return account.Line{} })
	if len(p.Fallbacks) != 1 || p.Fallbacks[0].To != "v1" {
		t.Errorf("the preview has the fallbacks %+v", p.Fallbacks)
	}
}

func TestANewLineStartsOnTheHeadOfMostOfItsNeighbours(t *testing.T) {
	grown := ApplyFleet{File: fleetFile(t, grid(1, 4))}
	wantTrack(t, commit(t, shipWithout(t, founded(t, grid(1, 3)), "v2", "p1/l1"), grown), "p1/l4", "v2 v1")
	s := commit(t, shipWithout(t, founded(t, grid(1, 3)), "v2", "p1/l1", "p1/l2"), grown)
	wantTrack(t, s, "p1/l4", "(v2) v1")
	wantTrack(t, commit(t, s, Wake{Release: s.Rollouts["v2"].Release, Lines: []fleet.LineID{"p1/l4"}}), "p1/l4", "(v2) v1 offers v2")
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

func TestUnderAHoldALineIsDueToRunItsBaseline(t *testing.T) {
	s := shipWithout(t, founded(t, grid(1, 2)), "v2", "p1/l2")
	s = commit(t, s, HoldFleet{Release: s.Rollouts["v2"].Release, Seq: s.Seq})
	for _, line := range s.Plan("p1").Lines {
		if due := s.StandingOf(fleet.TrackID{Line: line.ID}).Intended; due.Version != "v1" || line.Candidate != nil && !line.Candidate.Shadow {
			t.Errorf("%s is to run %s, with the offer %+v", line.ID, due.Version, line.Candidate)
		}
	}
}

func TestARollbackToAHeldReleaseSaysThatTheBaselineServes(t *testing.T) {
	s := shipWithout(t, founded(t, grid(1, 1)), "v2")
	s = commit(t, s, HoldFleet{Release: s.Rollouts["v2"].Release, Seq: s.Seq})
	_, result, err := shipWithout(t, s, "v3").Enact(request(Rollback{Version: "v3", To: "v2"}))
	if said := strings.Join(result.Details, "\n"); err != nil || !strings.Contains(said, "will serve v1, not v2: it is held there") {
		t.Errorf("%v: %s", err, said)
	}
}
