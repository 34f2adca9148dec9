package relay

import (
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/knownissue"
)

func TestAnAgentIsAloneUntilItHasCaughtUpWithANode(t *testing.T) {
	a := agentAt(1, planAt(5))
	hear := func(epoch plan.Epoch) {
		node := firstPlan().Lines[0].Nodes[0].ID
		a.Hear(time.Hour, poll.Poll{Statement: poll.Statement{Epoch: epoch, Report: health.Node{ID: node, Boot: 1, Seq: 1, Epoch: epoch}}})
	}
	want := func(when string, alone bool) {
		if asking, ready := a.Ask(time.Hour); !ready || asking.Alone != alone {
			t.Errorf("%s: ready %v, alone %v", when, ready, asking.Alone)
		}
	}
	want("before any node", true)
	hear(9)
	want("while the node is ahead", true)
	a.Take(time.Hour, planAt(9), &plan.Signed{})
	want("with the node's plan", false)
}

func TestOneNodeOnAnOldDiskDoesNotVouchForThePlantsPlan(t *testing.T) {
	p := firstPlan()
	p.Epoch = 5
	p.Lines[0].Nodes = append(p.Lines[0].Nodes, fleet.Node{ID: "p01/l01/n2"}, fleet.Node{ID: "p01/l01/n3"})
	a, nodes := agentAt(1, p), p.Lines[0].Nodes
	a.Hear(time.Hour, poll.Poll{Statement: poll.Statement{Epoch: 5, Report: health.Node{ID: nodes[0].ID, Boot: 1, Seq: 1, Epoch: 5}}})
	asking, _ := a.Ask(time.Hour)
	knownissue.Expect(t, asking.Alone, "it would take a restored HQ's plan, having heard 1 of %d nodes", len(nodes))
}
