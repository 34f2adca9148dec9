package rollout

import (
	"fmt"
	"testing"
)

func TestAShadowTakesAllNodesButThoseThatWatchTheServingVersion(t *testing.T) {
	for _, c := range []struct{ nodes, minServing, keepers int }{{2, 1, 1}, {3, 1, 1}, {5, 1, 1}, {6, 1, 2}, {5, 2, 2}, {5, 4, 3}} {
		file := fmt.Sprintf("settings: {min_serving_per_line: %d}\nplants: [{id: p1, lines: [{id: l1, nodes: %d}]}]", c.minServing, c.nodes)
		s := commit(t, founded(t, file), start(t, "version: v2"))
		if keepers := candidate(s, "p1/l1").FallbackKeepers; len(keepers) != c.keepers {
			t.Errorf("%+v: %v keep their fallback", c, keepers)
		}
	}
}

func TestAShadowGivesUpANodeWhenTheOnlyOneWithTheFallbackLeaves(t *testing.T) {
	file := func(last string) string {
		return "plants: [{id: p1, lines: [{id: l1, nodes: [a, b, c, d" + last + "]}]}]"
	}
	s := commit(t, founded(t, file(", e")), start(t, "version: v2"))
	for _, c := range []Command{
		ApplyFleet{File: fleetFile(t, file(", {id: e, maintenance: true}"))},
		ApplyFleet{File: fleetFile(t, file("")), Retire: everything},
	} {
		if keepers := candidate(commit(t, s, c), "p1/l1").FallbackKeepers; len(keepers) == 0 || keepers[0] != "p1/l1/d" {
			t.Errorf("%v keep their fallback", keepers)
		}
	}
}
