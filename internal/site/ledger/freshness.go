package ledger

import (
	"cmp"
	"sync"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

// replaying is a reason to be behind. The others are the addresses of agents with records or labels that are not yet here.
const replaying = "replaying"

// freshness says how up to date the counts are. Its lock is never held during I/O.
type freshness struct {
	mu sync.Mutex
	// current has the nodes that have shipped all they had since this run began, each with the beacon that dates that.
	current map[fleet.NodeID]health.Beacon
	// behind holds the reasons why the counts lack what is known to exist. While there is one, they decide nothing.
	behind map[string]bool
}

func newFreshness() *freshness {
	return &freshness{current: map[fleet.NodeID]health.Beacon{}, behind: map[string]bool{replaying: true}}
}

func (f *freshness) forgetNodes() {
	f.mu.Lock()
	defer f.mu.Unlock()
	clear(f.current)
}

func (f *freshness) setBehind(reason string, behind bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if behind {
		f.behind[reason] = true
	} else {
		delete(f.behind, reason)
	}
}

func (f *freshness) isBehind() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.behind) > 0
}

func (f *freshness) setCurrent(node fleet.NodeID, b health.Beacon) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.current[node] = cmp.Or(b, f.current[node])
}

func (f *freshness) isCurrent(node fleet.NodeID) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	_, ok := f.current[node]
	return ok
}

func (f *freshness) counted(node fleet.NodeID) health.Beacon {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.behind) > 0 {
		return 0
	}
	return f.current[node]
}
