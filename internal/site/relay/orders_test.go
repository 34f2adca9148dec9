package relay

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

var rollbackOfV2 = plan.Local{Kind: plan.OperatorRollback, Version: "v2"}

func planAt(epoch plan.Epoch, withdrawn ...plan.Version) *plan.Plan {
	p := &plan.Plan{Epoch: epoch, Settings: fleet.DefaultSettings(), Withdrawn: withdrawn, Models: map[plan.Version]plan.Model{"v1": {}, "v2": {}}}
	for _, v := range withdrawn {
		delete(p.Models, v)
	}
	return p
}

func agentAt(number int, p *plan.Plan) *Agent {
	a := New(0, number, 2, uint64(number), Memory{})
	a.Take(0, p, &plan.Signed{})
	return a
}

func TestANodesBareWordStopsNothing(t *testing.T) {
	a := agentAt(1, planAt(1))
	p := poll.Poll{Statement: poll.Statement{
		Format: poll.Format, Report: health.Node{ID: "p01/l01/n1", Boot: 1}, Epoch: 1,
		Withdrawn: []plan.Version{"v1"},
		Notes:     []plan.Decision{{Local: plan.Local{Kind: plan.CountsRollback, Version: "v1"}, Epoch: 1}},
	}}
	answer, _ := a.Answer(0, a.Hear(0, p))
	if m := signed(a).Memory(); len(m.Withdrawn) > 0 || len(m.Standing()) > 0 || len(a.Begin(0, nil, nil).Report.Locals) > 0 {
		t.Errorf("the agent believed the node: %+v", m)
	}
	if !answer.WantProof {
		t.Error("the agent does not ask for the plan that withdrew the version")
	}
}

func TestAPlantsRollbackStandsUntilTheFleetsAndItsAuditEntryAfterThat(t *testing.T) {
	a := agentAt(1, planAt(1))
	d, _ := a.Decide(plan.Decision{Local: rollbackOfV2, By: "dana", Reason: "cracks"})
	signed(a).Take(0, planAt(2), &plan.Signed{})
	if again, fresh := a.Decide(plan.Decision{Local: rollbackOfV2, By: "erik"}); fresh || again.By != "dana" || !a.memory.Orders.Has(d.ID()) {
		t.Fatalf("under a later plan: %+v", a.memory.Orders)
	}
	a.Take(0, planAt(3, "v2"), &plan.Signed{})
	if audit := a.Audit(); len(a.memory.Orders) > 0 || len(audit) != 1 || audit[0].Reason != "cracks" {
		t.Errorf("after the fleet's rollback: orders %+v, audit %+v", a.memory.Orders, audit)
	}
}

func TestAnAuditEntryCountsOnlyDisksThatHaveIt(t *testing.T) {
	a, b := agentAt(1, planAt(1)), agentAt(2, planAt(1))
	talk := func() {
		for range 2 {
			b.HearOtherAgent(0, 1, a.Tell(0, 2))
			a.HearOtherAgent(0, 2, b.Tell(0, 1))
		}
	}
	d, _ := a.Decide(plan.Decision{Local: rollbackOfV2, By: "dana"})
	signed(a)
	for disks, saver := range []*Agent{b, a} {
		talk()
		if got := a.AuditDisks(d); got != disks {
			t.Fatalf("%d disks, want %d", got, disks)
		}
		saver.Saved(saver.Unsaved())
	}
	if got := a.AuditDisks(d); got != 2 {
		t.Errorf("%d disks, want 2", got)
	}
}

func TestTheAgentsAuditsStayBoundedAndAgree(t *testing.T) {
	a, b := agentAt(1, planAt(1)), agentAt(2, planAt(1))
	for i := range AuditLength + 50 {
		start := plan.Local{Kind: plan.StartNode, Boot: uint64(i + 1)}
		[]*Agent{a, b}[i%2].Decide(plan.Decision{Local: start, Time: time.Unix(int64(i), 0)})
	}
	for range 2 {
		b.HearOtherAgent(0, 1, a.Tell(0, 2))
		a.HearOtherAgent(0, 2, b.Tell(0, 1))
	}
	if audit := a.Audit(); len(audit) != AuditLength || audit[0].Boot != 51 || a.Tell(0, 2).Audit != nil || b.Tell(0, 1).Audit != nil {
		t.Errorf("%d entries, from number %d", len(audit), audit[0].Boot)
	}
}

