package swap

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// A node's tracks share its slots and its one loader. Both are dealt out anew at each Step.

// claim is a reason for a name to have its first slot, or its second.
type claim struct {
	slot int
	// order decides among the names that have the claim.
	order func(a, b claimant) int
	holds func(claimant) bool
}

// claimant is what decides a name's claims.
type claimant struct {
	model fleet.ModelName
	// room is how many slots it has now.
	room int
	// pinned, busy, trayDue, prepared, needed, inUse and kept say how lately it was asked for: see usage.go.
	pinned, busy, trayDue, prepared, needed, inUse, kept bool
	// ranked is that of its announcement: see announcement.go.
	ranked time.Duration
	// shared says that a line mate has a slot for that announcement: see sharing.go.
	shared bool
	// ranOn says that it was running when the line stopped, and had gone on after every preparation.
	ranOn bool
	// lends says that it is between two trays, and can spare its slot for another name's fallback.
	lends bool
	// fallsBack, hasNewer and hasSecond say what it would load beside its serving version.
	fallsBack, hasNewer, hasSecond bool
	// allFit says that the node has a slot for each name that its line lists.
	allFit bool
}

// claims are in the order in which they are met.
var claims = [...]claim{
	{1, asAsked, func(c claimant) bool { return c.pinned && c.room > 0 }},
	{1, asAsked, func(c claimant) bool { return c.busy }},
	{1, asAsked, func(c claimant) bool { return c.trayDue && c.room > 0 }},
	{1, asAsked, func(c claimant) bool { return c.ranOn }},
	{2, holdersFirst, func(c claimant) bool { return c.fallsBack && c.busy }},
	{1, asAsked, func(c claimant) bool { return c.lends }},
	{1, byRank, func(c claimant) bool { return c.prepared }},
	{1, asAsked, func(c claimant) bool { return c.inUse }},
	{2, holdersFirst, func(c claimant) bool { return c.fallsBack }},
	{2, holdersFirst, func(c claimant) bool { return c.hasNewer && c.needed }},
	{1, asAsked, func(c claimant) bool { return c.kept && c.room > 0 }},
	{2, holdersFirst, func(c claimant) bool { return c.hasSecond && c.needed }},
	{1, asAsked, func(c claimant) bool { return c.room > 0 }},
	{1, asAsked, func(c claimant) bool { return c.allFit }},
	{2, holdersFirst, func(c claimant) bool { return c.hasNewer }},
	{2, holdersFirst, func(c claimant) bool { return c.hasSecond }},
}

func asAsked(_, _ claimant) int { return 0 }

// holdersFirst lets a claim that is met stand. Otherwise each part would move the slot to its name.
func holdersFirst(a, b claimant) int { return cmp.Compare(b.room, a.room) }

// byRank takes a slot only for a correction, or from a name that a line mate has too, since a station may have been told that
// its name is ready.
func byRank(a, b claimant) int {
	return cmp.Or(cmp.Compare(b.ranked, a.ranked), falseFirst(a.shared, b.shared), holdersFirst(a, b))
}

// shareSlots returns how many slots each name gets. The claimants are in order, the one last asked for first.
func shareSlots(slots int, claimants []claimant) map[fleet.ModelName]int {
	shares := map[fleet.ModelName]int{}
	order := make([]claimant, len(claimants))
	for _, claim := range claims {
		copy(order, claimants)
		slices.SortStableFunc(order, claim.order)
		for _, c := range order {
			if slots > 0 && shares[c.model] == claim.slot-1 && claim.holds(c) {
				shares[c.model]++
				slots--
			}
		}
	}
	return shares
}

// budget returns the node's slots under the newest plan or, until it has retired, under the plan in force.
func (n *Node) budget() int {
	self, listed := n.entry()
	if !listed {
		self, _ = n.obeyedByAll().Line(n.id.Line()).Node(n.id)
	}
	return self.Budget()
}

// contenders returns the names that may have a claim, the one last asked for first. It does not go through the others.
func (n *Node) contenders() []fleet.ModelName {
	maps.DeleteFunc(n.usage.names, func(model fleet.ModelName, _ use) bool {
		return !n.line.Lists(model) || n.Track(model) == nil && !n.inUse(model)
	})
	names := slices.Collect(maps.Keys(n.usage.names))
	for _, t := range n.tracks {
		if n.line.Lists(t.model) {
			names = append(names, t.model)
		}
	}
	if len(n.line.Names()) <= n.budget() {
		names = append(names, n.line.Names()...)
	}
	slices.SortFunc(names, func(a, b fleet.ModelName) int {
		x, y := n.usage.of(a), n.usage.of(b)
		return cmp.Or(cmp.Compare(max(y.part, y.prepared), max(x.part, x.prepared)), cmp.Compare(a, b))
	})
	return slices.Compact(names)
}

