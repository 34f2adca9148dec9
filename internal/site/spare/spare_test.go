package spare

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/knownissue"
)

const node = "p1/l1/n1"

func everyNode(fleet.NodeID) bool { return true }

func holder(s Orders) plan.KeyID {
	o, _ := s.Holder(node)
	return o.Key
}

func TestAnOrderAdmitsOneKey(t *testing.T) {
	s := Orders{}.Admitting(node, Spare{Key: "early"})
	s = s.Opening(Order{Node: node}).Opening(Order{Node: node})
	s = s.Admitting(node, Spare{Key: "first"}).Admitting(node, Spare{Key: "second"})
	if len(s) != 1 || holder(s) != "first" {
		t.Errorf("the orders are %+v", s)
	}
}

func TestARepeatWhileTheSpareRestartsLeavesItTheName(t *testing.T) {
	s := Orders{}.Opening(Order{Node: node}).Admitting(node, Spare{Key: "spare"}).Opening(Order{Node: node})
	if holder(s) != "spare" {
		t.Errorf("the name is held by %q", holder(s))
	}
	if s = s.Lapsing(everyNode).Admitting(node, Spare{Key: "late"}); holder(s) != "spare" {
		t.Errorf("an order outlasted the node's return: %+v", s)
	}
}

func TestAgentsAgreeWhateverEachDidAlone(t *testing.T) {
	open := Orders{}.Opening(Order{Node: node})
	a, b := open.Admitting(node, Spare{Key: "a"}), open.Admitting(node, Spare{Key: "b"})
	for _, other := range []Orders{nil, open, open.Lapsing(everyNode), b} {
		if here, there := a.With(other...), other.With(a...); !slices.Equal(here, there) || holder(here) != "a" {
			t.Errorf("one agent has %+v, and the other %+v", here, there)
		}
	}
}

func TestOfTwoOrdersAtAgentsThatAlternateTheLaterStands(t *testing.T) {
	dead := Orders{}.Opening(Order{Node: node, Time: time.Unix(100, 0)}).Admitting(node, Spare{Key: "a"})
	working := Orders{}.Opening(Order{Node: node, Time: time.Unix(900, 0)}).Admitting(node, Spare{Key: "b"})
	if here, there := dead.With(working...), working.With(dead...); !slices.Equal(here, there) || holder(here) != "b" {
		t.Errorf("one agent has %+v, and the other %+v", here, there)
	}
}

func TestTheLaterSpareStandsAlthoughTheOtherAgentHadMoreOrders(t *testing.T) {
	lapsed := Orders{}.Opening(Order{Node: node, Time: time.Unix(50, 0)}).Lapsing(everyNode)
	dead := lapsed.Opening(Order{Node: node, Time: time.Unix(100, 0)}).Admitting(node, Spare{Key: "dead"})
	working := Orders{}.Opening(Order{Node: node, Time: time.Unix(900, 0)}).Admitting(node, Spare{Key: "working"})
	both := dead.With(working...)
	knownissue.Expect(t, holder(both) == "working", "the name is held by %q", holder(both))
}
