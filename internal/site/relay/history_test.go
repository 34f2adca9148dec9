package relay

import (
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

func TestAnAgentCountsANodeOnceItHasCaughtUpWithIt(t *testing.T) {
	a := agentAt(1, planAt(5))
	hear := func(epoch plan.Epoch) {
		node := firstPlan().Lines[0].Nodes[0].ID
		a.Hear(time.Hour, poll.Poll{Statement: poll.Statement{Epoch: epoch, Report: health.Node{ID: node, Boot: 1, Seq: 1, Epoch: epoch}}})
	}
	want := func(when string, abreast int) {
		if asking, ready := a.Ask(time.Hour); !ready || asking.Abreast != abreast {
			t.Errorf("%s: ready %v, abreast of %d", when, ready, asking.Abreast)
		}
	}
	want("before any node", 0)
	hear(9)
	want("while the node is ahead", 0)
	a.Take(time.Hour, planAt(9), &plan.Signed{})
	want("with the node's plan", 1)
}

// HQ holds a poll for long, and has compared only the plan that it named with its own history.
func TestTheAnswerToAHeldPollMustFollowFromThePlanThatTheAgentHoldsByThen(t *testing.T) {
	withMarks := func(epoch plan.Epoch, newestFirst ...plan.Mark) *plan.Plan {
		p := planAt(epoch)
		for _, mark := range newestFirst {
			p.History = p.History.With(mark)
		}
		return p
	}
	fromAMate := withMarks(6, 60, 50)
	for name, c := range map[string]struct {
		meanwhile, answer *plan.Plan
		want              plan.Epoch
	}{
		"the plan is still the one that was named": {nil, withMarks(90, 900), 90},
		"the answer follows from the mate's plan":  {fromAMate, withMarks(7, 70, 60, 50), 7},
		"HQ has lost the mate's plan":              {fromAMate, withMarks(7, 71, 61, 50), 6},
	} {
		a := agentAt(1, withMarks(5, 50))
		asked, _ := a.Ask(time.Hour)
		if c.meanwhile != nil {
			a.Take(time.Hour, c.meanwhile, &plan.Signed{})
		}
		if a.Answered(time.Hour, asked, c.answer, &plan.Signed{}); a.Offered() != c.want {
			t.Errorf("%s: the agent has epoch %d, want %d", name, a.Offered(), c.want)
		}
	}
}
