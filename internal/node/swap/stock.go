package swap

import (
	"slices"

	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// takeStock lists the name's versions that are on disk and worth loading.
func (t *Track) takeStock(held func(plan.Digest) bool) {
	t.stocked, t.oldVariants = nil, nil
	for _, v := range t.recent.versions {
		due := t.item(v)
		item := atHand(t.obeyed.Plan, due, held)
		if t.noteVariant(item); held(item.Model.Digest) && (t.versions.count(v) < failure || !t.resting(v)) {
			if t.stocked = append(t.stocked, v); item != due {
				t.oldVariants = append(t.oldVariants, v)
			}
		}
	}
}

// lineage is choice without what the node and its plant have at hand. That is enough to tell which releases are sound.
func (t *Track) lineage() choice {
	return choice{track: t.fence(), own: t.history.Own, served: t.history.Served, returned: t.history.Returned, serving: t.serving}.settled()
}

func (t *Track) choice() choice {
	c := t.lineage()
	c.loaded, c.onDisk, c.works, c.failed = t.loaded(), t.stocked, t.versions.works, t.versions.failures()
	// A one-slot node that is out may have loaded an older taken version as an offer. That is no reason to fall back to it.
	last := c.served.Version
	if t.serving == "" && t.oneSlot() && !t.isLoaded(last) && c.sound(t.served()) && slices.Contains(t.stocked, last) && !t.versions.failed(last) {
		c.loaded = nil
	}
	// A parked name has had no chance to move to where a rollback has sent it, and may get no second slot for that.
	if head := c.track.Releases().Head(); head.Stage() == plan.Chosen && t.line.Parks() && !t.versions.failed(head.Version) {
		c.works = append(slices.Clip(c.works), head.Version)
	}
	c.inPlant = slices.Clip(t.store.atAgents[t.model])
	for _, a := range t.agents {
		if t.now-a.heard < 2*poll.MaxPollWait {
			c.inPlant = append(c.inPlant, a.line.Loaded...)
		}
	}
	return c
}

func (t *Track) lastKnownGood() plan.Release { return t.choice().lastKnownGood() }

// fallback returns the version that the node keeps ready in case r is rolled back, or "".
func (t *Track) fallback(r plan.Release) plan.Version { return t.choice().fallback(r).Version }

// downloads returns the most urgent model that is missing from the disk, and all those that belong there.
//
// The taken release that the node runs and one fallback are pinned: no newer version takes their room.
func (t *Track) downloads(g goal, held func(plan.Digest) bool) (fetch plan.Item, keep []plan.Model) {
	c := t.choice()
	f, current := c.track, c.lastKnownGood()
	onDisk := func(r plan.Release) bool { return held(atHand(t.obeyed.Plan, t.item(r.Version), held).Model.Digest) }
	// A rest says when to load a fallback again. If its files went meanwhile, it would count as failed for good.
	resting := first(c.older(current), func(r plan.Release) bool { return t.resting(r.Version) && onDisk(r) })
	wanted := []plan.Version{current.Version, c.fallback(current).Version, resting.Version}
	// Only the version that the node cannot do without may push others off a full disk.
	if g.why != backward || t.trouble(g, held) != health.DiskFull {
		next, _ := t.next()
		candidate, _ := t.candidate()
		if offer, _ := f.Candidate(); t.cramped || slices.Contains(offer.FallbackKeepers, t.id) {
			candidate = offer
		}
		// The baseline of what it runs, and a held release, give the second opinions that count.
		older := c.older(current)
		counted := []plan.Release{c.held(current), newest(older)}
		wanted = append(wanted, next.Version, candidate.Version, f.Prefetch())
		for _, r := range f.Releases() {
			// A node that is falling back may have to try each of them.
			needed := g.why == backward || r.Version == t.history.Served.Version || r.Since == c.own
			if onDisk(r) && needed || slices.Contains(counted, r) && (onDisk(r) || c.obtainable([]plan.Release{r}) == r) {
				wanted = append(wanted, r.Version)
			}
		}
	}
	items := []plan.Item{g.Item}
	for _, v := range wanted {
		items = append(items, t.item(v))
	}
	for _, item := range items {
		if item.Model == (plan.Model{}) {
			continue
		}
		if fetch.Version == "" && !held(item.Model.Digest) {
			fetch = item
		}
		keep = append(keep, item.Model)
		if old := atHand(t.obeyed.Plan, item, held); old != item {
			keep = append(keep, old.Model)
		}
	}
	for _, s := range t.slots {
		keep = append(keep, s.Model)
	}
	t.versions.admission.queued = ""
	if g.why != backward && t.awaitsAdmission(fetch.Version) {
		fetch = plan.Item{}
	}
	return fetch, keep
}

// trouble returns what keeps the goal's download from going on, or "".
func (t *Track) trouble(g goal, held func(plan.Digest) bool) health.Cause {
	if g.Version == "" || t.fetch.Version != g.Version || held(g.Model.Digest) {
		return ""
	}
	return t.fetch.Trouble
}
