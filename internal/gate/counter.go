package gate

import "kestrel/internal/health"

// Opinion is what one version said of a part.
type Opinion uint8

// The opinions. A version that did not score the part, or failed to, has none.
const (
	NoOpinion Opinion = iota
	Pass
	Reject
)

// Reinspect reports whether a verdict asks for a second look at its part: it passes what the other version rejects.
func Reinspect(verdict, second Opinion) bool { return verdict == Pass && second == Reject }

// OpinionOf returns the opinion of a version that scored a part.
func OpinionOf(reject bool) Opinion {
	if reject {
		return Reject
	}
	return Pass
}

// Part is what the gate needs to know of one judged part.
type Part struct {
	// Position is the part's place in its line's order of judging: the next part's is one more. It may start
	// anywhere, and be some places out.
	Position int64
	// Candidate is the newer version's opinion, whichever gave the verdict. After promotion the newer version is still
	// the candidate here.
	Candidate, Incumbent Opinion
	// Late says that the candidate scored the part after the deadline.
	Late bool
	// Failed says that the candidate was asked and failed to score the part.
	Failed bool
}

// cell returns the cell that the part is in, if any.
func (p Part) cell() (cell, bool) {
	if p.Failed || p.Candidate == NoOpinion {
		return 0, false
	}
	ifRejected, ifPassed := rejected, passed
	switch p.Incumbent {
	case Reject:
		ifRejected, ifPassed = both, onlyIncumbent
	case Pass:
		ifRejected, ifPassed = onlyCandidate, neither
	}
	if p.Candidate == Reject {
		return ifRejected, true
	}
	return ifPassed, true
}

// Counter builds the counts of one health.Key. Give it each part once and each part's label at most once, after the
// part. Their order does not change the result. The zero value is ready, and to resume after a restart it is enough to
// set Counts: only a run that spans the restart is then cut in two.
type Counter struct {
	Counts health.Counts

	defects, goods [cells]runs
	late           runs
}

// Judge counts a part. One that the candidate was not asked about counts for nothing.
func (c *Counter) Judge(p Part) {
	i, scored := p.cell()
	switch {
	case p.Failed:
		c.Counts.Errors++
	case !scored:
		return
	default:
		c.Counts.Cells()[i].Judged++
		if !p.Late {
			return
		}
		c.Counts.Late++
	}
	c.Counts.LatePairs += c.late.add(p.Position)
}

// Label counts a part's label.
func (c *Counter) Label(p Part, defective bool) {
	i, scored := p.cell()
	if !scored {
		return
	}
	n := c.Counts.Cells()[i]
	n.Labelled++
	switch {
	case defective:
		n.Defective++
		n.DefectPairs += c.defects[i].add(p.Position)
	case !i.clean():
		n.GoodPairs += c.goods[i].add(p.Position)
	}
}
