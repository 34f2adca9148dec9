package ledger

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/site/ledger/coverage"
)

// If all of a plant's machines are put back from images, its records link up and yet lack a stretch. So after each start
// an agent looks for the node's start that HQ keeps, and then has HQ keep one that is running.

// witness is the agent's side of that.
type witness struct {
	// told is HQ's last word, and asking what the agent wants of it.
	told   atomic.Pointer[missed]
	asking atomic.Pointer[health.Witness]
	// done says that HQ has kept a start that was running after this agent's. It needs the turn.
	done bool
}

// missed is a start that HQ has named, and HQ's epoch when the agent found that its records lack it.
type missed struct {
	health.Start
	By plan.Epoch `json:"by"`
}

// Witnessed takes the start that HQ keeps, which may be zero, and HQ's epoch. It never waits for the disk.
func (l *Ledger) Witnessed(start health.Start, epoch plan.Epoch) {
	if epoch != 0 {
		l.witness.told.Store(&missed{start, epoch})
	}
}

// Witness returns what to ask of HQ, or zero. It never waits for the disk.
func (l *Ledger) Witness() health.Witness {
	if w := l.witness.asking.Load(); w != nil {
		return *w
	}
	return health.Witness{}
}

// noteMissed keeps a start for as long as the records lack it. It needs the turn.
func (l *Ledger) noteMissed(m missed) {
	if _, known := l.history.Missed[m.Boot]; !known && m.Boot != 0 && !l.knows(m.Start) {
		set(l.history, l.history.Missed, m.Boot, m)
	}
}

func (l *Ledger) knows(s health.Start) bool {
	return l.state.Stored.Boot(s.Node, s.Boot) != nil || slices.Contains(l.history.Gone[s.Node], s.Boot)
}

// heedWitness takes in HQ's last word. It needs the turn.
func (l *Ledger) heedWitness(p *plan.Plan) {
	for boot, m := range l.history.Missed {
		if l.knows(m.Start) {
			delete(l.history.Missed, boot)
			l.history.revision = rand.Uint64()
		}
	}
	told := l.witness.told.Load()
	if told == nil || p == nil {
		return
	}
	l.noteMissed(*told)
	if !l.witness.done && told.Boot != 0 && l.live[told.Node] == told.Boot {
		slog.Info("HQ has noted a node's start", "node", told.Node)
		l.witness.done = true
	}
	var asking *health.Witness
	// Once HQ has forgotten a start that is missed, only the history knows of it.
	if (!l.witness.done || told.Boot == 0) && l.saveHistory() == nil {
		listed := roster(p)
		running := slices.DeleteFunc(slices.Collect(maps.Keys(l.live)), func(node fleet.NodeID) bool { return listed[node].ID == "" })
		if len(running) > 0 {
			node := slices.Min(running)
			asking = &health.Witness{Start: health.Start{Node: node, Boot: l.live[node]}, Replaces: told.Start}
		}
	}
	l.witness.asking.Store(asking)
}

// missedHoles returns a hole for each start that is missed. Nothing says how old the images were.
func (h *history) missedHoles() (holes []coverage.Hole) {
	for _, m := range h.Missed {
		holes = append(holes, coverage.Hole{Gap: part.Gap{Cause: part.Lost}, Before: m.By})
	}
	return holes
}
