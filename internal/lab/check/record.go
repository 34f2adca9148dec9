package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"
	"unique"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/plan"
	"kestrel/oip"
)

// Record takes the events of a run, and keeps what the checks need of them: under 100 bytes of each verdict and report.
// The checks work out what was allowed from the events alone, and share no rule with the system.
type Record struct {
	mu         sync.Mutex
	setup      Setup
	releases   map[plan.Version]Release
	calls      []Call
	faults     []Fault
	coldStarts []ColdStart
	standIns   []traffic.Attempt
	history    []*api.Entry
	tracks     map[nodeTrack]*seen
	runs       map[fleet.LineID][]run
	unjudged   []traffic.Part
	broken     []traffic.Attempt
	// labels has those that an agent has acknowledged.
	labels map[fleet.PlantID][]traffic.Label
	// transcript has the reports that renewals stand for.
	transcript health.Transcript
	// beacons has when each first left HQ.
	beacons map[health.Beacon]time.Duration
	leaks   leaks
	// What shows in a single event is noted at once.
	misjudged, misnamed, unreadable, lostLabels Finding
	labelsFound                                 int
}

// seen is what was seen of one node under one model name.
type seen struct {
	fleet.Node
	model fleet.ModelName
	// verdicts is in the order of sending once the checks begin.
	verdicts []judged
	// refusals has when each attempt was sent that failed at once, and busy has those that the node had no time for.
	refusals, busy []time.Duration
	reports        []report
	renounced      map[plan.Version]renunciation
}

func (n *seen) String() string { return named(n.ID, n.model) }

type judged struct {
	sent, received time.Duration
	version        unique.Handle[plan.Version]
	epoch          plan.Epoch
	reinspect      bool
}

// Finding is the outcome of checking one promise.
type Finding struct {
	Promise string `json:"promise"`
	// Checked says how much was checked.
	Checked string `json:"checked"`
	// Untested lists what the run never did, although the promise is about it.
	Untested []string `json:"untested,omitempty"`
	Breaches int      `json:"breaches"`
	// Examples spells out the first few breaches.
	Examples []string `json:"examples,omitempty"`
}

// Kept reports whether the promise was put to the test, and passed it.
func (f Finding) Kept() bool { return f.Breaches == 0 && len(f.Untested) == 0 }

func (f *Finding) breach(format string, args ...any) {
	if f.Breaches++; f.Breaches <= maxBreaches {
		f.Examples = append(f.Examples, fmt.Sprintf(format, args...))
	}
}

func (f *Finding) include(other Finding) {
	f.Breaches, f.Examples = f.Breaches+other.Breaches, append(f.Examples, other.Examples...)
}

// count adds to what was checked, and notes if that is nothing.
func (f *Finding) count(n int, what string) {
	if f.note("%d %s", n, what); n == 0 {
		f.Untested = append(f.Untested, what)
	}
}

func (f *Finding) note(format string, args ...any) {
	if f.Checked != "" {
		f.Checked += ", "
	}
	f.Checked += fmt.Sprintf(format, args...)
}

// NewRecord returns an empty record.
func NewRecord() *Record {
	return &Record{
		releases: map[plan.Version]Release{}, tracks: map[nodeTrack]*seen{}, runs: map[fleet.LineID][]run{},
		labels: map[fleet.PlantID][]traffic.Label{}, beacons: map[health.Beacon]time.Duration{}, transcript: health.Transcript{},
	}
}

