package swap

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/poll"
)

// A station announces only its own camera's model, so it takes no slot from another announcement. One that comes through an
// agent lists all of the next product's, so it corrects the earlier ones if they do not all fit.

// announcement is one that came through an agent.
type announcement struct {
	key    string
	models []fleet.ModelName
	// copies has each agent's id for a message that came without one. It is never changed in place.
	copies map[string]string
	// at is when an agent first had it. A message's delay can only make that look later, so the earliest date stands.
	at time.Duration
	// taken says that its names have been prepared.
	taken bool
}

// Prepare takes a station's announcement of parts under the name, so that the line's nodes load it beside those in use.
func (n *Node) Prepare(now time.Duration, model fleet.ModelName) {
	n.now = now
	if n.line.Lists(model) {
		n.notePreparation(model, now, true)
	}
}

// PrepareProduct takes an announcement from an agent of release 5, which gives no ages.
func (n *Node) PrepareProduct(now time.Duration, id string, models []fleet.ModelName) poll.Announcement {
	a := poll.Announcement{Key: poll.AnnouncementKey(id, models), Models: models}
	n.now = now
	if id == "" && slices.ContainsFunc(models, func(model fleet.ModelName) bool { return !n.prepared(model) }) {
		n.usage.announcements = slices.DeleteFunc(n.usage.announcements, func(known announcement) bool { return known.is(a.Key) })
	}
	n.Announce(now, []poll.Announcement{a}, a.Key)
	return a
}

// Announce takes an agent's list, and prepares the announcement that it asks after, by its Ref, and the later ones.
func (n *Node) Announce(now time.Duration, list []poll.Announcement, asked string) {
	n.now = now
	u := &n.usage
	u.merge(now, list)
	from := u.place(asked)
	for i := from; i >= 0 && i < len(u.announcements); i++ {
		a := &u.announcements[i]
		for _, model := range a.models {
			// A repeat renews an announcement, unless a later one has displaced it.
			renewed := i == from && (i == len(u.announcements)-1 || n.prepared(model) && n.hasSlot(model))
			switch {
			case !n.line.Lists(model), a.taken && !renewed:
				continue
			case renewed:
				n.notePreparation(model, now, true)
			default:
				n.notePreparation(model, a.at, true)
			}
			u.rank(model, a.at, true)
		}
		a.taken = true
	}
	u.rankByList()
}

func (a announcement) is(ref string) bool {
	return len(a.copies) == 0 && a.key == ref || slices.Contains(slices.Collect(maps.Values(a.copies)), ref)
}

// place returns the index of the announcement with that Ref, or -1.
func (u *usage) place(ref string) int {
	return slices.IndexFunc(u.announcements, func(a announcement) bool { return a.is(ref) })
}

// find returns the index at which the node has the announcement already, or -1. Each agent hears each of the broker's messages
// at most once, and in order. So a new copy belongs to the first such message after the last that its agent has heard, and is
// otherwise a new message.
func (u *usage) find(heard poll.Announcement, at time.Duration) int {
	if len(heard.Copies) == 0 {
		return u.place(heard.Key)
	}
	agents := slices.Sorted(maps.Keys(heard.Copies))
	for _, agent := range agents {
		if i := u.place(heard.Copies[agent]); i >= 0 {
			return i
		}
	}
	first := -1
	for i, a := range slices.Backward(u.announcements) {
		if slices.ContainsFunc(agents, func(agent string) bool { return a.copies[agent] != "" }) {
			break
		}
		if a.key == heard.Key && len(a.copies) > 0 && (at-a.at).Abs() <= poll.MaxBrokerLag {
			first = i
		}
	}
	return first
}

// addCopies keeps the copies that it has, since a line mate may have paired them otherwise.
func (a *announcement) addCopies(heard map[string]string) {
	if len(heard) > 0 {
		all := maps.Clone(heard)
		maps.Copy(all, a.copies)
		a.copies = all
	}
}

// merge takes the list of an agent or a line mate.
func (u *usage) merge(now time.Duration, list []poll.Announcement) {
	u.announcements = slices.DeleteFunc(u.announcements, func(a announcement) bool { return now-a.at >= poll.AnnouncedFor })
	for _, a := range list {
		at := now - max(0, a.Age)
		if i := u.find(a, at); i >= 0 {
			u.announcements[i].at = min(u.announcements[i].at, at)
			u.announcements[i].addCopies(a.Copies)
		} else {
			u.announcements = append(u.announcements, announcement{key: a.Key, models: a.Models, copies: a.Copies, at: at})
		}
	}
	slices.SortStableFunc(u.announcements, func(a, b announcement) int { return cmp.Compare(a.at, b.at) })
	u.announcements = u.announcements[max(0, len(u.announcements)-poll.MaxAnnouncements):]
}

// rankByList gives each name that an agent has announced the date of its latest announcement.
func (u *usage) rankByList() {
	for _, a := range u.announcements {
		for _, model := range a.models {
			if name := u.of(model); name.ranked != longAgo {
				name.ranked = a.at
				u.names[model] = name
			}
		}
	}
}

func (u *usage) list(now time.Duration) (list []poll.Announcement) {
	for _, a := range u.announcements {
		list = append(list, poll.Announcement{Key: a.key, Models: a.models, Age: now - a.at, Copies: a.copies})
	}
	return list
}

// Replaced reports whether a later announcement has come, and one of this one's names has no slot.
func (n *Node) Replaced(a poll.Announcement) bool {
	return n.usage.place(a.Ref()) < len(n.usage.announcements)-1 && slices.ContainsFunc(a.Models, func(model fleet.ModelName) bool { return !n.hasSlot(model) })
}

// Announced returns the names whose runs have been announced, and have yet to begin.
func (n *Node) Announced() []fleet.ModelName {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(n.usage.names)), func(model fleet.ModelName) bool { return !n.prepared(model) })
}

// announced returns the name's place among the announcements.
func (u use) announced() time.Duration {
	if u.ranked != longAgo {
		return u.ranked
	}
	return u.prepared
}

// Outranked reports whether the name is announced, and has no slot beside one that an agent has announced later.
func (n *Node) Outranked(model fleet.ModelName) bool {
	later := func(other fleet.ModelName) bool { return n.usage.of(other).ranked > n.usage.of(model).announced() }
	return n.prepared(model) && !n.hasSlot(model) && slices.ContainsFunc(n.Announced(), later)
}

// endCorrected ends the announcements that are still without a slot when a later one is spent, or they would take its slot
// back. Until then the last product may free one for them.
func (n *Node) endCorrected() {
	for _, model := range slices.DeleteFunc(n.Announced(), n.hasSlot) {
		own := n.usage.of(model)
		for name, other := range n.usage.names {
			if other.ranked > own.announced() && !n.prepared(name) {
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
		name.ownPrepared, u.untold, u.nextTell = max(name.ownPrepared, at), true, at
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
