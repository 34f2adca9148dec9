package swap

import (
	"slices"

	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/poll"
)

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

func (n *Node) holdings() fence.Holdings {
	h := fence.Holdings{Served: n.memory.Served, Loaded: n.loaded(), Held: n.holds, Works: n.memory.Works, Failed: n.failures()}
	h.PassedOver = n.avoided()
	if own, atHand := n.displaced(); atHand {
		h.Served = own
	}
	if n.tookAgain() {
		h.Left = n.memory.Left
	}
	// A one-slot node that is out may have loaded an older good version as a candidate. That is no reason to fall back to it.
	own := h.Served.Version
	if n.serving == "" && n.oneSlot() && !n.isLoaded(own) && n.fence().IsGood(own) && slices.Contains(n.holds, own) && !n.failed(own) {
		h.Loaded = nil
	}
	for _, a := range n.agents {
		h.InPlant = append(h.InPlant, a.holds...)
		if n.now-a.heard < 2*poll.MaxHold {
			h.OnMates = append(h.OnMates, a.line.Loaded...)
		}
	}
	return h
}

func (n *Node) lastKnownGood() plan.Release { return n.fence().LastKnownGood(n.holdings()) }

// fallback returns the version that the node keeps ready in case r is rolled back, or "".
func (n *Node) fallback(r plan.Release) plan.Version {
	return n.fence().Fallback(r, n.holdings()).Version
}

// failedFallback returns the good version that the node came from, or on a new disk the fallback that it has had, if that has
// failed here since. An older one stands in while it rests, and does not take its place.
func (n *Node) failedFallback() plan.Release {
	f, replaced := n.fence(), n.replaced()
	older := func(r plan.Release) bool {
		return r.Since < n.memory.Served.Since && r.Version != n.memory.Served.Version
	}
	if i := slices.IndexFunc(replaced, f.IsGood); i >= 0 {
		if r := f.Place(plan.Release{Version: replaced[i]}); n.failed(r.Version) && r.Since < n.memory.Served.Since {
			return r
		}
		return plan.Release{}
	}
	good := f.Good()
	i := slices.IndexFunc(good, func(r plan.Release) bool { return older(r) && !r.PassedOver && !n.passesOver(r) })
	if i >= 0 && n.failed(good[i].Version) && n.record(good[i].Version).Worked {
		return good[i]
	}
	return plan.Release{}
}

// downloads returns the most urgent model that is missing from the disk, and all those that belong there.
//
// The good version that the node runs and one fallback are pinned: no newer version takes their room.
func (n *Node) downloads(g goal, held func(plan.Digest) bool) (fetch plan.Item, keep []plan.Model) {
	f := n.fence()
	current := n.lastKnownGood()
	wanted := []plan.Item{g.Item, n.item(current.Version), n.item(n.fallback(current))}
	// A rest says when to load a fallback again. If its files went meanwhile, it would count as failed for good.
	resting := func(r plan.Release) bool {
		return r.Since < current.Since && n.resting(r.Version) && held(n.item(r.Version).Model.Digest)
	}
	if i := slices.IndexFunc(f.Good(), resting); i >= 0 {
		wanted = append(wanted, n.item(f.Good()[i].Version))
	}
	// Only the version that the node cannot do without may push others off a full disk.
	if g.why != backward || n.trouble(g, held) != health.DiskFull {
		next, _ := n.next()
		candidate, _ := n.candidate()
		if c, _ := f.Candidate(); slices.Contains(c.Spared, n.id) {
			candidate = c
		}
		wanted = append(wanted, n.item(next.Version), n.item(n.missed()), n.item(candidate.Version), n.item(f.Prefetch()))
		wanted = append(wanted, n.item(n.failedFallback().Version))
		for _, r := range f.Good() {
			// A node that is falling back may have to try each of them.
			if item := n.item(r.Version); held(item.Model.Digest) && (g.why == backward || r.Version == n.memory.Served.Version) {
				wanted = append(wanted, item)
			}
		}
	}
	for _, item := range wanted {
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
