package part

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part/seglog"
)

// EntryID names an entry for good. Origin is random for each run of an agent, which numbers its entries from 1.
type EntryID struct{ Origin, Number uint64 }

const entryIDLayout = "%x-%d"

// MarshalText implements encoding.TextMarshaler.
func (id EntryID) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, entryIDLayout, id.Origin, id.Number), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *EntryID) UnmarshalText(text []byte) error {
	origin, number, _ := strings.Cut(string(text), "-")
	var faults [2]error
	id.Origin, faults[0] = strconv.ParseUint(origin, 16, 64)
	id.Number, faults[1] = strconv.ParseUint(number, 10, 64)
	return errors.Join(faults[:]...)
}

// Run is the short name of one start of a node or an agent. The index has one for each verdict.
type Run uint32

// Moment is one instant, as the uptime in seconds that each of some runs had then. No wall clock has a part in it.
type Moment map[Run]int64

// Match says how a label came by its verdict.
type Match string

// The matches.
const (
	// Unbound is for a label whose record had not come. Its Judged is the sender's.
	Unbound Match = ""
	// Exact says that the sender gave the verdict's own time, and Inferred that an agent chose the verdict.
	Exact    Match = "exact"
	Inferred Match = "inferred"
	// Ambiguous is for a bare id that has turned out to name several parts. The label counts for none.
	Ambiguous Match = "ambiguous"
)

// Entry is a label as a plant stores and copies it. It never changes.
//
// A stored copy that has passed through release 3 lacks its Model, its ID and the fields after that.
type Entry struct {
	Label
	// Sending comes from the Key of a correction's batch, and its place among those of its id there.
	Sending uint64 `json:"sending,omitempty"`
	// Clocks is release 3's: the earliest and the latest time that the line's nodes showed when it took a bare id.
	Clocks [2]int64 `json:"clocks,omitzero"`

	// ID is zero for a label of releases 1 to 3.
	ID EntryID `json:"id,omitzero"`
	// Match says whether Judged names the label's verdict.
	Match Match `json:"match,omitempty"`
	// After names the labels of the id that the agent had when it took this one, by the latest of each origin.
	// A correction replaces them, and any other label gives way to them.
	After []EntryID `json:"after,omitempty"`
	// Owners has the line's models to which the fleet file gave the label's class when the agent took it.
	Owners []fleet.ModelName `json:"owners,omitempty"`
	// Taken is when the agent took a bare id whose part might still be on a node.
	Taken Moment `json:"taken,omitempty"`
	// Binds makes the entry a binding: it repeats an earlier label, with a new Judged and Match.
	Binds *Original `json:"binds,omitempty"`
}

// Original names a label as it was first stored. One of releases 1 to 3 has no origin, and its Received for a number.
type Original struct {
	ID EntryID `json:"id"`
	// Judged is in Unix milliseconds, or zero.
	Judged int64 `json:"judged,omitempty"`
}

// JudgedMilli returns Judged in Unix milliseconds, or zero if there is none.
func (l Label) JudgedMilli() int64 {
	if l.Judged.IsZero() {
		return 0
	}
	return max(l.Judged.UnixMilli(), 1)
}

// Original returns the label that the entry is, or binds.
func (e *Entry) Original() Original {
	switch {
	case e.Binds != nil:
		return *e.Binds
	case e.ID.Origin == 0:
		return Original{EntryID{Number: uint64(e.Received)}, e.JudgedMilli()}
	}
	return Original{e.ID, e.JudgedMilli()}
}

// Legacy reports whether the label was taken by one of releases 1 to 3.
func (e *Entry) Legacy() bool { return e.Original().ID.Origin == 0 }

// SameLabel reports whether two entries of one id are forms of one label.
func (e *Entry) SameLabel(other *Entry) bool {
	return e.Original() == other.Original() && e.Sending == other.Sending && e.SaysTheSame(other.Label)
}

// Precedence orders the forms of one label, the lowest first. Agents that cannot hear each other may each bind a label,
// and must agree afterwards on which binding holds.
func (e *Entry) Precedence() []int64 {
	rank := int64(2)
	switch {
	case e.Binds == nil:
		rank = math.MaxInt64
	case e.Match == Ambiguous:
		rank = 0
	case e.Legacy() && e.Binds.Judged == 0:
		rank += e.legacyDistance()
	case Run(e.ID.Origin) == Run(e.Binds.ID.Origin): // by the run that took it
		rank = 1
	}
	return []int64{rank, e.JudgedMilli()}
}

// legacyDistance says how badly a bare id of releases 1 to 3 fits its verdict. Any verdict from before the label beats a later one.
func (e *Entry) legacyDistance() int64 {
	const later = 1 << 50
	distance := e.JudgedMilli() - cmp.Or(max(e.Clocks[0], 0), e.Received)
	if e.Clocks[1] != 0 && e.JudgedMilli() > e.Clocks[1]+time.Minute.Milliseconds() {
		distance += later
	}
	return max(distance, -distance)
}

// Binding returns an entry, still without an ID, that binds the label to a verdict, or to none if that is zero.
func (e Entry) Binding(judged int64) Entry {
	e.Binds, e.ID = new(e.Original()), EntryID{}
	e.Judged, e.Match = time.Time{}, Ambiguous
	if judged != 0 {
		e.Judged, e.Match = time.UnixMilli(judged).UTC(), Inferred
	}
	return e
}

// Listed returns the labels that some entries stand for, each once, in the order in which they came. partOf gives
// the same number for the labels of one part's views.
func Listed(entries []Entry, partOf func(Label) int64) []Label {
	entries = slices.Clone(entries)
	slices.SortStableFunc(entries, func(a, b Entry) int {
		return cmp.Or(cmp.Compare(a.Received, b.Received), slices.Compare(a.Precedence(), b.Precedence()))
	})
	var labels []Label
	for i := range entries {
		e := &entries[i]
		repeats := func(earlier Entry) bool {
			copied := e.Sending != 0 && e.Sending == earlier.Sending && e.SaysTheSame(earlier.Label)
			return e.Line == earlier.Line && NormalID(e.Part) == NormalID(earlier.Part) && (copied || e.SameLabel(&earlier))
		}
		takenTwice := func(l Label) bool {
			return l.isCopyOf(e.Label) && (l.Judged.IsZero() || e.Judged.IsZero() || partOf(l) == partOf(e.Label))
		}
		if slices.ContainsFunc(entries[:i], repeats) {
			continue
		} else if j := slices.IndexFunc(labels, takenTwice); j >= 0 {
			labels[j].Judged = cmp.Or(labels[j].Judged, e.Judged)
		} else {
			labels = append(labels, e.Label)
		}
	}
	return labels
}

// Entries is what one machine gives another for a second copy.
type Entries struct {
	Labels []Entry `json:"labels"`
}

// SaveLabels appends the labels to a log of labels, and syncs it.
func SaveLabels(log *seglog.Log, labels []Entry) error {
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
func LoadLabels(log *seglog.Log, from seglog.Position) ([]Entry, seglog.Position, error) {
	entries, next, err := log.Batch(from, 512<<10)
	var labels []Entry
	for _, entry := range entries {
		var some []Entry
		if err := json.Unmarshal(entry, &some); err != nil {
			return nil, from, fmt.Errorf("read stored labels: %w", err)
		}
		labels = append(labels, some...)
	}
	return labels, next, err
}
