package part

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// PathTrace is where a site agent takes a posted Query with a bearer token. It streams what a TraceWriter writes.
const PathTrace = "/v1/trace"

// Query selects parts that a version passed.
type Query struct {
	Version plan.Version `json:"version"`
	// Suspect leaves out the parts that the other version passed too.
	Suspect bool   `json:"suspect,omitempty"`
	Part    string `json:"part,omitempty"`
	// From and To bound the time of the verdict, both included. Zero is no bound.
	From time.Time `json:"from,omitzero"`
	To   time.Time `json:"to,omitzero"`
}

// Matches reports whether the query selects the record.
func (q *Query) Matches(r *Record) bool {
	return r.Version == q.Version && !r.Reject && (q.Part == "" || q.Part == r.ID) &&
		(!q.Suspect || !r.HasSecond() || r.OtherReject) && q.Overlaps(r.Time, r.Time)
}

// Overlaps reports whether the query's time range meets another, in which zero is no bound either.
func (q *Query) Overlaps(from, to time.Time) bool {
	return (q.From.IsZero() || to.IsZero() || !to.Before(q.From)) && (q.To.IsZero() || from.IsZero() || !from.After(q.To))
}

// Gap is a stretch whose records a trace may lack.
type Gap struct {
	// Node is empty if the gap concerns all nodes.
	Node fleet.NodeID `json:"node,omitempty"`
	// From and To are zero where the bound is not known.
	From  time.Time `json:"from,omitzero"`
	To    time.Time `json:"to,omitzero"`
	Cause GapCause  `json:"cause"`
}

// Stepped reports whether the node's clock went back, so that the times bound nothing.
func (g Gap) Stepped() bool { return !g.To.IsZero() && g.To.Before(g.From) }

// GapCause says why records are missing.
type GapCause string

// The causes of gaps.
const (
	Crashed     GapCause = "crashed"
	Lost        GapCause = "lost"
	Unreachable GapCause = "unreachable"
	Expired     GapCause = "expired"
	Damaged     GapCause = "damaged"
	Forgotten   GapCause = "forgotten"
)

func (c GapCause) words() string {
	switch c {
	case Crashed:
		return "the node stopped without warning, and its last records may be lost"
	case Lost:
		return "records were lost before they reached a site agent, or with its disk"
	case Unreachable:
		return "the node cannot be reached, and may hold more records"
	case Expired:
		return "the records are beyond retention"
	case Damaged:
		return "records on a site agent's disk are damaged"
	case Forgotten:
		return "no site agent remembers this time, because of a crash or a new or restored disk"
	}
	return string(c)
}

func (g Gap) String() string {
	text := "all nodes"
	if g.Node != "" {
		text = string(g.Node)
	}
	if !g.From.IsZero() {
		text += " from " + g.From.UTC().Format(timeLayout)
	}
	if !g.To.IsZero() {
		text += " until " + g.To.UTC().Format(timeLayout)
	}
	return text + ": " + g.Cause.words()
}

// A trace travels as frames, each after its length: the gaps known at the start as JSON, every block with a record
// that matches, an empty frame, and the gaps found on the way. So one that is cut short cannot pass for whole.
const maxFrame = 16 << 20

// ErrCutShort means that an agent's answer broke off.
var ErrCutShort = errors.New("the trace was cut short")

// TraceWriter writes a trace: Gaps, any number of Block, and End.
type TraceWriter struct{ W io.Writer }

// Gaps writes a list of gaps.
func (t TraceWriter) Gaps(gaps []Gap) error {
	frame, err := json.Marshal(gaps)
	if err != nil {
		return err
	}
	return t.Block(frame)
}

// Block writes a block of records.
func (t TraceWriter) Block(block []byte) error {
	if _, err := t.W.Write(binary.AppendUvarint(nil, uint64(len(block)))); err != nil {
		return err
	}
	_, err := t.W.Write(block)
	return err
}

// End ends the trace with the gaps that were found on the way.
func (t TraceWriter) End(gaps []Gap) error { return errors.Join(t.Block(nil), t.Gaps(gaps)) }

// traceReader reads one agent's trace.
type traceReader struct {
	// gaps is complete once next has returned false and err is nil.
	gaps  []Gap
	err   error
	r     *bufio.Reader
	frame []byte
}

// newTraceReader reads the start of a trace, with the gaps that the agent knows of beforehand.
func newTraceReader(r io.Reader) (*traceReader, error) {
	t := &traceReader{r: bufio.NewReaderSize(r, 64<<10)}
	return t, t.readGaps()
}

// next reads a block into frame, and reports whether there was one.
func (t *traceReader) next() bool {
	if t.err = t.readFrame(); t.err == nil && len(t.frame) == 0 {
		t.err = t.readGaps()
		return false
	}
	return t.err == nil
}

func (t *traceReader) readGaps() error {
	var gaps []Gap
	if err := t.readFrame(); err != nil {
		return err
	}
	err := json.Unmarshal(t.frame, &gaps)
	t.gaps = append(t.gaps, gaps...)
	return err
}

func (t *traceReader) readFrame() error {
	size, err := binary.ReadUvarint(t.r)
	if size > maxFrame {
		return errMalformed
	}
	if err == nil {
		t.frame = append(t.frame[:0], make([]byte, size)...)
		_, err = io.ReadFull(t.r, t.frame)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCutShort, err)
	}
	return nil
}
