package rollout

import (
	"testing"

	"kestrel/internal/plan"
)

func TestFilesThatALostHistoryHasStoppedStaySoWhenTheyArePublishedAgain(t *testing.T) {
	old, namesake, again := founded(t, grid(2, 2)), publish("other"), publish("v9")
	namesake.Version, again.Version = "v9", "again"
	started := commit(t, old, publish("v9"), start(t, "version: v9"))
	alarm := plan.Hold{Version: "v9", Since: started.Rollouts["v9"].Since, Scope: "p1"}.Local(plan.GroundSurge)
	for _, stop := range []plan.Local{alarm, {Kind: plan.OperatorRollback, Version: "v9"}} {
		lost := commit(t, started, Heard{Plant: "p1", Local: stop})
		cutOff := Divergence{Plant: "p1", Plan: started.Plan("p1"), Points: []plan.Point{started.Point()}, Locals: plan.Locals{stop}}
		for _, own := range []Publish{publish("other"), namesake} {
			ours := commit(t, old, own)
			for name, s := range map[string]*State{
				"a plant's report": commit(t, ours, Open{Run: 2, Foreign: lost.Epoch}, Diverge{cutOff}),
				"a copy":           commit(t, ours, Open{Run: 2, Foreign: 1}, Bury{Plant: "p1", Copy: lost}),
				"a restore":        restoreOver(t, ours, lost),
			} {
				s = commit(t, s, again)
				if !s.alarmOn("p1/l1", "again") && !s.WithdrawnIn("p1", "again") {
					t.Errorf("after %s beside HQ's %s, the %s is lost", name, own.Version, stop.Kind)
				}
				if s.alarmOn("p1/l1", own.Version) || s.WithdrawnIn("p1", own.Version) {
					t.Errorf("after %s, the %s stops HQ's %s", name, stop.Kind, own.Version)
				}
			}
		}
	}
}
