package tracker_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

func TestAMachineHasNoAgeFromBeforeItEnrolled(t *testing.T) {
	s := started(t)
	s.play(t, "sim run 10m")
	more := strings.Replace(standardFleet, "lines: [", "lines: [{id: new, nodes: 1}, ", 1) + "  - {id: p99, lines: [{id: l01, nodes: 2}]}\n"
	must[api.Result](t)(s.commit(rollout.Request{Command: rollout.ApplyFleet{File: must[*fleet.File](t)(fleet.Parse("fleet.yaml", []byte(more)))}}))
	status := func(scope fleet.Scope) api.FleetView {
		return must[api.FleetView](t)(s.tracker.Status(s.state, scope, s.now))
	}
	if got := status("p01/new"); got.Nodes[0].Age != 0 || !got.Nodes[0].NotBuilt || got.Lines[0].Age != 0 {
		t.Errorf("the new node is %+v, on the line %+v", got.Nodes[0], got.Lines[0])
	}
	if got := status("p99").Plants[0]; got.Age != 0 || !got.NotBuilt {
		t.Errorf("the new plant is %+v", got)
	}

	enrolled := *s.state
	enrolled.Seq, enrolled.Machines = s.state.Seq+1, map[string]api.MachineRecord{}
	for _, name := range []string{"p01/new/n1", "p99/site/1"} {
		enrolled.Machines[name] = api.MachineRecord{Name: name, Enrolled: s.tracker.Clocks(s.state, s.now).Leader}
	}
	s.state, s.now = &enrolled, s.now+time.Minute
	node, plant := status("p01/new").Nodes[0], status("p99").Plants[0]
	if node.Age != 60 || !node.Unheard || plant.Age != 60 || plant.Agents[0].Age != 60 {
		t.Errorf("a minute after they enrolled, the node is %+v, and the plant %+v", node, plant)
	}
}

func TestStatusWarnsOfACopyOfTheLogThatStaysBehind(t *testing.T) {
	s := started(t)
	lags := func(copied plan.Head, after time.Duration) bool {
		for range 2 {
			agent := s.agentOf("p01")
			agent.Copy = &plan.LogPosition{Head: copied}
			agent.Beacon = s.send("p01", 1, health.Report{Agent: agent})
			s.send("p01", 1, health.Report{Agent: agent})
			s.now, after = s.now+after, 0
		}
		warnings, _ := s.tracker.Warnings(s.state, "p01", s.now)
		return slices.ContainsFunc(warnings, func(w api.Warning) bool { return w.Kind == "copy_lags" })
	}
	if lags(plan.Head{}, time.Second) || !lags(plan.Head{}, time.Hour) || lags(s.state.Head(), time.Hour) {
		t.Error("the warning does not come and go with a lasting lag")
	}
}
