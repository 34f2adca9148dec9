// Package check holds what cameras, operators and taps saw against the promises.
package check

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
)

// maxBreaches is how many breaches Finish spells out.
const maxBreaches = 10

// longestLull is how long a line may go without any verdict before a slow machine is no excuse.
const longestLull = 15 * time.Second

// Verdicts checks every verdict as it comes, and keeps a summary of fixed size for each node and stamp,
// so that it can follow a whole fleet. The order in which it hears of them does not matter.
type Verdicts struct {
	// Overloaded, while set, says that the lab's machine is too small for what the whole fleet is doing at once.
	// An unjudged part is then no breach, and whoever set it must count and report such parts.
	Overloaded atomic.Bool
	// Patient, while set, counts a part that only ran out of time instead of taking it for a breach. It is still a breach
	// if every node refuses a part, or if a line has no verdict for longestLull.
	Patient atomic.Bool

	mu       sync.Mutex
	versions map[plan.Version]*version
	tracks   map[nodeTrack]map[stamp]span
	checked  int64
	breaches []error
	broken   int
	first    chan error
	// slow holds the parts for which a request ran out of time, and lulls when each track's run of such parts began.
	slow     map[string]bool
	lulls    map[fleet.TrackID]time.Duration
	timedOut int
	// loading has the tracks whose latest run began unprepared.
	loading     map[fleet.TrackID]*load
	changeovers Changeovers
}

// load is a track's wait for its model, from when its first part was due until its first verdict. served is zero until then.
type load struct{ asked, served time.Duration }

// Changeovers sums up the runs of products that began.
type Changeovers struct {
	Prepared   int `json:"prepared"`
	Unprepared int `json:"unprepared"`
	// Refused counts those of the unprepared ones that were announced in vain.
	Refused int `json:"refused"`
	// Missed counts the parts that came before an unprepared model was loaded, and Slowest is the longest wait for one.
	Missed  int           `json:"missed_parts"`
	Slowest time.Duration `json:"slowest_ns"`
}

type version struct {
	name  fleet.ModelName
	model runtime.Sim
	// The version may be stamped with epochs from allowed up to, but not including, withdrawn. Zero means never.
	allowed, withdrawn plan.Epoch
}

type stamp struct {
	version plan.Version
	epoch   plan.Epoch
}

// span says when a node used a stamp. A camera knows only that a verdict was stamped between its sending and its receipt.
type span struct {
	firstReceived, lastSent, lastReceived time.Duration
}

// NewVerdicts returns a checker that knows no version yet.
func NewVerdicts() *Verdicts {
	return &Verdicts{
		versions: map[plan.Version]*version{}, tracks: map[nodeTrack]map[stamp]span{}, first: make(chan error, 1),
		slow: map[string]bool{}, lulls: map[fleet.TrackID]time.Duration{}, loading: map[fleet.TrackID]*load{},
	}
}

// Publish says how a version judges. Call it before any node can serve that version.
func (v *Verdicts) Publish(name plan.Version, model runtime.Sim) { v.PublishAs("", name, model) }

// PublishAs is Publish for a version of the given model name.
func (v *Verdicts) PublishAs(of fleet.ModelName, name plan.Version, model runtime.Sim) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.versions[name] = &version{name: of, model: model}
}

// Allow gives the epoch at which a published version first entered a plan.
func (v *Verdicts) Allow(name plan.Version, epoch plan.Epoch) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.versions[name].allowed = epoch
}

// Withdraw gives the epoch at which a published version was rolled back.
func (v *Verdicts) Withdraw(name plan.Version, epoch plan.Epoch) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.versions[name].withdrawn = epoch
}

// Observer returns the observer that feeds the checker.
func (v *Verdicts) Observer() traffic.Observer {
	return traffic.Observer{Attempt: v.attempt, Part: v.part, Changeover: v.changeover}
}

func (v *Verdicts) changeover(c traffic.Changeover) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if c.Prepared {
		v.changeovers.Prepared++
		delete(v.loading, c.Model.On(c.Line))
		return
	}
	v.changeovers.Unprepared++
	v.loading[c.Model.On(c.Line)] = &load{asked: c.At}
	if c.Error != "" {
		v.changeovers.Refused++
	}
}

// Changeovers sums up those so far.
func (v *Verdicts) Changeovers() Changeovers {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.changeovers
}

// awaitedLoad follows a track's load, and reports whether the part went unjudged because it came before that had ended.
func (v *Verdicts) awaitedLoad(p traffic.Part) bool {
	switch l := v.loading[p.Model.On(p.Line)]; {
	case l == nil || p.Due < l.asked:
	case p.Error == "" && l.served == 0:
		l.served, v.changeovers.Slowest = p.Done, max(v.changeovers.Slowest, p.Done-l.asked)
	case p.Error != "" && p.Due < cmp.Or(l.served, l.asked+longestLull):
		v.changeovers.Missed++
		return true
	}
	return false
}

