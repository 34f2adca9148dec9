package relay

import (
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// Such a node drops the plant's order with the first plan that withdraws its version, and would serve the new name unmarked.
func TestANodeOfRelease5GetsNoPlanThatBringsBackWhatItsPlantRolledBack(t *testing.T) {
	at := func(epoch plan.Epoch, republished ...plan.Republication) *plan.Plan {
		p := firstPlan()
		p.Epoch, p.Republished = epoch, republished
		if epoch > 1 {
			p.Withdrawn, p.Models = []plan.Version{"v2"}, map[plan.Version]plan.Model{"v1": {}, "v2b": {}}
		}
		return p
	}
	for level, want := range []plan.Epoch{2, 3} {
		a := agentAt(1, at(1))
		a.Hear(0, poll.Poll{Statement: poll.Statement{Format: poll.Format, Report: health.Node{ID: "p01/l01/n1", Boot: 1, Level: level}}})
		a.Decide(plan.Decision{Local: rollbackOfV2, By: "dana"})
		signed(a).Offer(0, at(2), &plan.Signed{})
		unheard := at(3, plan.Republication{Of: "v2", As: "v2b"})
		a.Offer(0, unheard, &plan.Signed{})
		// HQ hears the rollback, and moves on to a plan with the same fleet file.
		a.Confirmed(0, a.Begin(0, nil, nil), health.Confirmation{Epoch: 4, Terms: unheard.Terms()})
		if got := a.memory.Epoch(); got != want {
			t.Errorf("beside a node of level %d, epoch %d is in force, want %d", level, got, want)
		}
		a.Offer(0, at(4, plan.Republication{Of: "v2", As: "v2b", Overrules: true}), &plan.Signed{})
		if got := a.memory.Epoch(); got != 4 {
			t.Errorf("beside a node of level %d, the plan that knows of the rollback waits", level)
		}
	}
}

func TestALineThatItsPlantHasSentBackNoLongerWaitsForThatVersion(t *testing.T) {
	const line = "p01/l01"
	p, back := planAt(3), plan.Release{Version: "v1", Since: 3}
	p.Lines = []plan.Line{{
		Line: fleet.Line{ID: line}, Good: []plan.Release{{Version: "v2", Since: 2}, {Version: "v1", Since: 1}},
		Candidate: &plan.Candidate{Release: back, Back: true, Shadow: true},
	}}
	p.Holds = []plan.HoldRecord{{Hold: plan.Hold{Version: "v1", Since: back.Since, Scope: line}, Ground: plan.GroundUntried}}
	a := agentAt(1, p)
	if rows := a.Holds(); len(rows) != 1 {
		t.Fatalf("before the rollback, the plant lists %+v", rows)
	}
	a.Decide(plan.Decision{Local: rollbackOfV2, By: "dana"})
	if rows := signed(a).Holds(); len(rows) > 0 {
		t.Errorf("the line serves v1, and the plant lists %+v", rows)
	}
}
