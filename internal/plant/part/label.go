package part

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"kestrel/internal/plant/part/seglog"
)

// PathLabels is where a site agent takes a posted Batch with a bearer token and gives Saved.
const PathLabels = "/v1/labels"

// MaxBatch is the most labels in one request, and MaxBatchBytes the most bytes.
const (
	MaxBatch      = 100_000
	MaxBatchBytes = 32 << 20
)

// MaxClass is the longest name of a class of defect, in bytes.
const MaxClass = 64

// Label is what a re-inspection or an audit found of one part.
type Label struct {
	Part string `json:"part"`
	// Line is the line's name within its plant, such as "l01". Its full name, "p01/l01", will do too.
	Line      string `json:"line"`
	Defective bool   `json:"defective"`
	// Class is the kind of defect, by one of the names in the fleet file. Only a defective part has one.
	Class string `json:"class,omitempty"`
	// Correction replaces the part's label. Without it the first label stands.
	Correction bool `json:"correction,omitempty"`
	// SecondLook marks another inspector's finding, made without knowing the verdict or the first label.
	SecondLook bool `json:"second_look,omitempty"`
	// Judged is when the part got its verdict, by the node's clock. It tells apart the parts that share an id.
	Judged time.Time `json:"judged,omitzero"`
	// Received is when a site agent first took the label, in Unix milliseconds.
	Received int64 `json:"received,omitempty"`
	// Only agents set the rest. Sending comes from the Key of a correction's batch, and its place among those of its id there.
	Sending uint64 `json:"sending,omitempty" hidden:"true"`
	// Clocks has the earliest and the latest time that the line's nodes showed when a label without Judged was taken.
	// If the agent had heard none of them, it has only the latest of the plant's other nodes. The first is -1 if the id had a part already.
	Clocks [2]int64 `json:"clocks,omitzero" hidden:"true"`
}

// Check reports whether the label names a part and a line. It does not know which lines exist.
func (l Label) Check() error {
	switch {
	case NormalID(l.Part) == "":
		return errors.New("the part id is missing")
	case len(l.Part) > MaxID:
		return fmt.Errorf("the part id has %d bytes, and the limit is %d", len(l.Part), MaxID)
	case !utf8.ValidString(l.Part):
		return fmt.Errorf("the part id %q is not UTF-8 text", l.Part)
	case l.Line == "":
		return errors.New("the production line is missing")
	case len(l.Class) > MaxClass:
		return fmt.Errorf("the class has %d bytes, and the limit is %d", len(l.Class), MaxClass)
	case l.Class != "" && !l.Defective:
		return fmt.Errorf("a good part cannot have the class of defect %q", l.Class)
	case l.Correction && l.SecondLook:
		return errors.New("a label is a correction or a second look, not both")
	case !l.Judged.IsZero() && (l.Judged.Unix() < 0 || l.Judged.Year() > 9000):
		return fmt.Errorf("no part can have been judged in the year %d", l.Judged.Year())
	}
	return nil
}

// Batch is labels that are saved together.
type Batch struct {
	Labels []Label `json:"labels"`
	// Partial asks for Saved with its list of refusals, in place of a 409.
	Partial bool `json:"partial,omitempty"`
	// Key names one sending, as the header Idempotency-Key does. A correction that comes again with it is a repeat, and
	// replaces no later one.
	Key string `json:"key,omitempty"`
}

// NothingSaved ends the refusal of a batch that has a malformed label.
const NothingSaved = "; nothing was saved"

// Saved acknowledges a Batch.
type Saved struct {
	Saved int `json:"saved"`
	// Contradicted counts the labels that were ignored, because the part's first label says the opposite.
	// ContradictedLabels has their places in the batch, counted from 1.
	Contradicted       int   `json:"contradicted,omitempty"`
	ContradictedLabels []int `json:"contradicted_labels,omitempty"`
	// Unmatched counts the saved labels that fit no part so far. Each counts if its part's record comes later.
	// UnmatchedLabels has the places in the batch of the first MaxUnmatched of them, counted from 1.
	Unmatched       int   `json:"unmatched,omitempty"`
	UnmatchedLabels []int `json:"unmatched_labels,omitempty"`
	// Refused is only for a Partial batch.
	Refused []Refusal `json:"refused,omitempty"`
}

// MaxUnmatched is how many of a batch's labels that fit no part are named in the answer.
const MaxUnmatched = 10

// Refusal names a label whose part is in doubt.
type Refusal struct {
	// Label is its place in the batch, counted from 1.
	Label int    `json:"label"`
	Why   string `json:"why"`
}

// SaveLabels appends the labels to a log of labels, and syncs it.
func SaveLabels(log *seglog.Log, labels []Label) error {
	const perEntry = 256 // what one damaged entry can cost
	var entries [][]byte
	for ; len(labels) > 0; labels = labels[min(perEntry, len(labels)):] {
		entry, err := json.Marshal(labels[:min(perEntry, len(labels))])
		if err != nil {
			return err
		}
		entries = append(entries, entry)
	}
	if err := log.Append(entries...); err != nil {
		return err
	}
	return log.Sync()
}

// LoadLabels returns the next few thousand labels of a log, and the position after them.
func LoadLabels(log *seglog.Log, from seglog.Position) ([]Label, seglog.Position, error) {
	entries, next, err := log.Batch(from, 512<<10)
	var labels []Label
	for _, entry := range entries {
		var some []Label
		if err := json.Unmarshal(entry, &some); err != nil {
			return nil, from, fmt.Errorf("read stored labels: %w", err)
		}
		labels = append(labels, some...)
	}
	return labels, next, err
}
