package swap

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

const (
	// longRun is how many parts must fare alike before the node acts or reports, so that no report tells of one part.
	longRun = 10
	// partsPerPardon is how many verdicts make up for one part that a version left to its fallback.
	partsPerPardon = 1000
	// partsPerDoubtfulFrame is the same for a doubtful frame, of which a loose cable can give a run.
	partsPerDoubtfulFrame = 100
	// judgedFor and unjudgedFor are how long the last part still says something about the line.
	judgedFor   = 10 * time.Second
	unjudgedFor = 5 * time.Minute
	// undecodedFor outlasts the broken frames with which a camera may start.
	undecodedFor = 5 * time.Second
)

// parts is what has lately become of the parts that stations sent.
type parts struct {
	// last is when the last part came. judged says that there has been a verdict, and unjudged counts the parts since.
	judged   bool
	last     time.Duration
	unjudged int
	// The rest concerns one version, while it serves. run counts the parts in a row that it failed on and another version
	// would have judged. debt rises with each such part and falls with its verdicts, and failing is set while that is high.
	version   plan.Version
	run, debt int
	failing   bool
	// givenUp is the last version that the node has left in this boot for failing on parts.
	givenUp plan.Version
	// slowUntil is for how long the serving version counts as too slow: see NeedsFallback.
	slowUntil time.Duration
	// firstFailed is when a run of files that did not decode began.
	firstFailed time.Duration
	// sentOn says that the node has failed on a frame since it last sent all its line mates a copy, and nextCopy when it may again.
	sentOn   bool
	nextCopy time.Duration
}

// Judged reports a verdict, and the serving version if that had failed on the part. It returns whether a Step is due.
func (t *Track) Judged(now time.Duration, by, failed plan.Version) bool {
	before := t.partsNews()
	t.parts.judged, t.parts.last, t.parts.unjudged = true, now, 0
	t.hasJudged, t.nameless.unjudged = true, 0
	if failed != "" {
		return t.failedOnPart(now, failed) || t.partsNews() != before
	}
	if p := &t.parts; by == p.version {
		p.run, p.debt = 0, max(0, p.debt-1)
		p.failing = p.failing && p.debt > 0
	}
	if by == t.serving && slices.Contains(t.history.GivenUp, by) {
		t.forgetGivenUp(func(v plan.Version) bool { return v == by })
		t.disk.changeMinor(now)
	}
	if by == t.serving && by != t.history.Judge {
		t.changeFrom(now, t.history.Judge)
		t.history.Judge = by
		return true
	}
	return t.partsNews() != before
}

// Unjudged reports a part without a verdict, and the serving version if that failed on it and no other was tried.
// It returns whether a Step is due.
func (t *Track) Unjudged(now time.Duration, failed plan.Version) bool {
	if t.turn.out {
		return false // a line mate has promised to judge it
	}
	before := t.partsNews()
	t.parts.miss(now)
	// This version has never read one of the line's frames, and another may.
	if failed != "" && t.Untried(failed) && t.failedOnPart(now, failed) {
		return true
	}
	return t.partsNews() != before
}

func (p *parts) miss(now time.Duration) {
	if now-p.last > unjudgedFor {
		p.unjudged = 0
	}
	p.last = now
	p.unjudged++
}

// Nameless reports a part whose model name is wrong or unreadable. It may have been meant for any, so a run of them counts
// against all, until the node gives a verdict. It returns whether a Step is due.
func (n *Node) Nameless(now time.Duration) bool {
	n.nameless.miss(now)
	return n.nameless.unjudged == longRun
}

// onlyNameless also ends with a part that a line mate has had under a name, since a standby gives no verdict.
func (n *Node) onlyNameless() bool {
	return n.nameless.unjudged >= longRun && n.usage.lastPart <= n.nameless.last && n.before(n.nameless.last+unjudgedFor)
}

// Undecoded reports a frame that never reached the version's model. A few are the camera's fault. But an untried version
// that gets through none for undecodedFor cannot read this camera's files. It returns whether a Step is due.
func (t *Track) Undecoded(now time.Duration, v plan.Version) bool {
	p := &t.parts
	if v != t.serving || !t.Untried(v) {
		return false
	}
	if p.version != v || p.run == 0 {
		p.firstFailed = now
	} else if p.run >= longRun-1 && now < p.firstFailed+undecodedFor {
		return false
	}
	return t.failedOnPart(now, v)
}

