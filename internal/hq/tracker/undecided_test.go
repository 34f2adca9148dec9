package tracker_test

import (
	"strings"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

func TestAHoldCallsAPersonAfterADayOrAnHourWhereMarksGoUnlabelled(t *testing.T) {
	s := promoted(t, standardFleet, "{}")
	s.faults["unlabelled"] = fleet.NewScopes("p01", "p02")
	for plant, marked := range map[fleet.PlantID]int64{"p01": 500, "p02": 20} {
		tally := s.losses(plant, 10, 5000)
		tally.Counts.OnlyIncumbent.Judged = marked
		s.send(plant, 1, health.Report{Agent: s.agentOf(plant), Tallies: []health.Tally{tally}})
		h := plan.Hold{Version: "v2", Since: s.state.Rollouts["v2"].Since, Scope: fleet.Scope(plant)}
		s.plants[plant].locals = append(s.plants[plant].locals, h.Local(plan.GroundSurge))
	}
	s.commitTotals(t)
	s.play(t, "sim run 5s")
	for age, want := range map[time.Duration]map[fleet.Scope]string{
		59 * time.Minute: {},
		61 * time.Minute: {"p01": "under a tenth"},
		23 * time.Hour:   {"p01": "under a tenth"},
		25 * time.Hour:   {"p01": "under a tenth", "p02": "a day's labels"},
	} {
		view, err := s.tracker.Status(s.state, fleet.Everything, s.now+age)
		if err != nil || len(view.Holds) != 2 {
			t.Fatalf("the holds are %+v: %v", view.Holds, err)
		}
		for _, h := range view.Holds {
			if h.NeedsPerson != (want[h.Scope] != "") || !strings.Contains(h.Reason, want[h.Scope]) {
				t.Errorf("after %s: %+v", age, h)
			}
		}
	}
}

func TestAHoldThatNoLabelsCanLiftCallsAPersonAtOnce(t *testing.T) {
	s := promoted(t, standardFleet, "{}")
	s.faults["unlabelled"] = fleet.NewScopes("p01")
	h := plan.Hold{Version: "v2", Since: s.state.Rollouts["v2"].Since, Scope: "p01/l01"}
	s.plants["p01"].locals = append(s.plants["p01"].locals, h.Local(plan.GroundManyMisses))
	s.play(t, "sim run 5s")
	view, err := s.tracker.Status(s.state, fleet.Everything, s.now)
	if err != nil || len(view.Holds) != 1 || !view.Holds[0].NeedsPerson || !strings.Contains(view.Holds[0].Reason, "no labels can lift") {
		t.Errorf("the holds are %+v: %v", view.Holds, err)
	}
}
