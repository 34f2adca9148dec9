package ledger

import (
	"context"
	"fmt"
	"net/http"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/rpc"
)

// feedSize is the bytes of blocks in a part.Feed: a few thousand records.
const feedSize = 128 << 10

func (l *Ledger) serveFeed(w http.ResponseWriter, r *http.Request) {
	var feed part.Feed
	_, err := l.Authorize(r, plan.PlantViewer)
	if err == nil {
		feed, err = l.feed(r.Context(), r.URL.Query().Get("after"))
	}
	if err != nil {
		rpc.WriteError(w, err)
		return
	}
	rpc.WriteJSON(w, http.StatusOK, feed)
}

func (l *Ledger) feed(ctx context.Context, after string) (part.Feed, error) {
	self, feed := l.Self.Number(), part.Feed{Records: []part.FedRecord{}, Partial: l.freshness.isApart()}
	if after == part.CursorNow {
		err := l.withTurn(ctx, func() error {
			sum, err := l.digestAt(l.records.End())
			feed.Cursor = l.cursorAt(l.records.End(), sum, part.Cursor{})
			return err
		})
		return feed, err
	}
	cursor, err := part.ParseCursor(after)
	if err != nil {
		return feed, rpc.Errorf(http.StatusBadRequest, "%v", err)
	}
	var name uint64
	if err := l.withTurn(ctx, func() error { name, feed.Partial = l.history.Name, l.mayLack(); return nil }); err != nil {
		return feed, err
	}
	from, placed := cursor[self]
	restored := from.Log != name && from.Log != 0 // release 3 tells no name
	lost := from.Segment != 0 && (restored || !l.records.Has(seglog.Position{Segment: from.Segment, Tag: from.Tag}))
	if feed.Rewound = lost || !placed && len(cursor) > 0; feed.Rewound {
		from = part.LogPlace{}
	}
	start, err := l.resumeAt(from.Position, from.Digest)
	if err != nil {
		return feed, err
	}
	blocks, next, err := l.records.Batch(start, feedSize)
	if err != nil {
		return feed, err
	}
	sum, err := l.digestAt(next)
	if err != nil {
		return feed, err
	}
	err = l.withTurn(ctx, func() error {
		feed.Cursor, feed.Damaged = l.cursorAt(next, sum, cursor), l.isDamaged()
		feed.Partial = feed.Partial || l.mayLack()
		return nil
	})
	if err != nil {
		return feed, err
	}
	feed.More = size(blocks) >= feedSize
	var decoder part.Decoder
	for _, block := range blocks {
		h, records, _ := decoder.Decode(block) // it was decoded before it was stored
		for i := range records {
			feed.Records = append(feed.Records, part.FedRecord{Record: fmt.Sprintf("%s/%016x/%d/%d", h.Node, h.Boot, h.Seq, i), Verdict: records[i].Verdict(h.Node)})
		}
	}
	return feed, nil
}

// cursorAt moves a cursor on in this agent's log. At its end the holder has had all that this agent has pulled from the
// others, unless some of that is damaged, so the cursor moves on in their logs too. It needs the turn.
func (l *Ledger) cursorAt(p seglog.Position, sum uint32, cursor part.Cursor) string {
	l.noteLostRecords()
	for i, addr := range l.Agents {
		_, placed := cursor[i+1]
		mayBeFurther := placed && l.freshness.isApart()
		if pulled, ok := l.state.Pulled[addr]; ok && p == l.records.End() && !l.lostRecords && !mayBeFurther {
			cursor[i+1] = part.LogPlace{Log: pulled.History, Position: pulled.Records, Digest: pulled.Digest}
		}
	}
	cursor[l.Self.Number()] = part.LogPlace{Log: l.history.Name, Position: p, Digest: sum}
	return cursor.String()
}