// SentOn reports that the node could not read a frame, which the station may now take to its line mates.
func (t *Track) SentOn() { t.parts.sentOn = true }

// LineMatesToTry returns the addresses of the line mates that are to get a copy of the part which this node has just judged.
// A station that asks this node first sends them no part that it can read. So it would wait for ever for their first
// verdict, and they would blame their version for the broken frames that it sends on.
func (t *Track) LineMatesToTry() (addrs []string) {
	for _, id := range t.turn.toTry {
		addrs = append(addrs, t.lineMates[id])
	}
	t.turn.toTry = nil
	if p := &t.parts; p.sentOn && p.last >= p.nextCopy {
		p.sentOn, p.nextCopy = false, p.last+askLater
		return t.LineMateAddresses()
	}
	return addrs
}

// Untried reports whether the version has given no verdict since it took over, and the node has a good one to go back to.
func (t *Track) Untried(v plan.Version) bool {
	if t.history.Judge == v {
		return false
	}
	f := t.fence()
	return f.IsGood(t.history.Judge) || t.fallback(f.Place(plan.Release{Version: v})) != ""
}

// LineMateMayRead reports whether a line mate may have an older good version in memory, for a frame that the serving one
// cannot read. A line mate with two slots keeps one. Any other may have gone back to one, if no frame can be read here.
func (t *Track) LineMateMayRead() bool {
	f := t.fence()
	if t.fallback(f.Place(t.history.Served)) == "" {
		return false
	}
	return slices.ContainsFunc(f.Roster().Nodes, func(mate fleet.Node) bool {
		return mate.ID != t.id && (!mate.OneSlot || t.parts.unjudged >= longRun)
	})
}

// Lags reports whether a line mate may serve a version that is due here too, and that reads frames which this one cannot.
func (t *Track) Lags() bool {
	f := t.fence()
	c, onTrial := f.Candidate()
	good := f.Good()
	newerGood := len(good) > 0 && good[0].Since > f.Place(t.history.Served).Since
	return t.line.LineMates(t.id) > 0 && (onTrial && !c.Shadow && c.Version != t.serving || newerGood || t.notice != nil)
}

// FailedUntried reports whether the serving version is untried and has failed on a part, so that no line mate should rely on it.
func (t *Track) FailedUntried() bool {
	return t.parts.version == t.serving && t.parts.run > 0 && t.Untried(t.serving)
}

// RefusedDoubtfulFrame reports a frame that the version has refused as doubtful, although it has judged others. Many are a camera's
// habit, and the node then needs its fallback. It returns whether a Step is due.
func (t *Track) RefusedDoubtfulFrame(v plan.Version) bool {
	before := t.partsNews()
	if v == t.serving {
		t.parts.owe(v, partsPerDoubtfulFrame)
	}
	return t.partsNews() != before
}

// owe adds to the debt of the serving version.
func (p *parts) owe(v plan.Version, verdicts int) {
	if p.version != v {
		p.version, p.run, p.debt, p.failing = v, 0, 0, false
	}
	p.debt = min(p.debt+verdicts, 2*longRun*partsPerPardon)
	p.failing = p.failing || p.debt >= longRun*partsPerPardon
}

// failedOnPart reports whether the node has given the version up.
func (t *Track) failedOnPart(now time.Duration, v plan.Version) bool {
	if v != t.serving {
		return false
	}
	t.parts.owe(v, partsPerPardon)
	if t.parts.run++; t.parts.run < longRun {
		return false
	}
	t.giveUpOnParts(now)
	return true
}

// giveUpOnParts takes the serving version for failed. That was no chance, so it rests at once.
func (t *Track) giveUpOnParts(now time.Duration) {
	t.parts.version, t.parts.givenUp = "", t.serving
	t.noteGivenUp()
	t.fail(now, t.serving)
}

