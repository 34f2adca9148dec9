package check

import (
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/plan"
)

func TestAGoalIsReachedOnlyInTimeWithItsVersionAndAtSpeed(t *testing.T) {
	const node, s = fleet.NodeID("p01/l01/n1"), time.Second
	for name, c := range map[string]struct {
		version     plan.Version
		from, takes time.Duration
		kept        bool
	}{
		"it recovers":           {"v2", 30 * s, s / 100, true},
		"it stays slow":         {"v2", 30 * s, s, false},
		"it keeps its fallback": {"v1", 30 * s, s / 100, false},
		"it comes too late":     {"v2", 80 * s, s / 100, false},
		"it was fast before":    {"v2", 0, s / 100, false},
	} {
		r := NewRecord()
		r.Add(Event{Setup: &Setup{Lines: []fleet.Line{{ID: node.Line(), Nodes: []fleet.Node{{ID: node}}}}}})
		for i := range time.Duration(goalRun) {
			sent := c.from + i*s
			r.Add(Event{Attempt: &traffic.Attempt{Node: node, Part: "a", Sent: sent, Received: sent + c.takes, Verdict: traffic.Verdict{Version: c.version}}})
		}
		if r.Slowness(nil).Kept() {
			t.Error("a run without goals passes")
		}
		var goals []Goal
		for _, kind := range []GoalKind{BesideSlowMachines, AfterOverload, AfterSlowingDown, AfterGrowing} {
			goals = append(goals, Goal{Kind: kind, Nodes: []fleet.NodeID{node}, Version: "v2", Under: s / 2, From: 10 * s, Limit: time.Minute})
		}
		if f := r.Slowness(goals); f.Kept() != c.kept {
			t.Errorf("if %s: %+v", name, f)
		}
	}
}
