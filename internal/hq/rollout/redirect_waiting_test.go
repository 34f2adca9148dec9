package rollout

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

func TestRollbackToSparesALineThatWaitsForItsOwnLabels(t *testing.T) {
	s := commit(t, founded(t, grid(1, 2)), publish("v3"), start(t, "{version: v2, waves: [{on: p1/l1}]}"))
	for len(s.Active()) > 0 {
		s = commit(t, s, judgement(s, "v2", gate.Advance))
	}
	s = commit(t, s, start(t, "{version: v3, waves: [{on: p1/l1}, {on: '*'}]}"))
	s = commit(t, s, judgement(s, "v3", gate.Advance))
	if s.Rollouts["v3"].Wave() != 2 {
		t.Fatal("the line's wave has not begun")
	}
	last := judgement(s, "v3", gate.Advance)
	delete(last.Taken, "p1/l2")
	for when, s := range map[string]*State{
		"in the rollout": s, "after the promotion": commit(t, s, last), "after a cancellation": commit(t, s, Cancel{"v3"}),
		"after a plain rollback": commit(t, s, Rollback{Version: "v3"}),
	} {
		for try := range 2 {
			next, result, err := s.Enact(request(Rollback{Version: "v3", To: "v2"}))
			if v := next.serves(fleet.TrackID{Line: "p1/l2"}); err != nil || v != "v1" || len(result.LeftOut) > 0 {
				t.Errorf("%s, try %d gives the line %s, and leaves out %v: %v", when, try+1, v, result.LeftOut, err)
			}
			s = next
		}
	}
}

func TestRollbackToOffersNoVersionThatItPassesOver(t *testing.T) {
	track := fleet.TrackID{Line: "p1/l1"}
	missed := commit(t, shipWithout(t, founded(t, grid(1, 1)), "v2", "p1/l1"), publish("v3"), start(t, "{version: v3, waves: [{on: '*'}]}"))
	promoted := commit(t, missed, judgement(missed, "v3", gate.Advance))
	shadowed := commit(t, missed, Cancel{"v3"}, start(t, "{version: v3, waves: [{on: '*', shadow: true}, {on: '*'}]}"))
	held := shipWithout(t, founded(t, grid(1, 1)), "v2")
	held = shipWithout(t, commit(t, held, HoldFleet{Release: held.Rollouts["v2"].Release, Ground: plan.GroundSurge, Seq: held.Seq}), "v3")
	for when, s := range map[string]*State{
		"in the rollout": missed, "after the promotion": promoted, "after a plain rollback": commit(t, promoted, Rollback{Version: "v3"}),
		"under a hold that labels may end": held, "in shadow": shadowed,
	} {
		for try := range 2 {
			s = commit(t, s, Rollback{Version: "v3", To: "v1"})
			if target := s.Target(track).Version; target != "v1" || s.serves(track) != "v1" {
				t.Errorf("%s, try %d has the line serve %s, and its target is %s", when, try+1, s.serves(track), target)
			}
		}
	}
}

func TestRollbackToAfterAPlainOneSaysThatALineWillTakeItsMissedVersion(t *testing.T) {
	missed := commit(t, shipWithout(t, founded(t, grid(1, 1)), "v2", "p1/l1"), publish("v3"))
	s := commit(t, missed, start(t, "{version: v3, waves: [{on: '*', shadow: true}, {on: '*'}]}"), Rollback{Version: "v3"})
	s, result, err := s.Enact(request(Rollback{Version: "v3", To: "v1"}))
	if err != nil {
		t.Fatal(err)
	}
	target := s.Target(fleet.TrackID{Line: "p1/l1"}).Version
	right := target == "v1" || strings.Contains(strings.Join(result.Details, " "), string(target))
	if !right {
		t.Errorf("the line's target is %s, and the answer says %q", target, result.Details)
	}
}

func TestRollbackToMovesTheSameLinesAfterAPlainRollback(t *testing.T) {
	s := commit(t, shipWithout(t, founded(t, grid(1, 2)), "v2"), publish("v3"), start(t, "{version: v3, waves: [{on: p1/l1}, {on: p1}]}"))
	for _, s := range []*State{s, commit(t, s, Rollback{Version: "v3"}), commit(t, s, judgement(s, "v3", gate.RollBack))} {
		s = commit(t, s, Rollback{Version: "v3", To: "v1"})
		wantServes(t, s, "v1", "p1/l1")
		wantServes(t, s, "v2", "p1/l2")
	}
}

func TestRollbackToMovesNoLineThatWasAddedAfterThePlainRollback(t *testing.T) {
	s := commit(t, shipWithout(t, founded(t, grid(1, 1)), "v2"), publish("v3"), startOn(t, "v3", "p1"), Rollback{Version: "v3"})
	wantServes(t, commit(t, s, ApplyFleet{File: fleetFile(t, grid(1, 2))}, Rollback{Version: "v3", To: "v1"}), "v2", "p1/l2")
}

