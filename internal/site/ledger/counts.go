package ledger

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// replaying is a reason to be behind. The others are the addresses of agents with labels that are not yet here.
const replaying = "replaying"

// counts is the part of a ledger that the agent reads. Its lock is never held during I/O.
type counts struct {
	mu       sync.Mutex
	releases map[plan.Version]release
	// learned says that releases has changed since the last snapshot.
	learned bool
	// current has the nodes that have shipped all they had since this run began, each with the beacon that dates that.
	current map[fleet.NodeID]health.Beacon
	// behind holds the reasons why the tallies lack what is known to exist. While there is one, nothing is given out.
	behind map[string]bool
}

// release is what plans and records have said of a version. Zero is unknown.
type release struct {
	// First is the plan's: no node served the version before it.
	First plan.Epoch `json:"first,omitempty"`
	// Stamped is the earliest epoch on one of its verdicts. No node served it from the epoch Withdrawn on.
	Stamped   plan.Epoch `json:"stamped,omitempty"`
	Withdrawn plan.Epoch `json:"withdrawn,omitempty"`
}

// first returns an epoch before which no node served the version. A verdict from before First shows that HQ has lost a
// rollout in a restore, and has been given the name again.
func (r release) first() plan.Epoch {
	if r.Stamped != 0 && r.Stamped < r.First {
		return 0
	}
	return r.First
}

func newCounts() *counts {
	return &counts{
		releases: map[plan.Version]release{}, current: map[fleet.NodeID]health.Beacon{}, behind: map[string]bool{replaying: true},
	}
}

func earlier(a, b plan.Epoch) plan.Epoch { return cmp.Or(min(a, b), a, b) }

// note needs mu.
func (c *counts) note(v plan.Version, r release) {
	old := c.releases[v]
	c.releases[v] = release{
		First: earlier(old.First, r.First), Stamped: earlier(old.Stamped, r.Stamped), Withdrawn: earlier(old.Withdrawn, r.Withdrawn),
	}
	c.learned = c.learned || c.releases[v] != old
}

func (c *counts) hasLearned() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.learned
}

func (c *counts) learn(p *plan.Plan) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, v := range p.Versions() {
		var r release
		if i < len(p.First) {
			r.First = p.First[i]
		}
		c.note(v, r)
	}
	for _, v := range p.Withdrawn {
		c.note(v, release{Withdrawn: p.Epoch})
	}
}

func (c *counts) stamped(v plan.Version, epoch plan.Epoch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.note(v, release{Stamped: epoch})
}

func (c *counts) release(v plan.Version) release {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.releases[v]
}

func (c *counts) knows(v plan.Version) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, ok := c.releases[v]
	return ok
}

func (c *counts) restore(releases map[plan.Version]release) {
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.current)
	for v, saved := range releases {
		c.note(v, saved)
	}
}

// snapshot returns what to save.
func (c *counts) snapshot() map[plan.Version]release {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.learned = false
	return maps.Clone(c.releases)
}

// isBehind reports whether there is any of the reasons, or if none is given, any at all.
func (c *counts) isBehind(reasons ...string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(reasons) == 0 && len(c.behind) > 0 || slices.ContainsFunc(reasons, func(r string) bool { return c.behind[r] })
}

func (c *counts) setBehind(reason string, behind bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if delete(c.behind, reason); behind {
		c.behind[reason] = true
	}
}

func (c *counts) setCurrent(node fleet.NodeID, b health.Beacon) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.current[node] = cmp.Or(b, c.current[node])
}

func (c *counts) isCurrent(node fleet.NodeID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, ok := c.current[node]
	return ok
}

func (c *counts) counted(node fleet.NodeID) health.Beacon {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.behind) > 0 {
		return 0
	}
	return c.current[node]
}
