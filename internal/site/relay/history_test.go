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

func planOf(run plan.RunID, epoch plan.Epoch, earlier plan.Runs) *plan.Plan {
	p := planAt(epoch)
	p.Run, p.Runs, p.Mark = run, earlier, plan.Mark(epoch).Pack()
	return p
}

// HQ holds a poll for long, and has compared only the plan that it named with its own history.
func TestTheAnswerToAHeldPollCountsOnlyWhileTheAgentHoldsThePlanThatItNamed(t *testing.T) {
	for want, meanwhile := range map[plan.Epoch]*plan.Plan{7: nil, 6: planOf(1, 6, nil)} {
		a := agentAt(1, planOf(1, 5, nil))
		asked, _ := a.Ask(time.Hour)
		if meanwhile != nil {
			a.Take(time.Hour, meanwhile, &plan.Signed{})
		}
		if a.Answered(time.Hour, asked, planOf(1, 7, nil), &plan.Signed{}); a.Offered() != want {
			t.Errorf("the agent has epoch %d, want %d", a.Offered(), want)
		}
	}
}

func TestAnAgentTakesOnlyAPlanThatCoversItsOwn(t *testing.T) {
	for want, next := range map[plan.Epoch]*plan.Plan{5: planOf(2, 90, plan.Runs{1: 4}), 90: planOf(2, 90, plan.Runs{1: 5})} {
		a := agentAt(1, planOf(1, 5, nil))
		if a.Take(time.Hour, next, &plan.Signed{}); a.Offered() != want {
			t.Errorf("after a plan with the runs %v, the agent has epoch %d", next.Runs, a.Offered())
		}
	}
}

func TestANodeWithAPlanOfAnotherHistoryKeepsItAndHearsOfRollbacks(t *testing.T) {
	own := planOf(2, 90, plan.Runs{1: 4})
	own.Withdrawn = []plan.Version{"bad"}
	a, lost := agentAt(1, own), planOf(1, 5, nil).Point()
	report := health.Node{ID: firstPlan().Lines[0].Nodes[0].ID, Boot: 1, Seq: 1, Default: health.Track{Epoch: lost.Epoch, Serving: "bad"}}
	held := a.Hear(time.Hour, poll.Poll{Statement: poll.Statement{Format: poll.Format, Epoch: lost.Epoch, Place: lost, Report: report}})
	if err := a.Sign(func(d plan.Decision) (plan.Order, error) { return plan.NewOrder(d), nil }); err != nil {
		t.Fatal(err)
	}
	e := a.Begin(time.Hour, nil, nil)
	if asking, _ := a.Ask(time.Hour); !slices.Equal(asking.Strays, []plan.Point{lost}) || !slices.Equal(e.Report.Agent.Strays, asking.Strays) {
		t.Errorf("HQ is told of the plans %v and %v", asking.Strays, e.Report.Agent.Strays)
	}
	a.Confirmed(time.Hour, e, health.Confirmation{Epoch: lost.Epoch})
	answer, _ := a.Answer(time.Hour, held)
	if answer.Plan != nil || answer.Confirmed != 0 || len(answer.Orders) != 1 || answer.Orders[0].Version != "bad" {
		t.Errorf("the node gets %+v", answer)
	}
}

func TestABootedAgentHearsItsPlantBeforeItAsksHQForAPlan(t *testing.T) {
	a := agentAt(1, planAt(5))
	want := func(when string, ready bool) {
		t.Helper()
		if _, got := a.Ask(0); got != ready {
			t.Errorf("%s it asks: %t", when, got)
		}
	}
	want("before any node", false)
	node := health.Node{ID: firstPlan().Lines[0].Nodes[0].ID, Boot: 1, Seq: 1, Default: health.Track{Epoch: 9}}
	a.Hear(0, poll.Poll{Statement: poll.Statement{Epoch: 9, Report: node}})
	want("while a node is ahead", false)
	a.Take(0, planAt(9), &plan.Signed{})
	want("with the node's plan", true)
}

func TestADivergedPlantSetsAsideWhatHQHolds(t *testing.T) {
	const line = "p01/l01"
	v2, files := plan.Release{Version: "v2", Since: 2}, plan.Files{Digest: plan.Digest{2}, Generation: 1}
	held := plan.Hold{Version: "v2", Since: 2, Scope: fleet.Everything}
	for name, c := range map[string]struct {
		hold   plan.Hold
		files  plan.Files
		lifted []plan.HoldRecord
		want   bool
	}{
		"in the fleet":                    {hold: held, files: files, want: true},
		"on the line":                     {hold: plan.Hold{Version: "v2", Since: 2, Scope: line}, files: files, want: true},
		"under a later name":              {hold: plan.Hold{Version: "twin", Since: 90, Scope: fleet.Everything}, files: files, want: true},
		"on another line":                 {hold: plan.Hold{Version: "v2", Since: 2, Scope: "p01/l02"}, files: files},
		"of other files under that name":  {hold: held, files: plan.Files{Digest: plan.Digest{3}, Generation: 1}},
		"that the plant's history lifted": {hold: held, files: files, lifted: []plan.HoldRecord{{Hold: held, Ended: 4}}},
	} {
		p := planAt(5)
		p.Plant, p.Lifted, p.Models["v2"], p.Generations = "p01", c.lifted, plan.Model{Digest: files.Digest}, map[plan.Version]int{"v2": 1}
		p.Lines = []plan.Line{{Line: fleet.Line{ID: line}, Good: []plan.Release{v2, {Version: "v1", Since: 1}}}}
		a, answer := agentAt(1, p), health.Confirmation{Holds: []plan.HoldRecord{{Hold: c.hold, Ground: plan.GroundSurge, Files: c.files}}}
		for range 2 {
			a.Confirmed(0, a.Begin(0, nil, nil), answer)
			signed(a)
		}
		if got := a.memory.Line(line).Held(v2); got != c.want || len(a.memory.Orders) > 1 {
			t.Errorf("after a hold %s, the line holds v2: %t, by %d orders", name, got, len(a.memory.Orders))
		}
	}
}
