package swap

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/poll"
)

// No plan says which product a line makes. Nodes learn it from the parts and the preparations that reach any of them.

const (
	// pinnedFor is for how long after a part its name keeps its slot, unless the line changes product.
	pinnedFor = 3 * time.Second
	// changeoverAfter is for how long one name's part must be overdue, and another name must wait, to show that it has.
	// With the AskTimeout of a first load beside a dead line mate, it must stay under the second that a changeover may add to its load.
	changeoverAfter = 400 * time.Millisecond
	// preparedFor is when a preparation lapses. The camera port has no login, so nothing asked there may last.
	preparedFor = 10 * time.Minute
	// inUseFor is for how much production a name comes before candidates, and keptFor before second opinions.
	inUseFor, keptFor = time.Minute, 10 * time.Minute
	// longestStep is the most that one pause between parts counts as production.
	longestStep = time.Second
	// tellEvery is how often a node that gets parts tells its line mates their names.
	tellEvery = time.Second
	// trayGap is the pause that ends a tray. The line mates hear of the next at once, or on their side its name's pin would lapse.
	trayGap = pinnedFor / 2
	// longAgo is the time of what has never happened.
	longAgo = -Never / 4
)

// usage is what a node knows of the names that its line is asked for.
type usage struct {
	names map[fleet.ModelName]use
	// production is a clock that runs only while parts come, the last at lastPart. By the time of day, every name would
	// look abandoned after a break, and the first to resume could push out the others.
	production, lastPart time.Duration
	// announcements has those that came through agents, oldest first.
	announcements []announcement
	// covers is how far the node saw to each name at the last Step: see sharing.go.
	covers map[fleet.ModelName]cover
	// untold says that the line mates have yet to hear the latest, which they may from nextTell.
	untold   bool
	nextTell time.Duration
}

// use is one name's.
type use struct {
	// part is when the line had its last part, and production the same on that clock. began is when it had the first
	// after a pause, and pace is about the longest gap between its latest ones.
	part, production, began, pace time.Duration
	// cycle is pace without the gaps that outlast a pin.
	cycle time.Duration
	// displaced is when it lost its last slot, which ends its run unless it is back within trayGap.
	prepared, displaced time.Duration
	// A tray is a series of parts without a pause. The latest began at tray, and the one before it ended at previous.
	tray, previous time.Duration
	// absence is about the longest that other names' trays have lately kept it away, and cameBack, by the clock of production,
	// when it last returned from them.
	absence, cameBack time.Duration
	// standstill is about how much of such an absence the line has stood still.
	standstill time.Duration
	// shortTray is set by a load that gave no verdict, until a tray lasts that long.
	shortTray time.Duration
	// ranked is when an agent first had its announcement. Of prepared names, the latest so ranked gets a slot first.
	ranked time.Duration
	// corrected is when a later announcement ended its own.
	corrected time.Duration
	// ownPart, ownPrepared and ownRanked are what reached this very node. It passes on nothing else, since each hop adds its delay.
	ownPart, ownPrepared, ownRanked time.Duration
}

func recallUsage(inUse []fleet.ModelName) usage {
	u := usage{names: map[fleet.ModelName]use{}, lastPart: longAgo, untold: true}
	for _, model := range inUse {
		resumed := u.of(model)
		resumed.production = 0
		if len(inUse) > 1 {
			resumed.cameBack = 0
		}
		u.names[model] = resumed
	}
	return u
}

func (u *usage) of(model fleet.ModelName) use {
	if known, ok := u.names[model]; ok {
		return known
	}
	return use{
		part: longAgo, production: longAgo, began: longAgo, prepared: longAgo, displaced: longAgo, cameBack: longAgo,
		ownPart: longAgo, ownPrepared: longAgo, ranked: longAgo, corrected: longAgo, ownRanked: longAgo,
	}
}

// patience is for how long after a part the next is to be expected.
func (u use) patience() time.Duration { return min(max(pinnedFor, 2*u.pace), inUseFor) }

// takesTurns reports whether the name has lately come back after trays of others, and so is likely to again.
func (u use) takesTurns() bool { return u.cameBack != longAgo && u.production-u.cameBack <= keptFor }

