package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel/oip"
)

const deadline = 80 * time.Millisecond

// tally counts what has happened since the program started.
type tally struct {
	mu                                     sync.Mutex
	versions                               map[string]int
	parts, late, unjudged, escaped, labels int
	// trouble is the latest error since the tally was last printed.
	trouble error
}

func (t *tally) addPart(verdict oip.Verdict, defective bool, took time.Duration, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.parts++
	if err != nil {
		t.unjudged++
		t.trouble = err
		return
	}
	if t.versions == nil {
		t.versions = map[string]int{}
	}
	t.versions[verdict.Version]++
	if took > deadline {
		t.late++
	}
	if defective && !verdict.Reject && !verdict.Reinspect {
		t.escaped++
	}
}

func (t *tally) addLabels(n int, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err != nil {
		t.trouble = err
		return
	}
	t.labels += n
}

func (t *tally) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	var out strings.Builder
	fmt.Fprintf(&out, "%d parts", t.parts)
	for _, version := range slices.Sorted(maps.Keys(t.versions)) {
		fmt.Fprintf(&out, "  %s: %d", version, t.versions[version])
	}
	fmt.Fprintf(&out, "  late %d  unjudged %d  escaped %d  labels %d", t.late, t.unjudged, t.escaped, t.labels)
	if t.trouble != nil {
		fmt.Fprintf(&out, "  (%v)", t.trouble)
		t.trouble = nil
	}
	return out.String()
}
