package part

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// The calls that a plant's operator makes about records, with a bearer token.
const (
	// PathTrace takes a posted Query, and streams what a TraceWriter writes.
	PathTrace = "/v1/trace"
	// PathRelease takes a posted Release.
	PathRelease = "/v1/release"
)

// Release says that the passes of a withdrawn version need no longer be held beyond retention.
type Release struct {
	Version plan.Version `json:"version"`
}

// Query selects parts that a version passed.
type Query struct {
	Version plan.Version `json:"version"`
	// Suspect leaves out the parts that another version passed too, unless that one is withdrawn.
	Suspect bool   `json:"suspect,omitempty"`
	Part    string `json:"part,omitempty"`
	// Others also asks for the verdicts on Part that the query does not select.
	Others bool `json:"others,omitempty"`
	// Every, without a Version, selects all verdicts in the range of time, by any version.
	Every bool `json:"every,omitempty"`
	// Variant and Node narrow the trace. Only the asker applies them, so that it can tell a mistyped name from one with no passes.
	Variant plan.VariantName `json:"-"`
	Node    fleet.NodeID     `json:"-"`
	// From and To bound the time of the verdict, both included. Zero is no bound.
	From time.Time `json:"from,omitzero"`
	To   time.Time `json:"to,omitzero"`
}

// OfAllVersions reports whether the query has no Version on purpose.
func (q *Query) OfAllVersions() bool { return q.OfPart() || q.Version == "" && q.Every }

func (q *Query) hasRange() bool { return !q.From.IsZero() || !q.To.IsZero() }

// Overlaps reports whether the query's time range meets another, in which zero is no bound either.
func (q *Query) Overlaps(from, to time.Time) bool {
	return (q.From.IsZero() || to.IsZero() || !to.Before(q.From)) && (q.To.IsZero() || from.IsZero() || !from.After(q.To))
}

// ClockError says how wrong a node's clock was, by that of its plant's agents. The zero value is a clock that was right.
type ClockError struct {
	Behind time.Duration
	// Unknown says that no agent heard from the node while it ran. Behind is then only a guess.
	Unknown bool
}

// clockDrift allows for a wrong clock's running fast or slow since the part was judged.
const clockDrift = time.Minute

// corrected returns the range in which the agents' clocks were when the node's showed a time.
func (e ClockError) corrected(t time.Time) (from, to time.Time) {
	switch {
	case e.Unknown:
		return from, to
	case e.Behind == 0:
		return t.UTC(), t.UTC()
	}
	return t.Add(e.Behind - clockDrift).UTC(), t.Add(e.Behind + clockDrift).UTC()
}

// Span returns a range that has a time of the node's both as its own clock showed it and as the agents' did, since either
// may be the right one. Zero is no bound.
func (e ClockError) Span(t time.Time) (from, to time.Time) {
	from, to = e.corrected(t)
	if t.Before(from) {
		from = t.UTC()
	}
	if !to.IsZero() && t.After(to) {
		to = t.UTC()
	}
	return from, to
}

// Filter applies a query to records.
type Filter struct {
	query     Query
	ids       []string
	withdrawn []plan.Version
}

// Filter returns the query's filter. The second opinions of the withdrawn versions clear no part.
func (q *Query) Filter(withdrawn []plan.Version) *Filter {
	return &Filter{query: *q, ids: IDsMeant(q.Part), withdrawn: withdrawn}
}

// Selects reports whether the record belongs in the trace. One whose time or second opinion is in doubt does.
func (f *Filter) Selects(r *Record, wrong ClockError) bool {
	q := &f.query
	passed := r.Version == q.Version && !r.Reject
	if !passed && !q.OfAllVersions() || q.OfPart() || q.Part != "" && !slices.Contains(f.ids, NormalID(r.ID)) {
		return false
	}
	if q.Suspect && r.HasSecond() && !r.OtherReject && !slices.Contains(f.withdrawn, r.Other) {
		return false
	}
	return q.Overlaps(r.Time, r.Time) || q.Overlaps(wrong.corrected(r.Time))
}

// names reports whether the query asks for all verdicts on the record's id.
func (f *Filter) names(r *Record) bool {
	return f.query.Others && slices.Contains(f.ids, NormalID(r.ID))
}

// Wants reports whether the asker needs any of a block's records.
func (f *Filter) Wants(records []Record, wrong ClockError) bool {
	for i := range records {
		if f.Selects(&records[i], wrong) || f.names(&records[i]) {
			return true
		}
	}
	return false
}

// HasVerdict reports whether a version judged the query's part in one of the records. A refusal is no verdict.
func (f *Filter) HasVerdict(records []Record) bool {
	return f.query.Others && slices.ContainsFunc(records, func(r Record) bool { return r.Version != "" && f.names(&r) })
}
