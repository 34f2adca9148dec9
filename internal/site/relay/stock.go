package relay

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
)

// stock is the state of the agent's model cache.
type stock struct {
	onDisk  []plan.Version
	fetch   health.Fetch
	pulling bool
	diskLow bool
	relayed relayedOtherAgent
	// wasLow says that the disk has been short of room in this boot, and tooLarge is the download that last made it so.
	wasLow   bool
	tooLarge plan.Version
	// passedOver has the versions whose downloads have stalled, the latest last. failingAt is how many
	// answers HQ had given when the download began to fail.
	passedOver []plan.Version
	failingAt  uint64
	// versions has those of the plan, sorted.
	plan     *plan.Plan
	versions []plan.Version
	variants variantStock
	// detour says that the download is not the most urgent one, and so may not use the link.
	detour bool
	// copyTried has how many answers HQ had given at the last detour for each of the other agent's versions.
	copyTried map[plan.Version]uint64
	// failingSince is since when no source has given a byte, or zero.
	failingSince time.Duration
	// fitFrom is when the agent will have kept up with its downloads for long enough to take the link from a slow one.
	fitFrom time.Duration
	// wanted is as of these changes to the agent's memory. loaded says of each track whether it then counted as in use.
	wanted  []plan.Version
	ranks   map[plan.Version]plan.Rank
	loaded  map[fleet.TrackID]bool
	lacks   []fleet.ModelName
	changes uint64
	trees   map[treeID]tree
	// laggards has the nodes that each version's tree keeps at its leaves.
	laggards map[plan.Version][]fleet.NodeID
	// cancelled has the models of the rollouts that were cancelled last, which may be started again.
	cancelled []plan.Item
}

// urgency orders the versions in the plant's cache. Those of names in use cross the link first.
type urgency int

const (
	// rescue is for a version that a rollback has named, or that is due on a track whose nodes still judge with one that has been stopped.
	rescue urgency = iota
	running
	candidate
	prefetch
	fallback
	parkedHead
	parkedFallback
	parkedOffer
	urgencies
)

// parked returns the urgency of a version that has this use for a track which no node has loaded.
func (u urgency) parked() urgency {
	return [...]urgency{rescue: parkedHead, running: parkedHead, candidate: parkedOffer, prefetch: parkedOffer, fallback: parkedFallback}[u]
}

func (u urgency) rank() plan.Rank {
	switch u {
	case rescue:
		return plan.ForRollback
	case running, candidate:
		return plan.ForNow
	default:
		return plan.ForLater
	}
}

// isChosen reports whether a rollback has named the version for the track.
func (a *Agent) isChosen(track fleet.TrackID, v plan.Version) bool {
	return a.memory.Track(track).Place(plan.Release{Version: v}).Stage() == plan.Chosen
}

func (a *Agent) mayStock(u urgency, v plan.Version) bool {
	return v != "" && a.hasRoomFor(u, v) && !a.fitsNoNode(v)
}

// listStock works out the versions that belong in the plant's cache, most urgent first, and the names that it lacks.
func (a *Agent) listStock() {
	var lists [urgencies][]plan.Version
	lacks := map[fleet.ModelName]bool{}
	a.stock.loaded = map[fleet.TrackID]bool{}
	for _, line := range a.lines() {
		needed := a.needed(line.Line)
		for _, model := range line.Names() {
			id := model.On(line.ID)
			_, asked := needed[model]
			loaded, ready := asked || !line.Parks(), false
			a.stock.loaded[id] = loaded
			stopped := asked && a.judgesWithStopped(line.Line, model)
			a.listTrack(a.memory.Track(id), needed[model], func(u urgency, v plan.Version) {
				ready = ready || u == running && a.onDisk(v)
				if u == running && (stopped || a.isChosen(id, v)) {
					u = rescue
				}
				if !loaded {
					u = u.parked()
				}
				if a.mayStock(u, v) {
					lists[u] = append(lists[u], v)
				}
			})
			if line.Parks() && !ready {
				lacks[model] = true
			}
		}
	}
	a.stock.lacks = sortedKeys(lacks)
	a.stock.want(lists)
}

