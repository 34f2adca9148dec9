package rollout

import (
	"fmt"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

func TestRollbackToBringsBackNoThresholdThatWasRolledBack(t *testing.T) {
	s := commit(t, New("test", plan.Digest{1}), tuned("v1", 1, nil), ApplyFleet{File: fleetFile(t, grid(1, 2)), Initial: "v1"},
		tuned("v2", 1, map[fleet.Scope]string{"p1/l1": "a"}), tuned("v3", 1, map[fleet.Scope]string{"p1/l1": "a", "p1/l2": "b"}),
		Rollback{Version: "v2"}, start(t, "{version: v3, waves: [{on: p1}]}"))
	s = release(t, commit(t, s, judgement(s, "v3", gate.Advance)), "v4", gate.Evidence{})
	s = answers(t, s, Rollback{Version: "v4", To: "v3"}, "it has the threshold of v2 there")
	wantServes(t, s, "v1", "p1/l1")
	wantServes(t, s, "v3", "p1/l2")
}

func TestRollbackToListsTheLinesThatLeaveAndDoNotGetItsVersion(t *testing.T) {
	s := shipWithout(t, passed(t, founded(t, grid(1, 2)), "p1/l2"), "v3")
	inShadow := commit(t, s, publish("v4"), start(t, "version: v4"))
	onTrial := commit(t, founded(t, grid(1, 2)), publish("v3"), start(t, "{version: v2, waves: [{on: p1/l1}, {on: p1}]}"))
	for _, c := range []struct {
		*State
		Rollback
		want string
	}{
		{s, Rollback{Version: "v3", To: "v2"}, "[p1/l2]"},
		{s, Rollback{Version: "v3", To: "v1"}, "[]"},
		{onTrial, Rollback{Version: "v2", To: "v3"}, "[p1/l1]"},
		{onTrial, Rollback{Version: "v2", To: "v1"}, "[]"},
		{inShadow, Rollback{Version: "v4", To: "v1"}, "[]"},
	} {
		for try := range 2 {
			next, result, err := c.Enact(request(c.Rollback))
			if err != nil || fmt.Sprint(result.LeftOut) != c.want {
				t.Errorf("try %d of %+v leaves out %v, want %s: %v", try+1, c.Rollback, result.LeftOut, c.want, err)
			}
			c.State = next
		}
	}
}

func TestRollbackToSparesARestingProductThatHasNotTriedTheVersion(t *testing.T) {
	s := shipWithout(t, shipWithout(t, founded(t, grid(1, 2)), "v2", "p1/l2"), "v3", "p1/l2")
	for i := range 2 {
		s.Good[""]["p1/l2"][i] = s.Good[""]["p1/l2"][i].At(plan.Parked) // as on a line that made another product
	}
	wantServes(t, answers(t, s, Rollback{Version: "v3", To: "v2"}, "p1/l2 will serve v1, not v2: it must first show"), "v1", "p1/l2")
}
