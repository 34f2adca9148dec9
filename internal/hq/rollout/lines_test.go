package rollout

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

// says decides a command, and wants the words in its refusal or its details.
func says(t *testing.T, s *State, c Command, want error, words string) *State {
	t.Helper()
	next, result, err := s.Enact(request(c))
	said := strings.Join(result.Details, "\n")
	if err != nil {
		said = err.Error()
	}
	if !errors.Is(err, want) || !strings.Contains(said, words) {
		t.Fatalf("%T gives %v and %q, want %v and %q", c, err, said, want, words)
	}
	return next
}

func wantGood(t *testing.T, s *State, line fleet.LineID, want ...plan.Version) {
	t.Helper()
	var got []plan.Version
	for _, r := range s.Fallbacks(fleet.TrackID{Line: line}) {
		got = append(got, r.Version)
	}
	if !slices.Equal(got, want) {
		t.Fatalf("%s has the good versions %v, want %v", line, got, want)
	}
}

// withShaftLine returns a plant on v1, whose third line has been added on v2.
func withShaftLine(t *testing.T) *State {
	add := ApplyFleet{File: fleetFile(t, grid(1, 3)), Initial: "v2"}
	return says(t, founded(t, grid(1, 2)), add, nil, "p1/l3 will serve v2")
}

func TestNewLinesTakeTheirOwnVersionBeforeTheirPlants(t *testing.T) {
	s := withShaftLine(t)
	wantGood(t, s, "p1/l1", "v1")
	wantGood(t, s, "p1/l3", "v2")

	s = commit(t, s, ApplyFleet{File: fleetFile(t, grid(1, 2)), Retire: everything})
	more := ApplyFleet{File: fleetFile(t, grid(1, 4))}
	says(t, s, more, nil, "p1/l4 will serve v1, as most lines of its plant do")
	wantGood(t, says(t, s, more, nil, "p1/l3 will serve v2, as it did before"), "p1/l3", "v2")

	s = commit(t, s, DeleteModel{"v2"})
	wantGood(t, says(t, s, more, nil, "no good version on p1/l3"), "p1/l3")
}

func TestFleetFileStopsOnlyWhatItNamesOrIsIdle(t *testing.T) {
	s := founded(t, grid(2, 2))
	apply := func(text string, retire []fleet.Scope, idle ...fleet.Scope) ApplyFleet {
		return ApplyFleet{File: fleetFile(t, text), Retire: retire, Idle: fleet.NewScopes(idle...)}
	}
	says(t, s, apply(grid(1, 1), nil), ErrRefused, "--retire p1/l2,p2")
	says(t, s, apply(grid(1, 1), []fleet.Scope{"p2"}), ErrRefused, "--retire p2,p1/l2")
	says(t, s, apply(grid(1, 1), []fleet.Scope{"p2"}, "p1/l2"), nil, "")
	says(t, s, apply(grid(1, 2), nil, "p2/l1", "p2/l2"), ErrRefused, "--retire p2")

	renamed := strings.Replace(grid(2, 2), "nodes: 5", "nodes: [a, b]", 1)
	says(t, s, apply(renamed, nil), ErrRefused, "--retire p1/l1")
	onlyFirst := strings.Replace(grid(2, 2), "nodes: 5", "nodes: 1", 1)
	shrink := apply(onlyFirst, nil)
	says(t, s, shrink, ErrRefused, "--retire p1/l1")
	shrink.Serving = fleet.NewScopes("p1/l1/n2")
	says(t, s, shrink, ErrRefused, "--retire p1/l1")
	shrink.Serving = fleet.NewScopes("p1/l1/n1")
	says(t, s, shrink, nil, "")
}

func TestRollbackMayLeaveSomeLinesWithNothingButNotAll(t *testing.T) {
	s := withShaftLine(t)
	says(t, s, Rollback{Version: "v2"}, ErrRefused, "--without-fallback")
	says(t, s, Rollback{Version: "v2", WithoutFallback: true}, nil, "no good version is left on p1/l3")

	s = commit(t, s, start(t, "version: v2\nwaves: [{on: [p1/l1]}]"))
	wantGood(t, says(t, s, Rollback{Version: "v2"}, nil, "no good version is left on p1/l3"), "p1/l1", "v1")
}

func TestTwinsFallTogetherUntilAPersonBringsThemBack(t *testing.T) {
	s := says(t, withShaftLine(t), Publish{Version: "again", Model: publish("v2").Model}, nil, "same files as v2")
	s = commit(t, s, start(t, "version: again\nwaves: [{on: [p1/l1]}]"))
	s = says(t, s, Rollback{Version: "again"}, nil, "v2 has the same files")
	if !s.NoGoodVersion(fleet.TrackID{Line: "p1/l3"}) || !fleet.NewScopes(s.Withdrawn["again"].Exposed...).CoversLine("p1/l3") {
		t.Fatalf("the line on the twin is not held and waited for: %+v", s.Withdrawn)
	}
	says(t, s, start(t, "version: v2"), ErrBadInput, "--from")
	s = commit(t, s, Republish{"v2", "cleared"}, Rollback{Version: "again", To: "cleared"})
	wantGood(t, s, "p1/l3", "cleared")
}

