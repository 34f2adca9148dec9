package swap

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/poll"
)

// A line judges a name's parts as soon as one of its nodes does. So where a node cannot have all of a product's names at once,
// for want of a second loader or of slots, it begins with those that no line mate sees to. This only orders its work: a name
// that a dead line mate has promised is loaded all the same, or else refused.

// cover is how far a node sees to a name for its line.
type cover int

const (
	uncovered cover = iota
	// promised means that it loads the name for parts that wait, or keeps a slot for its announcement.
	promised
	served
)

// coverOf returns what a line mate has lately said of the name.
func (n *Node) coverOf(mate fleet.Node, model fleet.ModelName) cover {
	switch last := n.lastSaid[mate.ID]; {
	case last.ID == "" || mate.Maintenance:
	case last.Track(model).Serving && n.before(last.heard+poll.Window):
		return served
	case slices.Contains(last.Usage.Promised, model) && n.before(last.heard+poll.Window):
		return promised
	}
	return uncovered
}

// leftToLineMate returns the cover of the line mate that sees to the name in this node's place, if any. Of two that have come
// equally far, the earlier in the roster keeps it, or both would give it up.
func (n *Node) leftToLineMate(model fleet.ModelName) (best cover) {
	own, earlier := n.usage.covers[model], true
	for _, mate := range n.line.Nodes {
		if mate.ID == n.id {
			earlier = false
		} else if theirs := n.coverOf(mate, model); theirs > own || theirs == own && earlier {
			best = max(best, theirs)
		}
	}
	return best
}

// announcedToLine reports whether an agent has announced the name. A station's call is for the very node that it has asked.
func (n *Node) announcedToLine(model fleet.ModelName) bool {
	return n.prepared(model) && n.usage.of(model).ranked != longAgo
}

// SharedOut reports whether the name is announced, and has its slot on a line mate since this node has none for it.
// loaded says that this line mate is ready for its parts.
func (n *Node) SharedOut(model fleet.ModelName) (shared, loaded bool) {
	if !n.announcedToLine(model) || n.hasSlot(model) || n.Outranked(model) {
		return false, false
	}
	theirs := n.leftToLineMate(model)
	return theirs != uncovered, theirs == served
}

// canWaitForSlot reports whether a name whose run has just begun is to leave the node's slot to one that is about to begin,
// and that the line has loaded only here.
func (n *Node) canWaitForSlot(model fleet.ModelName) bool {
	onlyHere := func(t *Track) bool {
		return t.room > 0 && n.announcedToLine(t.model) && n.leftToLineMate(t.model) == uncovered
	}
	return !n.hasSlot(model) && n.anyTrack(onlyHere) && n.leftToLineMate(model) == served && n.before(n.usage.of(model).began+pinnedFor)
}

// noteCovers ends a Step, and has the line mates told at once of a change to what they may leave to this node.
func (n *Node) noteCovers() {
	if !n.line.Parks() {
		return
	}
	covers, u := map[fleet.ModelName]cover{}, &n.usage
	for _, t := range n.tracks {
		awaited := t.load != nil && n.busy(t.model) || t.room > 0 && n.announcedToLine(t.model)
		switch {
		case t.serves():
			covers[t.model] = served
		case awaited && !t.versions.failed(t.aim.Version) && n.leftToLineMate(t.model) == uncovered:
			covers[t.model] = promised
		}
	}
	for model := range u.names {
		if covers[model] != u.covers[model] && (n.busy(model) || n.announcedToLine(model)) {
			u.untold, u.nextTell = true, n.now
		}
	}
	u.covers = covers
}

func (u *usage) promised() (names []fleet.ModelName) {
	for model, c := range u.covers {
		if c == promised {
			names = append(names, model)
		}
	}
	slices.Sort(names)
	return names
}

// falseFirst orders two booleans.
func falseFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}
