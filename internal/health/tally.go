package health

import (
	"cmp"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Batch is the least number of parts, or of labels, by which a tally moves.
const Batch = 10

// Tally is the running totals of a line or a plant in one wave. It carries no time. Both of a plant's agents count the
// same parts, so HQ keeps the fuller tally of each key and never adds two.
type Tally struct {
	Key
	// Labels is how many labels, second looks and corrections Sums rests on, rounded down to whole batches.
	Labels int64  `json:"labels,omitempty"`
	Counts Counts `json:"counts,omitzero"`
	Sums   Sums   `json:"sums,omitzero"`
	// Classes is only in a plant's tallies, and Doubts only in its tally of wave zero.
	Classes []ClassSums `json:"classes,omitempty"`
	Doubts  []Doubt     `json:"doubts,omitempty"`
	// Labelled is only in a version's tally. It lists the lines that have lately had a batch of labels that count, since its promotion.
	Labelled []fleet.LineID `json:"labelled,omitempty"`
	// Unclear is only in a version's tally. It lists the lines whose labels would prove a loss, if none could be wrong
	// and no view were missing.
	Unclear []fleet.LineID `json:"unclear,omitempty"`
	// Accepted is only in a version's tally. It has the part of Classes, and under the name "" that of Sums.Recall, which is
	// from rollouts that a person ran without a comparison. No watch holds that against the version.
	Accepted []ClassSums `json:"accepted,omitempty"`
	// Recounted is only in a version's tally. It says that the agent has counted again after some of the records had expired,
	// and that no node is still sending it a backlog.
	Recounted bool `json:"recounted,omitempty"`
	// RefillMark goes with Recounted. It changes when the agent gets records or labels from before it counted again, so that HQ
	// learns of a backlog however late it next hears the plant.
	RefillMark int64 `json:"refill_mark,omitempty"`
	// Left counts the lines that no longer have the version and whose labels have been taken out of Sums, once for each wave.
	// When it changes, the move of the sums is no news.
	Left int64 `json:"left,omitempty"`
	// Rollouts is only in a version's tally. It lists those of the version that some line still has in the plan of the epoch
	// AsOf. The totals fall when one goes, as when it is cancelled.
	Rollouts []plan.Epoch `json:"rollouts,omitempty"`
	AsOf     plan.Epoch   `json:"as_of,omitempty"`
	// Trial is only in the tally of a version that the plant has by a running rollout and by an earlier one. It is the
	// running one's share, and has its epoch.
	Trial *Tally `json:"trial,omitempty"`
	// Run is only in a version's tally. It is random for each start of the agent and each rebuild of its counts, and
	// Resumed is the Labels that this run began with. They show a loss of records, also if HQ never heard the totals fall.
	Run     uint64 `json:"run,omitempty"`
	Resumed int64  `json:"resumed,omitempty"`
	// Served and Proof are all that a withdrawn version's tally has.
	Served []Served `json:"served,omitempty"`
	Proof  Proof    `json:"proof,omitzero"`
}

// Key says which parts a tally counts.
type Key struct {
	// Scope is a line or a plant.
	Scope fleet.Scope `json:"scope"`
	// Rollout is the epoch at which the rollout started.
	Rollout plan.Epoch `json:"rollout"`
	// Wave counts from 1. A plant's tally of wave zero has no counts, only the doubts about the whole rollout.
	Wave int `json:"wave"`
	// Version is set, instead of Rollout and Wave, in a plant's totals of all that it has counted of one version:
	// in its rollouts, and after them.
	Version plan.Version `json:"version,omitempty"`
	// Withdrawn marks the tally that follows that one, once HQ has rolled the version back.
	Withdrawn bool `json:"withdrawn,omitempty"`
}

// Equal reports whether two tallies say the same, as of whatever epoch. Either may be nil.
func (t *Tally) Equal(other *Tally) bool {
	if t == nil || other == nil {
		return t == other
	}
	return t.Key == other.Key && t.Labels == other.Labels && t.Recounted == other.Recounted && t.Left == other.Left && t.Counts == other.Counts && t.Sums == other.Sums &&
		t.Run == other.Run && t.Resumed == other.Resumed && t.RefillMark == other.RefillMark && t.Trial.Equal(other.Trial) &&
		slices.Equal(t.Classes, other.Classes) && slices.Equal(t.Doubts, other.Doubts) && slices.Equal(t.Accepted, other.Accepted) && slices.Equal(t.Rollouts, other.Rollouts) &&
		slices.Equal(t.Labelled, other.Labelled) && slices.Equal(t.Unclear, other.Unclear) && slices.Equal(t.Served, other.Served) && t.Proof == other.Proof
}

// Fuller reports whether t covers more labels and verdicts than other.
func (t *Tally) Fuller(other *Tally) bool {
	return cmp.Or(
		cmp.Compare(t.Labels, other.Labels),
		cmp.Compare(t.Counts.Total().Labelled, other.Counts.Total().Labelled),
		cmp.Compare(t.Counts.Parts(), other.Counts.Parts()),
		cmp.Compare(len(t.Doubts), len(other.Doubts)),
	) > 0
}

// Add adds another tally's counts, sums and classes so many times. It changes no list that t shares with a copy.
func (t *Tally) Add(other *Tally, times int64) {
	t.Labels += times * other.Labels
	t.Left += times * other.Left
	t.Counts.add(&other.Counts, times)
	t.Sums.Add(&other.Sums, float64(times))
	t.Sums = t.Sums.Rounded()
	t.Classes = addClasses(t.Classes, other.Classes, times)
	t.Accepted = addClasses(t.Accepted, other.Accepted, times)
}

func addClasses(classes, others []ClassSums, times int64) []ClassSums {
	classes = slices.Clone(classes)
	for _, c := range others {
		i, known := slices.BinarySearchFunc(classes, c.Class, func(own ClassSums, name string) int { return cmp.Compare(own.Class, name) })
		if !known {
			classes = slices.Insert(classes, i, ClassSums{Class: c.Class})
		}
		sum := &classes[i].Recall
		sum.Add(&c.Recall, float64(times))
		*sum = sum.Rounded()
	}
	return classes
}

// Doubt is evidence against the candidate that does not prove it worse.
type Doubt struct {
	// Line is empty for the plant as a whole, and Class for all defects.
	Line   fleet.LineID `json:"line,omitempty"`
	Class  string       `json:"class,omitempty"`
	Ground plan.Ground  `json:"ground"`
	// Wave is the wave in which a tripwire went off, and zero for a doubt that rests on labels.
	Wave int `json:"wave,omitempty"`
	// Cleared says that labels on the parts since the tripwire went off show no loss to speak of.
	Cleared bool `json:"cleared,omitempty"`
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
	// The two cells of the parts that only the incumbent scored, as on a node that the wave keeps on it.
	KeptRejected Cell `json:"kept_rejected,omitzero"`
	KeptPassed   Cell `json:"kept_passed,omitzero"`
	// Late counts the parts in the cells that the candidate scored after the deadline.
	Late int64 `json:"late,omitempty"`
	// Errors counts the parts that the candidate failed to score. They are in no cell.
	Errors int64 `json:"errors,omitempty"`
	// IncumbentLate counts the parts that the incumbent scored late, or failed to score.
	IncumbentLate int64 `json:"incumbent_late,omitempty"`
	// LateSeconds counts the seconds in which the candidate was late or failed, which tells a habit from a stall.
	LateSeconds int64 `json:"late_seconds,omitempty"`
}

// Cell counts the parts on which the versions said the same. Verdicts and labels move in batches of their own, so
// Labelled can be ahead of Judged.
type Cell struct {
	Judged   int64 `json:"judged"`
	Labelled int64 `json:"labelled,omitempty"`
	// Defective leaves out the parts that a second look found good.
	Defective int64 `json:"defective,omitempty"`
}

func (c *Cell) add(other *Cell, times int64) {
	c.Judged += times * other.Judged
	c.Labelled += times * other.Labelled
	c.Defective += times * other.Defective
}

// Add adds the counts of other parts.
func (c *Counts) Add(other *Counts) { c.add(other, 1) }

func (c *Counts) add(other *Counts, times int64) {
	theirs := other.Cells()
	for i, cell := range c.Cells() {
		cell.add(theirs[i], times)
	}
	c.Late += times * other.Late
	c.Errors += times * other.Errors
	c.IncumbentLate += times * other.IncumbentLate
	c.LateSeconds += times * other.LateSeconds
}

// Cells returns the eight cells, for code that treats them alike.
func (c *Counts) Cells() [8]*Cell {
	return [...]*Cell{&c.Both, &c.OnlyIncumbent, &c.OnlyCandidate, &c.Neither, &c.Rejected, &c.Passed, &c.KeptRejected, &c.KeptPassed}
}

// Paired returns the number of parts that both versions scored.
func (c *Counts) Paired() int64 {
	return c.Both.Judged + c.OnlyIncumbent.Judged + c.OnlyCandidate.Judged + c.Neither.Judged
}

// Kept returns the number of parts that only the incumbent scored.
func (c *Counts) Kept() int64 { return c.KeptRejected.Judged + c.KeptPassed.Judged }

// Parts returns the number of all parts.
func (c *Counts) Parts() int64 { return c.Total().Judged + c.Kept() + c.Errors }

// Total returns the sum of the cells of the parts that the candidate scored.
func (c *Counts) Total() Cell {
	var sum Cell
	for _, cell := range [...]*Cell{&c.Both, &c.OnlyIncumbent, &c.OnlyCandidate, &c.Neither, &c.Rejected, &c.Passed} {
		sum.add(cell, 1)
	}
	return sum
}
