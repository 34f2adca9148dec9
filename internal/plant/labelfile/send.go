package labelfile

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"kestrel/internal/plant/part"
	"kestrel/internal/platform/prose"
	"kestrel/internal/rpc"
)

// BatchSize is small enough for an agent to answer before a command asks the other as well.
const BatchSize = 5000

// Sent is what became of a file.
type Sent struct {
	// Saved and Defective count the rows that an agent took, also those that it then ignored as Contradicted.
	Saved            int               `json:"saved"`
	Contradicted     int               `json:"contradicted,omitempty"`
	ContradictedRows []ContradictedRow `json:"contradicted_rows,omitempty"`
	// Disputed counts the rows whose parts await a second look or a correction.
	Disputed  int `json:"disputed,omitempty"`
	Defective int `json:"defective"`
	// Unmatched counts the saved labels that fit no part so far, and UnmatchedRows has the first of them.
	Unmatched     int            `json:"unmatched"`
	UnmatchedRows []UnmatchedRow `json:"unmatched_rows,omitempty"`
	// Unattributed counts the defects that count for no model if several judge their part, and UnattributedRows has the first of them.
	Unattributed     int              `json:"unattributed,omitempty"`
	UnattributedRows []UnmatchedRow   `json:"unattributed_rows,omitempty"`
	Columns          map[Field]string `json:"columns"`
	// LeftOut names the columns that were not read.
	LeftOut []string `json:"left_out,omitempty"`
	// Mapping is the plant's own for the file's header, if it has one.
	Mapping *Saved `json:"mapping,omitempty"`
	// Lines names the production lines of the rows, and OtherPlants counts the rows that were left out as theirs.
	Lines       []string     `json:"lines"`
	OtherPlants int          `json:"other_plants,omitempty"`
	Refused     []RefusedRow `json:"refused,omitempty"`
}

// UnmatchedRow is a label that fits no part, or no model of its part.
type UnmatchedRow struct {
	Row  int    `json:"row"`
	Part string `json:"part"`
}

// ContradictedRow is a label that was ignored, because its part has the opposite one.
type ContradictedRow struct {
	Row       int    `json:"row"`
	Part      string `json:"part"`
	Defective bool   `json:"defective"`
}

func (r ContradictedRow) String() string {
	return fmt.Sprintf("line %d: %q is %s here, and stands as %s", r.Row, r.Part, part.Label{Defective: r.Defective}.Result(), part.Label{Defective: !r.Defective}.Result())
}

// Kept returns how many labels were saved and not ignored.
func (r Sent) Kept() int { return r.Saved - len(r.ContradictedRows) }

// RefusedRow is a label that an agent did not take.
type RefusedRow struct {
	Row int    `json:"row"`
	Why string `json:"why"`
}

// Summary says in sentences what was saved.
func (r Sent) Summary() []string {
	defective := r.Defective
	for _, row := range r.ContradictedRows {
		if row.Defective {
			defective--
		}
	}
	lines := []string{fmt.Sprintf("Columns: %s.", describeColumns(r.Columns, Fields...))}
	if len(r.LeftOut) > 0 {
		lines = append(lines, fmt.Sprintf("Columns left out: %s.", strings.Join(r.LeftOut, ", ")))
	}
	if r.Mapping != nil {
		lines = append(lines, fmt.Sprintf("Mapping, as %s saved it: %s", r.Mapping.By, r.Mapping.Mapping))
	}
	if len(r.Lines) > 0 {
		const named = 8
		lines = append(lines, fmt.Sprintf("Production lines: %s.", prose.List(r.Lines, named)))
	}
	if r.OtherPlants > 0 {
		lines = append(lines, fmt.Sprintf("Left out: %s of other plants.", prose.Count(r.OtherPlants, "row")))
	}
	lines = append(lines,
		fmt.Sprintf("Labels saved: %d (%d defective, %d good).", r.Kept(), defective, r.Kept()-defective),
		fmt.Sprintf("%d of them fit no part so far.", r.Unmatched))
	lines = appendRows(lines, r.UnmatchedRows)
	if r.Unattributed > 0 {
		lines = append(lines, fmt.Sprintf("%d of them count for no model if several judge the part. "+
			`Send those again with a column "model".`, r.Unattributed))
	}
	return appendRows(lines, r.UnattributedRows)
}