func TestRollbackToNamesTheMissedVersionThatALineKeepsOnOffer(t *testing.T) {
	s := commit(t, shipWithout(t, founded(t, grid(1, 1)), "v2", "p1/l1"), publish("v3"), startOn(t, "v3", "p1"), Cancel{"v3"})
	answers(t, s, Rollback{Version: "v3", To: "v1"}, "will serve v1 only until it takes the newer v2")
}

func TestRollbackToKeepsTheOfferOfANewerVersion(t *testing.T) {
	s := shipWithout(t, shipWithout(t, founded(t, grid(1, 1)), "v2"), "v3", "p1/l1")
	s = commit(t, s, Rollback{Version: "v2", To: "v1"})
	if offer, due := s.LateOffer(fleet.TrackID{Line: "p1/l1"}); !due || offer.Version != "v3" {
		t.Errorf("the line's target is %s", offer.Version)
	}
}

func TestRollbackToUnderANewerVersionsHoldLeavesThatInSight(t *testing.T) {
	s := founded(t, grid(1, 1))
	for _, v := range []plan.Version{"w1", "v2", "v3"} {
		s = shipWithout(t, s, v)
	}
	s = commit(t, s, HoldFleet{Release: s.Rollouts["v3"].Release, Ground: plan.GroundSurge, Seq: s.Seq})
	fallen := commit(t, s, Rollback{Version: "v2", To: "w1"})
	if wantServes(t, fallen, "w1", "p1/l1"); len(fallen.Standing()) != 1 {
		t.Error("status no longer shows the hold")
	}
	wantServes(t, commit(t, fallen, Lift{Version: "v3", Scope: fleet.Everything}), "v3", "p1/l1")
	wantServes(t, answers(t, s, Rollback{Version: "v2", To: "v1"}, "v1 also replaces v3, which is held"), "v1", "p1/l1")
}

func TestAVersionThatARollbackWouldOfferIsNotDeleted(t *testing.T) {
	s := commit(t, founded(t, grid(1, 1)), publish("v3"), start(t, "{version: v2, waves: [{on: '*'}]}"))
	missed := judgement(s, "v2", gate.Advance)
	missed.Taken = nil
	s = commit(t, s, missed, start(t, "{version: v3, waves: [{on: '*'}]}"))
	s = commit(t, s, judgement(s, "v3", gate.Advance))
	if _, offered := commit(t, s, Rollback{Version: "v3"}).Plan("p1").Models["v2"]; !offered {
		t.Fatal("the rollback does not offer it")
	}
	if _, _, err := s.Decide(request(DeleteModel{"v2"})); !errors.Is(err, ErrRefused) {
		t.Errorf("got %v", err)
	}
}

func TestHQsCleanUpKeepsAVersionThatARollbackWouldOffer(t *testing.T) {
	s := shipWithout(t, shipWithout(t, founded(t, grid(1, 1)), "v2", "p1/l1"), "v3")
	for i := range KeepRetired + 2 {
		v := plan.Version(fmt.Sprint("w", i))
		s = commit(t, s, publish(v), startOn(t, v, "p1"), Cancel{v})
	}
	s = commit(t, s, Rollback{Version: "v3"})
	if offer := s.Plan("p1").Lines[0].Candidate.Version; offer != "v2" || s.Models[offer].Deleted || !s.Models["w0"].Deleted {
		t.Errorf("the line is offered %s, and HQ holds %d versions", offer, len(s.Catalogue()))
	}
}

func TestAMissedVersionIsKeptAfterAWayBack(t *testing.T) {
	s := shipWithout(t, shipWithout(t, founded(t, grid(1, 1)), "v2", "p1/l1"), "v1")
	says(t, s, DeleteModel{"v2"}, ErrRefused, "so HQ keeps it")
}

func TestRollbackToMovesNoLineThatJoinedTheFleetAndNeverHadTheVersion(t *testing.T) {
	onV2 := shipWithout(t, founded(t, grid(1, 2)), "v2")
	trial := commit(t, onV2, ApplyFleet{File: fleetFile(t, grid(1, 1)), Retire: everything}, publish("v3"), startOn(t, "v3", "p1"))
	for _, s := range []*State{trial, pass(t, trial, "v3")} {
		s = commit(t, s, ApplyFleet{File: fleetFile(t, grid(1, 2))}, Rollback{Version: "v3"}, Rollback{Version: "v3", To: "v1"})
		wantServes(t, s, "v1", "p1/l1")
		wantServes(t, s, "v2", "p1/l2")
	}
}