func (v *Verdicts) attempt(a traffic.Attempt) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if a.Error != "" {
		if v.Patient.Load() && traffic.TimedOut(a.Error) {
			v.slow[a.Part] = true
		}
		return
	}
	v.checked++
	switch known := v.versions[a.Version]; {
	case known == nil:
		v.breach("%s stamped part %s with %q, which was never published", a.Node, a.Part, a.Version)
		return
	case known.name != a.Model:
		v.breach("%s judged part %s of %s with %s, a version of %s", a.Node, a.Part, a.Model, a.Version, known.name)
	case known.model.Rejects(a.Node, a.Part, a.Defective) != a.Reject:
		v.breach("%s gave part %s a verdict that %s would not give", a.Node, a.Part, a.Version)
	}
	track := nodeTrack{a.Node, a.Model}
	if v.tracks[track] == nil {
		v.tracks[track] = map[stamp]span{}
	}
	key := stamp{a.Version, a.Epoch}
	s, seen := v.tracks[track][key]
	if !seen || a.Received < s.firstReceived {
		s.firstReceived = a.Received
	}
	s.lastSent, s.lastReceived = max(s.lastSent, a.Sent), max(s.lastReceived, a.Received)
	v.tracks[track][key] = s
}

func (v *Verdicts) part(p traffic.Part) {
	patient, track := v.Patient.Load(), p.Model.On(p.Line)
	if v.Overloaded.Load() {
		return
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	since, lull := v.lulls[track]
	switch {
	case v.awaitedLoad(p):
	case p.Error == "":
		delete(v.lulls, track)
	case !patient || !v.slow[p.ID] && !traffic.TimedOut(p.Error):
		v.breach("line %s stalled: part %s: %s", p.Line, p.ID, p.Error)
	case lull && p.Done-since > longestLull:
		v.breach("line %s stalled: no verdict for %s: part %s: %s", p.Line, (p.Done - since).Round(time.Second), p.ID, p.Error)
	default:
		if v.timedOut++; !lull {
			v.lulls[track] = p.Done
		}
	}
}

// TimedOut returns how many parts went unjudged and were excused by Patient.
func (v *Verdicts) TimedOut() int {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.timedOut
}

func (v *Verdicts) breach(format string, args ...any) {
	if v.broken++; v.broken <= maxBreaches {
		v.breaches = append(v.breaches, fmt.Errorf(format, args...))
	}
	if v.broken == 1 {
		v.first <- v.breaches[0]
	}
}

// FirstBreach delivers the first breach once, as soon as it shows. Those that concern epochs show only at Finish.
func (v *Verdicts) FirstBreach() <-chan error { return v.first }

// Finish judges the stamps, and returns the number of verdicts checked and the breaches, if any.
// Call it once, when the traffic has stopped and every epoch is known.
func (v *Verdicts) Finish() (checked int64, err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for track, stamps := range v.tracks {
		for key, when := range stamps {
			v.judgeStamp(track, key, when)
		}
	}
	switch {
	case v.broken > 0:
		return v.checked, fmt.Errorf("%d breaches in %d verdicts:\n%w", v.broken, v.checked, errors.Join(v.breaches...))
	case v.checked == 0:
		return 0, errors.New("the cameras got no verdict to check")
	}
	return v.checked, nil
}

func (v *Verdicts) judgeStamp(node nodeTrack, key stamp, when span) {
	switch known := v.versions[key.version]; {
	case known.allowed == 0 || key.epoch < known.allowed:
		v.breach("%s served %s at epoch %d, before any plan allowed it", node, key.version, key.epoch)
	case known.withdrawn != 0 && key.epoch >= known.withdrawn:
		v.breach("%s served %s at epoch %d, though epoch %d withdrew it", node, key.version, key.epoch, known.withdrawn)
	}
	for other, then := range v.tracks[node] {
		if other.epoch > key.epoch && then.firstReceived < when.lastSent {
			v.breach("%s fell from epoch %d to %d", node, other.epoch, key.epoch)
		}
	}
}

// Last returns when the cameras last got a verdict of the version from a node in the scope, or zero if they never did.
func (v *Verdicts) Last(scope fleet.Scope, name plan.Version) time.Duration {
	v.mu.Lock()
	defer v.mu.Unlock()
	var last time.Duration
	for track, stamps := range v.tracks {
		for key, when := range stamps {
			if key.version == name && scope.Covers(string(track.node)) {
				last = max(last, when.lastReceived)
			}
		}
	}
	return last
}

// Serves reports whether the node's latest verdict under the version's model name was that version's, at the epoch or a later one.
func (v *Verdicts) Serves(node fleet.NodeID, name plan.Version, epoch plan.Epoch) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	known := v.versions[name]
	if known == nil {
		return false
	}
	var latest stamp
	var sent time.Duration
	for key, when := range v.tracks[nodeTrack{node, known.name}] {
		if when.lastSent > sent {
			latest, sent = key, when.lastSent
		}
	}
	return latest.version == name && latest.epoch >= epoch
}
