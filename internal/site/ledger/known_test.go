package ledger

import (
	"os"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/knownissue"
)

func TestTheFirstLabelStandsAlthoughTheAgentsAreApartAndOneIsSlow(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b, n := p.agents[0], p.agents[1], p.nodes[0]
	p.judge(0, 10)
	p.exchange()
	apart := func(apart bool) { a.deaf.Store(apart); b.deaf.Store(apart); n.mute.Store(apart) }
	apart(true)
	p.label(a, allDefective(0, 10, time.Time{}))
	b.ahead.Store(int64(-time.Hour))
	p.label(b, allGood(10))
	apart(false)
	p.exchange()
	first, second := p.label(a, allDefective(0, 10, time.Time{})), p.label(b, allDefective(0, 10, time.Time{}))
	if first.Contradicted != second.Contradicted {
		t.Fatalf("the agents disagree: %+v and %+v", first, second)
	}
	knownissue.Expect(t, first.Contradicted == 0, "the later label stands for %d parts", first.Contradicted)
}

func TestTheLastCorrectionStandsAlthoughTheAgentsAreApartAndOneIsSlow(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b, n := p.agents[0], p.agents[1], p.nodes[0]
	p.judge(0, 10)
	p.exchange()
	apart := func(apart bool) { a.deaf.Store(apart); b.deaf.Store(apart); n.mute.Store(apart) }
	apart(true)
	p.correct(a, "monday", allGood(10))
	b.ahead.Store(int64(-time.Hour))
	p.correct(b, "tuesday", allDefective(0, 10, time.Time{}))
	apart(false)
	p.exchange()
	if total(a) != total(b) || total(a).Labelled != 10 {
		t.Fatalf("the agents count %+v and %+v", total(a), total(b))
	}
	knownissue.Expect(t, total(a).Defective == 10, "the last correction stands for %d of 10 parts", total(a).Defective)
}

func TestAMistypedLabelWithoutTheNodesClocksGoesToNoLaterPart(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.settle(a)
	stored := changed(allDefective(0, 10, time.Time{}), func(l *part.Label) { l.Received = time.Now().Add(-3 * time.Hour).UnixMilli() })
	p.inTurn(a, func(l *Ledger) { p.check(l.addLabels(stored)) })
	p.judge(0, 10, at(time.Now()))
	p.settle(a)
	if total(a).Judged != 10 {
		t.Fatalf("the agent counts %+v", total(a))
	}
	knownissue.Expect(t, total(a).Labelled == 0, "%d parts have a label from three hours before they were made", total(a).Labelled)
}

func TestAPlantThatIsPutBackWhileItIsCutOffNamesTheGap(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	folders := []string{a.dir, n.dir, n.identity()}
	p.judge(0, 100)
	p.settle(a)
	n.stop()
	a.stop()
	for _, dir := range folders {
		p.check(os.CopyFS(dir+".image", os.DirFS(dir)))
	}
	p.start(a, n)
	p.judge(100, 200)
	p.expectTrace(a, v2, 180)
	n.stop()
	a.stop()
	for _, dir := range folders {
		p.check(os.RemoveAll(dir))
		p.check(os.Rename(dir+".image", dir))
	}
	p.start(a, n)
	ids, gaps := p.trace(a, v2)
	knownissue.Expect(t, len(gaps) > 0, "the trace has %d of 180 parts, and the gaps %v", len(ids), gaps)
}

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

// The copy without a time came before its part was judged, by the node's clock, and so may be for an earlier part.
func TestALabelThatBothAgentsTookIsListedOnceAlthoughItsNodesClockIsFast(t *testing.T) {
	undated := part.Label{Part: id(0), Line: "l01", Defective: true, Received: shift.UnixMilli()}
	dated := undated
	dated.Judged, dated.Received = shift.Add(time.Minute), shift.Add(5*time.Second).UnixMilli()
	listed := part.InOrder(withListed(withListed(nil, undated), dated))
	knownissue.Expect(t, len(listed) == 1, "the list is %+v", listed)
}