// claimants leaves out the names that have nothing to load.
func (n *Node) claimants(names []fleet.ModelName) (all []claimant) {
	for _, model := range names {
		c := claimant{
			model: model, pinned: n.pinned(model), busy: n.busy(model), trayDue: n.trayDue(model), prepared: n.prepared(model), needed: n.needed(model),
			ranOn: n.ranOn(model), inUse: n.inUse(model), kept: n.usedWithin(model, keptFor), allFit: len(n.line.Names()) <= n.budget(),
			ranked: n.usage.of(model).ranked, shared: n.announcedToLine(model) && n.leftToLineMate(model) != uncovered,
		}
		if c.busy && n.canWaitForSlot(model) {
			c.busy, c.ranOn = false, false
		}
		t := n.Track(model)
		if t != nil {
			c.room = t.room
		}
		if c.trayDue && n.lendsSlot(model) {
			c.lends, c.trayDue, c.ranOn = true, false, false
		}
		if t != nil && t.serves() {
			c.fallsBack, c.hasNewer, c.hasSecond = t.fallsBack(), t.hasNewer(), t.hasSecond()
		} else if len(n.memory.Track(fleet.TrackID{Line: n.line.ID, Model: model}).Releases()) == 0 {
			continue
		}
		all = append(all, c)
	}
	return all
}

// lendsSlot reports whether a name gives way to a fallback for which the line can spare no node. It does only if it will
// be loaded again before its next tray.
func (n *Node) lendsSlot(model fleet.ModelName) bool {
	return n.anyTrack(func(t *Track) bool {
		if t.model == model || !t.serves() || !n.busy(t.model) || !t.fallsBack() {
			return false
		}
		if !n.hasSlot(model) {
			return t.room == 2
		}
		own, u := n.Track(model), n.usage.of(model)
		takes := t.versions.loadTimes[t.serving] + own.versions.loadTimes[own.serving] + time.Second
		return t.cause == health.LineMinimum && n.now+takes < u.part+u.absence
	})
}

// stopThrashing takes back each slot that would pass between two names that alternate. The name that has waited longest
// is the next to come, so otherwise each would lose its slot before its load had given a verdict.
func (n *Node) stopThrashing(names []fleet.ModelName, shares map[fleet.ModelName]int) {
	for _, next := range names {
		if shares[next] == 0 || n.hasSlot(next) || n.prepared(next) {
			continue
		}
		for _, holder := range names {
			if shares[holder] == 0 && n.hasSlot(holder) && n.usage.of(holder).alternatesWith(n.usage.of(next)) {
				shares[holder], shares[next] = shares[next], 0
				break
			}
		}
	}
}

func (n *Node) hasSlot(model fleet.ModelName) bool {
	t := n.Track(model)
	return t != nil && t.room > 0
}

// placeTracks deals out the slots, and parks and unparks names to match.
func (n *Node) placeTracks(held func(plan.Digest) bool) {
	names := n.line.Names()
	shares := map[fleet.ModelName]int{names[0]: 2} // a line's only name keeps to one slot by the roster alone
	if n.line.Parks() {
		n.endCorrected()
		names = n.contenders()
		shares = shareSlots(n.budget(), n.claimants(names))
		n.stopThrashing(names, shares)
	}
	// A name that is asked for in vain keeps its track, which says why. A corrected announcement is no trouble, nor one that a line mate sees to.
	wanted := func(model fleet.ModelName) bool {
		shared, _ := n.SharedOut(model)
		return shares[model] > 0 || n.line.Lists(model) && (n.busy(model) || n.prepared(model) && !n.Outranked(model) && !shared)
	}
	for _, t := range n.tracks {
		if t.room > 0 && shares[t.model] == 0 {
			t.noteDisplaced()
		}
		if !wanted(t.model) {
			t.park()
		}
	}
	var inUse []fleet.ModelName
	for _, model := range slices.DeleteFunc(slices.Clone(names), func(model fleet.ModelName) bool { return !wanted(model) }) {
		t := n.Track(model)
		if t == nil {
			t = n.unpark(model)
			t.settle(held)
			t.forgetOldStrikes()
		}
		t.setRoom(shares[model])
		if n.line.Parks() && t.room > 0 && n.inUse(model) {
			inUse = append(inUse, model)
		}
	}
	slices.Sort(inUse)
	if !slices.Equal(inUse, n.memory.InUse) {
		n.memory.InUse = inUse
		n.disk.changeMinor(n.now)
	}
}

