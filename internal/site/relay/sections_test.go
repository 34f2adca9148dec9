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

func twoNodesAt(epoch plan.Epoch, withdrawn ...plan.Version) *plan.Plan {
	p := planAt(epoch, withdrawn...)
	p.Agents = []string{"p01/site/1", "p01/site/2"}
	p.Lines = []plan.Line{{Line: fleet.Line{ID: "p01/l01", Nodes: []fleet.Node{{ID: "p01/l01/n1"}, {ID: "p01/l01/n2"}, {ID: "p01/l01/off", Maintenance: true}}}}}
	return p
}

func inSections(p *plan.Plan) *plan.Signed { return new(p.Split().Pack()) }

func pollAt(node fleet.NodeID, level int) poll.Poll {
	report := health.Node{ID: node, Boot: uint64(1 + level), Level: level, Default: health.Track{Serving: "v2"}}
	return poll.Poll{Statement: poll.Statement{Format: poll.Format, Epoch: 1, Report: report}}
}

func TestAPlantGoesOverToSectionsOnlyOnceEveryMachineHasSaidThatItReadsThem(t *testing.T) {
	a := agentAt(1, twoNodesAt(1))
	for _, step := range []struct {
		what string
		hear func()
		want bool
	}{
		{"one node", func() { a.Hear(0, pollAt("p01/l01/n1", 1)) }, false},
		{"the other agent, but not the second node", func() { a.HearOtherAgent(0, 2, poll.OtherAgent{Boot: 1, Level: 1}) }, false},
		{"a node of release 5", func() { a.Hear(0, pollAt("p01/l01/n2", 0)) }, false},
		{"that node, upgraded", func() { a.Hear(0, pollAt("p01/l01/n2", 1)) }, true},
		{"an agent of release 5", func() { a.HearOtherAgent(0, 2, poll.OtherAgent{Boot: 2}) }, false},
	} {
		step.hear()
		if asking, _ := a.Ask(time.Hour); asking.InSections != step.want || asking.After != 1 {
			t.Errorf("after %s, the agent asks %+v", step.what, asking)
		}
	}
	alone := agentAt(1, twoNodesAt(1))
	alone.Hear(0, pollAt("p01/l01/n1", 1))
	alone.Hear(0, pollAt("p01/l01/n2", 1))
	if asking, _ := alone.Ask(time.Hour); asking.InSections {
		t.Error("the agent asks for sections before it has heard the other")
	}
}

func TestAMachineOfRelease5GetsStopOrdersUntilHQGivesThePlanInOnePiece(t *testing.T) {
	a, p := New(0, 1, 2, 1, Memory{}), twoNodesAt(5, "v2")
	a.Take(0, p, inSections(p))
	held := a.Hear(0, pollAt("p01/l01/off", 0))
	answer, _ := signed(a).Answer(0, held)
	stops := func(o plan.Order) bool { return o.Withdraws() && o.Version == "v2" }
	if answer.Plan != nil || answer.View.Epoch != 5 || !slices.ContainsFunc(answer.Orders, stops) {
		t.Errorf("the node gets %+v", answer)
	}
	a.HearOtherAgent(0, 2, poll.OtherAgent{Boot: 2, Epoch: 1})
	if a.Tell(0, 2).Plan != nil {
		t.Error("the other agent is shown a plan that it cannot read")
	}

	asking, _ := a.Ask(time.Hour)
	if asking.InSections || asking.After >= 5 {
		t.Fatalf("the agent asks %+v", asking)
	}
	piece := &plan.Signed{Body: []byte("one piece")}
	a.Answered(0, asking, twoNodesAt(5, "v2"), piece)
	if answer, _ = a.Answer(0, held); answer.Plan != piece || a.Tell(0, 2).Plan != piece || a.Unsaved().Memory.Signed != piece {
		t.Errorf("the node then gets %+v", answer.Plan)
	}
	if asking, _ = a.Ask(time.Hour); asking.After != 5 {
		t.Errorf("the agent goes on asking %+v", asking)
	}
}

func TestANodeGetsOnlyTheSectionsThatItsRecentPlanLacks(t *testing.T) {
	a := New(0, 1, 2, 1, Memory{})
	var given []*plan.Signed
	for epoch := range plan.Epoch(recentPlans + 1) {
		p := twoNodesAt(epoch + 1)
		given = append(given, inSections(p))
		a.Take(0, p, given[epoch])
	}
	newest := given[recentPlans]
	if news := a.NewsFor(given[1].ListID(), newest); len(news.Sections) > 0 {
		t.Errorf("a node with a recent plan gets %d sections that it has", len(news.Sections))
	}
	for _, base := range []plan.ListID{given[0].ListID(), ""} {
		if a.NewsFor(base, newest) != newest {
			t.Errorf("a node with the plan %q does not get all", base)
		}
	}
}
