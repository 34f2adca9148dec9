package ledger

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/site/ledger/coverage"
)

// If a node and both agents are put back from images, the node's records link up and yet lack a stretch. So an agent
// looks for each start that HQ keeps, and then has HQ keep those that are running.

// witness is the agent's side of that.
type witness struct {
	// told is HQ's last word, and asking what the agent wants of it.
	told   atomic.Pointer[witnessed]
	asking atomic.Pointer[health.Witness]
	// noted has the starts that HQ has kept while they ran here. The other agent may know of a later one. It needs the turn.
	noted map[uint64]bool
}

// witnessed is the starts that HQ keeps, and its epoch when it named them.
type witnessed struct {
	starts health.Starts
	epoch  plan.Epoch
}

// missed is a start that HQ has named and the records lack, with HQ's epoch then.
type missed struct {
	Node fleet.NodeID `json:"node"`
	Boot uint64       `json:"boot"`
	By   plan.Epoch   `json:"by"`
}

// Witnessed takes the starts that HQ keeps, or nil for no news, and HQ's epoch. It never waits for the disk.
func (l *Ledger) Witnessed(starts health.Starts, epoch plan.Epoch) {
	if starts != nil && epoch != 0 {
		l.witness.told.Store(&witnessed{starts, epoch})
	}
}

// Witness returns what to say to HQ. It never waits for the disk.
func (l *Ledger) Witness() health.Witness {
	if w := l.witness.asking.Load(); w != nil {
		return *w
	}
	return health.Witness{}
}

// noteMissed keeps a start for as long as the records lack it. It needs the turn.
func (l *Ledger) noteMissed(m missed) {
	if _, known := l.history.Missed[m.Boot]; !known && !l.knows(m) {
		set(l.history, l.history.Missed, m.Boot, m)
	}
}

// knows is content with a start that the next one names. The node's records then have a hole there.
func (l *Ledger) knows(m missed) bool {
	return slices.Contains(l.history.Gone[m.Node], m.Boot) ||
		slices.ContainsFunc(l.state.Stored[m.Node], func(b *coverage.Boot) bool { return b.ID == m.Boot || b.Previous == m.Boot })
}

// heedWitness takes in HQ's last word. It needs the turn.
func (l *Ledger) heedWitness(p *plan.Plan) {
	for boot, m := range l.history.Missed {
		if l.knows(m) {
			delete(l.history.Missed, boot)
			l.history.revision = rand.Uint64()
		}
	}
	if p == nil {
		return
	}
	var told witnessed
	if last := l.witness.told.Load(); last != nil {
		told = *last
	}
	asking := health.Witness{Seen: told.starts.Sum(), Starts: health.Starts{}}
	for node := range roster(p) {
		kept, live := told.starts[node], l.live[node]
		if kept != 0 {
			l.noteMissed(missed{node, kept, told.epoch})
		}
		switch {
		case live == 0 || kept != 0 && l.witness.noted[live]:
		case kept == live:
			slog.Info("HQ has noted a node's start", "node", node)
			l.witness.noted[live] = true
		default:
			asking.Starts[node] = live
		}
	}
	// Once HQ has forgotten a start that is missed, only the history knows of it.
	if len(asking.Starts) == 0 || l.saveHistory() != nil {
		asking.Starts = nil
	}
	l.witness.asking.Store(&asking)
}

// missedHoles returns a hole for each start that is missed. Nothing says how old the images were, nor which other nodes
// went back with a start that HQ had not heard of.
func (h *history) missedHoles() (holes []coverage.Hole) {
	for _, m := range h.Missed {
		holes = append(holes, coverage.Hole{Gap: part.Gap{Cause: part.Lost}, Before: m.By})
	}
	return holes
}