// Add takes an event.
func (r *Record) Add(e Event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case e.Setup != nil:
		r.setup = *e.Setup
		for _, line := range e.Setup.Lines {
			for _, node := range line.Nodes {
				for _, model := range line.Names() {
					r.tracks[nodeTrack{node.ID, model}] = &seen{Node: node, model: model, renounced: map[plan.Version]renunciation{}}
				}
			}
		}
	case e.Release != nil:
		r.releases[e.Release.Version] = *e.Release
	case e.Call != nil:
		r.calls = append(r.calls, *e.Call)
	case e.Fault != nil:
		r.faults = append(r.faults, *e.Fault)
	case e.ColdStart != nil:
		r.coldStarts = append(r.coldStarts, *e.ColdStart)
	case e.Attempt != nil && e.Attempt.Unreadable != "":
		r.standIns = append(r.standIns, *e.Attempt)
	case e.Attempt != nil:
		r.addAttempt(*e.Attempt)
	case e.Broken != nil:
		r.broken = append(r.broken, *e.Broken)
	case e.Changeover != nil:
		r.addChangeover(*e.Changeover)
	case e.Unjudged != nil:
		r.unjudged = append(r.unjudged, *e.Unjudged)
	case e.Labels != nil && e.Labels.Error == "":
		r.labels[e.Labels.Plant] = append(r.labels[e.Labels.Plant], e.Labels.Labels...)
	case e.Message != nil:
		r.leaks.searchMessage(*e.Message)
		r.addMessage(*e.Message)
	case e.Entry != nil:
		r.history = append(r.history, e.Entry)
	}
}

func (r *Record) addAttempt(a traffic.Attempt) {
	r.leaks.learn(a.Part)
	node := r.tracks[nodeTrack{a.Node, a.Model}]
	if a.Error != "" {
		if a.Received-a.Sent < promptly {
			node.refusals = append(node.refusals, a.Sent)
		}
		if strings.Contains(a.Error, oip.ErrBusy.Error()) {
			node.busy = append(node.busy, a.Sent)
		}
		return
	}
	if release, known := r.releases[a.Version]; !known || release.Model.Rejects(a.Node, a.Part, a.Defective) != a.Reject {
		r.misjudged.breach("%s gave part %s a verdict that is not that of %q, its stamp", a.Node, a.Part, a.Version)
	}
	if release, known := r.releases[a.Version]; known && release.Name != a.Model {
		r.misnamed.breach("%s judged part %s of %s with %s, a version of %s", a.Node, a.Part, a.Model, a.Version, release.Name)
	}
	node.verdicts = append(node.verdicts, judged{a.Sent, a.Received, unique.Make(a.Version), a.Epoch, a.Reinspect})
}

// Judging returns an error unless every node's latest verdict under each name that its line is running was asked for after
// the given time, and passes the test.
func (r *Record) Judging(after time.Duration, test func(fleet.TrackID, plan.Version, plan.Epoch) bool) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, node := range r.tracks {
		track := id.model.On(id.node.Line())
		if _, running := r.runThrough(track, forever-1, forever-1); !running {
			continue
		}
		if len(node.verdicts) == 0 || node.verdicts[len(node.verdicts)-1].sent < after {
			return fmt.Errorf("%s gives no verdict", id)
		}
		if v := node.verdicts[len(node.verdicts)-1]; !test(track, v.version.Value(), v.epoch) {
			return fmt.Errorf("%s still stamps %s at epoch %d", id, v.version.Value(), v.epoch)
		}
	}
	return nil
}

// Findings checks the five promises for each track, that no acknowledged label was lost, and that names stay apart.
// Call it once, after the last event.
func (r *Record) Findings() []Finding {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, node := range r.tracks {
		slices.SortFunc(node.verdicts, func(a, b judged) int { return cmp.Compare(a.sent, b.sent) })
		slices.Sort(node.refusals)
	}
	t := r.timeline()
	return []Finding{r.checkChanges(), r.checkStamps(t), r.checkRollbacks(t), r.checkWaves(t), r.checkLines(t), r.checkLabels(), r.checkNames()}
}

// between returns the verdicts that were asked for within the times.
func (n *seen) between(from, to time.Duration) []judged {
	at := func(t time.Duration) int {
		i, _ := slices.BinarySearchFunc(n.verdicts, t, func(v judged, t time.Duration) int { return cmp.Compare(v.sent, t) })
		return i
	}
	return n.verdicts[at(from):max(at(from), at(to))]
}

// judgedWithin reports whether the first verdict that was asked for after one time had come by the other.
func (n *seen) judgedWithin(from, to time.Duration) bool {
	verdicts := n.between(from, to)
	return len(verdicts) > 0 && verdicts[0].received < to
}

// stamped writes a time as the record's lines have it, but in seconds.
func stamped(t time.Duration) string { return fmt.Sprintf("%.3f", t.Seconds()) }
