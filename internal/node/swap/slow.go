package swap

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// rejoinsIn is how long stations may take to bring a node its share of the parts, once it serves again.
const rejoinsIn = 5 * time.Second

// longestSilence is the most that a line mate's restart should explain.
const longestSilence = time.Minute

// respite is a node's pause from a candidate that could not keep up, perhaps only because a line mate's parts came too.
type respite struct {
	from  plan.Release
	began time.Duration
	// lineMateAway is when the node last found a line mate missing, or zero.
	lineMateAway time.Duration
}

// TooSlow reports that the version cannot keep up with parts for which the fallback has time. It returns whether the node has given
// it up, which it does only with a candidate. A node that must load its fallback goes on judging, with marks, until its turn.
func (t *Track) TooSlow(now time.Duration, v plan.Version) bool {
	if v != t.serving || !t.onCandidate() || t.versions.failed(v) {
		return false
	}
	t.versions.fail(now, t.newestPlace(v))
	t.versions.setSlow(v, true)
	return true
}

// TooSlowForNow is TooSlow for a node that has its fallback loaded, and cannot tell whether it carries a line mate's parts.
// It falls back at once, and finds out afterwards.
func (t *Track) TooSlowForNow(now time.Duration, v plan.Version) bool {
	if v != t.serving || !t.onCandidate() {
		return false
	}
	c, _ := t.candidate()
	t.respite = respite{from: c.Release, began: now}
	return true
}

// SlowedDown reports that the version has long been unable to keep up with parts for which the fallback has time. That counts
// as a crash of a good version, since a new process often mends it, as after a leak. It returns whether the version was that.
func (t *Track) SlowedDown(now time.Duration, v plan.Version) bool {
	if v != t.serving || t.onCandidate() || !t.isLoaded(v) {
		return false
	}
	t.noteGivenUp()
	t.Crashed(now, v)
	t.versions.setSlow(v, true)
	return true
}

// slowFor is for how long after it was last too slow a good version keeps its fallback beside it, and no held release.
const slowFor = 10 * time.Second

// NeedsFallback reports that the serving good version cannot keep up, so that its fallback should be loaded, or stay so.
// It returns whether a Step is due.
func (t *Track) NeedsFallback(now time.Duration) bool {
	had := now < t.parts.slowUntil
	t.parts.slowUntil = now + slowFor
	return !had
}

// weighRespite fails the candidate if every line mate had its share. Otherwise the node tries it again once they have.
func (t *Track) weighRespite() {
	r := &t.respite
	if r.from.Version == "" {
		return
	}
	c, _ := t.offered()
	hadItsShare := func(last lastSaid) bool { return last.Serving && !last.Rejoining && last.heard >= r.began }
	switch {
	case !c.Same(r.from):
		*r = respite{}
	case r.lineMateAway == 0 && t.allLineMates(hadItsShare):
		t.fail(t.now, c.Version)
		t.versions.setSlow(c.Version, true)
		*r = respite{}
	case r.lineMateAway == 0:
		if !t.before(r.began + 3*AskTimeout) {
			r.lineMateAway = t.now
		}
	case !t.LineMatesServe(t.now):
		r.lineMateAway = t.now
	case !t.before(r.lineMateAway + rejoinsIn):
		*r = respite{}
	}
	if r.from.Version != "" {
		t.AskAfterLineMates(t.now)
		t.before(t.rollCall.next)
	}
}

// respiteState is Refused, which calls for a person, once a line mate has long been silent. HQ may hear that one all the same.
func (t *Track) respiteState() health.State {
	if t.allLineMates(func(last lastSaid) bool { return t.now < max(last.heard, t.respite.began)+longestSilence }) {
		return health.Pending
	}
	return health.Refused
}

// Timed notes what a part has cost a version that is leaving memory. The load that follows takes that to the disk.
func (n *Node) Timed(v plan.Version, perPart time.Duration) {
	known := map[plan.Version]time.Duration{}
	maps.Copy(known, n.memory.PerPart)
	known[v] = perPart
	maps.DeleteFunc(known, func(v plan.Version, _ time.Duration) bool {
		_, listed := n.memory.Plan.Models[v]
		return !listed
	})
	n.memory.PerPart = known
}

// PerPart returns what Timed has noted, or zero.
func (n *Node) PerPart(v plan.Version) time.Duration { return n.memory.PerPart[v] }

// AskAfterLineMates has the node ask its line mates how they are, unless it has just done so. It returns whether a Step is due.
func (n *Node) AskAfterLineMates(now time.Duration) bool {
	if now < n.rollCall.next {
		return false
	}
	n.rollCall = rollCall{due: true, next: now + AskTimeout}
	return true
}

// LineMatesServe reports whether every line mate that is not in maintenance has just said that it serves the name.
func (t *Track) LineMatesServe(now time.Duration) bool {
	return t.allLineMates(func(last lastSaid) bool { return last.Serving && now <= last.heard+3*AskTimeout })
}

func (t *Track) allLineMates(said func(lastSaid) bool) bool {
	return !slices.ContainsFunc(t.line.Nodes, func(mate fleet.Node) bool {
		return mate.ID != t.id && !mate.Maintenance && !said(t.lastSaidBy(mate.ID))
	})
}