// noteGivenUp has an older version's verdicts marked until the serving one judges again.
func (t *Track) noteGivenUp() {
	t.forgetGivenUp(func(v plan.Version) bool { return v == t.serving || t.newestPlace(v).Since == 0 })
	t.history.GivenUp = append(t.history.GivenUp, t.serving)
}

// standsInOnParts reports whether the serving version does so only because a newer good one failed on the line's parts,
// or had no time for them. It may be blind to what that one would have found.
func (t *Track) standsInOnParts() bool {
	return slices.ContainsFunc(t.history.GivenUp, func(v plan.Version) bool {
		r := t.fence().Place(plan.Release{Version: v})
		return r.Since > t.served().Since && t.lineage().sound(r)
	})
}

func (t *Track) forgetGivenUp(which func(plan.Version) bool) {
	t.history.GivenUp = slices.DeleteFunc(slices.Clone(t.history.GivenUp), which)
}

// failing returns the serving version if it leaves many parts to its fallback, or "".
func (t *Track) failing() plan.Version {
	if t.parts.failing && t.parts.version == t.serving {
		return t.serving
	}
	return ""
}

type partsNews struct {
	unjudged bool
	failing  plan.Version
}

// partsNews is what the agents must hear at once. That parts start or stop coming can wait for the next poll.
func (t *Track) partsNews() partsNews {
	return partsNews{max(t.parts.unjudged, t.nameless.unjudged) >= longRun, t.failing()}
}

// unjudging reports whether the latest parts, many in a row, have had no verdict.
func (t *Track) unjudging() bool {
	return t.parts.unjudged >= longRun && t.before(t.parts.last+unjudgedFor)
}

func (t *Track) partsReport() health.Parts {
	switch p := t.parts; {
	case t.unjudging(), t.onlyNameless():
		return health.PartsUnjudged
	case p.judged && p.unjudged < longRun && t.now < p.last+judgedFor:
		return health.PartsJudged
	}
	return ""
}

// keepFallback gives up a failing version when the next load needs a slot, which would otherwise be the fallback's.
// It reports whether it has.
func (t *Track) keepFallback(g goal, held func(plan.Digest) bool) bool {
	if t.failing() == "" || g.why != forward || t.isLoaded(g.Version) || t.obstacle(g, held) != "" {
		return false
	}
	t.giveUpOnParts(t.now)
	return true
}

// EpochFor returns the epoch under which a version that does not serve may stamp one part all the same, or zero. It must be
// sound, and no newer than the one served last: the fallback, or the version that the node is moving forward from.
// A last resort may not, since that verdict would lack its mark.
func (t *Track) EpochFor(v plan.Version) plan.Epoch {
	f := t.fence()
	r := f.Place(plan.Release{Version: v})
	_, listed := f.Node(t.id)
	if !listed || t.room == 0 || !t.ready() || t.notice != nil || !t.lineage().sound(r) || r.Since > t.served().Since || t.versions.failed(v) || !t.allows(t.stamped, v) {
		return 0
	}
	return t.stamped.Epoch
}

// Lost reports that a frame has crashed a version which is not to blame. It earns no strike, and may load again at once.
func (t *Track) Lost(v plan.Version) {
	t.unload(func(s plan.Item) bool { return s.Version == v })
}

// LineMateAddresses returns where the node's line mates are, as far as it knows.
func (n *Node) LineMateAddresses() []string {
	var addrs []string
	for _, mate := range n.line.Nodes {
		if addr := n.lineMates[mate.ID]; mate.ID != n.id && addr != "" {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// LineMatesByName is LineMateAddresses for a caller that counts the answers.
func (n *Node) LineMatesByName() map[fleet.NodeID]string {
	addrs := map[fleet.NodeID]string{}
	for _, mate := range n.line.Nodes {
		if addr := n.lineMates[mate.ID]; mate.ID != n.id && addr != "" {
			addrs[mate.ID] = addr
		}
	}
	return addrs
}

// LineMatesInService returns the known addresses of the line mates that are not in maintenance.
func (n *Node) LineMatesInService() map[fleet.NodeID]string {
	addrs := n.LineMatesByName()
	for _, mate := range n.line.Nodes {
		if mate.Maintenance {
			delete(addrs, mate.ID)
		}
	}
	return addrs
}