func TestAPlantsRollbackThatRelease1StoredBecomesAnOrder(t *testing.T) {
	var stored Memory
	stored.Take(planAt(1), &plan.Signed{})
	stored.Locals = plan.Locals{rollbackOfV2, {Kind: plan.AllowStop, Line: "p01/l01", Version: "v1"}}
	a := signed(New(0, 1, 2, 1, stored))
	ask := func(s poll.Statement) (poll.Answer, time.Duration) {
		s.Report, s.Epoch = health.Node{ID: "p01/l01/n1", Boot: 1}, 1
		return a.Answer(settleTime, a.Hear(settleTime, poll.Poll{Statement: s, Seen: poll.View{Boot: 1, Epoch: 1, Settled: true}}))
	}
	if answer, _ := ask(poll.Statement{Format: poll.Format}); len(answer.Orders) != 1 || answer.Orders[0].Local != rollbackOfV2 {
		t.Errorf("a new node gets %+v", answer.Orders)
	}
}

func TestAHoldGoesToHQAndToEachNodeThatKnowsHolds(t *testing.T) {
	p := planAt(1)
	p.Lines = []plan.Line{{Line: fleet.Line{ID: "p01/l01"}, Good: []plan.Release{{Version: "v1", Since: 1}}}}
	a, hold := agentAt(1, p), plan.Local{Kind: plan.Held, Version: "v1", Rollout: 1, Line: "p01/l01"}
	a.Decide(plan.Decision{Local: hold})
	if reported := signed(a).Begin(0, nil, nil).Report.Locals; !slices.Equal(reported, plan.Locals{hold}) {
		t.Errorf("HQ hears %+v", reported)
	}
	said := poll.Statement{Format: poll.Format, Report: health.Node{ID: "p01/l01/n1", Boot: 1}, Epoch: 1}
	if answer, _ := a.Answer(0, a.Hear(0, poll.Poll{Statement: said})); len(answer.Orders) != 1 {
		t.Errorf("a node gets %d orders", len(answer.Orders))
	}
}

func TestAPlantsRollbackNamesTheTwinsThatALaterPlanBrings(t *testing.T) {
	with := func(epoch plan.Epoch, generations map[plan.Version]int) *plan.Plan {
		p := planAt(epoch)
		p.Models, p.Generations = map[plan.Version]plan.Model{}, generations
		for v := range generations {
			p.Models[v] = plan.Model{Digest: plan.Digest{2}}
		}
		return p
	}
	a := agentAt(1, with(1, map[plan.Version]int{"v2": 1}))
	a.Decide(plan.Decision{Local: rollbackOfV2, By: "dana"})
	signed(a).Take(0, with(2, map[plan.Version]int{"twin": 1, "cleared": 2}), &plan.Signed{})
	if m := signed(a).Memory(); !m.Standing().Withdrawn("twin") || m.WithdrawnHere("cleared") {
		t.Errorf("the orders are %+v", m.Standing())
	}
}

func TestHQHearsWhetherAPlantKnewThatTheVersionWasWithdrawn(t *testing.T) {
	republished := planAt(2, "v2")
	republished.Models["v2b"], republished.Republished = plan.Model{}, []plan.Republication{{Of: "v2", As: "v2b"}}
	for want, had := range map[plan.LocalKind]*plan.Plan{plan.OperatorRollback: planAt(1), plan.RepeatedRollback: republished} {
		a := agentAt(1, had)
		a.Decide(plan.Decision{Local: rollbackOfV2, By: "dana"})
		signed(a).Take(0, republished, &plan.Signed{})
		a.Decide(plan.Decision{Local: plan.Local{Kind: plan.CountsRollback, Version: "v2"}})
		if sent := signed(a).Begin(0, nil, nil).Report.Locals; len(sent) != 1 || sent[0].Kind != want {
			t.Errorf("HQ hears %v, want one %s", sent, want)
		}
		if stopped := a.memory.WithdrawnHere("v2b"); stopped != (want == plan.OperatorRollback) {
			t.Errorf("after a %s, v2b is stopped: %t", want, stopped)
		}
	}
}

func TestARollbackThatAPlanHasSettledStandsAgainIfTheNextBringsItsFilesBack(t *testing.T) {
	for _, heard := range []bool{false, true} {
		republished := planAt(3, "v2")
		republished.Models["v2b"], republished.Republished = plan.Model{}, []plan.Republication{{Of: "v2", As: "v2b", Overrules: heard}}
		a := agentAt(1, planAt(1))
		a.Decide(plan.Decision{Local: rollbackOfV2, By: "dana"})
		signed(a).Take(0, planAt(2, "v2"), &plan.Signed{})
		signed(a).Take(0, republished, &plan.Signed{})
		if stopped := signed(a).memory.WithdrawnHere("v2b"); stopped == heard || len(a.Audit()) != 1 {
			t.Errorf("HQ has heard the rollback: %t. v2b is stopped: %t, and the audit is %v", heard, stopped, a.Audit())
		}
	}
}
