package swap

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/plan"
)

// Load is an order to verify a version, load it and warm it up. Report the outcome to Loaded. The zero Load is none.
type Load struct {
	ID uint64
	plan.Item
}

// Outcome is how a load ended.
type Outcome int

// The outcomes of a load.
const (
	Failed Outcome = iota
	// Damaged means that the bytes on disk were wrong, which is no fault of the model.
	Damaged
	Succeeded
)

// Strike counts against a version that did not load or run. A load that can wait earns one strike before it begins and
// loses it when it ends, so that a model that kills the node cannot do so in a loop. One strike may be a power cut.
type Strike struct {
	plan.Release
	Count int `json:"count"`
}

const (
	// failure is the number of strikes from which the node reports one. A failed load or a crash reaches it at once.
	failure = 2
	// fallbackRetry is the pause between attempts to load a version that the node cannot do without.
	fallbackRetry = 2 * time.Second
)

type attempt struct {
	Load
	// struck is the change that recorded the attempt's strike, or zero. The load waits until it is on disk.
	struck uint64
}

// Loaded reports how a load ended. It returns true if the node has taken the version into a slot.
func (n *Node) Loaded(now time.Duration, id uint64, outcome Outcome) bool {
	if n.load == nil || n.load.ID != id {
		return false
	}
	item := n.load.Item
	n.cancelLoad()
	switch outcome {
	case Succeeded:
		n.slots = append(n.slots, item)
		n.turn.since = now
	case Failed:
		n.Crashed(now, item.Version)
	case Damaged:
	}
	return outcome == Succeeded
}

// Crashed reports that a version has stopped working.
func (n *Node) Crashed(now time.Duration, v plan.Version) {
	n.unload(func(s plan.Item) bool { return s.Version == v })
	n.strike(v, max(1, failure-n.strikes(v)))
	n.failedAt[v] = now
	n.holds = slices.DeleteFunc(slices.Clone(n.holds), func(h plan.Version) bool { return h == v })
	if n.turn.leftFor != v {
		// A node that cannot get back into service must not hold up its line's other swaps.
		n.turn.out = false
	}
}

func (n *Node) loaded() []plan.Version {
	var versions []plan.Version
	for _, s := range n.slots {
		versions = append(versions, s.Version)
	}
	return versions
}

func (n *Node) isLoaded(v plan.Version) bool {
	return slices.ContainsFunc(n.slots, func(s plan.Item) bool { return s.Version == v })
}

func (n *Node) isLoading(v plan.Version) bool { return n.load != nil && n.load.Version == v }

func (n *Node) unload(which func(plan.Item) bool) {
	n.slots = slices.DeleteFunc(n.slots, which)
	n.confirm.loaded = slices.DeleteFunc(slices.Clone(n.confirm.loaded), func(v plan.Version) bool { return !n.isLoaded(v) })
}

// dropImpostors unloads any version whose bytes are not those that the signed plan names. A notice is not signed.
func (n *Node) dropImpostors() {
	n.unload(func(s plan.Item) bool {
		model, listed := n.memory.Plan.Models[s.Version]
		return listed && model.Digest != s.Model.Digest
	})
}

// unloadUseless frees the slot of a version that can neither serve nor give an opinion.
func (n *Node) unloadUseless(g goal) {
	f := n.fence()
	candidate, _ := n.candidate()
	self, _ := f.Node(n.id)
	n.unload(func(s plan.Item) bool {
		useful := !self.OneSlot && (f.IsGood(s.Version) || s.Version == candidate.Version)
		return s.Version != n.serving && s.Version != g.Version && !useful
	})
}

func (n *Node) startLoad(g goal) {
	if n.load != nil && n.load.Item == g.Item {
		if g.why == backward {
			n.pardon()
		}
		return
	}
	n.cancelLoad()
	n.unload(func(s plan.Item) bool { return s.Version != n.serving })
	n.loads++
	n.load = &attempt{Load: Load{ID: n.loads, Item: g.Item}}
	if g.why != backward {
		n.strike(g.Version, 1)
		n.load.struck = n.changes
	}
}

func (n *Node) cancelLoad() {
	if n.load != nil {
		n.pardon()
		n.load = nil
	}
}

// pardon takes back the strike of the load in progress.
func (n *Node) pardon() {
	if n.load.struck != 0 {
		n.strike(n.load.Version, -1)
		n.load.struck = 0
	}
}

func (n *Node) loadOrder() Load {
	if n.load == nil || n.load.struck > n.saved.Seq {
		return Load{}
	}
	return n.load.Load
}

func (n *Node) strikes(v plan.Version) int {
	if i := slices.IndexFunc(n.memory.Strikes, func(s Strike) bool { return s.Version == v }); i >= 0 {
		return n.memory.Strikes[i].Count
	}
	return 0
}

func (n *Node) strike(v plan.Version, add int) {
	count := n.strikes(v) + add
	n.memory.Strikes = slices.DeleteFunc(slices.Clone(n.memory.Strikes), func(s Strike) bool { return s.Version == v })
	if count > 0 {
		n.memory.Strikes = append(n.memory.Strikes, Strike{n.fence().Place(plan.Release{Version: v}), count})
	}
	n.changes++
}

// forgetOldStrikes clears a version's record when it leaves the plan or comes back in a new rollout.
func (n *Node) forgetOldStrikes() {
	f := n.fence()
	n.memory.Strikes = slices.DeleteFunc(slices.Clone(n.memory.Strikes), func(s Strike) bool {
		return f.Place(plan.Release{Version: s.Version}) != s.Release || s.Since == 0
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

// takeStock lists the plan's versions that are on disk and worth loading.
func (n *Node) takeStock(held func(plan.Digest) bool) {
	n.holds = nil
	if n.memory.Plan == nil {
		return
	}
	for v, model := range n.memory.Plan.Models {
		if held(model.Digest) && (n.strikes(v) < failure || !n.resting(v)) {
			n.holds = append(n.holds, v)
		}
	}
	slices.Sort(n.holds)
}
