package ledger

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
)

// oneReference is a library with one collected part.
type oneReference struct{ saved, last atomic.Pointer[part.Finding] }

func (r *oneReference) Findings(fleet.TrackID, string) []part.Finding {
	return []part.Finding{*r.last.Load()}
}
func (r *oneReference) LabelledLate(_ fleet.LineID, f part.Finding) { r.last.Store(&f) }
func (r *oneReference) CommitLate(context.Context) error            { r.saved.Store(r.last.Load()); return nil }

func TestACorrectionReachesAReferenceThatIsOlderThanTheRetention(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, library := p.agents[0], &oneReference{}
	p.judge(0, 1)
	p.settle(a)
	p.inTurn(a, func(l *Ledger) { l.Labelled, l.References = library.LabelledLate, library })
	expire := func() {
		for range 2 { // the index starts a new table, and then drops the old one
			p.inTurn(a, func(l *Ledger) { p.check(l.save()) })
			p.runFor(a, 8*day)
		}
	}
	expect := func(after string, defective, disputed bool) {
		if f := library.saved.Load(); f.Defective != defective || f.Disputed != disputed {
			t.Fatalf("after %s the reference has %+v", after, f)
		}
	}
	good := func(judged time.Time) []part.Label {
		return changed(allGood(1), func(l *part.Label) { l.Judged = judged })
	}
	p.label(a, allDefective(0, 1, shift))
	expect("the first label", true, false)
	expire()
	p.correct(a, "another part", good(shift.Add(time.Hour)))
	expect("a correction with another time", true, false)
	p.correct(a, "monday", good(shift))
	expect("a correction", false, false)
	p.correct(a, "tuesday", allDefective(0, 1, time.Time{}))
	expect("one without a time", true, false)
	expire()
	p.correct(a, "monday", good(shift))
	expect("a late copy of the first", true, false)
	p.inTurn(a, func(l *Ledger) {
		line := l.state.line("p01/l01")
		line.LastReused, line.ReusedAt = "B", l.state.Age
	})
	secondLook := func(l *part.Label) { l.SecondLook = true }
	p.label(a, changed(good(time.Time{}), secondLook))
	expect("a second look that may be for a later part", true, false)
	p.label(a, changed(good(shift), secondLook))
	expect("its own second look", true, true)
}

func TestALateCorrectionReachesTheReferenceOfAnAgentThatWasOff(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	libraryOf := func(m *machine) *oneReference {
		library := &oneReference{}
		library.last.Store(&part.Finding{ID: id(0), Judged: shift, Defective: true, Labels: 1})
		p.inTurn(m, func(l *Ledger) { l.References = library })
		return library
	}
	p.settle(a, b)
	lost := libraryOf(a)
	b.stop()
	p.correct(a, "monday", judgedAt(allGood(1), shift))
	p.wipe(a)
	p.nodes[0].stop()
	p.start(b)
	library := libraryOf(b)
	p.start(p.nodes[0])
	p.settle(b)
	if f := library.last.Load(); f.Defective || f.Disputed || f.Labels != lost.last.Load().Labels {
		t.Errorf("the reference has %+v", f)
	}
}
