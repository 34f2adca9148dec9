package rollout

import (
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
)

// tolerance returns what the line's plant makes of its candidate, or else of its newest release.
func tolerance(s *State, line fleet.LineID) (float64, plan.Lag) {
	f := (&fence.Memory{Plan: s.Plan(line.Plant())}).Line(line)
	if c, offered := f.Candidate(); offered {
		return f.Tolerance(c.Release)
	}
	return f.Tolerance(f.Releases().Target())
}

func TestALineThatARolloutLeftOutLagsInTheNext(t *testing.T) {
	weaker, missed := plan.Lag{Allowance: 0.28, Skips: true}, plan.Lag{Skips: true}
	for name, c := range map[string]struct {
		file string
		skip bool
		want plan.Lag
	}{
		"skipped":                       {"waves: [{on: '*'}]", true, missed},
		"skipped, with a raised limit":  {"waves: [{on: '*'}]\ngate: {max_recall_drop: 0.3}", true, weaker},
		"excepted":                      {"waves: [{on: '*'}]\nexcept: [p2]", false, missed},
		"unnamed, with a raised limit":  {"waves: [{on: p1}]\ngate: {max_recall_drop: 0.3}", false, weaker},
		"unnamed, with no comparison":   {"waves: [{on: p1}]\ngate: {max_recall_drop: off, min_recall: 0.8}", false, missed},
		"unnamed, with the usual limit": {"waves: [{on: p1}]", false, plan.Lag{}},
	} {
		s := commit(t, founded(t, grid(2, 1)), publish("v3"), start(t, "version: v2\n"+c.file))
		if c.skip {
			s = commit(t, s, Skip{"v2", "p2"})
		}
		s = pass(t, s, "v2")
		running := commit(t, s, start(t, "version: v3\nwaves: [{on: '*'}]"))
		for when, s := range map[string]*State{
			"in the rollout": running, "after it": pass(t, running, "v3"),
			"in a rollout of its own": commit(t, ship(t, s, "v3", "p1"), startOn(t, "v3", "p2")),
		} {
			_, other := tolerance(s, "p1/l1")
			if _, lag := tolerance(s, "p2/l1"); lag != c.want || other != (plan.Lag{}) {
				t.Errorf("%s, %s: the line lags by %+v, and the other by %+v", name, when, lag, other)
			}
		}
	}
}

func TestAnUncomparedReleaseExcusesNoLossOfTheNext(t *testing.T) {
	s := pass(t, commit(t, founded(t, grid(1, 1)), start(t, "version: v2\nwaves: [{on: p1}]\ngate: {max_recall_drop: off, min_recall: 0.8}")), "v2")
	hold := plan.Hold{Version: "v2", Since: s.Rollouts["v2"].Since, Scope: "p1/l1"}
	held := ship(t, commit(t, s, Heard{Plant: "p1", Local: hold.Local(plan.GroundPassesRejects)}), "v3", "p1")
	withdrawn := commit(t, ship(t, s, "v3", "p1"), Rollback{Version: "v2"})
	for name, s := range map[string]*State{"held": held, "withdrawn": withdrawn} {
		if loss, lag := tolerance(s, "p1/l1"); loss != 0 || !lag.Skips {
			t.Errorf("v2 is %s: v3 may lose %v, with the lag %+v", name, loss, lag)
		}
	}
	if v3 := withdrawn.Plan("p1").Lines[0].Good[0]; v3.MaxReinspect() != 1 {
		t.Errorf("without its baseline, the marks of v3 are capped at %v", v3.MaxReinspect())
	}
}
