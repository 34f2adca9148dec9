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
	// Window numbers the production windows of about ten minutes.
	Window int64 `json:"window"`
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
	// Late counts the parts in the cells that the candidate scored after the deadline.
	Late int64 `json:"late,omitempty"`
	// Errors counts the parts that the candidate failed to score. They are in no cell.
	Errors int64 `json:"errors,omitempty"`
}

// Cell counts the parts on which the versions said the same.
type Cell struct {
	Judged    int64 `json:"judged"`
	Labelled  int64 `json:"labelled,omitempty"`
	Defective int64 `json:"defective,omitempty"`
}

// Cells returns the six cells, for code that treats them alike.
func (c *Counts) Cells() [6]*Cell {
	return [...]*Cell{&c.Both, &c.OnlyIncumbent, &c.OnlyCandidate, &c.Neither, &c.Rejected, &c.Passed}
}

// Total returns the sum of the cells.
func (c *Counts) Total() Cell {
	var sum Cell
	for _, cell := range c.Cells() {
		sum.Judged += cell.Judged
		sum.Labelled += cell.Labelled
		sum.Defective += cell.Defective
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