// SlotMayComeFree reports whether a name keeps its slot only in case its parts are rare or come in trays, and have not stopped.
func (n *Node) SlotMayComeFree() bool {
	return n.anyTrack(func(t *Track) bool {
		return t.room > 0 && (n.busy(t.model) || n.trayDue(t.model)) && !n.pinned(t.model)
	})
}

// setRoom unloads what no longer fits, the serving version last.
func (t *Track) setRoom(room int) {
	t.room, t.cramped = room, room < 2 && t.budget() > 1
	if room == 0 {
		t.cancelLoad()
		t.turn.end()
		t.serving = ""
	}
	if len(t.slots) > room {
		t.unload(func(s plan.Item) bool { return s.Version != t.serving })
	}
}

// fallsBack reports whether the serving track needs its fallback in memory, and has one.
func (t *Track) fallsBack() bool {
	if t.notice != nil {
		return t.notice.load.Version != ""
	}
	return t.failing() != "" || !t.fit() && t.lastKnownGood().Version != ""
}

// hasNewer reports whether the track has an offer for this node, or has taken a newer release than the serving one.
func (t *Track) hasNewer() bool {
	_, offered := t.offered()
	sound, _ := t.lineage().releases()
	return offered || newest(sound).Since > t.served().Since || len(sound) > 0 && t.onLastResort()
}

// hasSecond reports whether there is a version that could give a second opinion.
func (t *Track) hasSecond() bool {
	c, served := t.lineage(), t.served()
	return len(c.older(served)) > 0 || c.held(served).Version != ""
}

// urgency orders the tracks' loads. A more urgent one cuts a less urgent one short.
type urgency int

const (
	partsWait urgency = iota
	partsAreMarked
	awaitedButMayHang
	partsAreExpected
	newerIsDue
	mayHang
	nothingWaits
)

// urgency sets an overdue load back. It may only be slow, so if parts need it, only other parts come first.
func (t *Track) urgency() urgency {
	switch need := t.need(); {
	case t.overdue == "" || t.aim.Version != t.overdue:
		return need
	case need <= partsAreMarked:
		return awaitedButMayHang
	default:
		return max(need, mayHang)
	}
}

func (t *Track) need() urgency {
	switch g := t.aim; {
	case t.versions.failed(g.Version):
		return nothingWaits // or its retries would cut every other load short
	case t.serving == "" && (t.turn.out || t.running(t.model) && t.parts.unjudged > 0 || t.busy(t.model)):
		return partsWait
	case t.serving != "" && g.why == backward:
		return partsAreMarked
	case t.serving == "" && t.inUse(t.model):
		return partsAreExpected
	case g.why == forward || t.serving == "":
		return newerIsDue
	}
	return nothingWaits
}

// overdueAfter is the least time after which a load that has never ended on the line may be one that hangs.
const overdueAfter = time.Minute

// noteOverdue sends such a load to the back of the queue, until it has ended on some node.
func (t *Track) noteOverdue() {
	if t.overdue != "" && t.proven(t.overdue) {
		t.overdue = ""
	}
	if t.load == nil || !t.line.Parks() || t.proven(t.load.Version) {
		return
	}
	patience := overdueAfter
	for _, each := range t.tracks {
		patience = max(patience, 3*each.versions.loadTimes[each.serving])
	}
	if !t.before(t.load.began + patience) {
		t.overdue = t.load.Version
	}
}

// moreUrgent puts first, of equally urgent loads, one whose parts no line mate sees to. Then comes one that has brought its name
// into service before, and then the one under way.
func moreUrgent(a, b *Track) int {
	ahead := func(first func(*Track) bool) int { return falseFirst(first(b), first(a)) }
	bothAwaited := a.urgency() == partsWait && b.urgency() == partsWait
	return cmp.Or(
		cmp.Compare(a.urgency(), b.urgency()),
		ahead(func(t *Track) bool { return bothAwaited && t.leftToLineMate(t.model) == uncovered }),
		ahead(func(t *Track) bool { return !t.serves() && t.versions.working(t.aim.Version) }),
		ahead(func(t *Track) bool { return t.load != nil }),
	)
}
