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
	// partsPerDoubt is the same for a doubtful frame, of which a loose cable can give a run.
	partsPerDoubt = 100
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
	// givenUp is the last version that the node has left for failing on parts.
	givenUp plan.Version
	// firstFailed is when a run of files that did not decode began.
	firstFailed time.Duration
	// sentOn says that the node has failed on a frame since it last sent all its mates a copy, and nextCopy when it may again.
	sentOn   bool
	nextCopy time.Duration
}

// Judged reports a verdict, and the serving version if that had failed on the part. It returns whether a Step is due.
func (n *Node) Judged(now time.Duration, by, failed plan.Version) bool {
	before := n.partsNews()
	n.parts.judged, n.parts.last, n.parts.unjudged = true, now, 0
	if failed != "" {
		return n.failedOnPart(now, failed) || n.partsNews() != before
	}
	if p := &n.parts; by == p.version {
		p.run, p.debt = 0, max(0, p.debt-1)
		p.failing = p.failing && p.debt > 0
	}
	if by == n.serving && by != n.memory.Judge {
		n.changeFrom(now, n.memory.Judge)
		n.memory.Judge = by
		return true
	}
	return n.partsNews() != before
}

// Unjudged reports a part without a verdict, and the serving version if that failed on it and no other was tried.
// It returns whether a Step is due.
func (n *Node) Unjudged(now time.Duration, failed plan.Version) bool {
	if n.turn.out {
		return false // a mate has promised to judge it
	}
	before := n.partsNews()
	if now-n.parts.last > unjudgedFor {
		n.parts.unjudged = 0
	}
	n.parts.last = now
	n.parts.unjudged++
	// This version has never read one of the line's frames, and another may.
	if failed != "" && n.Untried(failed) && n.failedOnPart(now, failed) {
		return true
	}
	return n.partsNews() != before
}

// Undecoded reports a frame that never reached the version's model. A few are the camera's fault. But an untried version
// that gets through none for undecodedFor cannot read this camera's files. It returns whether a Step is due.
func (n *Node) Undecoded(now time.Duration, v plan.Version) bool {
	p := &n.parts
	if v != n.serving || !n.Untried(v) {
		return false
	}
	if p.version != v || p.run == 0 {
		p.firstFailed = now
	} else if p.run >= longRun-1 && now < p.firstFailed+undecodedFor {
		return false
	}
	return n.failedOnPart(now, v)
}

// SentOn reports that the node could not read a frame, which the station may now take to its mates.
func (n *Node) SentOn() { n.parts.sentOn = true }

// MatesToTry returns the addresses of the mates that are to get a copy of the part which this node has just judged.
// A station that asks this node first sends them no part that it can read. So it would wait for ever for their first
// verdict, and they would blame their version for the broken frames that it sends on.
func (n *Node) MatesToTry() (addrs []string) {
	for _, id := range n.turn.toTry {
		addrs = append(addrs, n.mates[id])
	}
	n.turn.toTry = nil
	if p := &n.parts; p.sentOn && p.last >= p.nextCopy {
		p.sentOn, p.nextCopy = false, p.last+askLater
		return n.MateAddresses()
	}
	return addrs
}

// Untried reports whether the version has given no verdict since it took over, and the node has a good one to go back to.
func (n *Node) Untried(v plan.Version) bool {
	if n.memory.Judge == v {
		return false
	}
	f := n.fence()
	return f.IsGood(n.memory.Judge) || n.fallback(f.Place(plan.Release{Version: v})) != ""
}

// MateMayRead reports whether a line mate may have an older good version in memory, for a frame that the serving one
// cannot read. A mate with two slots keeps one. Any other may have gone back to one, if no frame can be read here.
func (n *Node) MateMayRead() bool {
	f := n.fence()
	if n.fallback(f.Place(n.memory.Served)) == "" {
		return false
	}
	return slices.ContainsFunc(f.Roster().Nodes, func(mate fleet.Node) bool {
		return mate.ID != n.id && (!mate.OneSlot || n.parts.unjudged >= longRun)
	})
}

