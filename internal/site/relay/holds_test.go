package relay

import (
	"strconv"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

func TestAPlantsHoldBindsTheNextRolloutOfItsFilesBeforeHQHasHeardOfIt(t *testing.T) {
	const line = "p01/l01"
	offering := func(r plan.Release) *plan.Plan {
		p := planAt(r.Since)
		p.Models[r.Version], p.Generations = plan.Model{Digest: plan.Digest{2}}, map[plan.Version]int{r.Version: 1}
		p.Lines = []plan.Line{{Line: fleet.Line{ID: line}, Good: []plan.Release{{Version: "v1", Since: 1}}, Candidate: &plan.Candidate{Release: r}}}
		return p
	}
	a, twin := agentAt(1, offering(plan.Release{Version: "v2", Since: 2})), plan.Release{Version: "twin", Since: 5}
	a.Decide(plan.Decision{Local: plan.Local{Kind: plan.Held, Version: "v2", Rollout: 2, Line: line, Ground: plan.GroundSurge}})
	signed(a).Take(0, offering(twin), &plan.Signed{})
	if offer, _ := a.memory.Line(line).Candidate(); offer.Version != "twin" || !offer.Shadow {
		t.Errorf("the line's offer is %+v", offer)
	}
}

// The plant is cut off, and its first news from HQ is that the rollouts are cancelled.
func TestAnAgentRepeatsEachHoldUntilHQHasRecordedIt(t *testing.T) {
	const line, holds = "p01/l01", 3 * reportedDecisions
	with := func(epoch plan.Epoch, offer *plan.Candidate) *plan.Plan {
		p := planAt(epoch)
		p.Lines = []plan.Line{{Line: fleet.Line{ID: line}, Good: []plan.Release{{Version: "v1", Since: 1}}, Candidate: offer}}
		if offer != nil {
			p.Models[offer.Version] = plan.Model{Digest: plan.Digest{2}}
		}
		return p
	}
	a := agentAt(1, with(2, &plan.Candidate{Release: plan.Release{Version: "blind", Since: 2}}))
	for i := range holds {
		a.Decide(plan.Decision{Local: plan.Local{Kind: plan.Held, Version: "blind", Rollout: 2, Line: line, Class: strconv.Itoa(i), Ground: plan.GroundSurge}})
	}
	signed(a).Take(0, with(3, nil), &plan.Signed{})
	a = New(0, 1, 2, 2, a.Unsaved().Memory)
	for _, recorded := range []bool{false, true} {
		e := a.Begin(0, nil, nil)
		if len(e.Report.Locals) != holds {
			t.Fatalf("HQ hears of %d holds, want %d", len(e.Report.Locals), holds)
		}
		a.Confirmed(0, e, health.Confirmation{Epoch: 3, Recorded: recorded})
	}
	if left := a.Begin(0, nil, nil).Report.Locals; len(left) > reportedDecisions {
		t.Errorf("it goes on sending %d", len(left))
	}
}
