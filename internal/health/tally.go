package health

import (
	"cmp"
	"reflect"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Batch is the least number of parts, or of labels, by which a tally moves.
const Batch = 10

// Tally is the exact counts of some parts that one release has judged, and of their labels. An agent works it out from
// its records, so HQ replaces the last one of its key, and never adds two or takes their difference.
type Tally struct {
	Key
	// Labels counts the labels, second looks and corrections that have gone into it.
	Labels int64 `json:"labels,omitempty"`
	// Dropped counts the parts that it has had and has no longer, such as a challenge's.
	Dropped int64  `json:"dropped,omitempty"`
	Counts  Counts `json:"counts,omitzero"`
	// Classes is only in a plant's tallies. It is in the order of their names.
	Classes []ClassCounts `json:"classes,omitempty"`
	// UsualGood is the share of the rejects that the lab usually labels good, to a twentieth, once that is known.
	UsualGood *float64 `json:"usual_good,omitempty"`
	// Epoch is the lowest under which any of the parts was judged. Release 3 does not send it.
	// Span is the time in which they were judged, and is not in a line's tally.
	Epoch plan.Epoch `json:"epoch,omitempty"`
	Span  Stretch    `json:"span,omitzero"`
	// Lag is that of the lines whose parts are in the four paired cells.
	Lag plan.Lag `json:"lag,omitzero"`
	// Labelled is all that a release's tally has. It lists the lines with a batch of labels in their last day of production.
	Labelled []fleet.LineID `json:"labelled,omitempty"`
	// Served and Proof are all that a withdrawn version's tally has.
	Served []Served `json:"served,omitempty"`
	Proof  Proof    `json:"proof,omitzero"`
}

// Key says which parts a tally counts: those of a wave, or after the promotion those of a stretch of time. A key with
// neither names the release's own tally.
type Key struct {
	// Scope is a line or a plant. Only a wave has tallies of lines.
	Scope fleet.Scope `json:"scope"`
	// Version and Rollout, its Since, name the release. A line's tally has no version.
	Version plan.Version `json:"version,omitempty"`
	Rollout plan.Epoch   `json:"rollout"`
	// Wave counts from 1.
	Wave    int     `json:"wave"`
	Stretch Stretch `json:"stretch,omitzero"`
	// Held marks the parts of a stretch on which the old version gave the verdict.
	Held bool `json:"held,omitempty"`
	// Withdrawn marks the tally of a version that HQ has rolled back.
	Withdrawn bool `json:"withdrawn,omitempty"`
}

// Stretch is some time on a plant's clock, in Unix minutes.
type Stretch struct {
	From    int64 `json:"from"`
	Minutes int64 `json:"minutes"`
}

// To returns the minute after its last.
func (s Stretch) To() int64 { return s.From + s.Minutes }

// Covers reports whether the other stretch lies within this one.
func (s Stretch) Covers(other Stretch) bool { return s.From <= other.From && other.To() <= s.To() }

// Equal reports whether two tallies say the same.
func (t *Tally) Equal(other *Tally) bool {
	return t.Key == other.Key && t.Counts == other.Counts && reflect.DeepEqual(t, other)
}

// Fuller reports whether t covers more labels and verdicts than other.
func (t *Tally) Fuller(other *Tally) bool {
	return cmp.Or(
		cmp.Compare(t.Labels, other.Labels),
		cmp.Compare(t.Counts.Total().Labelled, other.Counts.Total().Labelled),
		cmp.Compare(t.Counts.Parts()+t.Dropped, other.Counts.Parts()+other.Dropped),
		cmp.Compare(t.Dropped, other.Dropped),
	) > 0
}

// Add adds the counts of other parts. It changes the classes in place, so t must share them with no copy.
func (t *Tally) Add(other *Tally) {
	t.Labels, t.Dropped = t.Labels+other.Labels, t.Dropped+other.Dropped
	t.Counts.Add(&other.Counts)
	for i := range other.Classes {
		theirs := &other.Classes[i]
		for k, cell := range t.Class(theirs.Class).Cells() {
			cell.Add(theirs.Cells()[k])
		}
	}
}

// Class returns the counts of a class, and adds them if there are none yet.
func (t *Tally) Class(name string) *ClassCounts {
	i, known := slices.BinarySearchFunc(t.Classes, name, func(c ClassCounts, name string) int { return cmp.Compare(c.Class, name) })
	if !known {
		t.Classes = slices.Insert(t.Classes, i, ClassCounts{Class: name})
	}
	return &t.Classes[i]
}

// ClassCounts has one class's defects among the parts that both versions scored. Its cells count no parts or labels,
// since those of the whole tally apply.
type ClassCounts struct {
	Class         string `json:"class"`
	Both          Cell   `json:"both,omitzero"`
	OnlyIncumbent Cell   `json:"only_incumbent,omitzero"`
	OnlyCandidate Cell   `json:"only_candidate,omitzero"`
}

// Cells returns the three cells, in the order of Counts.Cells.
func (c *ClassCounts) Cells() [3]*Cell {
	return [...]*Cell{&c.Both, &c.OnlyIncumbent, &c.OnlyCandidate}
}

// Counts sorts parts into cells by what each version said of them.
// Agents store it with gob, which goes by the fields' names, so those still call the baseline the incumbent.
type Counts struct {
	// The four cells of the parts that both versions scored, named after who rejected the part.
	Both          Cell `json:"both,omitzero"`
	OnlyIncumbent Cell `json:"only_incumbent,omitzero"`
	OnlyCandidate Cell `json:"only_candidate,omitzero"`
	Neither       Cell `json:"neither,omitzero"`
	// The two cells of the parts that only the candidate scored.
	Rejected Cell `json:"rejected,omitzero"`
	Passed   Cell `json:"passed,omitzero"`
	// The two cells of the parts that only the baseline scored, as on a node that the wave keeps on it.
	KeptRejected Cell `json:"kept_rejected,omitzero"`
	KeptPassed   Cell `json:"kept_passed,omitzero"`
	// PassedOver counts the parts in OnlyIncumbent on which the candidate gave the verdict, so that no inspector saw a reject.
	PassedOver int64 `json:"passed_over,omitempty"`
	// OverCap counts those of them that the cap on marks left unmarked for their low scores.
	OverCap int64 `json:"over_cap,omitempty"`
	// Late counts the parts in the cells that the candidate scored after the deadline.
	Late int64 `json:"late,omitempty"`
	// Errors counts the parts that the candidate failed to score. They are in no cell.
	Errors int64 `json:"errors,omitempty"`
	// IncumbentLate counts the parts that the baseline scored late, or failed to score.
	IncumbentLate int64 `json:"incumbent_late,omitempty"`
	// LateSeconds counts the seconds in which the candidate was late or failed, which tells a habit from a stall.
	LateSeconds int64 `json:"late_seconds,omitempty"`
}

// Misses rises with each labelled defect that the candidate has passed and the baseline has not, and with its second look.
func (c *Counts) Misses() int64 {
	return c.OnlyIncumbent.Defective + c.OnlyIncumbent.Confirmed + c.Passed.Defective + c.Passed.Confirmed
}

// Cell counts the parts on which the versions said the same. Verdicts and labels move in batches of their own, so
// Labelled can be ahead of Judged.
type Cell struct {
	Judged   int64 `json:"judged"`
	Labelled int64 `json:"labelled,omitempty"`
	// Defective leaves out the Overturned parts, which a second look found good. It agreed on the Confirmed ones.
	Defective  int64 `json:"defective,omitempty"`
	Confirmed  int64 `json:"confirmed,omitempty"`
	Overturned int64 `json:"overturned,omitempty"`
	// DefectRuns is how many more pairs of its labelled defects came close together than chance gives, in quarters.
	// PartRuns is the same for its parts, unless no version rejected them.
	DefectRuns int64 `json:"defect_runs,omitempty"`
	PartRuns   int64 `json:"part_runs,omitempty"`
}

// Add adds the counts of other parts.
func (c *Cell) Add(other *Cell) {
	c.Judged += other.Judged
	c.Labelled += other.Labelled
	c.Defective += other.Defective
	c.Confirmed += other.Confirmed
	c.Overturned += other.Overturned
	c.DefectRuns += other.DefectRuns
	c.PartRuns += other.PartRuns
}

// Add adds the counts of other parts.
func (c *Counts) Add(other *Counts) {
	theirs := other.Cells()
	for i, cell := range c.Cells() {
		cell.Add(theirs[i])
	}
	c.PassedOver += other.PassedOver
	c.OverCap += other.OverCap
	c.Late += other.Late
	c.Errors += other.Errors
	c.IncumbentLate += other.IncumbentLate
	c.LateSeconds += other.LateSeconds
}

// Cells returns the eight cells, for code that treats them alike.
func (c *Counts) Cells() [8]*Cell {
	return [...]*Cell{&c.Both, &c.OnlyIncumbent, &c.OnlyCandidate, &c.Neither, &c.Rejected, &c.Passed, &c.KeptRejected, &c.KeptPassed}
}

// Paired returns the number of parts that both versions scored.
func (c *Counts) Paired() int64 {
	return c.Both.Judged + c.OnlyIncumbent.Judged + c.OnlyCandidate.Judged + c.Neither.Judged
}

// Kept returns the number of parts that only the baseline scored.
func (c *Counts) Kept() int64 { return c.KeptRejected.Judged + c.KeptPassed.Judged }

// Parts returns the number of all parts.
func (c *Counts) Parts() int64 { return c.Total().Judged + c.Kept() + c.Errors }

// Total returns the sum of the cells of the parts that the candidate scored.
func (c *Counts) Total() Cell {
	var sum Cell
	for _, cell := range [...]*Cell{&c.Both, &c.OnlyIncumbent, &c.OnlyCandidate, &c.Neither, &c.Rejected, &c.Passed} {
		sum.Add(cell)
	}
	return sum
}
