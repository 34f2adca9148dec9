package swap

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// AnyRoom is the room of a disk that has not been measured.
const AnyRoom int64 = math.MaxInt64

// A download that has stalled for stallPatience goes behind those of other names, for setAsideFor.
const stallPatience, setAsideFor = 10 * time.Second, 30 * time.Second

// store is what a node keeps on disk for its parked names, so that a changeover needs no agent. The list is made anew
// only when something that it rests on has changed, since a line may have a hundred such names.
type store struct {
	// room is how many bytes all of the node's models may take.
	room int64
	// atAgents has, by name, the versions on an agent's disk.
	atAgents map[fleet.ModelName][]plan.Version

	current bool
	// needed is what the tracks keep, and keep the same with the parked names' models after it.
	needed, keep []plan.Model
	// fetch is the first of the latter that the node lacks and an agent has. awaited are those that no agent has yet.
	fetch   plan.Item
	awaited []plan.Version

	// stalled is the download that has reported trouble since stalledSince, and setAside says until when such ones wait.
	stalled      plan.Version
	stalledSince time.Duration
	setAside     map[plan.Version]time.Duration
}

func (s *store) outdate() { s.current = false }

// DiskRoom reports how many bytes the node's models may take in all. Call it every so often: a parked name's model that
// has gone from the disk is missed only then.
func (n *Node) DiskRoom(bytes int64) {
	n.store.room = bytes
	n.store.outdate()
}

func (n *Node) noteAgentsStock() {
	n.store.outdate()
	n.store.atAgents = map[fleet.ModelName][]plan.Version{}
	if n.memory.Plan == nil {
		return
	}
	for _, a := range n.agents {
		for _, v := range a.onDisk {
			model := n.Model(v).Name
			n.store.atAgents[model] = append(n.store.atAgents[model], v)
		}
	}
}

func (s *store) obtainable(item plan.Item) bool {
	return slices.Contains(s.atAgents[item.Model.Name], item.Version)
}

// stock returns the download to run, and the models that belong on the disk.
func (n *Node) stock(byUrgency []*Track, held func(plan.Digest) bool) (plan.Item, []plan.Model) {
	var goals, others []plan.Item
	var needed []plan.Model
	for _, t := range byUrgency {
		fetch, keep := t.downloads(t.aim, held)
		needed = append(needed, keep...)
		switch fetch.Version {
		case "":
		case t.aim.Version:
			goals = append(goals, fetch)
		default:
			others = append(others, fetch)
		}
	}
	slices.SortStableFunc(needed, func(a, b plan.Model) int { return cmp.Compare(a.Name, b.Name) })
	s := &n.store
	if !s.current || !slices.Equal(needed, s.needed) || s.fetch.Version != "" && held(s.fetch.Model.Digest) {
		s.fill(needed, n.parkedItems(held), held)
	}
	// One that has yet to cross the plant's link, which may be cut, must not hold up the rest.
	missing := slices.Concat(goals, others, []plan.Item{s.fetch})
	n.noteStall()
	due := slices.IndexFunc(missing, func(item plan.Item) bool { return s.obtainable(item) && s.setAside[item.Version] == 0 })
	if due < 0 {
		due = max(0, slices.IndexFunc(missing, s.obtainable))
	}
	if missing[due].Version != s.stalled && s.stalled != "" {
		n.fetch = health.Fetch{}
	}
	return missing[due], s.keep
}

func (n *Node) noteStall() {
	s := &n.store
	switch {
	case n.fetch.Trouble == "" || !n.line.Parks():
		s.stalled = ""
	case s.stalled != n.fetch.Version:
		s.stalled, s.stalledSince = n.fetch.Version, n.now
	}
	if s.stalled != "" && !n.before(s.stalledSince+stallPatience) {
		s.setAside[s.stalled] = n.now + setAsideFor
	}
	maps.DeleteFunc(s.setAside, func(_ plan.Version, until time.Duration) bool { return !n.before(until) })
}

// fill adds as many of the parked names' models as fit.
func (s *store) fill(needed []plan.Model, parked []plan.Item, held func(plan.Digest) bool) {
	begun, left, kept := s.fetch, s.room, map[plan.Digest]bool{}
	s.current, s.needed, s.keep, s.fetch, s.awaited = true, needed, slices.Clip(needed), plan.Item{}, nil
	for _, model := range needed {
		if !kept[model.Digest] {
			kept[model.Digest], left = true, left-model.Size
		}
	}
	for _, item := range parked {
		model, size := item.Model, item.Model.Size
		if !held(model.Digest) && item != begun {
			// The bytes of a download shrink the room until it is whole, and must not push that very download out.
			size *= 2
		}
		if kept[model.Digest] || size > left {
			continue
		}
		kept[model.Digest], left = true, left-model.Size
		s.keep = append(s.keep, model)
		switch {
		case held(model.Digest):
		case s.obtainable(item):
			s.fetch = cmp.Or(s.fetch, item)
		default:
			s.awaited = append(s.awaited, item.Version)
		}
	}
}

// parkedItems returns what each parked name would start on, the latest used first, and then their fallbacks.
func (n *Node) parkedItems(held func(plan.Digest) bool) []plan.Item {
	histories := slices.Clone(n.memory.Parked)
	for _, model := range n.line.Names() {
		if n.Track(model) == nil && !slices.ContainsFunc(n.memory.Parked, func(h NamedHistory) bool { return h.Model == model }) {
			histories = append(histories, NamedHistory{Model: model})
		}
	}
	var firsts, fallbacks []plan.Release
	for _, h := range histories {
		c := choice{track: n.memory.Track(fleet.TrackID{Line: n.line.ID, Model: h.Model}), own: h.Own, served: h.Served, returned: h.Returned, works: h.Works}.settled()
		for _, r := range c.track.Releases() {
			if held(atHand(n.memory.Plan, n.itemIn(n.memory.Plan, r.Version), held).Model.Digest) {
				c.onDisk = append(c.onDisk, r.Version)
			}
		}
		sound, _ := c.releases()
		firsts = append(firsts, c.lastKnownGood(), newest(sound))
		fallbacks = append(fallbacks, newest(c.older(newest(sound))))
	}
	var items []plan.Item
	for _, r := range slices.Concat(firsts, fallbacks) {
		if item := n.itemIn(n.memory.Plan, r.Version); item.Model != (plan.Model{}) {
			items = append(items, slices.Compact([]plan.Item{atHand(n.memory.Plan, item, held), item})...)
		}
	}
	return items
}
