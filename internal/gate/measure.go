package gate

import "kestrel/internal/health"

// cell is an index into health.Counts.Cells.
type cell int

const (
	both cell = iota
	onlyIncumbent
	onlyCandidate
	neither
	rejected
	passed
	cells
)

var cellWords = [cells]string{
	"both versions rejected", "only the incumbent rejected", "only the candidate rejected", "both versions passed",
	"the candidate rejected", "the candidate passed",
}

// clean reports whether no version rejected the cell's parts.
func (c cell) clean() bool { return c == neither || c == passed }

// group is one stratum's counts in one production window of one wave. Only within a group do labels stand in for
// unlabelled parts, since the defect rate and the share labelled both change with place and time.
type group struct {
	health.Counts
	// stratum is the sum of this group and the stratum's others.
	stratum *health.Counts
	// run is tallyRun or watchRun.
	run func(n, pairs, share float64) float64
}

// alone makes a group of counts that have no others to be compared with.
func alone(c *health.Counts) *group { return &group{Counts: *c, stratum: c, run: tallyRun} }

// coverage returns the share of the cell's parts that have a label.
func coverage(c *health.Cell, ifEmpty float64) float64 {
	if c.Judged <= 0 {
		return ifEmpty
	}
	return min(1, max(0, float64(c.Labelled)/float64(c.Judged)))
}

// onlyDefects reports whether the labels on a clean cell say that the plant is not labelling the parts it finds good.
// A window's few audits cannot say so alone: leaving out just those that found a miss would hide every miss.
func (g *group) onlyDefects(c cell) bool {
	const beyondChance = 10
	mostly := func(n *health.Cell) bool { return n.Defective > n.Labelled/2 }
	own := g.Cells()[c]
	return mostly(own) && (own.Defective >= beyondChance || mostly(g.stratum.Cells()[c]))
}

// payoff is the harm that one part in a cell shows.
type payoff struct {
	cell cell
	x    float64
}

// measure says which labelled parts bear on a harm, and their payoffs.
type measure struct {
	// ofGood marks a measure of the good parts. The others are of the defects.
	ofGood bool
	// paired is for the parts that both versions scored, and solo for those that only the candidate did.
	paired, solo []payoff
	// extra is how far above one each cell's weight may go.
	extra [cells]float64
}

var (
	lostDefects = measure{paired: []payoff{{both, 0}, {onlyIncumbent, 1}, {onlyCandidate, -1}}}
	// provenLosses is lostDefects for the bet that there is a loss. Only a gained defect can ruin that bet, so the other
	// cells may weigh more than one. Otherwise the noisiest of three shares would hold it back while labels are few.
	provenLosses    = measure{paired: lostDefects.paired, extra: [cells]float64{both: 3, onlyIncumbent: 1}}
	extraRejects    = measure{ofGood: true, paired: []payoff{{neither, 0}, {onlyCandidate, 1}, {onlyIncumbent, -1}}}
	candidateMisses = measure{
		paired: []payoff{{both, 0}, {onlyCandidate, 0}, {onlyIncumbent, 1}, {neither, 1}},
		solo:   []payoff{{rejected, 0}, {passed, 1}},
	}
	candidateFalseRejects = measure{
		ofGood: true,
		paired: []payoff{{both, 1}, {onlyCandidate, 1}, {onlyIncumbent, 0}, {neither, 0}},
		solo:   []payoff{{rejected, 1}, {passed, 0}},
	}
)

// needsLabels reports whether the cell tells nothing without labels. Nearly all passed parts are good, so a measure of
// the good parts takes them as such.
func (m *measure) needsLabels(p payoff) bool { return !m.ofGood || p.x != 0 }

// appendTo adds the group's parts to a sample.
func (m *measure) appendTo(s sample, g *group) sample {
	if !g.onlyDefects(neither) {
		s = m.appendCells(s, g, m.paired)
	}
	if g.Rejected.Judged+g.Passed.Judged > 0 && !g.onlyDefects(passed) {
		s = m.appendCells(s, g, m.solo)
	}
	return s
}

// appendCells weighs the cells down to the coverage of the least labelled, since plants label rejects far more often
// than passes. An empty cell has the stratum's coverage: otherwise the windows in which the candidate happened to lose
// nothing would weigh more than the others.
func (m *measure) appendCells(s sample, g *group, payoffs []payoff) sample {
	counts, usual := g.Cells(), g.stratum.Cells()
	var covered [cells]float64
	lowest := 1.0
	for _, p := range payoffs {
		covered[p.cell] = 1
		if m.needsLabels(p) {
			covered[p.cell] = coverage(counts[p.cell], coverage(usual[p.cell], 1))
		}
		lowest = min(lowest, covered[p.cell]*(1+m.extra[p.cell]))
	}
	if lowest == 0 {
		return s
	}
	for _, p := range payoffs {
		n, pairs := m.parts(counts[p.cell], p)
		if n <= 0 {
			continue
		}
		t := term{x: p.x, w: lowest / covered[p.cell], n: float64(n), run: 1}
		if m.needsLabels(p) {
			t.run = g.run(t.n, float64(pairs), t.n/covered[p.cell]/max(1, g.scored()))
		}
		s = s.add(t)
	}
	return s
}

// parts returns how many of the cell's parts bear on the measure, and how many pairs of them share a run.
func (m *measure) parts(c *health.Cell, p payoff) (n, pairs int64) {
	switch {
	case !m.ofGood:
		return c.Defective, c.DefectPairs
	case m.needsLabels(p):
		return c.Labelled - c.Defective, c.GoodPairs
	default:
		return c.Judged - c.Defective, 0
	}
}

func (g *group) scored() float64 {
	return float64(paired(&g.Counts) + g.Rejected.Judged + g.Passed.Judged)
}

// unlabelled returns a cell that the measure needs and that has parts but no label.
func (m *measure) unlabelled(c *health.Counts) (cell, bool) {
	counts := c.Cells()
	for _, payoffs := range [][]payoff{m.paired, m.solo} {
		for _, p := range payoffs {
			if m.needsLabels(p) && coverage(counts[p.cell], 1) == 0 {
				return p.cell, true
			}
		}
	}
	return 0, false
}

// minuteOfParts is about how many parts a line judges in a minute.
const minuteOfParts = 2400

// appendLateness adds the group's late and timely parts to a sample. A stall is set against at least a minute's parts,
// so that one just after a swap counts as a run and not as the candidate's habit.
func appendLateness(s sample, g *group) sample {
	asked := g.scored() + float64(g.Errors)
	late := min(asked, float64(g.Late+g.Errors))
	if late > 0 {
		s = s.add(term{x: 1, w: 1, n: late, run: g.run(late, float64(g.LatePairs), late/max(asked, minuteOfParts))})
	}
	if asked > late {
		s = s.add(term{x: 0, w: 1, n: asked - late, run: 1})
	}
	return s
}
