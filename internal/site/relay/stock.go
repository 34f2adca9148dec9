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
	holds   []plan.Version
	fetch   health.Fetch
	pulling bool
	diskLow bool
	// detour says that the download is not the most urgent one, and so may not use the link.
	detour bool
	// failingSince is since when no source has given a byte, or zero.
	failingSince time.Duration
	// wanted is as of these changes to the agent's memory.
	wanted  []plan.Version
	changes uint64
	trees   map[plan.Version]tree
	// cancelled has the models of the rollouts that were cancelled last, which may be started again.
	cancelled []plan.Item
}

// wanted returns the versions that belong in the plant's cache, most urgent first: what nodes must serve, then
// candidates, then what later waves will bring, then the fallbacks.
func (a *Agent) wanted() []plan.Version {
	var running, candidates, prefetch, fallbacks []plan.Version
	for _, f := range a.lines() {
		good, stocked := f.Good(), f.Releases().Stocked()
		for _, r := range f.Releases() {
			head := len(good) > 0 && r == good[0] || len(good) == 0 && r == stocked[0]
			switch {
			case f.Suspended(r.Version):
			case head || a.inUse(f, r.Version):
				running = append(running, r.Version)
				if baseline, ok := f.Baseline(r); ok && f.Held(r) {
					running = append(running, baseline.Version)
				} else if ok && (a.holds(baseline) || slices.Contains(stocked, baseline)) {
					fallbacks = append(fallbacks, baseline.Version)
				}
			case a.holds(r) && !a.stock.diskLow && slices.Contains(stocked, r):
				fallbacks = append(fallbacks, r.Version)
			}
		}
		c, _ := f.Candidate()
		candidates, prefetch = append(candidates, c.Version), append(prefetch, f.Prefetch())
	}
	wanted := []plan.Version{}
	for _, v := range slices.Concat(running, candidates, prefetch, fallbacks) {
		if v != "" && !slices.Contains(wanted, v) {
			wanted = append(wanted, v)
		}
	}
	return wanted
}

// SetDiskLow says whether the disk is short of room. The cache then keeps only one fallback for each version in use.
func (a *Agent) SetDiskLow(low bool) {
	if low != a.stock.diskLow {
		a.stock.diskLow, a.stock.wanted = low, nil
	}
}

func (a *Agent) holds(r plan.Release) bool { return slices.Contains(a.stock.holds, r.Version) }

// inUse reports whether some node of the line serves the version or is trying to.
func (a *Agent) inUse(f fence.Fence, v plan.Version) bool {
	return slices.ContainsFunc(f.Roster().Nodes, func(listed fleet.Node) bool {
		n := a.nodes[listed.ID]
		return n != nil && slices.Contains(needs(n.said.Report), v)
	})
}

func needs(r health.Node) []plan.Version { return []plan.Version{r.Serving, r.About, r.Fetch.Version} }

// noteNeeds has the cache's list made anew if a node needs a release that it lacks.
func (a *Agent) noteNeeds(r health.Node) {
	for _, v := range needs(r) {
		listed := func(release plan.Release) bool { return release.Version == v }
		if v != "" && !slices.Contains(a.stock.wanted, v) && slices.ContainsFunc(a.memory.Line(r.ID.Line()).Releases(), listed) {
			a.stock.wanted = nil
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
	holds := slices.DeleteFunc(sortedKeys(models), func(v plan.Version) bool { return !held(models[v].Digest) })
	if !slices.Equal(holds, a.stock.holds) || a.stock.changes != a.changes || a.stock.wanted == nil {
		a.stock.holds = holds
		a.stock.wanted, a.stock.changes = a.wanted(), a.changes
		a.stock.trees, a.stock.detour = nil, false
		a.news++
		a.urgent++
	}
	for _, v := range a.stock.wanted {
		keep = append(keep, models[v])
	}
	if v := a.nextFetch(); v != "" {
		fetch = plan.Item{Version: v, Model: models[v]}
	}
	keep = append(keep, a.mayReturn()...)
	if fetch.Version != a.stock.fetch.Version {
		a.stock.fetch, a.stock.pulling = health.Fetch{Version: fetch.Version}, false
	}
	return fetch, keep
}

// nextFetch returns the most urgent version that is missing, or "". If that is a good one and cannot be had, as in a plant
// that is cut off, the agent first copies what its nodes have, since a node on a new disk can get that only from an agent.
func (a *Agent) nextFetch() plan.Version {
	s := &a.stock
	missing := slices.DeleteFunc(slices.Clone(s.wanted), func(v plan.Version) bool { return slices.Contains(s.holds, v) })
	if len(missing) == 0 {
		return ""
	}
	if s.detour = s.detour && s.fetch.Trouble == ""; s.detour {
		return s.fetch.Version
	}
	if s.fetch.Version == missing[0] && s.fetch.Trouble == health.SourceFailing && a.isGood(missing[0]) {
		if i := slices.IndexFunc(missing, a.nodeHolds); i > 0 {
			s.detour = true
			return missing[i]
		}
	}
	return missing[0]
}

func (a *Agent) nodeHolds(v plan.Version) bool {
	for _, n := range a.nodes {
		if slices.Contains(n.said.Report.Holds, v) {
			return true
		}
	}
	return false
}

// isGood reports whether the version is good on some line of the plant.
func (a *Agent) isGood(v plan.Version) bool {
	return slices.ContainsFunc(a.lines(), func(f fence.Fence) bool { return f.IsGood(v) })
}

// noteCancelled remembers the versions that the last plan was rolling out and the new one lacks, until another comes.
func (a *Agent) noteCancelled(last, p *plan.Plan) {
	if last == nil {
		return
	}
	for v := range p.Models {
		if _, known := last.Models[v]; !known {
			a.stock.cancelled = nil
		}
	}
	for _, v := range sortedKeys(last.Models) {
		_, stays := p.Models[v]
		offers := func(l plan.Line) bool { return l.Prefetch == v || l.Candidate != nil && l.Candidate.Version == v }
		if !stays && slices.ContainsFunc(last.Lines, offers) {
			a.stock.cancelled = append(a.stock.cancelled, plan.Item{Version: v, Model: last.Models[v]})
		}
	}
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
		if model, listed := a.memory.Plan.Models[o.Version]; listed && o.Kind == plan.Suspension {
			items = append(items, plan.Item{Version: o.Version, Model: model})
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
	if progress.Trouble != a.stock.fetch.Trouble {
		a.news++
	}
	a.stock.fetch = progress
}

// Fetch returns the download in progress.
func (a *Agent) Fetch() health.Fetch { return a.stock.fetch }
