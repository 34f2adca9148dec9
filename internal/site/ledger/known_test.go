package ledger

import (
	"sync/atomic"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/knownissue"
)

// A collected reference outlives its part's record, and hears of labels only through Labelled.
func TestACorrectionReachesAReferenceThatIsOlderThanTheRetention(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 1)
	p.settle(a)
	var told atomic.Pointer[part.Finding]
	p.inTurn(a, func(l *Ledger) { l.Labelled = func(_ fleet.LineID, f part.Finding) { told.Store(&f) } })
	p.label(a, allDefective(0, 1, shift))
	if f := told.Load(); f == nil || !f.Defective {
		t.Fatalf("the first label gave the finding %+v", f)
	}
	for range 2 { // the index starts a new table, and then drops the old one
		p.inTurn(a, func(l *Ledger) { p.check(l.save()) })
		p.runFor(a, 8*day)
	}
	p.correct(a, "monday", changed(allGood(1), func(l *part.Label) { l.Judged = shift }))
	knownissue.Expect(t, !told.Load().Defective, "the references were last told %+v", told.Load())
}
