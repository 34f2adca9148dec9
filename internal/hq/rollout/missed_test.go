package rollout

import (
	"slices"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

// shipWithoutP2 promotes the version everywhere, while p2 has not begun to serve it.
func shipWithoutP2(t *testing.T, s *State, v plan.Version) *State {
	t.Helper()
	s = commit(t, s, startOn(t, v, "'*'"))
	last := judgement(s, v, gate.Advance)
	last.Missed = []fleet.PlantID{"p2"}
	return commit(t, s, last)
}

func wantMissed(t *testing.T, s *State, plant fleet.PlantID, when string, want ...plan.Version) {
	t.Helper()
	var got []plan.Version
	for _, r := range s.Plan(plant).Lines[0].Good {
		if r.Missed {
			got = append(got, r.Version)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("%s: %s waits for %v, want %v", when, plant, got, want)
	}
}

func TestNoRollbackOrCancelWaitsForAPlantsWindow(t *testing.T) {
	waiting := shipWithoutP2(t, ship(t, commit(t, founded(t, grid(2, 1)), publish("v3"), publish("v4")), "v2", "'*'"), "v3")
	wantMissed(t, waiting, "p1", "after the promotion")
	wantMissed(t, waiting, "p2", "after the promotion", "v3")
	back := startOn(t, "v2", "'*'")
	for name, commands := range map[string][]Command{
		"a rollback":                    {Rollback{Version: "v2"}},
		"a rollback with --to":          {Rollback{Version: "v2", To: "v4"}},
		"the watch's rollback":          {ProvenLoss{Version: "v2"}},
		"the plant's own rollback":      {Heard{Plant: "p2", Local: plan.Local{Kind: plan.OperatorRollback, Version: "v2"}}},
		"the cancel of a way back":      {back, Cancel{Version: "v2"}},
		"a skip of the plant on that":   {back, Skip{Version: "v2", Scope: "p2"}},
		"the plant's own change window": {CatchUp{Plant: "p2", Release: waiting.Good["p2/l1"][0]}},
	} {
		wantMissed(t, commit(t, waiting, commands...), "p2", "after "+name)
	}
	for name, commands := range map[string][]Command{
		"a rollback of a fallback":   {Rollback{Version: "v1"}},
		"a later rollout's cancel":   {startOn(t, "v4", "'*'"), Cancel{Version: "v4"}},
		"a later rollout's rollback": {startOn(t, "v4", "'*'"), Rollback{Version: "v4"}},
		"a way back that is frozen":  {Freeze{}, back, Cancel{Version: "v2"}},
		"another plant's rollback":   {Heard{Plant: "p1", Local: plan.Local{Kind: plan.OperatorRollback, Version: "v2"}}},
	} {
		wantMissed(t, commit(t, waiting, commands...), "p2", "after "+name, "v3")
	}
}

func TestAPlantThatMissedTwoPromotionsWaitsForBoth(t *testing.T) {
	s := shipWithoutP2(t, shipWithoutP2(t, commit(t, founded(t, grid(2, 1)), publish("v3")), "v2"), "v3")
	wantMissed(t, s, "p2", "at first", "v3", "v2")
	wantMissed(t, commit(t, s, Rollback{Version: "v3"}), "p2", "after the newer one's rollback", "v2")
	wantMissed(t, commit(t, s, CatchUp{Plant: "p2", Release: s.Good["p2/l1"][0]}), "p2", "after its window")
}

func TestALineThatIsRetaggedWhileItWaitsTakesTheVersionForItsProduct(t *testing.T) {
	both := PublishChecked{Publish: publish("both"), Needs: api.ModelNeeds{Tags: fleet.TagFilter{"product": {"shaft", "knuckle"}}}}
	s := commit(t, New("test", plan.Digest{1}), publishFor("s1", "shaft"), both, ApplyFleet{File: linesFor(t, "shaft"), Initial: "s1"}, startOn(t, "both", "p1"))
	last := judgement(s, "both", gate.Advance)
	last.Missed = []fleet.PlantID{"p1"}
	s = commit(t, s, last)
	wantMissed(t, commit(t, s, ApplyFleet{File: linesFor(t, "shaf")}), "p1", "after a slip in its tag", "both")
	wantMissed(t, commit(t, s, ApplyFleet{File: linesFor(t, "knuckle")}), "p1", "as a knuckle line")
}

func TestARollbackSaysThatAPlantStillWaitsForTheVersionThatItNames(t *testing.T) {
	s := shipWithoutP2(t, shipWithoutP2(t, commit(t, founded(t, grid(2, 1)), publish("v3")), "v2"), "v3")
	s = says(t, s, Rollback{Version: "v3", To: "v2"}, nil, "p2 will serve v2 once HQ hears its nodes while it may change")
	wantMissed(t, s, "p2", "after the rollback", "v2")
}

func TestARollbackOfAFallbackNamesTheVersionThatAPlantWaitsOn(t *testing.T) {
	s := shipWithoutP2(t, ship(t, commit(t, founded(t, grid(2, 1)), publish("v3")), "v2", "'*'"), "v3")
	says(t, s, Rollback{Version: "v1", To: "v2"}, nil, "p2 will serve v2")
}

func TestARollbackSaysThatItEndsAPlantsWait(t *testing.T) {
	s := shipWithoutP2(t, ship(t, commit(t, founded(t, grid(2, 1)), publish("v3")), "v2", "'*'"), "v3")
	says(t, s, Rollback{Version: "v2"}, nil, "p2 may now take v3, whose promotion it had missed, also in a freeze")
}

func TestARollbackDoesNotSayThatAStuckLineWaits(t *testing.T) {
	s := shipWithoutP2(t, ship(t, commit(t, founded(t, grid(2, 1)), publish("v3")), "v2", "'*'"), "v3")
	says(t, s, Rollback{Version: "v1", To: "v3"}, nil, "p2 will serve v3 once HQ hears")
	// v2 does not load there, so its nodes fall back to v3 at once.
	_, result, err := s.Enact(request(Rollback{Version: "v1", To: "v3", Stuck: []fleet.LineID{"p2/l1"}}))
	if err != nil || !slices.Contains(result.Details, "* will serve v3") {
		t.Errorf("the rollback gives %v and %q", err, result.Details)
	}
}

func TestARetaggedLineDoesNotWaitOnAFormerProductBehindAPassedOverVersion(t *testing.T) {
	forBoth := func(v plan.Version) Command {
		return PublishChecked{Publish: publish(v), Needs: api.ModelNeeds{Tags: fleet.TagFilter{"product": {"shaft", "knuckle"}}}}
	}
	s := commit(t, New("test", plan.Digest{1}), publishFor("s1", "shaft"), forBoth("weak"), forBoth("both"), ApplyFleet{File: linesFor(t, "shaft"), Initial: "s1"})
	s = ship(t, s, "weak", "p1")
	s = commit(t, s, PassedOver{Version: "weak", Since: s.Good["p1/l1"][0].Since, Lines: []fleet.LineID{"p1/l1"}}, startOn(t, "both", "p1"))
	last := judgement(s, "both", gate.Advance)
	last.Missed = []fleet.PlantID{"p1"}
	s = commit(t, s, last)
	wantMissed(t, s, "p1", "as a shaft line", "both")
	wantMissed(t, commit(t, s, ApplyFleet{File: linesFor(t, "knuckle")}), "p1", "as a knuckle line")
}

func TestAFreezeThatOvertakesAPlantsCatchUpHoldsIt(t *testing.T) {
	s := shipWithoutP2(t, commit(t, founded(t, grid(2, 1)), publish("v3")), "v3")
	says(t, commit(t, s, Freeze{}), CatchUp{Plant: "p2", Release: s.Good["p2/l1"][0]}, ErrRefused, "frozen")
}