// ended reports whether the name has had no part since it lost its slot.
func (u use) ended() bool { return u.part < u.displaced }

// alternatesWith reports whether both names come in trays that are too short for a load, and u has had one since the other's last.
func (u use) alternatesWith(other use) bool {
	return u.shortTray > 0 && other.shortTray > 0 && u.part > other.previous
}

// noteDisplaced notes that the track is about to lose its last slot.
func (t *Track) noteDisplaced() {
	name, known := t.usage.names[t.model]
	if !known {
		return
	}
	name.displaced = t.now
	spent := t.versions.loadTimes[t.serving]
	if t.load != nil {
		spent = t.now - t.load.began
	}
	if !t.serves() || name.part <= t.firstLoaded {
		// Trays vary, so only one of twice the length counts as a changeover.
		name.shortTray = 2*min(name.part-name.tray, spent) + changeoverAfter
	}
	t.usage.names[t.model] = name
}

func (u *usage) notePart(model fleet.ModelName, at time.Duration, own bool) {
	name := u.of(model)
	if at < name.part {
		return
	}
	if at > u.lastPart {
		u.production, u.lastPart = u.production+min(at-u.lastPart, longestStep), at
	}
	gap := at - name.part
	// A name that is back so soon has only paused. If it began anew, each name would in turn displace another before its load ends.
	if gap > name.patience() || name.ended() && gap > trayGap {
		name.began = at
	}
	if gap > trayGap || name.ended() {
		name.tray, name.previous = at, name.part
	}
	if away := u.production - (u.lastPart - at) - name.production; away > pinnedFor && away <= inUseFor {
		name.absence, name.cameBack = max(name.absence/2, min(gap, inUseFor)), u.production
		name.standstill = max(name.standstill/2, min(gap-away, inUseFor))
	}
	if at-name.tray > name.shortTray {
		name.shortTray = 0
	}
	if gap < inUseFor {
		name.pace = max(gap, name.pace-gap)
	}
	if gap < pinnedFor {
		name.cycle = max(gap, name.cycle-gap)
	}
	name.part, name.production = at, max(name.production, u.production-(u.lastPart-at))
	if own {
		name.ownPart, u.untold = at, true
	}
	u.names[model] = name
}

// Line returns the node's line as the newest plan has it, and whether that has the node in its roster.
func (n *Node) Line() (fleet.Line, bool) { return n.line, n.listed() }

// Arrived reports that a station has sent a part under the name, which loads that if it is parked. It returns whether a
// Step is due.
func (n *Node) Arrived(now time.Duration, model fleet.ModelName) bool {
	if !n.line.Lists(model) {
		return false
	}
	u := n.usage.of(model)
	resumes, told := now > u.part+trayGap || u.ended(), !n.usage.untold
	n.usage.notePart(model, now, true)
	if resumes {
		n.usage.nextTell = now
	}
	goesOn := n.usage.of(model).shortTray < u.shortTray
	return n.line.Parks() && (resumes || told || goesOn)
}

// pinned reports whether the name has just had a part, and the line has not changed from it to one that has no slot.
// In a changeover one name's parts stop as the other's begin. The longer both have come, the more likely they are mixed.
func (n *Node) pinned(model fleet.ModelName) bool {
	u := n.usage.of(model)
	until := u.part + pinnedFor
	for other, next := range n.usage.names {
		if !n.hasSlot(other) && n.busy(other) {
			overlap := max(0, u.part-max(u.began, next.began))
			until = min(until, max(next.began, u.part+u.cycle+overlap)+changeoverAfter)
		}
	}
	return n.before(until)
}

// busy reports whether the name's next part is to be expected any moment.
func (n *Node) busy(model fleet.ModelName) bool {
	u := n.usage.of(model)
	return !u.ended() && n.before(u.part+u.patience())
}

// prepared reports whether the name has been announced, and its run has yet to begin. A run that follows a short pause, or
// whose first part overtook the announcement, shows only by going on.
func (n *Node) prepared(model fleet.ModelName) bool {
	u := n.usage.of(model)
	return u.prepared > u.began && u.part < u.prepared+pinnedFor && u.prepared >= u.corrected && n.before(u.prepared+preparedFor)
}

