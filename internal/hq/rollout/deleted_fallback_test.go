package rollout

import (
	"testing"

	"kestrel/internal/plan"
	"kestrel/internal/platform/knownissue"
)

func TestALineFallsBackPastADeletedVersion(t *testing.T) {
	s := commit(t, founded(t, grid(1, 1)), publish("v3"), publish("v4"), publish("v5"))
	for _, v := range []plan.Version{"v2", "v3", "v4", "v5"} {
		s = shipWithout(t, s, v)
	}
	s = commit(t, s, DeleteModel{"v2"}, Rollback{Version: "v5"}, Rollback{Version: "v4"}, Rollback{Version: "v3"})
	head := s.Plan("p1").Lines[0].Good[0].Version
	knownissue.Expect(t, head == "v1", "the line is sent to %s", head)
}
