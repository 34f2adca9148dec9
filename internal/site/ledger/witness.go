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

// If a node and both agents are put back from images, the node's records link up and yet lack a stretch. So an agent
// looks for each start that HQ keeps, and then has HQ keep those that are running.

// witness is the agent's side of that.
type witness struct {
	// told is HQ's last word, and asking what the agent wants of it.
	told   atomic.Pointer[witnessed]
	asking atomic.Pointer[health.Witness]
	// answered says that HQ has answered since the agent started, also if it keeps no start.
	answered atomic.Bool
	// noted has the starts that HQ has kept while they ran here. The other agent may know of a later one. It needs the turn.
	noted map[uint64]bool
	// heeded says that the history has what that answer named. It needs the turn.
	heeded bool
}

// witnessed is the starts that HQ keeps, and its epoch when it named them.
type witnessed struct {
	starts health.Witnessed
	epoch  plan.Epoch
}

// Witnessed takes the starts that HQ keeps, or nil for no news, and HQ's epoch. It never waits for the disk.
func (l *Ledger) Witnessed(starts *health.Witnessed, epoch plan.Epoch) {
	if starts != nil && epoch != 0 {
		l.witness.told.Store(&witnessed{*starts, epoch})
	}
	if epoch != 0 {
		l.witness.answered.Store(true)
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
func (l *Ledger) noteMissed(m health.MissedStart) {
	if old, known := l.history.Missed[m.Boot]; (!known || old.Reached < m.Reached) && !l.knows(m) {
		set(l.history, l.history.Missed, m.Boot, m)
	}
}

// knows reports whether the records follow the start as far as HQ does. It is content with a hole that goes so far.
func (l *Ledger) knows(m health.MissedStart) bool {
	return slices.Contains(l.history.Gone[m.Node], m.Boot) || slices.ContainsFunc(l.state.Stored[m.Node], func(b *coverage.Boot) bool {
		opening := b.Runs[0].Opening
		return b.ID == m.Boot && (b.Closed || b.Closing() >= m.Reached) || b.Previous == m.Boot && (opening == 0 || opening >= m.Reached)
	})
}

// followed reports whether the records have the node's next start after that one.
func (l *Ledger) followed(node fleet.NodeID, boot uint64) bool {
	return slices.ContainsFunc(l.state.Stored[node], func(b *coverage.Boot) bool { return b.Previous == boot })
}

// running returns the node's running start, or zero. It changes with each version, not each epoch, since HQ commits it.
func (l *Ledger) running(node fleet.NodeID) health.Start {
	s := health.Start{Boot: l.live[node]}
	if b := l.state.Stored.Boot(node, s.Boot); b != nil {
		for _, v := range l.history.Versions {
			if v.First <= b.Closing() {
				s.Reached = max(s.Reached, v.First)
			}
		}
	}
	return s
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
	l.witness.heeded = l.witness.answered.Load()
	for node, boot := range l.live {
		l.noteLive(node, boot)
	}
	var told witnessed
	if last := l.witness.told.Load(); last != nil {
		told = *last
	}
	listed := roster(p)
	for node, start := range told.starts.Latest {
		m := health.MissedStart{Start: start, Node: node, By: told.epoch}
		if _, ok := listed[node]; !ok {
			m.By = coverage.Earlier(m.By, p.Former[node])
		}
		l.noteMissed(m)
	}
	for _, m := range told.starts.Missed {
		l.noteMissed(m)
	}
	asking := health.Witness{Seen: told.starts.Sum(), Starts: health.Starts{}}
	for node := range listed {
		kept, live := told.starts.Latest[node], l.running(node)
		switch {
		case live.Boot == 0:
		case kept.Boot == live.Boot && kept.Reached < live.Reached:
			asking.Starts[node] = live
		case kept.Boot != 0 && l.witness.noted[live.Boot] && (!l.followed(node, kept.Boot) || l.followed(node, live.Boot)):
			// HQ may have a later start. One that is known to be over shows that HQ has been put back.
		case kept.Boot == live.Boot:
			slog.Info("HQ has noted a node's start", "node", node)
			l.witness.noted[live.Boot] = true
		default:
			asking.Starts[node] = live
		}
	}
	if len(asking.Starts) == 0 {
		asking.Starts = nil
	} else {
		asking.Missed = slices.Collect(maps.Values(l.history.Missed))
	}
	l.witness.asking.Store(&asking)
}

// missedHoles returns a hole for each start that is missed. Nothing says how old the images were, nor which other nodes
// went back with a start that HQ had not heard of.
func (l *Ledger) missedHoles() (holes []coverage.Hole) {
	for _, m := range l.history.Missed {
		// Until the node starts again, its own gap has no end.
		if !l.followed(m.Node, m.Boot) && l.state.Stored.Boot(m.Node, m.Boot) != nil {
			continue
		}
		hole := coverage.Hole{Gap: part.Gap{Cause: part.Lost}, Before: m.By}
		// A departure that is older than the start's last epoch is from an earlier time on the roster.
		if left := l.history.Departures[m.Node]; left.Epoch >= m.By {
			hole.To = left.By
		}
		holes = append(holes, hole)
	}
	return holes
}

// noteLive takes a node's running boot. That is confirmed if HQ has had its say, or if this agent has run on since the
// last confirmed one did. It needs the turn.
func (l *Ledger) noteLive(node fleet.NodeID, boot uint64) {
	h := l.history
	if l.witness.heeded || l.live[node] != 0 && l.live[node] == h.Confirmed[node] {
		set(h, h.Confirmed, node, boot)
	}
	l.live[node] = boot
}

// unconfirmedHoles returns the times in which both a node and this agent seem to have been off, until HQ has had its say.
// A plant that ran on, and was then put back from images, has the same disks.
func (l *Ledger) unconfirmedHoles(nodes []fleet.NodeID) (holes []coverage.Hole) {
	if l.witness.heeded {
		return nil
	}
	for _, node := range nodes {
		holes = append(holes, l.state.Stored.Pauses(node, l.history.Confirmed[node], l.clockError)...)
	}
	for i := range holes {
		holes[i].Cause = part.Unconfirmed
	}
	return holes
}
