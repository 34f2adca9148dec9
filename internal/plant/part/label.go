package part

import (
	"errors"
	"fmt"
	"time"
	"unicode/utf8"
)

// PathLabels is where a site agent takes a posted Batch with a bearer token and gives Saved.
const PathLabels = "/v1/labels"

// MaxBatch is the most labels in one request, and MaxBatchBytes the most bytes.
const (
	MaxBatch      = 100_000
	MaxBatchBytes = 32 << 20
)

// MaxClass is the longest name of a class of defect, and MaxInspector that of an inspector, in bytes.
const (
	MaxClass     = 64
	MaxInspector = 128
)

// Label is what a re-inspection or an audit found of one part.
type Label struct {
	Part string `json:"part"`
	// Line is the line's name within its plant, such as "l01". Its full name, "p01/l01", will do too.
	Line string `json:"line"`
	// Model names the model in whose view the part is good or defective. Without it the label is about the whole part.
	Model     string `json:"model,omitempty"`
	Defective bool   `json:"defective"`
	// Class is the kind of defect, by one of the names in the fleet file. Only a defective part has one.
	Class string `json:"class,omitempty"`
	// Correction replaces the part's label. Without it the first label stands.
	Correction bool `json:"correction,omitempty"`
	// SecondLook marks another inspector's finding, made without knowing the verdict or the first label.
	SecondLook bool `json:"second_look,omitempty"`
	// Judged is when the part got its verdict, by the node's clock. It tells apart the parts that share an id.
	Judged time.Time `json:"judged,omitzero"`
	// Challenge marks a known test part that was run through the line. It then counts in no rate.
	Challenge bool `json:"challenge,omitempty"`
	// Inspector is the sender's name for whoever looked at the part. An agent keeps MaxInspector bytes of it.
	Inspector string `json:"inspector,omitempty"`
	// Only agents set the rest. By is the token or the person that sent the label, and Received when an agent first took
	// it, in Unix milliseconds.
	By       string `json:"by,omitempty"`
	Received int64  `json:"received,omitempty"`
	// Disputed is only for lists of labels. It says that the part has opposite ones, none of which stands so far.
	Disputed bool `json:"disputed,omitempty"`
}

// SaysTheSame reports whether two labels are of one kind, with one model, result and class.
func (l Label) SaysTheSame(other Label) bool {
	return l.Model == other.Model && l.Defective == other.Defective && l.Class == other.Class &&
		l.Correction == other.Correction && l.SecondLook == other.SecondLook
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
	case l.Challenge && (l.Correction || l.SecondLook):
		return errors.New("the label of a challenge part is neither a correction nor a second look")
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
	// Partial asks for Saved with its list of refusals, in place of a 400 or 409 for single labels.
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
	// Contradicted counts the labels that were ignored, because the part's first label says the opposite. One on the
	// whole part that only some models' labels contradict still counts for the others.
	// ContradictedLabels has their places in the batch, counted from 1.
	Contradicted       int   `json:"contradicted,omitempty"`
	ContradictedLabels []int `json:"contradicted_labels,omitempty"`
	// Disputed counts the labels whose parts have opposite ones already, and await a second look or a correction.
	Disputed int `json:"disputed,omitempty"`
	// Unmatched counts the saved labels that fit no part so far. Each counts if its part had been judged, and
	// the record comes later. UnmatchedLabels has the places in the batch of the first MaxUnmatched of them, counted from 1.
	Unmatched       int   `json:"unmatched,omitempty"`
	UnmatchedLabels []int `json:"unmatched_labels,omitempty"`
	// UnattributedLabels has the places of the defects that name no model, and count for none because several have
	// judged the part, or will count for none if a second one still does.
	UnattributedLabels []int `json:"unattributed_labels,omitempty"`
	// IgnoredFields names some or all of the fields that were sent and not read.
	IgnoredFields []string `json:"ignored_fields,omitempty"`
	// Refused is only for a Partial batch.
	Refused []Refusal `json:"refused,omitempty"`
}

// MaxUnmatched is how many of a batch's labels that fit no part are named in the answer.
const MaxUnmatched = 10

// Refusal names a label that is malformed, or whose part is in doubt.
type Refusal struct {
	// Label is its place in the batch, counted from 1.
	Label int    `json:"label"`
	Why   string `json:"why"`
}