// want lists each version once, at its greatest urgency.
func (s *stock) want(lists [urgencies][]plan.Version) {
	s.wanted, s.ranks = []plan.Version{}, map[plan.Version]plan.Rank{}
	for u, list := range lists {
		for _, v := range list {
			if s.ranks[v] == plan.Unranked {
				s.ranks[v], s.wanted = urgency(u).rank(), append(s.wanted, v)
			}
		}
	}
}

// judgesWithStopped reports whether a node of the line last said that it serves a version of the name which is withdrawn or suspended.
func (a *Agent) judgesWithStopped(line fleet.Line, model fleet.ModelName) bool {
	f := a.memory.Track(model.On(line.ID))
	return slices.ContainsFunc(line.Nodes, func(listed fleet.Node) bool {
		n := a.nodes[listed.ID]
		if n == nil {
			return false
		}
		v := n.said.Report.Track(model).Serving
		return v != "" && (f.Withdrawn(v) || f.Suspended(v))
	})
}

// listTrack names the versions that a track may need. needed has those that its nodes serve, or are trying to.
func (a *Agent) listTrack(f fence.Fence, needed []plan.Version, want func(urgency, plan.Version)) {
	good, stocked := f.Good(), f.Releases().Stocked()
	for _, r := range f.Releases() {
		head := len(good) > 0 && r == good[0] || len(good) == 0 && r == stocked[0]
		switch {
		case f.Suspended(r.Version):
		case head || slices.Contains(needed, r.Version):
			want(running, r.Version)
			if baseline, ok := f.Baseline(r); ok && f.Held(r) {
				want(running, baseline.Version)
			} else if ok && (a.onDisk(baseline.Version) || slices.Contains(stocked, baseline)) {
				want(fallback, baseline.Version)
			}
		case a.onDisk(r.Version) && !a.stock.diskLow && slices.Contains(stocked, r):
			want(fallback, r.Version)
		}
	}
	c, _ := f.Candidate()
	want(candidate, c.Version)
	want(prefetch, f.Prefetch())
}

// hasRoomFor keeps parked names from crowding out records and the names in use. What has once given way is not fetched
// again for a parked name in this boot, or it would cross the link over and over.
func (a *Agent) hasRoomFor(u urgency, v plan.Version) bool {
	switch {
	case u < parkedHead:
		return true
	case u == parkedHead:
		return a.onDisk(v) || !a.stock.diskLow && v != a.stock.tooLarge
	}
	return !a.stock.diskLow && (a.onDisk(v) || !a.stock.wasLow)
}

// Lacks returns the names of which the agent does not hold the version that some line would change to.
func (a *Agent) Lacks() []fleet.ModelName { return a.stock.lacks }

// SetDiskLow says whether the disk is short of room. The cache then keeps only one fallback for each version in use.
func (a *Agent) SetDiskLow(low bool) {
	if low && !a.stock.diskLow {
		a.stock.wasLow, a.stock.tooLarge = true, a.stock.fetch.Version
	}
	if low != a.stock.diskLow {
		a.stock.diskLow, a.stock.wanted = low, nil
	}
}

func (a *Agent) onDisk(v plan.Version) bool {
	_, held := slices.BinarySearch(a.stock.onDisk, v)
	return held
}

// needed returns the versions that the line's nodes serve or are trying to, under each name that is not parked.
func (a *Agent) needed(line fleet.Line) map[fleet.ModelName][]plan.Version {
	needed := map[fleet.ModelName][]plan.Version{}
	for _, listed := range line.Nodes {
		if n := a.nodes[listed.ID]; n != nil {
			for _, t := range slices.DeleteFunc(n.said.Report.AllTracks(), health.Track.Parked) {
				needed[t.Model] = append(needed[t.Model], needs(n.said.Report, t)...)
			}
		}
	}
	return needed
}

func needs(r health.Node, t health.Track) []plan.Version {
	return []plan.Version{t.Serving, t.About, r.Fetch.Version}
}

