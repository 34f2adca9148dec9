package references

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"sync"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/pki/pkitest"
	"kestrel/internal/plant/reference"
	"kestrel/internal/rpc"
)

// markingNode keeps marks as a node does. It tells the agents apart by a port for each.
type markingNode struct {
	t     *testing.T
	mu    sync.Mutex
	marks reference.Marks
	stamp int64
}

func newMarkingNode(t *testing.T) *markingNode { return &markingNode{t: t, marks: reference.Marks{}} }

func (n *markingNode) addrsFor(agent int) func() map[fleet.NodeID]string {
	addr := n.serve("p01/l09/n1", agent)
	return func() map[fleet.NodeID]string { return map[fleet.NodeID]string{"p01/l09/n1": addr} }
}

// serve returns an address at which an agent finds the marks, under a node's certificate.
func (n *markingNode) serve(id fleet.NodeID, agent int) string {
	mux := http.NewServeMux()
	mux.Handle(reference.PathMarks, rpc.Handle(func(_ context.Context, _ pki.Name, m *reference.Mark) (reference.Marks, error) {
		n.mu.Lock()
		defer n.mu.Unlock()
		if m != nil {
			n.marks[agent] = *m
		}
		return maps.Clone(n.marks), nil
	}))
	mux.Handle(reference.PathStamp, rpc.Handle(func(_ context.Context, _ pki.Name, stamp int64) (before int64, _ error) {
		n.mu.Lock()
		defer n.mu.Unlock()
		before, n.stamp = n.stamp, max(n.stamp, stamp)
		return before, nil
	}))
	return pkitest.Serve(n.t, pki.NodeName(id), mux)
}

func TestAnAgentThatStartsAloneGivesASetIfItReachesTheNodesMarks(t *testing.T) {
	for name, tc := range map[string]struct {
		change         func(a, b *agent)
		oldDisk, gives bool
	}{
		"its disk is sound":   {change: func(a, _ *agent) { a.add("y") }, gives: true},
		"it lacks an import":  {change: func(_, b *agent) { b.add("y") }, oldDisk: true},
		"it lacks a removal":  {change: func(a, _ *agent) { a.remove("x") }, oldDisk: true},
		"it missed an import": {change: func(a, b *agent) { a.down.Store(true); b.add("y") }},
		"it missed a collected image": {change: func(_, b *agent) {
			b.collected("live", "D live", 1)
			b.leaveMark(t.Context(), true)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := twoAgents(t)
			a.add("x")
			b.leaveMark(t.Context(), true)
			old := t.TempDir()
			must(t, os.CopyFS(old, os.DirFS(a.Dir)))
			tc.change(a, b)
			if tc.oldDisk {
				a.Dir = old
			}
			b.down.Store(true)
			for range 2 {
				a.crash()
				settle(a)
				a.keepMarks(t.Context(), a.plan.Load())
				a.is(Unheard)
				if tc.gives {
					a.hasSet("x", "y")
				} else {
					a.givesNoSet("with the other agent down")
				}
			}
		})
	}
}

func TestAnAgentThatWasCutOffDuringAnImportGivesNoSetWithoutIt(t *testing.T) {
	a, b := twoAgents(t)
	a.add("x")
	b.down.Store(true)
	settle(a)
	a.keepMarks(t.Context(), a.plan.Load())
	a.hasSet("x")

	a.down.Store(true)
	b.add("y")
	a.marker.checked = 0
	a.keepMarks(t.Context(), a.plan.Load())
	a.givesNoSet("although the nodes know of an import that it lacks")
	b.down.Store(false)
	settle(a)
	a.hasSet("x", "y")
}

func TestAnAgentOfALargePlantNoticesAMissedImportAtItsNextTick(t *testing.T) {
	a, b := twoAgents(t)
	a.add("x")
	nodes := a.NodeAddrs()
	for n := range 40 {
		id := fleet.NodeID(fmt.Sprint("p01/l08/n", n))
		nodes[id] = a.node.serve(id, 1)
	}
	a.NodeAddrs = func() map[fleet.NodeID]string { return nodes }
	b.down.Store(true)
	settle(a)
	a.keepMarks(t.Context(), a.plan.Load())
	a.down.Store(true)
	b.add("y")
	a.keepMarks(t.Context(), a.plan.Load())
	a.givesNoSet("although every node knows of an import that it lacks")
}

func TestANodeWhoseAddressLeadsToAnotherHasNotAnswered(t *testing.T) {
	a, _ := twoAgents(t)
	nodes := a.NodeAddrs()
	nodes["p01/l09/n2"] = nodes["p01/l09/n1"]
	if answers := askNodes[int64](t.Context(), a.Library, nodes, reference.PathStamp, 0); len(answers) != 1 {
		t.Errorf("one node has given %d answers", len(answers))
	}
}
