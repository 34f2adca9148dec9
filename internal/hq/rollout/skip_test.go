package rollout

import (
	"slices"
	"testing"

	"kestrel/internal/fleet"
)

func TestSkippedLineStaysOutAndIsStillAskedAboutARollback(t *testing.T) {
	s := commit(t, founded(t, grid(2, 2)), start(t, "version: v2\nwaves: [{on: [p1]}, {on: [p2]}]"),
		Skip{"v2", "p1/l2"}, Skip{"v2", "p2/l1"}, ApplyFleet{File: fleetFile(t, grid(2, 3))})
	targets := s.Targets["v2"]
	for _, line := range []fleet.LineID{"p1/l2", "p2/l1"} {
		if r, _ := s.Occupant(fleet.TrackID{Line: line}); r != nil || slices.Contains(slices.Concat(targets.RequiredLines(1), targets.RequiredLines(2)), line) {
			t.Errorf("%s is still in the rollout: %+v", line, targets)
		}
	}
	if exposed := commit(t, s, Rollback{Version: "v2"}).Withdrawn["v2"].Exposed; !fleet.NewScopes(exposed...).CoversLine("p1/l2") {
		t.Errorf("a rollback asks only %v", exposed)
	}
}
