package swap

import (
	"slices"

	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// takeStock lists the plan's versions that are on disk and worth loading.
func (n *Node) takeStock(held func(plan.Digest) bool) {
	n.holds = nil
	if n.memory.Plan == nil {
		return
	}
	for v, model := range n.memory.Plan.Models {
		if held(model.Digest) && (n.versions.count(v) < failure || !n.resting(v)) {
			n.holds = append(n.holds, v)
		}
	}
	slices.Sort(n.holds)
}

// lineage is choice without what the node and its plant have at hand. That is enough to tell which releases are sound.
func (n *Node) lineage() choice {
	return choice{track: n.fence(), own: n.memory.Own, served: n.memory.Served, serving: n.serving}.settled()
}

func (n *Node) choice() choice {
	c := n.lineage()
	c.loaded, c.onDisk, c.works, c.failed = n.loaded(), n.holds, n.versions.works, n.versions.failures()
	// A one-slot node that is out may have loaded an older taken version as an offer. That is no reason to fall back to it.
	last := c.served.Version
	if n.serving == "" && n.oneSlot() && !n.isLoaded(last) && c.sound(n.served()) && slices.Contains(n.holds, last) && !n.versions.failed(last) {
		c.loaded = nil
	}
	for _, a := range n.agents {
		c.inPlant = append(c.inPlant, a.holds...)
		if n.now-a.heard < 2*poll.MaxHold {
			c.inPlant = append(c.inPlant, a.line.Loaded...)
		}
	}
	return c
}

func (n *Node) lastKnownGood() plan.Release { return n.choice().lastKnownGood() }

// fallback returns the version that the node keeps ready in case r is rolled back, or "".
func (n *Node) fallback(r plan.Release) plan.Version { return n.choice().fallback(r).Version }

// downloads returns the most urgent model that is missing from the disk, and all those that belong there.
//
// The taken release that the node runs and one fallback are pinned: no newer version takes their room.
func (n *Node) downloads(g goal, held func(plan.Digest) bool) (fetch plan.Item, keep []plan.Model) {
	c := n.choice()
	f, current := c.track, c.lastKnownGood()
	onDisk := func(r plan.Release) bool { return held(n.item(r.Version).Model.Digest) }
	// A rest says when to load a fallback again. If its files went meanwhile, it would count as failed for good.
	resting := first(c.older(current), func(r plan.Release) bool { return n.resting(r.Version) && onDisk(r) })
	wanted := []plan.Version{current.Version, c.fallback(current).Version, resting.Version}
	// Only the version that the node cannot do without may push others off a full disk.
	if g.why != backward || n.trouble(g, held) != health.DiskFull {
		next, _ := n.next()
		candidate, _ := n.candidate()
		if offer, _ := f.Candidate(); slices.Contains(offer.Spared, n.id) {
			candidate = offer
		}
		// The baseline of what it runs, and a held release, give the second opinions that count.
		older := c.older(current)
		counted := []plan.Release{c.held(current), newest(older)}
		wanted = append(wanted, next.Version, candidate.Version, f.Prefetch())
		for _, r := range f.Releases() {
			// A node that is falling back may have to try each of them.
			needed := g.why == backward || r.Version == n.memory.Served.Version || r.Since == c.own
			if onDisk(r) && needed || slices.Contains(counted, r) && (onDisk(r) || c.obtainable([]plan.Release{r}) == r) {
				wanted = append(wanted, r.Version)
			}
		}
	}
	items := []plan.Item{g.Item}
	for _, v := range wanted {
		items = append(items, n.item(v))
	}
	for _, item := range items {
		if item.Version == "" {
			continue
		}
		if fetch.Version == "" && !held(item.Model.Digest) {
			fetch = item
		}
		keep = append(keep, item.Model)
	}
	for _, s := range n.slots {
		keep = append(keep, s.Model)
	}
	return fetch, keep
}

// trouble returns what keeps the goal's download from going on, or "".
func (n *Node) trouble(g goal, held func(plan.Digest) bool) health.Cause {
	if g.Version == "" || n.fetch.Version != g.Version || held(g.Model.Digest) {
		return ""
	}
	return n.fetch.Trouble
}
