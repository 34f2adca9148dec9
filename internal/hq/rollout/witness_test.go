package rollout

import (
	"testing"

	"kestrel/internal/health"
)

func TestHQRemembersAgentsStartsWithoutChangingAPlan(t *testing.T) {
	before := founded(t, grid(2, 2))
	first, second := Witnessed{"p1", 1, health.Claim{Start: 10, Founded: 5}}, Witnessed{"p1", 1, health.Claim{Start: 20, Founded: 15}}
	s := commit(t, before, first, first, second, Witnessed{Plant: "p2", Agent: 1}, Witnessed{"p9", 1, first.Claim})
	if w := s.Witnesses["p1"]; s.Epoch != before.Epoch || s.Seq != before.Seq+2 || w.Founded != 5 || w.Starts[1] != 20 || len(s.Witnesses) != 1 {
		t.Errorf("epoch %d and change %d have %v", s.Epoch, s.Seq, s.Witnesses)
	}
	grown := commit(t, s, ApplyFleet{File: fleetFile(t, grid(2, 3)), Initial: "v1", Retire: everything})
	shrunk := commit(t, grown, ApplyFleet{File: fleetFile(t, grid(2, 1)), Initial: "v1", Retire: everything})
	if grown.Witnesses["p1"].Retired != 0 || shrunk.Witnesses["p1"].Retired != shrunk.Epoch {
		t.Errorf("with more nodes %v, and with fewer %v", grown.Witnesses, shrunk.Witnesses)
	}
}
