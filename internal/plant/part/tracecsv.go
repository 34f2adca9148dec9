package part

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/csv"
	"io"
	"math"
	"slices"
	"strconv"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/platform/inorder"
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

// ScoreText returns the verdict's score in as few digits as keep it exact, or "" if there is none.
func (r *Record) ScoreText() string {
	if score := float64(r.Score); !r.Scored || math.IsNaN(score) || math.IsInf(score, 0) {
		return ""
	}
	return strconv.FormatFloat(float64(r.Score), 'f', -1, 32)
}

// TraceCSV writes a trace as CSV.
type TraceCSV struct {
	to      io.Writer
	columns int
	// w writes into buffered, as do the rows that need no quotes.
	w        *csv.Writer
	buffered *bufio.Writer
	// place is the cells of the last node and its line, between commas, or empty if they need quotes.
	node  fleet.NodeID
	place string
	// Formatting a time is the dearest step, so the text of the last second is kept.
	second int64
	stamp  []byte
}

// NewTraceCSV writes the header. An error in doing so comes from Flush.
func NewTraceCSV(w io.Writer) *TraceCSV { return newTraceCSV(w, len(traceColumns)-1) }

// NewScoredTraceCSV is NewTraceCSV with a last column for the score.
func NewScoredTraceCSV(w io.Writer) *TraceCSV { return newTraceCSV(w, len(traceColumns)) }

// NewFullTraceCSV is NewScoredTraceCSV with further columns for the variant and the runner.
func NewFullTraceCSV(w io.Writer) *TraceCSV { return newTraceCSV(w, len(fullColumns)) }

var (
	traceColumns = []string{"part", "time", "line", "node", "second_opinion", "score"}
	fullColumns  = slices.Concat(traceColumns, []string{"variant", "runner"})
)

func newTraceCSV(w io.Writer, columns int) *TraceCSV {
	t := newTraceRows(w, columns)
	_ = t.w.Write(fullColumns[:columns])
	return t
}

func newTraceRows(w io.Writer, columns int) *TraceCSV {
	buffered := bufio.NewWriter(w) // csv adds no buffer to one
	return &TraceCSV{to: w, w: csv.NewWriter(buffered), buffered: buffered, columns: columns}
}

// WriteTrace writes all of a trace's parts and flushes them. It does what Each would with Write, but on all cores.
func (t *TraceCSV) WriteTrace(ctx context.Context, trace *Trace) error {
	type rows struct {
		text *bytes.Buffer
		Trace
	}
	if err := t.Flush(); err != nil {
		return err
	}
	filter, buffers := trace.filter(), sync.Pool{New: func() any { return &bytes.Buffer{} }}
	err := inorder.Map(ctx, trace.batches, func(blocks []tracedBlock) (*rows, error) {
		some := &rows{text: buffers.Get().(*bytes.Buffer), Trace: Trace{query: trace.query}}
		table := newTraceRows(some.text, t.columns)
		write := func(node fleet.NodeID, r *Record, _ ClockError) error { return table.Write(node, r) }
		return some, cmp.Or(some.visitBlocks(filter, blocks, write), table.Flush())
	}, func(some *rows) error {
		trace.Widened += some.Widened
		for by := range some.Judges {
			trace.narrows(by)
		}
		for _, other := range some.Others {
			trace.addOther(other)
		}
		_, err := some.text.WriteTo(t.to)
		buffers.Put(some.text)
		return err
	})
	if err != nil {
		return err
	}
	return trace.end()
}

// Write writes one part.
func (t *TraceCSV) Write(node fleet.NodeID, r *Record) error {
	if node != t.node {
		t.node, t.place = node, ""
		if isPlainCell(string(node)) {
			t.place = "," + string(node.Line()) + "," + string(node) + ","
		}
	}
	id := IDCell(r.ID)
	if t.place == "" || !isPlainCell(id) || t.columns == len(fullColumns) {
		row := []string{id, string(t.time(r.Time)), string(node.Line()), string(node), r.SecondOpinion(), r.ScoreText(), string(r.Variant), r.Runner}
		return t.w.Write(row[:t.columns])
	}
	row := append(append(t.buffered.AvailableBuffer(), id...), ',')
	row = append(row, t.time(r.Time)...)
	row = append(row, t.place...)
	row = append(row, r.SecondOpinion()...)
	if t.columns == len(traceColumns) {
		row = append(append(row, ','), r.ScoreText()...)
	}
	_, err := t.buffered.Write(append(row, '\n'))
	return err
}

// isPlainCell reports whether csv would surely write the text as it is.
func isPlainCell(text string) bool {
	for _, c := range []byte(text) {
		if c <= '"' || c == ',' || c > '~' {
			return false
		}
	}
	return text != `\.`
}

// Flush writes what is buffered.
func (t *TraceCSV) Flush() error {
	t.w.Flush()
	return t.w.Error()
}

func (t *TraceCSV) time(at time.Time) []byte {
	if t.stamp == nil || at.Unix() != t.second {
		t.second, t.stamp = at.Unix(), at.UTC().AppendFormat(t.stamp[:0], timeLayout)
	}
	milli, digits := at.Nanosecond()/1e6, t.stamp[len(t.stamp)-len("000Z"):]
	digits[0], digits[1], digits[2] = byte('0'+milli/100), byte('0'+milli/10%10), byte('0'+milli%10)
	return t.stamp
}
