package labelfile

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"kestrel/internal/plant/part"
	"kestrel/internal/rpc"
)

// BatchSize is small enough for an agent to answer before a command asks the other as well.
const BatchSize = 5000

// Sent is what became of a file.
type Sent struct {
	Saved        int `json:"saved"`
	Contradicted int `json:"contradicted,omitempty"`
	Defective    int `json:"defective"`
	// Unmatched counts the saved labels that fit no part so far, and UnmatchedRows has the first of them.
	Unmatched     int              `json:"unmatched"`
	UnmatchedRows []UnmatchedRow   `json:"unmatched_rows,omitempty"`
	Columns       map[Field]string `json:"columns"`
	Refused       []RefusedRow     `json:"refused,omitempty"`
}

// UnmatchedRow is a label that fits no part.
type UnmatchedRow struct {
	Row  int    `json:"row"`
	Part string `json:"part"`
}

// RefusedRow is a label that an agent did not take.
type RefusedRow struct {
	Row int    `json:"row"`
	Why string `json:"why"`
}

// Summary says in sentences what was saved.
func (r Sent) Summary() []string {
	var columns []string
	for _, field := range Fields {
		if name, ok := r.Columns[field]; ok {
			columns = append(columns, fmt.Sprintf("%s from %q", field, name))
		}
	}
	lines := []string{
		fmt.Sprintf("Columns: %s.", strings.Join(columns, ", ")),
		fmt.Sprintf("Labels saved: %d (%d defective, %d good).", r.Saved, r.Defective, r.Saved-r.Defective),
		fmt.Sprintf("%d of them fit no part so far.", r.Unmatched),
	}
	for _, row := range r.UnmatchedRows {
		lines = append(lines, fmt.Sprintf("  line %d: %q", row.Row, row.Part))
	}
	return lines
}

// Send has post hand the file's labels to a site agent, a batch at a time. path names the file in messages.
func (f *File) Send(path string, post func(part.Batch) (part.Saved, error)) (Sent, error) {
	result := Sent{Columns: f.Columns()}
	var rows []Row
	send := func() error {
		batch := part.Batch{Partial: true}
		for _, row := range rows {
			batch.Labels = append(batch.Labels, row.Label)
		}
		saved, err := post(batch)
		if err != nil {
			return locateRefusal(err, path, rows)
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
	slices.SortFunc(result.Refused, func(a, b RefusedRow) int { return a.Row - b.Row })
	return result, nil
}

// add takes in an agent's answer to one batch.
func (r *Sent) add(rows []Row, saved part.Saved) error {
	r.Saved += saved.Saved
	r.Contradicted += saved.Contradicted
	r.Unmatched += saved.Unmatched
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
		if slices.Contains(saved.UnmatchedLabels, i+1) && len(r.UnmatchedRows) < part.MaxUnmatched {
			r.UnmatchedRows = append(r.UnmatchedRows, UnmatchedRow{row.At, row.Part})
		}
	}
	if len(refusals) > 0 {
		return rpc.Errorf(http.StatusServiceUnavailable, "a site agent refused a label that it was not sent")
	}
	return nil
}

// locateRefusal turns the number of a refused label into its line of the file.
func locateRefusal(err error, path string, batch []Row) error {
	if refusal, ok := errors.AsType[*rpc.Error](err); ok {
		var n int
		label, cause, _ := strings.Cut(refusal.Message, ": ")
		if _, err := fmt.Sscanf(label, "label %d", &n); err == nil && n >= 1 && n <= len(batch) {
			return rpc.Errorf(http.StatusBadRequest, "%s:%d: %s", path, batch[n-1].At, cause)
		}
	}
	return err
}
