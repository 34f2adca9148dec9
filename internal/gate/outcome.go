package gate

import "kestrel/internal/health"

// outcome is all that counts say of one part, or else of its label. The zero value is none.
type outcome struct {
	// Kind is kinds for a part that is in no cell.
	Kind                                                     kind
	Judged, PassedOver, OverCap, Late, Failed, IncumbentLate bool
	Label, SecondLook                                        Label
	Class                                                    string
}

// outcomes returns the part's and its label's.
func (o *Observation) outcomes() (part, label outcome) {
	if o.Line == "" {
		return part, label
	}
	k, scored := o.kind()
	if !scored {
		k = kinds
	}
	if scored && o.Label != Unlabelled {
		label = outcome{Kind: k, Label: o.Label, SecondLook: o.SecondLook, Class: o.Class}
	}
	passedOver := k == lost && !o.Shadow
	return outcome{Kind: k, Judged: true, PassedOver: passedOver, OverCap: passedOver && o.OverCap, Late: o.Late, Failed: o.Failed, IncumbentLate: o.BaselineLate}, label
}

// count adds n like it with their runs, or takes them out if n is negative.
func (o *outcome) count(t *health.Tally, n, runs int64) {
	counts := &t.Counts
	counts.Errors += n * one(o.Failed)
	counts.IncumbentLate += n * one(o.IncumbentLate)
	if o.Kind == kinds {
		return
	}
	counts.Late += n * one(o.Late)
	counts.PassedOver += n * one(o.PassedOver)
	counts.OverCap += n * one(o.OverCap)
	if found := o.countIn(counts.Cells()[o.Kind], n, runs); o.Label == Defective && o.Class != "" && o.Kind < neither {
		t.Class(o.Class).Cells()[o.Kind].Add(&found)
	}
}

// countIn is count for the cell of its kind alone. It returns the defects that it has added.
func (o *outcome) countIn(c *health.Cell, n, runs int64) (found health.Cell) {
	c.Judged += n * one(o.Judged)
	c.PartRuns += runs * one(o.Judged)
	c.Labelled += n * one(o.Label != Unlabelled)
	if o.Label != Defective {
		return found
	}
	c.DefectRuns += runs
	found = health.Cell{Defective: n * one(o.SecondLook != Good), Confirmed: n * one(o.SecondLook == Defective), Overturned: n * one(o.SecondLook == Good)}
	c.Add(&found)
	return found
}
