package rollout

import (
	"errors"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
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
	s = commit(t, s, Rollback{Version: "v3", To: "v2"})
	if v := s.serves(fleet.TrackID{Line: "p1/l2"}); v != "v1" {
		t.Errorf("the line gets %s", v)
	}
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
