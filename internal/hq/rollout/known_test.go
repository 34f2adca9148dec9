package rollout

import (
	"testing"

	"kestrel/internal/plan"
	"kestrel/internal/platform/knownissue"
)

func TestWhoeverSetsOffACIJobCannotWaiveItsGate(t *testing.T) {
	o := newOffice(t)
	o.does("ann", token("job", plan.Publisher))
	o.does("bob", Vouch{"job"})
	o.does("job", start(t, "version: v2")) // ann has pressed the button
	_, _, err := o.Decide(Request{By: "ann", Time: o.now, Reason: "a reason", Command: Advance{"v2"}})
	knownissue.Expect(t, err != nil, "her waiver gives the error %v", err)
}

func TestTheWatchLeavesALineItsOnlyVersion(t *testing.T) {
	s := commit(t, ship(t, withShaftLine(t), "v2", "p1/l1"), ProvenLoss{Version: "v2"})
	wantGood(t, s, "p1/l1", "v1")
	knownissue.Expect(t, !s.Held("p1/l3"), "after a loss on p1/l1, p1/l3 has the good versions %v", s.Fallbacks("p1/l3"))
}
