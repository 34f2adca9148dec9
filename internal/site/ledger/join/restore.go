package join

import (
	"slices"
	"time"

	"kestrel/internal/plant/part"
)

// Stored is a verdict, with all that Judge was given for it.
type Stored struct {
	part.Record
	Block  part.Header
	Behind time.Duration
}

// restoredMark ends the key that says of an id that its parts may lack views, since a search has cut through them.
const restoredMark = "!"

// Settles reports whether no forgotten verdict could change what becomes of a label with that time, which may be zero.
func (l *Line) Settles(id string, judged int64) (bool, error) {
	v := l.open(id)
	if judged == 0 {
		_, doubt := v.partMeant(0)
		return doubt != 0, v.err
	}
	whole := v.find(judged) != nil && v.get(v.key+restoredMark) == nil
	return whole, v.err
}

// Restore puts back those of an id's verdicts that the store has forgotten. Judge has had them all, so it reports no change.
func (l *Line) Restore(id string, verdicts []Stored) error {
	quiet := *l
	quiet.Laps, quiet.Changed = new(*l.Laps), func(Change) {}
	v := quiet.open(id)
	var forgotten []verdict
	for _, stored := range verdicts {
		quiet.Block = stored.Block
		if view := quiet.verdictOf(&stored.Record, stored.Behind); v.find(view.judged) == nil {
			forgotten = append(forgotten, view)
		}
	}
	if len(forgotten) == 0 {
		return v.err
	}
	v.Store.Keep(v.key+restoredMark, []byte{1})
	latest := v.latest()
	for _, view := range forgotten {
		v.addVerdict(view)
		v.changes = nil
	}
	// A further view from a node with another clock finds only the head's part.
	if restored := v.latest(); latest != nil && restored != latest {
		from, to := v.period(periodOf(latest.judged)), v.period(periodOf(restored.judged))
		from.parts = slices.DeleteFunc(from.parts, func(p *Part) bool { return p == latest })
		to.parts, v.head.parts = append(to.parts, restored), []*Part{latest}
	}
	return v.save()
}
