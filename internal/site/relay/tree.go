package relay

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/poll"
)

const (
	// fanOut is how many nodes each node feeds, and the agents together.
	fanOut = 2
	// A model comes straight from the agents if one port could send every copy within directTime.
	// A tree costs each node a handshake, and a second pass over the bytes.
	directTime               = 2 * time.Second
	portRate   fleet.BitRate = 1e9
	// treeLife is how long a layout is used before the agent looks again at who is alive.
	treeLife = time.Second
	// maxLaggards bounds the new layouts of a version's tree, each of which costs the nodes a handshake. The readers of any
	// further slow node leave it by themselves.
	maxLaggards = 4
)

// treeID names the files that a tree passes down.
type treeID struct {
	version plan.Version
	variant plan.VariantName
}

// tree is the living nodes that need the same variant of a version, in roster order, read as a heap. Every node's feeders stand
// before it in the roster, so nodes never wait in a ring, even if the two agents disagree on who is alive.
// A laggard has a place and no address, so it feeds nobody.
type tree struct {
	made   time.Duration
	size   int64
	addrs  []string
	places map[fleet.NodeID]int
}

// feeders returns the node's place in the tree of each version that it is about to fetch.
func (a *Agent) feeders(now time.Duration, f fence.Fence, r health.Node) map[plan.Version][]string {
	versions := []plan.Version{r.Fetch.Version}
	for _, t := range r.AllTracks() {
		if t.Model != "" {
			f = a.memory.Track(t.Model.On(r.ID.Line()))
		}
		offer, _ := f.Candidate()
		versions = append(versions, offer.Version, f.Prefetch(), plan.Releases(f.Good()).Head().Version)
	}
	var feeders map[plan.Version][]string
	for _, v := range versions {
		if v == "" || a.memory.Plan == nil || slices.Contains(r.OnDisk, v) {
			continue
		}
		t, p := a.tree(now, v, r.ID), a.memory.Plan
		seconds := 8 * float64(t.size) * float64(len(t.addrs)) / float64(portRate.Capped(p.Site.LANCap))
		if addrs := t.feeders(r.ID); seconds > directTime.Seconds() && len(addrs) > 0 {
			if feeders == nil {
				feeders = map[plan.Version][]string{}
			}
			feeders[v] = addrs
		}
	}
	return feeders
}

// noteLaggard moves a node to the leaves if it feeds others, and its own machine holds its download back.
func (a *Agent) noteLaggard(now time.Duration, r health.Node) {
	s, v := &a.stock, r.Fetch.Version
	if !r.Fetch.Slow || !a.lists(v) || len(s.laggards[v]) >= maxLaggards || slices.Contains(s.laggards[v], r.ID) {
		return
	}
	t := a.tree(now, v, r.ID)
	if place, placed := t.places[r.ID]; !placed || (place+1)*fanOut >= len(t.addrs) {
		return
	}
	if s.laggards == nil {
		s.laggards = map[plan.Version][]fleet.NodeID{}
	}
	maps.DeleteFunc(s.laggards, func(old plan.Version, _ []fleet.NodeID) bool { return !a.lists(old) })
	s.laggards[v] = append(s.laggards[v], r.ID)
	maps.DeleteFunc(s.trees, func(id treeID, _ tree) bool { return id.version == v })
}

// countLaggards returns how many each tree has, of the versions that the node lacks.
func (a *Agent) countLaggards(r health.Node) (counts map[plan.Version]int) {
	for v, nodes := range a.stock.laggards {
		if a.lists(v) && !slices.Contains(r.OnDisk, v) {
			if counts == nil {
				counts = map[plan.Version]int{}
			}
			counts[v] = len(nodes)
		}
	}
	return counts
}

func (a *Agent) tree(now time.Duration, v plan.Version, asker fleet.NodeID) tree {
	variant, _ := a.memory.Plan.VariantOf(v, asker)
	id := treeID{v, variant.Name}
	t := a.stock.trees[id]
	if _, placed := t.places[asker]; placed && now-t.made < treeLife {
		return t
	}
	t = tree{made: now, size: variant.Model.Size, places: map[fleet.NodeID]int{}}
	for _, line := range a.memory.Plan.Lines {
		track := line.Track(a.memory.Plan.Models[v].Name)
		good := slices.ContainsFunc(track.Good, func(r plan.Release) bool { return r.Version == v })
		if !good && !brings(track, v) {
			continue
		}
		for _, listed := range line.Nodes {
			theirs, _ := a.memory.Plan.Variants[v].For(line.TagsOf(listed.ID))
			if n := a.nodes[listed.ID]; n != nil && now-n.heard < 2*poll.MaxPollWait && theirs.Name == variant.Name {
				t.places[listed.ID] = len(t.addrs)
				if !slices.Contains(a.stock.laggards[v], listed.ID) {
					t.addrs = append(t.addrs, n.addr)
				}
			}
		}
	}
	if _, known := a.memory.Plan.Models[v]; known {
		if a.stock.trees == nil {
			a.stock.trees = map[treeID]tree{}
		}
		a.stock.trees[id] = t
	}
	return t
}

// feeders returns the node's parent, its neighbour and its grandparent. The neighbour comes second so that
// orphans spread along their own level, instead of gathering at the few machines near the top.
func (t tree) feeders(id fleet.NodeID) (addrs []string) {
	place := t.places[id]
	if place < fanOut {
		return nil
	}
	parent := place/fanOut - 1
	for _, i := range []int{parent, place - 1, parent/fanOut - 1} {
		if i >= 0 {
			addrs = append(addrs, t.addrs[i])
		}
	}
	return addrs
}
