package traffic

import (
	"bufio"
	"encoding/json"
	"io"
	"sync"
)

// recordFormat is the version of a record's layout.
const recordFormat = 1

// Event is one line of a record, with one field set. The first line has Format.
type Event struct {
	Format     int         `json:"format,omitempty"`
	Attempt    *Attempt    `json:"attempt,omitempty"`
	Part       *Part       `json:"part,omitempty"`
	Labels     *Labels     `json:"labels,omitempty"`
	Changeover *Changeover `json:"changeover,omitempty"`
}

// Recorder writes every event as a line of JSON.
type Recorder struct {
	mu  sync.Mutex
	out *bufio.Writer
}

// NewRecorder starts a record.
func NewRecorder(w io.Writer) *Recorder {
	r := &Recorder{out: bufio.NewWriterSize(w, 256<<10)}
	r.write(Event{Format: recordFormat})
	return r
}

// Observer returns the observer that feeds the record.
func (r *Recorder) Observer() Observer {
	return Observer{
		Attempt:    func(a Attempt) { r.write(Event{Attempt: &a}) },
		Part:       func(p Part) { r.write(Event{Part: &p}) },
		Labels:     func(l Labels) { r.write(Event{Labels: &l}) },
		Changeover: func(c Changeover) { r.write(Event{Changeover: &c}) },
	}
}

func (r *Recorder) write(event Event) {
	line, _ := json.Marshal(event) // strings, numbers and booleans always encode
	r.mu.Lock()
	defer r.mu.Unlock()
	_, _ = r.out.Write(append(line, '\n')) // the writer keeps its first error for Flush
}

// Flush writes out what is buffered, and returns the first error of any write so far.
func (r *Recorder) Flush() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.out.Flush()
}
