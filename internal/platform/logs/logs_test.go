package logs

import (
	"bufio"
	"encoding/json"
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"
)

func TestABlockedLogHoldsNobodyUpAndOwnsToWhatItLost(t *testing.T) {
	const lines = 20_000
	r, w := io.Pipe()
	before := Dropped()
	stop := Start(w, true, slog.LevelInfo)
	for i := range lines { // nobody reads yet
		slog.Info("loaded", "n", i, "took", 1500*time.Millisecond)
	}
	stop()

	var kept, lost, last int
	for scanner := bufio.NewScanner(r); kept+lost < lines && scanner.Scan(); {
		var line struct {
			N, Lines int
			Took     string
		}
		if err := json.Unmarshal(scanner.Bytes(), &line); err != nil {
			t.Fatalf("%v in %s", err, scanner.Bytes())
		}
		if lost += line.Lines; line.Lines > 0 {
			continue
		}
		if line.N < last || line.Took != "1.5s" {
			t.Fatalf("after line %d comes %s", last, scanner.Bytes())
		}
		kept, last = kept+1, line.N
	}
	if kept == 0 || lost == 0 || Dropped()-before != uint64(lost) {
		t.Errorf("kept %d lines, reported %d as lost, and counted %d", kept, lost, Dropped()-before)
	}
}

func TestStopWritesTheLastLine(t *testing.T) {
	var out strings.Builder
	stop := Start(&out, false, slog.LevelInfo)
	slog.Debug("hidden")
	slog.Info("stopped")
	stop()
	if text := out.String(); !strings.HasSuffix(text, "msg=stopped\n") || strings.Contains(text, "hidden") {
		t.Errorf("the log is %q", text)
	}
}

// stepWriter hands on each write when it begins, and ends it when it is told to.
type stepWriter struct {
	began chan string
	end   chan struct{}
}

func (w stepWriter) Write(p []byte) (int, error) {
	w.began <- string(p)
	<-w.end
	return len(p), nil
}

func TestALogThatStaysFullStillOwnsToAllThatItLost(t *testing.T) {
	const rounds, lostInEach = 3, 5
	out := stepWriter{make(chan string, 100), make(chan struct{})}
	stop := Start(out, true, slog.LevelInfo)
	slog.Info("first")
	var text string
	for range rounds {
		text += <-out.began
		for before := Dropped(); Dropped() < before+lostInEach; {
			slog.Info("loaded", "padding", strings.Repeat("x", 1000))
		}
		out.end <- struct{}{}
	}
	close(out.end)
	// The last notice follows the write of the last round's lines.
	for range 2 {
		text += <-out.began
	}
	stop()
	if notices := strings.Count(text, `"lines":5}`); notices != rounds {
		t.Errorf("%d of %d losses were reported in full", notices, rounds)
	}
}
