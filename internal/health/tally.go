package health

import (
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Tally is the cumulative counts of one line's parts in one production window of one wave.
// Both of a plant's agents count the same parts, so HQ keeps the fuller tally of each key and never adds two.
type Tally struct {
	Key
	Counts
}

// Key says which parts a tally counts.
type Key struct {
	Line fleet.LineID `json:"line"`
	// Rollout is the epoch at which the rollout started.
	Rollout plan.Epoch `json:"rollout"`
	Wave    int        `json:"wave"`
	// Window numbers the production windows, whose length is ten minutes doubled Level times. A line's windows lengthen
	// as its wave ages, so tallies of different levels count the same parts.
	Window int64 `json:"window"`
	Level  uint8 `json:"level,omitempty"`
}

// Counts sorts parts into cells by what each version said of them.
type Counts struct {
	// The four cells of the parts that both versions scored, named after who rejected the part.
	Both          Cell `json:"both,omitzero"`
	OnlyIncumbent Cell `json:"only_incumbent,omitzero"`
	OnlyCandidate Cell `json:"only_candidate,omitzero"`
	Neither       Cell `json:"neither,omitzero"`
	// The two cells of the parts that only the candidate scored.
	Rejected Cell `json:"rejected,omitzero"`
	Passed   Cell `json:"passed,omitzero"`
	// Late counts the parts in the cells on which the candidate gave its verdict after the deadline.
	Late int64 `json:"late,omitempty"`
	// Errors counts the parts that the candidate failed to score. They are in no cell.
	Errors int64 `json:"errors,omitempty"`
	// LatePairs counts the pairs of late or failed parts that came in one run.
	LatePairs int64 `json:"late_pairs,omitempty"`
}

// Cell counts the parts on which the versions said the same.
type Cell struct {
	Judged    int64 `json:"judged"`
	Labelled  int64 `json:"labelled,omitempty"`
	Defective int64 `json:"defective,omitempty"`
	// DefectPairs counts the pairs of the cell's labelled defects that came in one run, close behind each other on the
	// line, and GoodPairs those of its parts labelled good. They tell how much of the evidence repeats itself.
	DefectPairs int64 `json:"defect_pairs,omitempty"`
	GoodPairs   int64 `json:"good_pairs,omitempty"`
}

func (c *Cell) add(other *Cell) {
	c.Judged += other.Judged
	c.Labelled += other.Labelled
	c.Defective += other.Defective
	c.DefectPairs += other.DefectPairs
	c.GoodPairs += other.GoodPairs
}

// Add adds the counts of other parts.
func (c *Counts) Add(other *Counts) {
	theirs := other.Cells()
	for i, cell := range c.Cells() {
		cell.add(theirs[i])
	}
	c.Late += other.Late
	c.Errors += other.Errors
	c.LatePairs += other.LatePairs
}

// Cells returns the six cells, for code that treats them alike.
func (c *Counts) Cells() [6]*Cell {
	return [...]*Cell{&c.Both, &c.OnlyIncumbent, &c.OnlyCandidate, &c.Neither, &c.Rejected, &c.Passed}
}

// Total returns the sum of the cells.
func (c *Counts) Total() Cell {
	var sum Cell
	for _, cell := range c.Cells() {
		sum.add(cell)
	}
	return sum
}

// Fuller reports whether c covers more verdicts and labels than other.
func (c *Counts) Fuller(other *Counts) bool {
	a, b := c.Total(), other.Total()
	if a.Labelled != b.Labelled {
		return a.Labelled > b.Labelled
	}
	return a.Judged+c.Errors > b.Judged+other.Errors
}
