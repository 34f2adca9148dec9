package relay

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// afterRollback returns an agent whose plan, of epoch 5, has withdrawn v2 and has a line for each node.
// Those in maintenance went into it at epoch 3.
func afterRollback(nodes ...fleet.Node) *Agent {
	p := &plan.Plan{Epoch: 5, Settings: fleet.DefaultSettings(), Withdrawn: []plan.Version{"v2"}, Former: map[fleet.NodeID]plan.Epoch{}}
	for _, n := range nodes {
		p.Lines = append(p.Lines, plan.Line{Line: fleet.Line{ID: n.ID.Line(), Nodes: []fleet.Node{n}}})
		if n.Maintenance {
			p.Former[n.ID] = 3
		}
	}
	a := New(0, 1, 2, 1, Memory{})
	a.Take(0, p, &plan.Signed{})
	return a
}

func (a *Agent) hearServing(id fleet.NodeID, v plan.Version, epoch plan.Epoch) {
	a.Hear(0, poll.Poll{Statement: poll.Statement{Epoch: epoch, Report: health.Node{ID: id, Boot: 1, Default: health.Track{Epoch: epoch, Serving: v}}}})
}

func (a *Agent) view(now time.Duration) (view api.Account) {
	for _, line := range a.Account(now) {
		line.Add(&view, fleet.Everything)
	}
	return view
}

func TestAnAgentThatHearsNobodyCallsNoNodeDown(t *testing.T) {
	a := afterRollback(fleet.Node{ID: onlyNode})
	a.hearServing(onlyNode, "v1", 5)
	if view := a.view(time.Minute); !a.Isolated(time.Minute) || len(view.Stopped) > 0 || len(a.Begin(time.Minute, nil, nil).Report.Agent.Silent) > 0 {
		t.Errorf("while it hears nobody: %+v", view)
	}
	a.HearOtherAgent(time.Minute, 2, poll.OtherAgent{Boot: 2})
	told := a.Begin(time.Minute, nil, nil).Report.Agent.Silent
	if view := a.view(time.Minute); a.Isolated(time.Minute) || len(view.Stopped) != 1 || len(told) != 1 || told[0].Seconds != 60 {
		t.Errorf("while it hears the other agent: %+v, and HQ is told %+v", view, told)
	}
}

func TestAPlantsRollbackAwaitsOrNamesEachNodeInMaintenance(t *testing.T) {
	const working, off, unheard = "p01/l01/n1", "p01/l02/n1", "p01/l03/n1"
	a := afterRollback(fleet.Node{ID: working, Maintenance: true}, fleet.Node{ID: off, Maintenance: true}, fleet.Node{ID: unheard, Maintenance: true})
	a.hearServing(working, "v2", 3)
	a.hearServing(off, "v2", 2)
	r := a.Rollback(time.Minute, "v2")
	if r.Done || r.Serving != 1 || len(r.Waiting) != 1 || r.Waiting[0].Scope != working || len(r.TakenOff) != 2 {
		t.Errorf("got %+v", r)
	}
}

func TestOnlyHQsRecordExcusesANodeThatAnAgentHasNotHeard(t *testing.T) {
	const built, unbuilt = "p01/l01/n1", "p01/l02/n1"
	a := afterRollback(fleet.Node{ID: built}, fleet.Node{ID: unbuilt})
	want := func(when string, nodes, confirmed, alarms int) {
		t.Helper()
		a.HearOtherAgent(time.Minute, 2, poll.OtherAgent{Boot: 2})
		if r, view := a.Rollback(time.Minute, "v2"), a.view(time.Minute); r.Nodes != nodes || r.Confirmed != confirmed || len(view.Stopped) != alarms {
			t.Errorf("%s: %+v and %+v", when, r, view.Stopped)
		}
	}
	answer := func(epoch plan.Epoch, open ...plan.Version) {
		a.Confirmed(0, a.Begin(0, nil, nil), health.Confirmation{Epoch: epoch, Record: &health.Record{NotBuilt: []fleet.NodeID{unbuilt}, Open: open}})
	}
	want("before HQ has spoken", 2, 0, 2)
	answer(4)
	want("on a word from before the rollback", 1, 0, 1)
	answer(5, "v2")
	want("while HQ has it open", 1, 0, 1)
	answer(5)
	want("once HQ has it finished", 1, 1, 1)
	a.hearServing(unbuilt, "v2", 4)
	want("once the other node has been heard", 2, 1, 2)
}

func TestWhoHasConfirmedThePlantsOwnRollbackOutlivesARestart(t *testing.T) {
	const confirms, lags = "p01/l01/n1", "p01/l02/n1"
	a := afterRollback(fleet.Node{ID: confirms}, fleet.Node{ID: lags})
	next := *a.memory.Plan
	next.Epoch, next.Locals = 6, plan.Locals{{Kind: plan.OperatorRollback, Version: "v3"}}
	a.Take(0, &next, &plan.Signed{})
	before := a.Unsaved().Seq
	a.hearServing(confirms, "v1", 6)
	a.hearServing(lags, "v1", 5)
	save := a.Unsaved()
	r := New(0, 1, 2, 2, save.Memory).Rollback(time.Minute, "v3")
	if save.Seq == before || r.Confirmed != 1 || len(r.Waiting) != 1 || r.Waiting[0].Scope != lags {
		t.Errorf("got %+v", r)
	}
}

func TestAnAgentNamesARetiredNodeWhileItHearsItServe(t *testing.T) {
	const retired, unheard = "p01/l01/n2", "p01/l01/n3"
	a := afterRollback(fleet.Node{ID: onlyNode, Maintenance: true})
	a.memory.Plan.Former[retired], a.memory.Plan.Former[unheard] = 5, 5
	want := func(when string, now time.Duration, retiring ...health.Retiring) {
		t.Helper()
		told, r := a.Begin(now, nil, nil).Report.Agent.Retiring, a.Rollback(now, "v2")
		if waits := slices.ContainsFunc(r.Waiting, func(o api.Obstacle) bool { return o.Scope == retired }); !slices.Equal(told, retiring) || waits != (len(told) > 0) {
			t.Errorf("%s: HQ is told %v, and the rollback is %+v", when, told, r)
		}
	}
	a.hearServing(onlyNode, "v2", 4)
	a.hearServing(retired, "v2", 4)
	want("while it serves", 0, health.Retiring{Node: retired, Serving: "v2"})
	want("once it is silent", time.Minute)
	a.hearServing(retired, "", 5)
	want("once it has stopped", 0)
}
