package swap

import (
	"slices"
	"time"

	"kestrel/internal/plan"
)

// Load is an order to verify a version, load it and warm it up. Report the outcome to Loaded. The zero Load is none.
type Load struct {
	ID uint64
	plan.Item
	// Candidate says that the version is on trial.
	Candidate bool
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

// strikePatience is how long a fall-back waits for its strike to reach the disk.
const strikePatience = 250 * time.Millisecond

type attempt struct {
	Load
	// struck is the change that recorded the attempt's strike, or zero. The load waits until it is on disk.
	struck uint64
	// urgent marks a fall-back, and first a version that no node of the line has loaded yet.
	urgent, first bool
	began         time.Duration
}

// Loaded reports how a load ended. It returns true if the node has taken the version into a slot.
func (n *Node) Loaded(now time.Duration, id uint64, outcome Outcome) bool {
	if n.load == nil || n.load.ID != id {
		return false
	}
	item, began := n.load.Item, n.load.began
	n.cancelLoad()
	switch outcome {
	case Succeeded:
		n.slots = append(n.slots, item)
		n.turn.since = now
		n.versions.loaded(item.Version, now-began)
	case Failed:
		delete(n.versions.loadTimes, item.Version)
		n.fail(now, item.Version)
	case Damaged:
	}
	return outcome == Succeeded
}

// Crashed reports that a version has stopped working. The first crash of a taken release may be chance, such as a runner that
// was killed, so the node loads it again at once.
func (n *Node) Crashed(now time.Duration, v plan.Version) {
	if n.versions.record(v).Count > 0 || !n.fence().IsGood(v) {
		n.fail(now, v)
		return
	}
	n.Lost(v)
	n.versions.setRecord(v, Strike{Release: n.newestPlace(v), Count: 1, Mended: 1})
}

// fail unloads a version, and lets it rest.
func (n *Node) fail(now time.Duration, v plan.Version) {
	n.unload(func(s plan.Item) bool { return s.Version == v })
	n.versions.fail(now, n.newestPlace(v))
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

// dropImpostors unloads any version whose bytes are not those that the signed plan names. An HQ that has lost its history may give a name anew.
func (n *Node) dropImpostors() {
	n.unload(func(s plan.Item) bool {
		model, listed := n.memory.Plan.Models[s.Version]
		return listed && model.Digest != s.Model.Digest
	})
}

// unloadUseless frees the slot of a version that can neither serve nor give an opinion. A suspended one stays until HQ
// has decided or its slot is needed, since it may return to service.
func (n *Node) unloadUseless(g goal) {
	f := n.fence()
	candidate, _ := n.candidate()
	self, _ := f.Node(n.id)
	n.unload(func(s plan.Item) bool {
		useful := !self.OneSlot && (slices.ContainsFunc(f.Releases(), named(s.Version)) || s.Version == candidate.Version || f.Suspended(s.Version))
		return s.Version != n.serving && s.Version != g.Version && !useful
	})
}

func (n *Node) startLoad(g goal) {
	if n.load != nil && n.load.Item == g.Item {
		n.load.urgent = n.load.urgent || g.why == backward
		return
	}
	n.cancelLoad()
	n.unload(func(s plan.Item) bool { return s.Version != n.serving })
	n.loads++
	urgent := g.why == backward
	// A fallback that has only given errors here puts the node's service at no risk.
	first := !n.proven(g.Version) && (!urgent || n.serving != "" && !n.versions.failed(g.Version)) || n.wouldRiskLine(g) || n.firstBeside(g)
	candidate, _ := n.fence().Candidate()
	load := Load{ID: n.loads, Item: g.Item, Candidate: candidate.Version == g.Version}
	n.load = &attempt{Load: load, urgent: urgent, first: first, began: n.now}
	// What has worked before a boot may kill the node after it, as with a new driver.
	if !urgent || !n.versions.working(g.Version) || len(n.versions.loadTimes) == 0 {
		n.versions.try(n.newestPlace(g.Version))
		n.load.struck = n.disk.changes
	}
}

// cancelLoad ends the load in progress, and takes back its strike.
func (n *Node) cancelLoad() {
	if n.load != nil && n.load.struck != 0 {
		n.versions.tried(n.newestPlace(n.load.Version))
	}
	n.load = nil
}

func (n *Node) loadOrder() Load {
	if n.load == nil || n.load.struck > n.disk.saved.Seq && (!n.load.urgent || !n.disk.failed && n.before(n.load.began+strikePatience)) {
		return Load{}
	}
	return n.load.Load
}