// noteNeeds has the cache's list made anew if a node needs a release that it lacks, or a name that it takes for parked.
func (a *Agent) noteNeeds(r health.Node) {
	for _, t := range slices.DeleteFunc(r.AllTracks(), health.Track.Parked) {
		id := t.Model.On(r.ID.Line())
		if loaded, listed := a.stock.loaded[id]; listed && !loaded {
			a.stock.wanted = nil
		}
		for _, v := range needs(r, t) {
			listed := func(release plan.Release) bool { return release.Version == v }
			if v != "" && !slices.Contains(a.stock.wanted, v) && slices.ContainsFunc(a.memory.Track(id).Releases(), listed) {
				a.stock.wanted = nil
			}
		}
	}
}

// TakeStock notes which of the plan's models are whole on disk. It returns the most urgent one that is not, if any,
// and all that belong there.
func (a *Agent) TakeStock(held func(plan.Digest) bool) (fetch plan.Item, keep []plan.Model) {
	if a.memory.Plan == nil {
		return plan.Item{}, nil
	}
	models := a.memory.Plan.Models
	if a.stock.plan != a.memory.Plan {
		a.stock.plan, a.stock.versions = a.memory.Plan, sortedKeys(models)
		a.stock.variants = newVariantStock(a.memory.Plan, a.stock.variants.held)
	}
	holds := slices.DeleteFunc(slices.Clone(a.stock.versions), func(v plan.Version) bool {
		if variants, has := a.stock.variants.needed[v]; has {
			return len(variants) == 0 || slices.ContainsFunc(variants, func(m plan.Model) bool { return !held(m.Digest) })
		}
		return !held(models[v].Digest)
	})
	if a.stock.variants.take(held) || !slices.Equal(holds, a.stock.onDisk) || a.stock.changes != a.changes || a.stock.wanted == nil {
		a.stock.onDisk, a.stock.changes = holds, a.changes
		a.listStock()
		a.stock.trees, a.stock.detour, a.stock.copyTried = nil, false, map[plan.Version]uint64{}
		a.news++
		a.urgent++
	}
	for _, v := range a.stock.wanted {
		keep = append(keep, a.filesOf(v)...)
	}
	if v := a.nextFetch(); v != "" {
		fetch.Version = v
		fetch.Model, _ = a.nextFiles(v)
	}
	keep = append(keep, a.mayReturn()...)
	if fetch.Version != a.stock.fetch.Version {
		a.stock.fetch, a.stock.pulling = health.Fetch{Version: fetch.Version}, false
	}
	return fetch, keep
}

// nextFetch returns the most urgent version that is missing, or "". If that is a good one and cannot be had, as in a plant
// that is cut off, the agent first copies what its nodes have, since a node on a new disk can get that only from an agent.
// Whatever it waits for, it also copies what the other agent has.
func (a *Agent) nextFetch() plan.Version {
	s := &a.stock
	missing := slices.DeleteFunc(slices.Clone(s.wanted), a.onDisk)
	if len(missing) == 0 {
		return ""
	}
	a.passOver(missing)
	if s.detour = s.detour && s.fetch.Trouble == ""; s.detour {
		return s.fetch.Version
	}
	if s.fetch.Version == missing[0] && s.fetch.Trouble == health.SourceFailing && a.isGood(missing[0]) {
		if i := slices.IndexFunc(missing, a.nodeHas); i > 0 {
			s.detour = true
			return missing[i]
		}
	}
	if s.fetch.Version == missing[0] && s.fetch.Trouble == health.SourceFailing && !a.otherAgentHas(missing[0]) {
		// While HQ answers, one try is enough. More would keep interrupting a download that is about to turn to HQ.
		mayTry := func(v plan.Version) bool {
			answers, tried := s.copyTried[v]
			return a.otherAgentHas(v) && (!tried || answers == a.link.answers)
		}
		if i := slices.IndexFunc(missing, mayTry); i > 0 {
			s.detour, s.copyTried[missing[i]] = true, a.link.answers
			return missing[i]
		}
	}
	return missing[0]
}

func (a *Agent) otherAgentHas(v plan.Version) bool {
	for _, p := range a.otherAgents {
		if slices.Contains(p.said.OnDisk, v) {
			return true
		}
	}
	return false
}