// usedWithin reports whether the line has had no more production than that since the name's last part.
func (n *Node) usedWithin(model fleet.ModelName, production time.Duration) bool {
	return n.usage.production-n.usage.of(model).production <= production
}

// running reports whether the name is busy or between two trays, or was when the line stopped. A line's only name always is.
func (n *Node) running(model fleet.ModelName) bool {
	u := n.usage.of(model)
	return !n.line.Parks() || n.usedWithin(model, u.patience()) || u.takesTurns() && n.usedWithin(model, inUseFor)
}

// trayDue reports whether the name's next tray is to be expected. Unlike running, that ends while the line stands still.
func (n *Node) trayDue(model fleet.ModelName) bool {
	u := n.usage.of(model)
	return u.takesTurns() && n.before(u.part+min(2*u.absence, inUseFor)) && n.before(n.usage.lastPart+pinnedFor+2*u.standstill)
}

// ranOn reports whether the name is running, and has had parts well after the latest preparation. A stop is then only a break.
func (n *Node) ranOn(model fleet.ModelName) bool {
	for _, other := range n.usage.names {
		if n.usage.of(model).part <= other.prepared+pinnedFor {
			return false
		}
	}
	return n.running(model)
}

// needed reports whether the line's turns must keep the name in service.
func (n *Node) needed(model fleet.ModelName) bool { return n.running(model) || n.prepared(model) }

func (n *Node) inUse(model fleet.ModelName) bool {
	return n.usedWithin(model, inUseFor) || n.prepared(model)
}

// idle reports whether no wave should wait for the name's parts.
func (n *Node) idle(model fleet.ModelName) bool {
	return n.line.Parks() && !n.before(n.usage.of(model).part+n.memory.Plan.Settings.HealthMaxAge)
}

// hasUsageToTell reports whether to ask the line mates for that alone. A standby gets no parts, and must load what its line uses.
func (n *Node) hasUsageToTell() bool {
	if !n.line.Parks() || !n.ready() || len(n.LineMateAddresses()) == 0 {
		return false
	}
	return (n.usage.untold || len(n.ownUsage().Prepared) > 0) && !n.before(n.usage.nextTell)
}

func (n *Node) ownUsage() (own poll.Usage) {
	if !n.line.Parks() {
		return own
	}
	type ages = map[fleet.ModelName]time.Duration
	own = poll.Usage{Parts: ages{}, Prepared: ages{}, Ranked: ages{}, Promised: n.usage.promised()}
	for model, u := range n.usage.names {
		if u.ownPart != longAgo {
			own.Parts[model] = n.now - u.ownPart
		}
		if u.ownPrepared != longAgo && n.prepared(model) {
			own.Prepared[model] = n.now - u.ownPrepared
			if u.ownRanked != longAgo {
				own.Ranked[model] = n.now - u.ownRanked
			}
		}
	}
	if len(own.Ranked) > 0 {
		own.Announcements = n.usage.list(n.now)
	}
	return own
}

func (n *Node) hearUsage(heard poll.Usage) {
	// The latest part goes first, so that the earlier ones count as that much production ago.
	latestFirst := func(a, b fleet.ModelName) int { return cmp.Compare(heard.Parts[a], heard.Parts[b]) }
	for _, model := range slices.SortedFunc(maps.Keys(heard.Parts), latestFirst) {
		n.usage.notePart(model, n.now-max(0, heard.Parts[model]), false)
	}
	for model, age := range heard.Prepared {
		n.notePreparation(model, n.now-max(0, age), false)
	}
	for model, age := range heard.Ranked {
		n.usage.rank(model, n.now-max(0, age), false)
	}
	n.usage.merge(n.now, heard.Announcements)
	n.usage.rankByList()
}

// TakesParts reports whether the node serves a name, or has none that it should. Only a part would then load one.
func (n *Node) TakesParts() bool {
	return n.anyTrack((*Track).serves) || len(n.tracks) == 0 && n.ready() && n.listed()
}
