package supervisor

import (
	"bytes"
	"fmt"
	"log/slog"
	"sync"
)

// lastWords logs the start of what a runner prints, and keeps the end to explain a crash.
type lastWords struct {
	runner string

	mu      sync.Mutex
	written int
	tail    []byte
}

const (
	// maxLogged keeps a library that warns on every part from filling the node's disk.
	maxLogged = 16 << 10
	maxTail   = 500
)

func (w *lastWords) Write(text []byte) (int, error) {
	w.mu.Lock()
	room := maxLogged - w.written
	w.written += len(text)
	w.tail = append(w.tail, text...)
	w.tail = w.tail[max(0, len(w.tail)-maxTail):]
	w.mu.Unlock()
	if room > 0 {
		slog.Info("runner output", "runner", w.runner, "text", string(bytes.TrimSpace(text[:min(room, len(text))])))
	}
	return len(text), nil
}

// BeforeOutput comes before what the runner has printed, in the text of an error.
const BeforeOutput = "; it last printed "

func (w *lastWords) quote() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.tail) == 0 {
		return ""
	}
	return fmt.Sprintf("%s%q", BeforeOutput, bytes.TrimSpace(w.tail))
}
