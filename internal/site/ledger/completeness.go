package ledger

import (
	"cmp"
	"context"
	"math/rand/v2"

	"kestrel/internal/site/otheragents"
)

// MayLack reports whether another machine may have records or labels that this agent has not copied, or has lost to damage.
// A reader asks before it reads, since a repair may end meanwhile, and afterwards, since it may be the first to meet the damage.
func (l *Ledger) MayLack(ctx context.Context) bool {
	lacks := true
	if !l.freshness.isReplaying() {
		_ = l.withTurn(ctx, func() error { lacks = l.mayLack(); return nil }) // a ledger that cannot say vouches for nothing
	}
	return lacks
}

// mayLack needs the turn.
func (l *Ledger) mayLack() bool {
	return !l.isWhole(l.isDamaged())
}

func (l *Ledger) isWhole(damaged bool) bool {
	return l.agents().Whole(l.plan.Load(), damaged, l.freshness.progress)
}

func (l *Ledger) agents() otheragents.Set {
	return otheragents.Set{Addrs: l.Agents, Self: l.Self.Number()}
}

// isDamaged reports whether a reader has met damage whose repair has not begun. It needs the turn.
func (l *Ledger) isDamaged() bool {
	l.noteHoles()
	return l.lostRecords || l.lostLabels
}

// unrevokedOtherAgents returns the addresses of the other agents that the plant still has.
func (l *Ledger) unrevokedOtherAgents() []string { return l.agents().Unrevoked(l.plan.Load()) }

// noteCopied ends a new agent's first copy, if no other agent has more to give. It needs the turn.
func (l *Ledger) noteCopied() {
	if l.history.NeverCopied && !l.freshness.isCopying() {
		l.history.NeverCopied, l.history.revision = false, rand.Uint64()
		l.neverCopied.Store(false)
	}
}

// lacksOldest reports whether this agent has deleted records for room that another may still have. It needs the turn.
func (l *Ledger) lacksOldest() bool {
	return l.isRecent(cmp.Or(l.history.Cut, l.state.Cut)) && len(l.unrevokedOtherAgents()) > 0 // release 4 noted it only in the state
}

// isRecent reports whether the retention of a cut's records has yet to end. It needs the turn.
func (l *Ledger) isRecent(c *cut) bool { return c != nil && l.state.Age-c.At+c.Kept < l.retention() }