func appendRows(lines []string, rows []UnmatchedRow) []string {
	for _, row := range rows {
		lines = append(lines, fmt.Sprintf("  line %d: %q", row.Row, row.Part))
	}
	return lines
}

// Send has post hand the file's labels to a site agent, a batch at a time. path names the file in messages.
func (f *File) Send(path string, post func(part.Batch) (part.Saved, error)) (Sent, error) {
	result := Sent{Columns: f.Columns(), Mapping: f.saved, OtherPlants: f.otherPlants}
	for _, i := range f.leftOut() {
		result.LeftOut = append(result.LeftOut, f.name(i))
	}
	result.Lines = slices.Sorted(maps.Keys(f.lines))
	var rows []Row
	key := cmp.Or(f.options.Key, rand.Text())
	send := func() error {
		batch := part.Batch{Partial: true, Key: key}
		for _, row := range rows {
			batch.Labels = append(batch.Labels, row.Label)
		}
		saved, err := post(batch)
		if err != nil {
			return explain(err, path, rows, result.Kept())
		}
		return result.add(rows, saved)
	}
	for row := range f.Rows() {
		rows = append(rows, row)
		if len(rows) < BatchSize {
			continue
		}
		if err := send(); err != nil {
			return result, err
		}
		rows = rows[:0]
	}
	if len(rows) > 0 {
		if err := send(); err != nil {
			return result, err
		}
	}
	slices.SortFunc(result.ContradictedRows, func(a, b ContradictedRow) int { return a.Row - b.Row })
	slices.SortFunc(result.Refused, func(a, b RefusedRow) int { return a.Row - b.Row })
	return result, nil
}

// add takes in an agent's answer to one batch.
func (r *Sent) add(rows []Row, saved part.Saved) error {
	r.Saved += saved.Saved
	r.Contradicted += saved.Contradicted
	r.Disputed += saved.Disputed
	r.Unmatched += saved.Unmatched
	r.Unattributed += len(saved.UnattributedLabels)
	refusals := map[int]string{}
	for _, refusal := range saved.Refused {
		refusals[refusal.Label] = refusal.Why
	}
	for i, row := range rows {
		if why, refused := refusals[i+1]; refused {
			r.Refused = append(r.Refused, RefusedRow{row.At, why})
			delete(refusals, i+1)
		} else if row.Defective {
			r.Defective++
		}
		if _, ignored := slices.BinarySearch(saved.ContradictedLabels, i+1); ignored {
			r.ContradictedRows = append(r.ContradictedRows, ContradictedRow{row.At, row.Part, row.Defective})
		}
		if _, found := slices.BinarySearch(saved.UnattributedLabels, i+1); found && len(r.UnattributedRows) < part.MaxUnmatched {
			r.UnattributedRows = append(r.UnattributedRows, UnmatchedRow{row.At, row.Part})
		}
		if slices.Contains(saved.UnmatchedLabels, i+1) && len(r.UnmatchedRows) < part.MaxUnmatched {
			r.UnmatchedRows = append(r.UnmatchedRows, UnmatchedRow{row.At, row.Part})
		}
	}
	if len(refusals) > 0 {
		return rpc.Errorf(http.StatusServiceUnavailable, "a site agent refused a label that it was not sent")
	}
	return nil
}

// explain says what the earlier batches have saved. An agent of release 5 refuses a whole batch for one label, whose number
// becomes its line of the file.
func explain(err error, path string, batch []Row, saved int) error {
	var earlier string
	if saved > 0 {
		earlier = fmt.Sprintf("; %d earlier labels were saved first", saved)
	}
	if refusal, ok := errors.AsType[*rpc.Error](err); ok {
		var n int
		label, cause, _ := strings.Cut(refusal.Message, ": ")
		if _, err := fmt.Sscanf(label, "label %d", &n); err == nil && n >= 1 && n <= len(batch) {
			if saved > 0 {
				cause = strings.TrimSuffix(cause, part.NothingSaved) + earlier
			}
			return rpc.Errorf(http.StatusBadRequest, "%s:%d: %s", path, batch[n-1].At, cause)
		}
	}
	return fmt.Errorf("%w%s", err, earlier)
}
