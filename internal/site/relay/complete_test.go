package relay

import (
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

func TestAPlanIsCompleteOnceEveryNodeAtWorkHasSavedIt(t *testing.T) {
	a := New(0, 1, 2, 1, Memory{})
	roster := fleet.Line{ID: "p01/l01", Nodes: []fleet.Node{{ID: "p01/l01/n1"}, {ID: "p01/l01/n2"}, {ID: "p01/l01/n3", Maintenance: true}}}
	take := func(epoch plan.Epoch) {
		a.Take(0, &plan.Plan{Epoch: epoch, Lines: []plan.Line{{Line: roster}}}, &plan.Signed{})
	}
	saved := func(id fleet.NodeID, epoch plan.Epoch) {
		a.Hear(0, poll.Poll{Statement: poll.Statement{Report: health.Node{ID: id, Boot: 1, Seq: uint64(epoch), Default: health.Track{Epoch: epoch}}}})
	}
	complete := func(want plan.Epoch) {
		t.Helper()
		if got := a.Complete(); got != want {
			t.Fatalf("epoch %d is complete, want %d", got, want)
		}
	}
	for epoch := plan.Epoch(1); epoch <= 2; epoch++ {
		take(epoch)
		complete(0)
		saved("p01/l01/n1", epoch)
		complete(0)
		saved("p01/l01/n2", epoch)
		complete(epoch)
	}

	// While many plants change, they wait for their turn.
	a.Confirmed(0, a.Begin(0, nil, nil), health.Confirmation{Epoch: 2, Rush: time.Second})
	complete(0)

	// Only a rollback that HQ has yet to hear confirmed does not.
	a.Take(0, &plan.Plan{Epoch: 3, Lines: []plan.Line{{Line: roster}}, Withdrawn: []plan.Version{"v2"}}, &plan.Signed{})
	saved("p01/l01/n1", 3)
	saved("p01/l01/n2", 3)
	a.Confirmed(0, a.Begin(0, nil, nil), health.Confirmation{Epoch: 3, Rush: time.Second, Record: &health.Record{Open: []plan.Version{"v2"}}})
	complete(3)
	a.Confirmed(0, a.Begin(0, nil, nil), health.Confirmation{Epoch: 3, Rush: time.Second, Record: &health.Record{}})
	complete(0)
}