func TestGateCancelsTheWayBackAndWithdrawsNothing(t *testing.T) {
	s := commit(t, founded(t, grid(1, 2)), start(t, "version: v2\nwaves: [{on: [p1/l1]}]"))
	s = commit(t, s, judgement(s, "v2", gate.Advance))

	wider := commit(t, s, start(t, "version: v2\nwaves: [{on: [p1/l2]}]"))
	if !commit(t, wider, judgement(wider, "v2", gate.RollBack)).IsWithdrawn("v2") {
		t.Error("a newer version that fails on further lines is not withdrawn")
	}

	s = commit(t, s, start(t, "version: v1\nwaves: [{on: [p1/l1]}]"))
	if c := s.Plan("p1").Lines[0].Candidate; !c.SentBack {
		t.Errorf("the plant's own counts could withdraw %+v", c)
	}
	s = says(t, s, judgement(s, "v1", gate.RollBack), nil, "v1 is not withdrawn")
	if s.Rollouts["v1"].Phase.Active() {
		t.Error("the rollout goes on")
	}
	wantGood(t, s, "p1/l1", "v2", "v1")
	wantGood(t, s, "p1/l2", "v1")
}

func TestTheReinspectCapReachesThePlanAndOutlivesThePromotion(t *testing.T) {
	for setting, want := range map[string]float64{"": 0.01, "max_reinspect_share: 2%": 0.02, "max_reinspect_share: off": 1} {
		s := commit(t, founded(t, grid(1, 1)), start(t, "version: v2\nwaves: [{on: [p1]}]\n"+setting))
		s = commit(t, s, judgement(s, "v2", gate.Advance))
		if good := s.Plan("p1").Lines[0].Good[0]; good.Version != "v2" || good.MaxReinspect() != want {
			t.Errorf("%q gives %+v", setting, good)
		}
	}
}

func TestASoleMinRecallOutlivesThePromotion(t *testing.T) {
	for drop, want := range map[string]float64{"off": 0.5, "2%": 0} {
		s := commit(t, founded(t, grid(1, 1)), start(t, "version: v2\nwaves: [{on: [p1]}]\ngate: {min_recall: 50%, max_recall_drop: "+drop+"}"))
		s.Rollouts["v2"].Floor = plan.RecallFloor{} // as release 3 begins it
		s = commit(t, s, judgement(s, "v2", gate.Advance))
		byRelease3, stored := *s, slices.Clone(s.Good[""]["p1/l1"])
		stored[0].Floor = plan.RecallFloor{}
		byRelease3.Recorded, byRelease3.Good = nil, ByTrack[[]plan.Release]{"": {"p1/l1": stored}}
		for _, s := range []*State{s, commit(t, &byRelease3, Convert{Lines: map[fleet.LineID]plan.Version{"p1/l1": "v2"}})} {
			if good := s.Plan("p1").Lines[0].Good[0]; good.Version != "v2" || good.Floor.MinRecall != want {
				t.Errorf("%q gives %+v", drop, good)
			}
		}
	}
}

func TestFilesThatAPlantRolledBackDoNotReturnUnderANewName(t *testing.T) {
	s := commit(t, founded(t, grid(2, 1)), Heard{Plant: "p1", Local: plan.Local{Kind: plan.OperatorRollback, Version: "v2"}})
	s = commit(t, s, Publish{Version: "again", Model: publish("v2").Model}, Republish{"v2", "cleared"})
	says(t, s, start(t, "version: again"), nil, "the rollout leaves out p1")
	says(t, s, start(t, "version: again\nexcept: [p1]"), nil, "")
	says(t, s, start(t, "version: cleared"), nil, "")
}

func TestFilesThatCameBackAfterAFalseAlarmStayBack(t *testing.T) {
	old := commit(t, founded(t, grid(1, 2)), Rollback{Version: "v2"})
	s := commit(t, old, Republish{"v2", "cleared"})
	commit(t, s, DeleteModel{"cleared"}, twinOfV2("cleared"), startOn(t, "cleared", "p1"))

}

// fromFolderOf publishes a version whose folder is that of the others.
func fromFolderOf(v plan.Version, others ...plan.Version) PublishChecked {
	c := PublishChecked{Publish: publish(v)}
	for _, each := range append(others, v) {
		c.Needs.FolderDigests = append(c.Needs.FolderDigests, publish(each).Model.Digest)
	}
	return c
}

func TestARollbackNamesAVersionFromTheSameFolder(t *testing.T) {
	s := commit(t, founded(t, grid(1, 1)), fromFolderOf("again", "v2", "later"), publish("later"))
	all := []plan.Version{"v2", "again", "later"}
	for _, v := range all {
		for _, other := range all {
			if other != v {
				says(t, s, Rollback{Version: v}, nil, string(other)+" is from the same folder")
			}
		}
	}
	if got := s.fromSameFolder("v1"); len(got) > 0 {
		t.Errorf("v1 is taken to share its folder with %v", got)
	}
}

func TestARollbackNamesAVersionThatAStoredRecordLinksByName(t *testing.T) {
	s := commit(t, founded(t, grid(1, 1)), publish("again"))
	stored := s.Models["again"]
	stored.SameFolderAs = "v2"
	s.Models["again"] = stored
	says(t, s, Rollback{Version: "v2"}, nil, "again is from the same folder")
	says(t, s, Rollback{Version: "again"}, nil, "v2 is from the same folder")
}
