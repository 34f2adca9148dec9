package join

import (
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plant/part"
)

func TestAPartCountsForTheNodeOnWhichTheOldVersionRejectedIt(t *testing.T) {
	views := []part.Record{paired("A", start, false, false), paired("A", start.Add(time.Second), true, false), paired("A", start.Add(2*time.Second), false, true)}
	for _, order := range orders(len(views)) {
		c := newCounted()
		var last Part
		c.Changed = func(change Change) { last = change.After }
		for _, i := range order {
			c.Block.Node = fleet.NodeID(string(c.ID) + []string{"/n1", "/n2", "/n3"}[i])
			if _, err := c.Judge(&views[i], 0); err != nil {
				t.Fatal(err)
			}
		}
		if got := last.Observation(c.ID).Machine.Node; got != fleet.NodeID(c.ID+"/n3") {
			t.Errorf("in the order %v it counts for %q", order, got)
		}
	}
}

func TestASlotOfRelease5HasNoMachineAndOursOnlyAddsToItsEnd(t *testing.T) {
	c := newCounted()
	c.Block.Node = fleet.NodeID(c.ID + "/n1")
	var p Part
	p.add(c.verdictOf(new(paired("A", start, false, true)), 0), "A")
	s := &slot{parts: []*Part{&p}}
	ours, v := s.encode(), c.open("A")
	theirs := ours[:len(ours)-len(s.appendMachines(nil))]
	if got := v.decode(ours).parts[0].machine(); got.Node != c.Block.Node {
		t.Errorf("got %+v", got)
	}
	if old := v.decode(theirs); v.err != nil || old.parts[0].machine() != (gate.Machine{}) || old.parts[0].judgement != p.judgement {
		t.Errorf("got %+v, %v", old.parts, v.err)
	}
}
