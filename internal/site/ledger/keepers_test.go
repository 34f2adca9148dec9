package ledger

import (
	"context"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/pki/pkitest"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/rpc"
)

func TestALabelThatReachesAnotherNodeThanWasMeantHasNoSecondCopy(t *testing.T) {
	const meant, inMaintenance = "p01/l01/n1", "p01/l01/n2"
	p := &plan.Plan{Lines: []plan.Line{{Line: fleet.Line{ID: "p01/l01", Nodes: []fleet.Node{{ID: meant}, {ID: inMaintenance, Maintenance: true}}}}}}
	keep := rpc.Handle(func(context.Context, pki.Name, part.Entries) (part.Saved, error) { return part.Saved{}, nil })
	for answers, copied := range map[fleet.NodeID]bool{meant: true, inMaintenance: false} {
		addrs := map[fleet.NodeID]string{meant: pkitest.Serve(t, pki.NodeName(answers), keep)}
		l := &Ledger{Options: Options{Client: pkitest.Client(t), NodeAddrs: func() map[fleet.NodeID]string { return addrs }}}
		if err := l.copyLabels(t.Context(), p, nil); (err == nil) != copied {
			t.Errorf("%s answers, and the copy gives %v", answers, err)
		}
	}
}