// Lags reports whether a line mate may serve a version that is due here too, and that reads frames which this one cannot.
func (n *Node) Lags() bool {
	f := n.fence()
	c, onTrial := f.Candidate()
	good := f.Good()
	newerGood := len(good) > 0 && good[0].Since > f.Place(n.memory.Served).Since
	return n.roster().Mates(n.id) > 0 && (onTrial && !c.Shadow && c.Version != n.serving || newerGood || n.notice != nil)
}

// Doubtful reports whether the serving version is untried and has failed on a part, so that no mate should rely on it.
func (n *Node) Doubtful() bool {
	return n.parts.version == n.serving && n.parts.run > 0 && n.Untried(n.serving)
}

// Doubted reports a frame that the version has refused as doubtful, although it has judged others. Many are a camera's
// habit, and the node then needs its fallback. It returns whether a Step is due.
func (n *Node) Doubted(v plan.Version) bool {
	before := n.partsNews()
	if v == n.serving {
		n.parts.owe(v, partsPerDoubt)
	}
	return n.partsNews() != before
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
func (n *Node) failedOnPart(now time.Duration, v plan.Version) bool {
	if v != n.serving {
		return false
	}
	n.parts.owe(v, partsPerPardon)
	if n.parts.run++; n.parts.run < longRun {
		return false
	}
	n.giveUpOnParts(now)
	return true
}

// giveUpOnParts takes the serving version for failed. That was no chance, so it rests at once.
func (n *Node) giveUpOnParts(now time.Duration) {
	n.parts.version, n.parts.givenUp = "", n.serving
	n.fail(now, n.serving)
}

// failing returns the serving version if it leaves many parts to its fallback, or "".
func (n *Node) failing() plan.Version {
	if n.parts.failing && n.parts.version == n.serving {
		return n.serving
	}
	return ""
}

type partsNews struct {
	unjudged bool
	failing  plan.Version
}

// partsNews is what the agents must hear at once. That parts start or stop coming can wait for the next poll.
func (n *Node) partsNews() partsNews { return partsNews{n.parts.unjudged >= longRun, n.failing()} }

// unjudging reports whether the latest parts, many in a row, have had no verdict.
func (n *Node) unjudging() bool {
	return n.parts.unjudged >= longRun && n.before(n.parts.last+unjudgedFor)
}

func (n *Node) partsReport() health.Parts {
	switch p := n.parts; {
	case n.unjudging():
		return health.PartsUnjudged
	case p.judged && p.unjudged < longRun && n.now < p.last+judgedFor:
		return health.PartsJudged
	}
	return ""
}

// keepFallback gives up a failing version when the next load needs a slot, which would otherwise be the fallback's.
// It reports whether it has.
func (n *Node) keepFallback(g goal, held func(plan.Digest) bool) bool {
	if n.failing() == "" || g.why != forward || n.isLoaded(g.Version) || n.obstacle(g, held) != "" {
		return false
	}
	n.giveUpOnParts(n.now)
	return true
}

// EpochFor returns the epoch under which a version that does not serve may stamp one part all the same, or zero. It must be
// sound, and no newer than the one served last: the fallback, or the version that the node is moving forward from.
// A last resort may not, since that verdict would lack its mark.
func (n *Node) EpochFor(v plan.Version) plan.Epoch {
	f := n.fence()
	r := f.Place(plan.Release{Version: v})
	_, listed := f.Node(n.id)
	if !listed || !n.ready() || n.notice != nil || !n.lineage().sound(r) || r.Since > n.served().Since || n.versions.failed(v) || !n.stamp.allows(v) {
		return 0
	}
	return n.stamp.epoch()
}

// Lost reports that a frame has crashed a version which is not to blame. It earns no strike, and may load again at once.
func (n *Node) Lost(v plan.Version) {
	n.unload(func(s plan.Item) bool { return s.Version == v })
}

// MateAddresses returns where the node's line mates are, as far as it knows.
func (n *Node) MateAddresses() []string {
	var addrs []string
	for _, mate := range n.fence().Roster().Nodes {
		if addr := n.mates[mate.ID]; mate.ID != n.id && addr != "" {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}
