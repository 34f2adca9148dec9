package part

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"
)

// A trace travels as frames, each after its length: the agent's Account as JSON, every block with a record that matches
// after the error of its node's clock, an empty frame, and the gaps found on the way. So one that is cut short cannot
// pass for whole.
const maxFrame = 16 << 20

// ErrCutShort means that an agent's answer broke off.
var ErrCutShort = errors.New("the trace was cut short")

// TraceWriter writes a trace: Begin, any number of Block, and End.
type TraceWriter struct{ W io.Writer }

// Begin writes what the agent knows beforehand.
func (t TraceWriter) Begin(a Account) error { return t.json(a) }

// Block writes a block of records.
func (t TraceWriter) Block(block []byte, wrong ClockError) error {
	return t.frame(appendNumbers(binary.AppendVarint(nil, wrong.Behind.Milliseconds()), flag(1, wrong.Unknown)), block)
}

// End ends the trace with the gaps that were found on the way.
func (t TraceWriter) End(gaps []Gap) error { return errors.Join(t.frame(nil, nil), t.json(gaps)) }

func (t TraceWriter) json(v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return t.frame(nil, text)
}

func (t TraceWriter) frame(head, body []byte) error {
	if _, err := t.W.Write(append(appendNumbers(nil, uint64(len(head)+len(body))), head...)); err != nil {
		return err
	}
	_, err := t.W.Write(body)
	return err
}

// traceReader reads one agent's trace.
type traceReader struct {
	// The account's gaps are complete once next has returned false and err is nil.
	Account
	agent string
	block []byte
	wrong ClockError
	err   error
	r     *bufio.Reader
	frame []byte
}

// newTraceReader reads the start of a trace.
func newTraceReader(r io.Reader) (*traceReader, error) {
	t := &traceReader{r: bufio.NewReaderSize(r, 64<<10)}
	return t, t.readJSON(&t.Account)
}

// next reads a block, and reports whether there was one.
func (t *traceReader) next() bool {
	t.err = t.readFrame()
	if t.err != nil {
		return false
	}
	if len(t.frame) == 0 {
		var found []Gap
		t.err = t.readJSON(&found)
		t.Gaps = append(t.Gaps, found...)
		return false
	}
	r := reader{buf: t.frame}
	t.wrong = ClockError{Behind: time.Duration(r.signed()) * time.Millisecond, Unknown: r.number() == 1}
	t.block, t.err = r.rest(), r.err
	return t.err == nil
}

func (t *traceReader) readJSON(into any) error {
	if err := t.readFrame(); err != nil {
		return err
	}
	if err := json.Unmarshal(t.frame, into); err != nil {
		return fmt.Errorf("cannot read the trace: %w", err)
	}
	return nil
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
