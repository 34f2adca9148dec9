package relay

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// layOut returns the feeders of each of 200 nodes, whose addresses are their numbers. Only those that take part have an entry.
func layOut(size int64, site fleet.Site, needs, alive func(node int) bool, slow ...int) map[int][]string {
	p := &plan.Plan{Epoch: 2, Site: site, Settings: fleet.DefaultSettings(), Models: map[plan.Version]plan.Model{"v2": {Size: size}}}
	a := New(0, 1, 2, 1, Memory{})
	var ids []fleet.NodeID
	for i := range 200 {
		ids = append(ids, fleet.NodeID(fmt.Sprintf("p01/l%d/n1", i)))
		line := plan.Line{Line: fleet.Line{ID: ids[i].Line(), Nodes: []fleet.Node{{ID: ids[i]}}}}
		if needs(i) {
			line.Prefetch = "v2"
		}
		if p.Lines = append(p.Lines, line); alive(i) {
			a.nodes[ids[i]] = &node{addr: strconv.Itoa(i), heard: time.Hour}
		} else {
			a.nodes[ids[i]] = &node{addr: strconv.Itoa(i), heard: time.Hour - 2*poll.MaxPollWait}
		}
	}
	a.Take(0, p, &plan.Signed{})
	for _, i := range slow {
		a.noteLaggard(time.Hour, health.Node{ID: ids[i], Fetch: health.Fetch{Version: "v2", Slow: true}})
	}
	feeders := map[int][]string{}
	for i, id := range ids {
		if addrs := a.feeders(time.Hour, a.memory.Line(id.Line()), health.Node{ID: id})["v2"]; addrs != nil {
			feeders[i] = addrs
		}
	}
	return feeders
}

func everyNode(int) bool { return true }

func TestATreeHasOnlyLivingNodesThatNeedTheModel(t *testing.T) {
	needs, alive := func(i int) bool { return i%2 == 0 }, func(i int) bool { return i >= 40 }
	feeders, children := layOut(100e6, fleet.Site{}, needs, alive), map[string]int{}
	if len(feeders) != 80-fanOut {
		t.Fatalf("%d of 80 nodes have feeders", len(feeders))
	}
	for i, addrs := range feeders {
		bad := func(addr string) bool {
			feeder, _ := strconv.Atoi(addr)
			return feeder >= i || !needs(feeder) || !alive(feeder)
		}
		if children[addrs[0]]++; children[addrs[0]] > fanOut || slices.ContainsFunc(addrs, bad) {
			t.Errorf("node %d has the feeders %v, and is child %d of the first", i, addrs, children[addrs[0]])
		}
	}
}

func TestASmallModelNeedsNoTreeUnlessTheLANIsCapped(t *testing.T) {
	if feeders := layOut(1e6, fleet.Site{}, everyNode, everyNode); len(feeders) > 0 {
		t.Errorf("%d nodes have feeders", len(feeders))
	}
	if feeders := layOut(1e6, fleet.Site{LANCap: 50e6}, everyNode, everyNode); len(feeders) != 200-fanOut {
		t.Errorf("%d nodes have feeders under a cap", len(feeders))
	}
}

func TestASlowNodeGoesToTheLeaves(t *testing.T) {
	feeders := layOut(100e6, fleet.Site{}, everyNode, everyNode, 0, 7)
	for i, addrs := range feeders {
		bad := func(addr string) bool {
			feeder, _ := strconv.Atoi(addr)
			return feeder >= i || feeder == 0 || feeder == 7
		}
		if slices.ContainsFunc(addrs, bad) {
			t.Errorf("node %d has the feeders %v", i, addrs)
		}
	}
	if len(feeders) != 200-fanOut-1 {
		t.Errorf("%d nodes read from the agents", 200-len(feeders))
	}
}

func TestAPlantWhoseNodesAreAllSlowKeepsItsTree(t *testing.T) {
	all := make([]int, 200)
	for i := range all {
		all[i] = i
	}
	if fromAgents := 200 - len(layOut(100e6, fleet.Site{}, everyNode, everyNode, all...)); fromAgents > fanOut+maxLaggards {
		t.Errorf("%d nodes read from the agents", fromAgents)
	}
}
