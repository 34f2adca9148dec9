package rollout

import (
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/plan"
)

// The plans that plants hold name this entry by its mark, so replaying it must give what release 3 gave.
func TestAStoredForcedStartReplaysAsInRelease3(t *testing.T) {
	s := commit(t, founded(t, grid(1, 1)), start(t, "version: v2"))
	admin := s.Tokens[FirstAdmin]
	admin.Revoked = time.Unix(1e9, 0)
	ended := Ended{Tokens: map[plan.Digest]api.Token{admin.Hash: admin}, PlanKey: 2}
	s, _, err := s.Enact(Request{ID: "id", By: FirstAdmin, Time: time.Unix(2e9, 0), Command: StoredForcedStart{Ended: ended}})
	if want := (plan.Point{Epoch: 2e12, Mark: 59939356}); err != nil || s.Point() != want {
		t.Fatalf("the plans are at %+v: %v", s.Point(), err)
	}
	if s.Rollouts["v2"].Phase != api.Paused || s.PlanKey != 2 || !s.Tokens[FirstAdmin].Revoked.IsZero() || s.Upgraded() {
		t.Errorf("the rollout is %s, the key %d and the admin %+v", s.Rollouts["v2"].Phase, s.PlanKey, s.Tokens[FirstAdmin])
	}
}
