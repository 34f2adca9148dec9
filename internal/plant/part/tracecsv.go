package part

import (
	"encoding/csv"
	"io"
	"time"

	"kestrel/internal/fleet"
)

const timeLayout = "2006-01-02T15:04:05.000Z"

// SecondOpinion returns "pass", "reject", or "" if the part had none.
func (r *Record) SecondOpinion() string {
	switch {
	case !r.HasSecond():
		return ""
	case r.OtherReject:
		return "reject"
	}
	return "pass"
}

// TraceCSV writes a trace as CSV.
type TraceCSV struct {
	w *csv.Writer
	// Formatting a time is the dearest step, so the text of the last second is kept.
	second int64
	stamp  []byte
}

// NewTraceCSV writes the header. An error in doing so comes from Flush.
func NewTraceCSV(w io.Writer) *TraceCSV {
	t := &TraceCSV{w: csv.NewWriter(w)}
	_ = t.w.Write([]string{"part", "time", "line", "node", "second_opinion"})
	return t
}

// Write writes one part.
func (t *TraceCSV) Write(node fleet.NodeID, r *Record) error {
	return t.w.Write([]string{IDCell(r.ID), t.time(r.Time), string(node.Line()), string(node), r.SecondOpinion()})
}

// Flush writes what is buffered.
func (t *TraceCSV) Flush() error {
	t.w.Flush()
	return t.w.Error()
}

func (t *TraceCSV) time(at time.Time) string {
	if t.stamp == nil || at.Unix() != t.second {
		t.second, t.stamp = at.Unix(), at.UTC().AppendFormat(t.stamp[:0], timeLayout)
	}
	milli, digits := at.Nanosecond()/1e6, t.stamp[len(t.stamp)-len("000Z"):]
	digits[0], digits[1], digits[2] = byte('0'+milli/100), byte('0'+milli/10%10), byte('0'+milli%10)
	return string(t.stamp)
}
