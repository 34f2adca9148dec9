package rollout

import "testing"

func TestANodesOwnTagsNeedLevelOneAndReachItsPlan(t *testing.T) {
	file := fleetFile(t, "plants: [{id: p1, lines: [{id: l1, nodes: [n1, {id: n2, tags: {hw: orin}}, n3, n4, n5]}]}]")
	s := commit(t, founded(t, grid(1, 1)), ApplyFleet{File: file})
	if tags := s.Plan("p1").Line("p1/l1").TagsOf("p1/l1/n2"); s.Level != 1 || tags["hw"] != "orin" {
		t.Errorf("the fleet is at level %d, and the node has %s", s.Level, tags)
	}
}
