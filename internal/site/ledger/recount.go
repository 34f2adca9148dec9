package ledger

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"kestrel/internal/plant/part/seglog"
)

// Counting a record takes far longer than storing it. So after a rebuild, or a copy of the other agent's files, the counts
// lag behind the log and catch up in the background, in the log's order. The agent does all else meanwhile.

// countAtStart is the bytes of records that an agent counts before it takes requests. A crash leaves fewer.
const countAtStart = 2 * segmentSize

// fallBehind has all blocks from the log's covered end on counted later. It needs the turn.
func (l *Ledger) fallBehind() {
	if l.state.Uncounted == nil {
		l.state.Uncounted = new(l.state.Records)
	}
	l.freshness.setBehind(recounting, true)
}

// countSome counts about so many bytes of the blocks that wait for it. It needs the turn.
func (l *Ledger) countSome(ctx context.Context, bytes int64) error {
	if l.state.Uncounted == nil {
		return nil
	}
	for {
		f, through, sealed := l.records.SealedAfter(*l.state.Uncounted)
		if !sealed || l.state.Counted.Lacking(f.Blocks()) > 0 {
			break
		}
		l.state.Uncounted = &through
	}
	for entry, err := range l.records.Read(*l.state.Uncounted) {
		if err = errors.Join(err, ctx.Err()); err != nil || bytes <= 0 {
			return err
		}
		if err := l.countEntry(entry); err != nil {
			return err
		}
		bytes -= entry.Size
	}
	l.state.Uncounted, l.state.InServices = nil, nil
	l.freshness.setBehind(recounting, false)
	return nil
}

func (l *Ledger) countEntry(entry seglog.Entry) error {
	// A bad block leaves a hole. A restored backup and a copied file repeat blocks, and a mended one was counted before.
	h, records, err := l.decoder.Decode(entry.Data)
	if err == nil && !slices.Contains(l.history.Gone[h.Node], h.Boot) {
		if err := l.countBlock(h, records); err != nil {
			return err
		}
	}
	l.state.Uncounted = &entry.Next
	return l.makeRoom()
}

// recount returns once the counts have caught up, or have failed to.
func (l *Ledger) recount(ctx context.Context) {
	for l.freshness.isRecounting() {
		var from *seglog.Position
		err := l.withTurn(ctx, func() error {
			defer func() { from = l.state.Uncounted }()
			return l.countSome(ctx, pageSize)
		})
		if err == nil && from != nil {
			err = l.countFrom(ctx, *from)
		}
		if err != nil {
			slog.Debug("count the stored records", "error", err)
			return
		}
	}
}

// countFrom reads without the turn, and takes it for a few blocks at a time. It returns in the next segment, so that files
// which have been counted are passed over.
func (l *Ledger) countFrom(ctx context.Context, from seglog.Position) error {
	first := from.Segment
	var entries []seglog.Entry
	count := func() (err error) {
		if l.state.Uncounted == nil || *l.state.Uncounted != from {
			return errors.New("the ledger has been loaded again")
		}
		for i := 0; err == nil && i < len(entries); i++ {
			from, err = entries[i].Next, l.countEntry(entries[i])
		}
		entries = entries[:0]
		return err
	}
	for entry, err := range l.records.Read(from) {
		entries = append(entries, entry)
		if err == nil && len(entries) == blocksPerTurn {
			err = errors.Join(l.withTurn(ctx, count), ctx.Err())
		}
		if err != nil || from.Segment != first {
			return err
		}
	}
	return nil
}
