package swap

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kestrel/internal/plan"
)

// Strike counts against a version that did not load or run. A load earns one strike before it begins and loses it when
// it ends, so that a model that kills the node cannot do so in a loop. One strike may be a power cut.
type Strike struct {
	plan.Release
	Count int `json:"count"`
	// Survived says that the node has seen the version fail, and so was not killed by it.
	Survived bool `json:"survived,omitempty"`
	// Mended is how many of Count came before the version last loaded. They only lengthen the rest after a further failure.
	Mended int `json:"mended,omitempty"`
}

const (
	// failure is the number of strikes from which the node reports one. A failed load or a crash reaches it at once.
	failure = 2
	// fallbackRetry is the pause between attempts to load a version that the node cannot do without.
	fallbackRetry = 2 * time.Second
)

// recallStrikes goes on from the disk's record at a boot.
func (n *Node) recallStrikes() {
	for _, s := range n.memory.Strikes {
		if s.Survived && n.works(s.Version) {
			n.mend(s.Version) // releases 1 and 2 stored it unmended
		}
	}
	if served := n.memory.Served.Version; served != "" {
		n.setWorks(served, true)
	}
	for i, s := range n.memory.Strikes {
		// One load that was cut short is not held against a version that has worked here.
		if fresh := s.Count - s.Mended; !s.Survived && (fresh == 0 || fresh < failure && n.works(s.Version)) {
			continue
		}
		// The latest strike is last in the list, and failures keeps that order.
		n.failedAt[s.Version] = n.now - time.Duration(len(n.memory.Strikes)-1-i)
		n.setWorks(s.Version, false)
	}
}

// mend notes that a version with strikes has loaded. Its loads that never ended were cut short by something else.
func (n *Node) mend(v plan.Version) {
	s := n.record(v)
	if s.Survived {
		s.Mended = s.Count
	}
	s.Count, s.Survived = s.Mended, false
	n.setRecord(v, s)
	delete(n.failedAt, v)
}

// works reports whether the version has loaded on this node, and not failed since.
func (n *Node) works(v plan.Version) bool { return slices.Contains(n.memory.Works, v) }

// setWorks counts no change to the memory. A strike or a switch always goes with one that matters.
func (n *Node) setWorks(v plan.Version, works bool) {
	if n.works(v) == works {
		return
	}
	n.memory.Works = slices.DeleteFunc(slices.Clone(n.memory.Works), func(other plan.Version) bool { return other == v })
	if works {
		n.memory.Works = append(n.memory.Works, v)
	}
}

// failed reports whether the version has failed on this node, and not loaded since.
func (n *Node) failed(v plan.Version) bool {
	s := n.record(v)
	if n.isLoading(v) && n.load.struck != 0 {
		s.Count--
	}
	return s.standing() >= failure && !n.works(v)
}

// failures returns the versions that have failed, the one that did so longest ago first.
func (n *Node) failures() []plan.Version {
	var failed []plan.Version
	for _, s := range n.memory.Strikes {
		if n.failed(s.Version) {
			failed = append(failed, s.Version)
		}
	}
	slices.SortFunc(failed, func(a, b plan.Version) int {
		return cmp.Or(cmp.Compare(n.failedAt[a], n.failedAt[b]), cmp.Compare(a, b))
	})
	return failed
}

func (n *Node) strikes(v plan.Version) int { return n.record(v).standing() }

// standing returns the strikes that count. The mended ones do so only after a further failure.
func (s Strike) standing() int {
	if fresh := s.Count - s.Mended; !s.Survived && fresh < failure {
		return fresh
	}
	return s.Count
}

func (n *Node) record(v plan.Version) Strike {
	if i := slices.IndexFunc(n.memory.Strikes, func(s Strike) bool { return s.Version == v }); i >= 0 {
		return n.memory.Strikes[i]
	}
	return Strike{}
}

func (n *Node) strike(v plan.Version, add int, survived bool) {
	s := n.record(v)
	s.Release, s.Count = n.newestPlace(v), s.Count+add
	s.Survived = s.Survived || survived
	n.setRecord(v, s)
}

func (n *Node) setRecord(v plan.Version, s Strike) {
	n.memory.Strikes = slices.DeleteFunc(slices.Clone(n.memory.Strikes), func(s Strike) bool { return s.Version == v })
	if s.Count > 0 {
		n.memory.Strikes = append(n.memory.Strikes, s)
	}
	n.changes++
}

// newestPlace returns the version as the candidate, if it is that, and otherwise as a good one.
func (n *Node) newestPlace(v plan.Version) plan.Release {
	if c, ok := n.fence().Candidate(); ok && c.Version == v {
		return c.Release
	}
	return n.fence().Place(plan.Release{Version: v})
}

// forgetOldStrikes clears a version's record when the line has left it behind, and its strikes when it comes back in a new rollout.
func (n *Node) forgetOldStrikes() {
	oldest := max(1, n.memory.Own)
	for _, r := range n.fence().Releases().Stocked() {
		oldest = min(oldest, r.Since)
	}
	gone := func(v plan.Version) bool {
		return n.newestPlace(v).Since < oldest && !n.isLoaded(v) && !slices.Contains(n.holds, v)
	}
	n.memory.Works = slices.DeleteFunc(slices.Clone(n.memory.Works), gone)
	maps.DeleteFunc(n.loadTimes, func(v plan.Version, _ time.Duration) bool { return gone(v) })
	n.memory.Strikes = slices.DeleteFunc(slices.Clone(n.memory.Strikes), func(s Strike) bool {
		return n.newestPlace(s.Version).Since != s.Since || s.Since == 0 || gone(s.Version)
	})
	maps.DeleteFunc(n.failedAt, func(v plan.Version, _ time.Duration) bool { return n.strikes(v) == 0 })
}

// resting reports whether the version's strikes still keep it from being tried again:
// for five seconds after one, for a minute after two, and twice as long for each further one, up to 17 hours.
func (n *Node) resting(v plan.Version) bool {
	at, failed := n.failedAt[v]
	if !failed || n.isLoading(v) || n.isLoaded(v) {
		return false
	}
	rest := 5 * time.Second
	if count := n.strikes(v); count >= failure {
		rest = time.Minute << min(count-failure, 10)
	}
	return n.before(at + rest)
}

func (n *Node) justFailed(v plan.Version) bool {
	at, failed := n.failedAt[v]
	return failed && n.strikes(v) >= failure && n.before(at+fallbackRetry)
}
