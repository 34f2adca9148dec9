package gate

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Machine is where the new version scored a part: on which node, and as which of its variants. The zero value is unknown.
type Machine struct {
	Node    fleet.NodeID
	Variant plan.VariantName
}

// includes reports whether the other is this machine or, if this names no node, any that runs its variant.
func (m Machine) includes(other Machine) bool {
	return m == other || m.Node == "" && m.Variant == other.Variant
}

func anyMachine(Machine) bool { return true }

// machineCounts is one machine's share of a bucket's rejects. It never leaves the plant.
type machineCounts struct {
	Cells               [neither]health.Cell
	PassedOver, OverCap int64
}

func (m *machineCounts) add(other *machineCounts) {
	for k := range m.Cells {
		m.Cells[k].Add(&other.Cells[k])
	}
	m.PassedOver, m.OverCap = m.PassedOver+other.PassedOver, m.OverCap+other.OverCap
}

func (m *machineCounts) labels() int64 {
	return m.Cells[joint].Labelled + m.Cells[lost].Labelled + m.Cells[gained].Labelled
}

func (m *machineCounts) tally() health.Tally {
	return health.Tally{
		Labels: m.labels(),
		Counts: health.Counts{Both: m.Cells[joint], OnlyIncumbent: m.Cells[lost], OnlyCandidate: m.Cells[gained], PassedOver: m.PassedOver, OverCap: m.OverCap},
	}
}

// ofMachine returns the counts of the line's machine with that index.
func (b *bucket) ofMachine(i int) *machineCounts {
	if i >= len(b.ByMachine) {
		b.ByMachine = append(b.ByMachine, make([]machineCounts, i+1-len(b.ByMachine))...)
	}
	return &b.ByMachine[i]
}

// countMachine adds n like parts to their machine's counts, or takes them out if n is negative. A machine gets the runs that
// its parts make with those of its line mates too, which can only overstate its own.
func (p place) countMachine(m Machine, part, label *outcome, n, partRuns, defectRuns int64) {
	if m == (Machine{}) || !part.Judged || part.Kind >= neither {
		return
	}
	i := slices.Index(p.line.Machines, m)
	if i < 0 {
		i, p.line.Machines = len(p.line.Machines), append(p.line.Machines, m)
	}
	counts := p.ofMachine(i)
	part.countIn(&counts.Cells[part.Kind], n, partRuns)
	label.countIn(&counts.Cells[part.Kind], n, defectRuns)
	counts.PassedOver, counts.OverCap = counts.PassedOver+n*one(part.PassedOver), counts.OverCap+n*one(part.OverCap)
}

// tallyOf returns the rejects that some of a line's machines have compared since the release began, with their labels.
func (line *lineView) tallyOf(wanted func(Machine) bool) health.Tally {
	return line.partOf(nil, wanted)
}

// partOf is tallyOf for the slices that count.
func (line *lineView) partOf(counts sliceFilter, wanted func(Machine) bool) health.Tally {
	sum := health.Tally{UsualGood: line.all.UsualGood}
	if !slices.ContainsFunc(line.machines, wanted) {
		return sum
	}
	for i := range line.slices {
		s := &line.slices[i]
		if !s.paired || counts != nil && !counts(line, s) {
			continue
		}
		var own machineCounts
		for m := range s.ByMachine {
			if wanted(line.machines[m]) {
				own.add(&s.ByMachine[m])
			}
		}
		s.addTo(&sum, new(own.tally()))
	}
	return sum
}

// without returns a tally less a part of it. The part does not know its classes, so all its lost defects may be of any.
func without(t, part *health.Tally) *health.Tally {
	var rest health.Tally
	rest.Add(t)
	rest.UsualGood = t.UsualGood
	theirs := part.Counts.Cells()
	for k, c := range rest.Counts.Cells() {
		c.Judged, c.Labelled = c.Judged-theirs[k].Judged, c.Labelled-theirs[k].Labelled
		c.DefectRuns, c.PartRuns = c.DefectRuns-theirs[k].DefectRuns, c.PartRuns-theirs[k].PartRuns
		takeDefects(c, theirs[k])
	}
	rest.Counts.PassedOver, rest.Counts.OverCap = rest.Counts.PassedOver-part.Counts.PassedOver, rest.Counts.OverCap-part.Counts.OverCap
	for i := range rest.Classes {
		takeDefects(&rest.Classes[i].OnlyIncumbent, theirs[lost])
	}
	return &rest
}

func takeDefects(from, c *health.Cell) {
	from.Defective, from.Confirmed, from.Overturned = max(0, from.Defective-c.Defective), max(0, from.Confirmed-c.Confirmed), max(0, from.Overturned-c.Overturned)
}
