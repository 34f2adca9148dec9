package logs

import (
	"bytes"
	"sync"
)

const (
	// maxRecent bounds the bytes that Recent keeps, and maxRecentLine those of one line, which must not push out all others.
	maxRecent     = 256 << 10
	maxRecentLine = 20 << 10
)

var recent struct {
	sync.Mutex
	lines []string
	bytes int
}

// Recent returns the latest lines of this process's log, oldest first, whether or not stderr took them.
func Recent() []string {
	recent.Lock()
	defer recent.Unlock()
	return append([]string{}, recent.lines...)
}

func remember(line []byte) {
	kept := string(bytes.TrimSuffix(line[:min(len(line), maxRecentLine)], []byte("\n")))
	if len(line) > maxRecentLine {
		kept += "…"
	}
	recent.Lock()
	defer recent.Unlock()
	recent.lines = append(recent.lines, kept)
	recent.bytes += len(kept)
	for recent.bytes > maxRecent {
		recent.bytes -= len(recent.lines[0])
		recent.lines[0] = ""
		recent.lines = recent.lines[1:]
	}
}
