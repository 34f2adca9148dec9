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
	t := n.firstTrack(func(t *Track) bool { return t.load != nil && t.load.ID == id })
	if t == nil {
		return false
	}
	item, began := t.load.Item, t.load.began
	t.cancelLoad()
	switch outcome {
	case Succeeded:
		if !t.serves() {
			t.firstLoaded = now
		}
		t.slots = append(slices.DeleteFunc(t.slots, func(old plan.Item) bool { return old.Version == item.Version }), item)
		t.turn.since = now
		t.versions.loaded(item.Version, now-began)
	case Failed:
		if t.refitting(item.Version) {
			// A slip in a line's tags must not take the variant that works from all of its nodes.
			t.refitFrom = now + refitRest
			break
		}
		delete(t.versions.loadTimes, item.Version)
		t.fail(now, item.Version)
	case Damaged:
	}
	return outcome == Succeeded
}

// Crashed reports that a version has stopped working. The first crash of a taken release may be chance, such as a runner that
// was killed, so the node loads it again at once.
func (t *Track) Crashed(now time.Duration, v plan.Version) {
	if t.versions.record(v).Count > 0 || !t.fence().IsGood(v) {
		t.fail(now, v)
		return
	}
	t.Lost(v)
	t.versions.setRecord(v, Strike{Release: t.newestPlace(v), Count: 1, Mended: 1})
}

// fail unloads a version, and lets it rest.
func (t *Track) fail(now time.Duration, v plan.Version) {
	t.unload(func(s plan.Item) bool { return s.Version == v })
	t.versions.fail(now, t.newestPlace(v))
	t.stocked = slices.DeleteFunc(slices.Clone(t.stocked), func(h plan.Version) bool { return h == v })
	if t.turn.leftFor != v {
		// A node that cannot get back into service must not hold up its line's other swaps.
		t.turn.out = false
	}
}

func (t *Track) loaded() []plan.Version {
	var versions []plan.Version
	for _, s := range t.slots {
		versions = append(versions, s.Version)
	}
	return versions
}

func (t *Track) isLoaded(v plan.Version) bool {
	return slices.ContainsFunc(t.slots, func(s plan.Item) bool { return s.Version == v })
}

func (t *Track) isLoading(v plan.Version) bool { return t.load != nil && t.load.Version == v }

func (t *Track) unload(which func(plan.Item) bool) {
	t.slots = slices.DeleteFunc(t.slots, which)
	t.confirm.loaded = slices.DeleteFunc(slices.Clone(t.confirm.loaded), func(v plan.Version) bool { return !t.isLoaded(v) })
}

// dropImpostors unloads any version whose bytes are not those that the signed plan names. An HQ that has lost its history may give a name anew.
func (t *Track) dropImpostors() {
	t.unload(func(s plan.Item) bool {
		p := t.obeyed.Plan
		model, listed := p.Models[s.Version]
		isVariant := slices.ContainsFunc(p.Variants[s.Version], func(v plan.Variant) bool { return v.Model.Digest == s.Model.Digest })
		return listed && model.Digest != s.Model.Digest && !isVariant
	})
}

// unloadUseless frees the slot of a version that can neither serve nor give an opinion. A suspended one stays until HQ
// has decided or its slot is needed, since it may return to service.
func (t *Track) unloadUseless(g goal) {
	f := t.fence()
	candidate, _ := t.candidate()
	self, _ := f.Node(t.id)
	t.unload(func(s plan.Item) bool {
		useful := !self.OneSlot && (slices.ContainsFunc(f.Releases(), named(s.Version)) || s.Version == candidate.Version || f.Suspended(s.Version))
		return s.Version != t.serving && s.Version != g.Version && !useful
	})
}

func (t *Track) startLoad(g goal) {
	if t.load != nil && t.load.Item == g.Item {
		t.load.urgent = t.load.urgent || g.why == backward
		return
	}
	t.cancelLoad()
	t.unload(func(s plan.Item) bool { return s.Version != t.serving })
	t.loads++
	urgent := g.why == backward
	// A fallback that has only given errors here puts the node's service at no risk.
	first := !t.proven(g.Version) && (!urgent || t.hasServiceToLose() && !t.versions.failed(g.Version)) || t.wouldRiskLine(g) || t.firstBeside(g)
	candidate, _ := t.fence().Candidate()
	load := Load{ID: t.loads, Item: g.Item, Candidate: candidate.Version == g.Version}
	t.load = &attempt{Load: load, urgent: urgent, first: first, began: t.now}
	// What has worked before a boot may kill the node after it, as with a new driver.
	if !urgent || !t.versions.working(g.Version) || len(t.versions.loadTimes) == 0 {
		t.versions.try(t.newestPlace(g.Version))
		t.load.struck = t.disk.changes
	}
}

// cancelLoad ends the load in progress, and takes back its strike.
func (t *Track) cancelLoad() {
	if t.load != nil && t.load.struck != 0 {
		t.versions.tried(t.newestPlace(t.load.Version))
	}
	t.load = nil
}

func (t *Track) loadOrder() Load {
	if t.load == nil || t.load.struck > t.disk.saved.Seq && (!t.load.urgent || !t.disk.failed && t.before(t.load.began+strikePatience)) {
		return Load{}
	}
	return t.load.Load
}