// passOver moves to the end of missing a download that has failed for some time although HQ answers, as when HQ has lost
// its files, or they do not fit the disk. One model name must not hold up the others.
func (a *Agent) passOver(missing []plan.Version) {
	const exchanges = 10
	s, models := &a.stock, a.memory.Plan.Models
	otherName := func(v plan.Version) bool { return models[v].Name != models[s.fetch.Version].Name }
	if s.fetch.Trouble == "" {
		s.failingAt = a.link.answers
	} else if a.link.answers-s.failingAt >= exchanges && slices.ContainsFunc(missing, otherName) {
		s.passedOver = slices.DeleteFunc(s.passedOver, func(v plan.Version) bool { return v == s.fetch.Version || !slices.Contains(missing, v) })
		s.passedOver = append(s.passedOver, s.fetch.Version)
	}
	if len(s.passedOver) > 0 {
		slices.SortStableFunc(missing, func(x, y plan.Version) int { return slices.Index(s.passedOver, x) - slices.Index(s.passedOver, y) })
	}
}

func (a *Agent) nodeHas(v plan.Version) bool {
	for id, n := range a.nodes {
		if slices.Contains(n.said.Report.OnDisk, v) && a.runsNext(id, v) {
			return true
		}
	}
	return false
}

// isGood reports whether the version is good on some line of the plant.
func (a *Agent) isGood(v plan.Version) bool {
	return slices.ContainsFunc(a.lines(), func(line plan.Line) bool {
		return a.memory.Track(a.memory.Plan.Models[v].Name.On(line.ID)).IsGood(v)
	})
}

// noteCancelled remembers the versions that the last plan was rolling out and the new one lacks, until another of their name comes.
func (a *Agent) noteCancelled(last, p *plan.Plan) {
	if last == nil {
		return
	}
	for v, model := range p.Models {
		if _, known := last.Models[v]; !known {
			a.stock.cancelled = slices.DeleteFunc(a.stock.cancelled, func(old plan.Item) bool { return old.Model.Name == model.Name })
		}
	}
	for _, v := range sortedKeys(last.Models) {
		_, stays := p.Models[v]
		offers := func(l plan.Line) bool { return brings(l.Track(last.Models[v].Name), v) }
		if !stays && slices.ContainsFunc(last.Lines, offers) {
			for _, model := range last.Stored(v) {
				a.stock.cancelled = append(a.stock.cancelled, plan.Item{Version: v, Model: model})
			}
		}
	}
}

// brings reports whether the version is the track's offer, or will be.
func brings(t plan.Track, v plan.Version) bool {
	return t.Prefetch == v || t.Candidate != nil && t.Candidate.Version == v
}

// mayReturn returns the models that no line may use now, and that would cross the link again if they came back: those of
// a cancelled rollout, and those that are only suspended. They give way when room is short.
func (a *Agent) mayReturn() (models []plan.Model) {
	if a.stock.diskLow || a.stock.fetch.Trouble == health.DiskFull {
		a.stock.cancelled = nil
		return nil
	}
	items := slices.Clone(a.stock.cancelled)
	for _, o := range a.memory.Orders {
		if a.lists(o.Version) && o.Kind == plan.Suspension {
			for _, model := range a.filesOf(o.Version) {
				items = append(items, plan.Item{Version: o.Version, Model: model})
			}
		}
	}
	for _, item := range items {
		if !slices.Contains(a.memory.Withdrawn, item.Version) && !a.memory.WithdrawnHere(item.Version) {
			models = append(models, item.Model)
		}
	}
	return models
}

// Fetching reports the progress of the download.
func (a *Agent) Fetching(progress health.Fetch) {
	if progress.Version != a.stock.fetch.Version {
		return
	}
	if progress.Trouble != a.stock.fetch.Trouble || progress.Slow != a.stock.fetch.Slow {
		a.news++
	}
	if _, hasVariants := a.stock.variants.needed[progress.Version]; hasVariants {
		_, done := a.nextFiles(progress.Version)
		progress.Have += done
	}
	a.stock.fetch = progress
}

// Fetch returns the download in progress.
func (a *Agent) Fetch() health.Fetch { return a.stock.fetch }
