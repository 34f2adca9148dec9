package swap

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/poll"
)

// A station announces only its own camera's model, so it takes no slot from another announcement. One that comes through an
// agent lists all of the next product's, so it corrects the earlier ones if they do not all fit.

// repeatsFor is the longest time between two of the calls with which one announcement is followed until its loads end.
const repeatsFor = poll.PrepareWait + poll.Window

// Prepare takes a station's announcement of parts under the name, so that the line's nodes load it beside those in use.
func (n *Node) Prepare(now time.Duration, model fleet.ModelName) {
	n.now = now
	if n.line.Lists(model) {
		n.notePreparation(model, now, true)
	}
}

// PrepareProduct takes an announcement from an agent. One without an id repeats any earlier one of the same names.
func (n *Node) PrepareProduct(now time.Duration, id string, models []fleet.ModelName) {
	n.now = now
	repeat := !slices.ContainsFunc(models, func(model fleet.ModelName) bool {
		u := n.usage.of(model)
		// Mates pass on no ids, so a node that has only their word cannot tell that one is new.
		return !n.prepared(model) || u.ranked == longAgo || u.ownRanked != longAgo && u.isNew(id)
	})
	// One that has just been corrected may be asked after once more, which must not undo the correction.
	corrected := repeat && slices.ContainsFunc(n.Announced(), func(other fleet.ModelName) bool {
		return !slices.Contains(models, other) && now < n.usage.of(other).ranked+repeatsFor
	})
	for _, model := range models {
		n.Prepare(now, model)
		if n.line.Lists(model) && !corrected {
			n.usage.rank(model, now, true)
			n.usage.noteID(model, id)
		}
	}
}

func (u use) isNew(id string) bool { return id != "" && !slices.Contains(u.announcements[:], id) }

func (u *usage) noteID(model fleet.ModelName, id string) {
	if name := u.of(model); name.isNew(id) {
		copy(name.announcements[1:], name.announcements[:])
		name.announcements[0] = id
		u.names[model] = name
	}
}

// Announced returns the names whose runs have been announced, and have yet to begin.
func (n *Node) Announced() []fleet.ModelName {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(n.usage.names)), func(model fleet.ModelName) bool { return !n.prepared(model) })
}

// Outranked reports whether an agent has passed on the name's announcement, and a later one.
func (n *Node) Outranked(model fleet.ModelName) bool {
	own := n.usage.of(model).ranked
	return own != longAgo && slices.ContainsFunc(n.Announced(), func(other fleet.ModelName) bool { return n.usage.of(other).ranked > own })
}

// endCorrected ends the announcements that a later one has left without a slot, or they would take one back when that is
// spent. Until its run begins they get a moment, in which the last product may free a slot.
func (n *Node) endCorrected() {
	for _, model := range slices.DeleteFunc(n.Announced(), n.hasSlot) {
		own := n.usage.of(model)
		announced := own.ranked
		if announced == longAgo {
			announced = own.prepared
		}
		for _, other := range n.usage.names {
			if other.ranked > announced && (other.began >= other.ranked || !n.before(other.ranked+repeatsFor)) {
				own.corrected = n.now
			}
		}
		n.usage.names[model] = own
	}
}

func (n *Node) notePreparation(model fleet.ModelName, at time.Duration, own bool) {
	u := &n.usage
	name := u.of(model)
	if !n.prepared(model) {
		name.ranked, name.ownRanked = longAgo, longAgo
	}
	name.prepared = max(name.prepared, at)
	if own {
		name.ownPrepared, u.untold, u.nextTell = at, true, at
	}
	u.names[model] = name
}

func (u *usage) rank(model fleet.ModelName, at time.Duration, own bool) {
	name := u.of(model)
	name.ranked = max(name.ranked, at)
	if own {
		name.ownRanked = at
	}
	u.names[model] = name
}
