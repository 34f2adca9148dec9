package traffic

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Meter sums up traffic as it happens. The zero value is ready for use.
type Meter struct {
	mu            sync.Mutex
	total, recent tally
	lines         map[fleet.LineID]timeliness
}

// timeliness is how a line has done since its last verdict in time.
type timeliness struct {
	// since is that verdict's time, or when the first part was due that has put the line behind.
	since           time.Duration
	behind, stalled bool
}

// stall is how long a line must give no verdict in time for that to count as one.
const stall = 500 * time.Millisecond

// Summary is the traffic of a stretch of time.
type Summary struct {
	Parts int64 `json:"parts"`
	// Late parts got their verdict after the deadline, and Unjudged ones got none.
	Late     int64 `json:"late"`
	Unjudged int64 `json:"unjudged"`
	// Stalls counts the times that a line had parts for half a second, and judged none of them in time.
	Stalls int64 `json:"stalls"`
	// Escaped parts were defective, passed and not marked for reinspection.
	Escaped  int64                  `json:"escaped"`
	Attempts int64                  `json:"attempts"`
	Labels   int64                  `json:"labels"`
	Versions map[plan.Version]int64 `json:"versions"`
	// The latencies of the judged parts. The percentiles are up to 5% high.
	P50 time.Duration `json:"p50_ns"`
	P99 time.Duration `json:"p99_ns"`
	Max time.Duration `json:"max_ns"`
	// Trouble is the latest reason for which a part got no verdict or labels were not taken.
	Trouble string `json:"trouble,omitempty"`
}

// Bucket i counts the latencies up to bucketStep^i nanoseconds. The last reaches past an hour.
const (
	bucketStep = 1.05
	buckets    = 600
)

type tally struct {
	Summary
	latencies [buckets]int64
}

// Observer returns the observer that feeds the meter.
func (m *Meter) Observer() Observer {
	return Observer{
		Attempt: func(Attempt) { m.count(func(t *tally) { t.Attempts++ }) },
		Part:    m.addPart,
		Labels:  func(l Labels) { m.count(func(t *tally) { t.addLabels(l) }) },
	}
}

func (m *Meter) addPart(p Part) {
	stalls := m.stallsAt(p)
	m.count(func(t *tally) {
		t.addPart(p)
		if stalls {
			t.Stalls++
		}
	})
}

// stallsAt reports whether the part is the one with which its line's trouble has become a stall.
func (m *Meter) stallsAt(p Part) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.lines == nil {
		m.lines = map[fleet.LineID]timeliness{}
	}
	line := m.lines[p.Line]
	switch {
	case p.Error == "" && !p.Late:
		m.lines[p.Line] = timeliness{since: p.Done}
		return false
	case line.stalled:
		return false
	case !line.behind:
		line.behind, line.since = true, max(line.since, p.Due)
	}
	line.stalled = p.Done-line.since > stall
	m.lines[p.Line] = line
	return line.stalled
}

func (m *Meter) count(add func(*tally)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	add(&m.total)
	add(&m.recent)
}

// Total sums up all traffic so far.
func (m *Meter) Total() Summary {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.total.summary()
}

// Lap sums up the traffic since the last call.
func (m *Meter) Lap() Summary {
	m.mu.Lock()
	defer m.mu.Unlock()
	summary := m.recent.summary()
	m.recent = tally{}
	return summary
}

func (t *tally) addPart(p Part) {
	t.Parts++
	if p.Error != "" {
		t.Unjudged++
		t.Trouble = fmt.Sprintf("%s: %s", p.Line, p.Error)
		return
	}
	if p.Late {
		t.Late++
	}
	if p.Escaped() {
		t.Escaped++
	}
	if t.Versions == nil {
		t.Versions = map[plan.Version]int64{}
	}
	t.Versions[p.Version]++
	t.Max = max(t.Max, p.Latency())
	t.latencies[min(buckets-1, int(math.Ceil(math.Log(float64(max(1, p.Latency())))/math.Log(bucketStep))))]++
}

func (t *tally) addLabels(l Labels) {
	if l.Error != "" {
		t.Trouble = fmt.Sprintf("labels for %s: %s", l.Plant, l.Error)
		return
	}
	t.Labels += int64(len(l.Labels))
}

func (t *tally) summary() Summary {
	s := t.Summary
	s.Versions, s.P50, s.P99 = maps.Clone(s.Versions), t.percentile(0.5), t.percentile(0.99)
	return s
}

func (t *tally) percentile(share float64) time.Duration {
	remaining := share * float64(t.Parts-t.Unjudged)
	for i, n := range t.latencies {
		if remaining -= float64(n); remaining <= 0 {
			return min(t.Max, time.Duration(math.Pow(bucketStep, float64(i))))
		}
	}
	return t.Max
}

// String puts the summary on one line.
func (s Summary) String() string {
	var out strings.Builder
	fmt.Fprintf(&out, "%d parts", s.Parts)
	const named = 6
	versions := slices.Sorted(maps.Keys(s.Versions))
	if len(versions) > named {
		fmt.Fprintf(&out, "  of %d versions", len(versions))
		versions = nil
	}
	for _, version := range versions {
		fmt.Fprintf(&out, "  %s: %d", version, s.Versions[version])
	}
	ms := func(d time.Duration) float64 { return d.Seconds() * 1000 }
	fmt.Fprintf(&out, "  p50 %.1f ms  p99 %.1f ms  max %.1f ms  late %d  unjudged %d  escaped %d  labels %d",
		ms(s.P50), ms(s.P99), ms(s.Max), s.Late, s.Unjudged, s.Escaped, s.Labels)
	if s.Trouble != "" {
		fmt.Fprintf(&out, "  (%s)", s.Trouble)
	}
	return out.String()
}
