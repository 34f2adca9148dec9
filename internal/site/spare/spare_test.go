package spare

import (
	"encoding/json"
	"reflect"
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

const node = "p1/l1/n1"

func everyNode(fleet.NodeID) bool { return true }

func at(second int64) Order { return Order{Node: node, Time: time.Unix(second, 0)} }

var enrolled = Book{Holders: []Holder{{Node: node, Key: "old"}}}

func wantStanding(t *testing.T, b Book, want ...plan.KeyID) {
	t.Helper()
	var got []plan.KeyID
	for _, h := range b.Holders {
		if h.Node == node && !slices.Contains(b.Ended(), h.Key) {
			got = append(got, h.Key)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("the name is held by %v, and not %v: %+v", got, want, b)
	}
}

func TestAnOrderAdmitsOneKeyAndEndsThoseBefore(t *testing.T) {
	b := enrolled.Admitting(node, Spare{Key: "early"}).Opening(at(1)).Opening(at(2))
	wantStanding(t, b, "old")
	b = b.Admitting(node, Spare{Key: "first"}).Admitting(node, Spare{Key: "second"})
	wantStanding(t, b, "first")
	wantStanding(t, b.Opening(at(0)).Admitting(node, Spare{Key: "after the clock went back"}), "after the clock went back")
}

func TestARepeatWhileTheSpareRestartsLeavesItTheName(t *testing.T) {
	b := enrolled.Opening(at(1)).Admitting(node, Spare{Key: "spare"}).Opening(at(2))
	wantStanding(t, b, "spare")
	wantStanding(t, b.Lapsing(everyNode).Admitting(node, Spare{Key: "late"}), "spare")
}

func TestOneCommandAtBothAgentsMakesOneOrder(t *testing.T) {
	if b := enrolled.Opening(at(2)).With(enrolled.Opening(at(1))); len(b.Orders) != 1 {
		t.Errorf("the orders are %+v", b.Orders)
	}
}

func TestAgentsAgreeWhateverEachDidAlone(t *testing.T) {
	open := enrolled.Opening(at(1))
	a, b := open.Admitting(node, Spare{Key: "a"}), open.Admitting(node, Spare{Key: "b"})
	for _, other := range []Book{{}, open, open.Lapsing(everyNode), b} {
		if here, there := a.With(other), other.With(a); !reflect.DeepEqual(here, there) || !slices.Equal(here.Ended(), []plan.KeyID{"old"}) {
			t.Errorf("one agent has %+v, and the other %+v", here, there)
		}
	}
}

func TestTheLaterSpareStandsAlthoughTheOtherAgentHadMoreOrders(t *testing.T) {
	dead := enrolled.Opening(at(50)).Lapsing(everyNode).Opening(at(100)).Admitting(node, Spare{Key: "dead"})
	working := enrolled.Opening(at(900)).Admitting(node, Spare{Key: "working"})
	wantStanding(t, dead.With(working), "dead", "working")
}

func TestAKeyThatNodesShareEndsWithItsLastName(t *testing.T) {
	const mate = "p1/l1/n2"
	b := enrolled.With(Book{Holders: []Holder{{Node: mate, Key: "old"}}}).Opening(at(1))
	if _, waits := b.Admitting(node, Spare{Key: "old"}).Waiting(node); !waits {
		t.Error("a spare with another node's key was admitted")
	}
	b = b.Admitting(node, Spare{Key: "own"})
	wantStanding(t, b, "old", "own")
	wantStanding(t, b.Opening(Order{Node: mate}).Admitting(mate, Spare{Key: "the mate's own"}), "own")
}

func TestTheOrdersOfRelease3KeepTheirLastSpare(t *testing.T) {
	var orders []Order
	err := json.Unmarshal([]byte(`[{"node":"p1/l1/n1","number":1,"time":"2026-03-02T00:00:00Z","stage":3,"key":"z","by":"ann"},
		{"node":"p1/l1/n1","number":2,"time":"2026-03-01T00:00:00Z","stage":2,"key":"a","by":"bob"}]`), &orders)
	b := FromList(orders)
	if err != nil || len(b.Orders) != 2 {
		t.Fatal(err, b)
	}
	wantStanding(t, b, "a")
}

func TestASpareHasReplacedAMachineUnlessHQFoundNone(t *testing.T) {
	admit := func(b Book, second int64, key plan.KeyID) Book {
		return b.Opening(at(second)).Admitting(node, Spare{Key: key})
	}
	ratify := func(b Book) Book {
		o := b.Orders[len(b.Orders)-1]
		o.Stage = Reported
		return b.With(Book{Orders: []Order{o}, Holders: []Holder{{Node: node, Key: o.Key, Ratified: true}}})
	}
	first := admit(Book{}, 1, "first")
	for name, c := range map[string]struct {
		book     Book
		replaced plan.Epoch
		want     int
	}{
		"HQ has yet to hear of it":        {first, 0, 1},
		"the name never had a key":        {ratify(first), 0, 0},
		"only HQ knew the earlier key":    {ratify(first), 9, 1},
		"the plan lacks the revocation":   {ratify(admit(enrolled, 1, "first")), 0, 1},
		"a second spare follows the only": {ratify(admit(ratify(first), 2, "second")), 9, 1},
	} {
		if got := c.book.Spares(map[fleet.NodeID]plan.Epoch{node: c.replaced})[node]; got != c.want {
			t.Errorf("%s: %d machines count as replaced", name, got)
		}
	}
}
