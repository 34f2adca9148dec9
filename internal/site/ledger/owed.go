package ledger

import (
	"context"
	"math/rand/v2"
	"slices"

	"kestrel/internal/plant/part/seglog"
)

// An agent that publishes verdicts owes its broker every block after its cursor. A new agent copies months of records, and
// of those it owes only what the other agent still owed. No clock has a say in that.

// stretch is the entries of one segment that end after From, and no later than End.
type stretch struct {
	From int64           `json:"from"`
	End  seglog.Position `json:"end"`
}

func sameSegment(a, b seglog.Position) bool { return a.Segment == b.Segment && a.Tag == b.Tag }

// RecordsEnd returns the cursor after the newest record.
func (l *Ledger) RecordsEnd() seglog.Position { return l.records.End() }

// SetPublished takes the cursor before which the agent owes nothing. An agent that is never given one owes nothing at all.
func (l *Ledger) SetPublished(cursor seglog.Position) { l.published.Store(&cursor) }

// OwedAfter returns the next blocks that are to be published, and the cursor after them. A cursor outlasts restarts and
// sealing. One that is zero, has expired or is another agent's leads to the oldest record. A block can come twice.
func (l *Ledger) OwedAfter(ctx context.Context, cursor seglog.Position) (blocks [][]byte, next seglog.Position, _ error) {
	var settled []stretch
	var end seglog.Position
	if l.awaitTurn(ctx, func() { settled, end = slices.Clone(l.history.Settled), l.records.End() }); ctx.Err() != nil {
		return nil, cursor, ctx.Err()
	}
	next, bytes := cursor, 0
	for entry, err := range l.records.Read(cursor) {
		at := slices.IndexFunc(settled, func(s stretch) bool {
			return sameSegment(s.End, entry.Next) && s.From < entry.Next.Offset && entry.Next.Offset <= s.End.Offset
		})
		switch {
		case err != nil:
			return nil, cursor, err
		case at >= 0 && len(blocks) == 0:
			return nil, settled[at].End, nil
		case at >= 0 || bytes >= pageSize || end.Before(entry.Next):
			return blocks, next, nil
		case !entry.Damaged:
			blocks, bytes = append(blocks, entry.Data), bytes+len(entry.Data)
		}
		next = entry.Next
	}
	return blocks, end, nil
}

// noteOwed says how much this agent owes of a page that begins at a position.
func (l *Ledger) noteOwed(ctx context.Context, p *page, from seglog.Position) error {
	published := l.published.Load()
	if published == nil || len(p.Blocks) == 0 {
		return nil
	}
	var done seglog.Position
	for _, cursor := range []seglog.Position{from, *published} {
		if done.Before(cursor) && l.records.Has(cursor) {
			done = cursor
		}
	}
	for { // the cursor stands still while the broker is away, also before what is settled
		blocks, next, err := l.OwedAfter(ctx, done)
		if err != nil {
			return err
		} else if len(blocks) > 0 || !done.Before(next) {
			break
		}
		done = next
	}
	p.Owed = len(p.Blocks)
	if p.File != nil {
		p.File.Owed = done.Before(p.File.End)
	}
	for entry, err := range l.records.Read(from) {
		if err != nil || p.Owed == 0 || done.Before(entry.Next) {
			return err
		} else if !entry.Damaged {
			p.Owed--
		}
	}
	return nil
}

// addCopied stores blocks of the other agent's, which did not owe the first so many. It needs the turn.
func (l *Ledger) addCopied(blocks [][]byte, settled int) error {
	var added []stretch
	for i, block := range blocks {
		before := l.records.End()
		if err := l.addBlock(block); err != nil {
			return err
		}
		if s := (stretch{End: l.records.End()}); i < settled && s.End != before {
			if sameSegment(before, s.End) {
				s.From = before.Offset
			}
			added = append(added, s)
		}
	}
	return l.settle(added...)
}

// settle takes records that the other agent did not owe. They count only in the agent's first copy. It needs the turn.
func (l *Ledger) settle(added ...stretch) error {
	if len(added) == 0 || !l.history.NeverCopied {
		return nil
	}
	// After a power cut, other blocks could take the place of these.
	if err := l.records.Sync(); err != nil {
		return err
	}
	h := l.history
	for _, s := range added {
		if n := len(h.Settled) - 1; n >= 0 && sameSegment(h.Settled[n].End, s.End) && h.Settled[n].End.Offset == s.From {
			h.Settled[n].End = s.End
		} else {
			h.Settled = append(h.Settled, s)
		}
	}
	h.revision = rand.Uint64()
	return nil
}
