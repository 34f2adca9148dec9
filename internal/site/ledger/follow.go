package ledger

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/rpc"
	"kestrel/internal/site/ledger/archive"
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
	feed := part.Feed{Records: []part.FedRecord{}}
	if after == part.CursorNow {
		err := l.withTurn(ctx, func() error {
			sum, err := l.digestAt(l.records.End())
			feed.Cursor = l.cursorAt(part.LogPlace{Log: l.history.logName(), Position: l.records.End(), Digest: sum}, part.Cursor{})
			feed.Partial = l.mayLack()
			return err
		})
		return feed, err
	}
	cursor, err := part.ParseCursor(after)
	if err != nil {
		return feed, rpc.Errorf(http.StatusBadRequest, "%v", err)
	}
	var from part.LogPlace
	err = l.withTurn(ctx, func() error {
		from, feed.Rewound = l.placeOf(cursor)
		feed.Partial = l.mayLack()
		return nil
	})
	if err != nil {
		return feed, err
	}
	if len(cursor) == 0 {
		feed.Start = part.Cursor{l.Self.Number(): from}.String()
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
		feed.Cursor, feed.Damaged = l.cursorAt(part.LogPlace{Log: from.Log, Position: next, Digest: sum}, cursor), l.isDamaged()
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

// placeOf returns where a cursor leads on in this agent's log. That is its start, and rewound, if the reader would else miss
// records unawares. It needs the turn.
func (l *Ledger) placeOf(cursor part.Cursor) (_ part.LogPlace, rewound bool) {
	oldest := part.LogPlace{Log: l.history.logName()}
	if files := l.records.Files(); len(files) > 0 {
		oldest.Position = slices.MinFunc(files, func(a, b archive.File) int {
			return cmp.Or(cmp.Compare(a.Start.Segment, b.Start.Segment), cmp.Compare(a.Start.Tag, b.Start.Tag))
		}).Start
	}
	switch from, placed := cursor[l.Self.Number()]; {
	case !placed:
		return oldest, len(cursor) > 0 || l.lacksOldest()
	case from.Segment == 0: // the log was empty then
		return oldest, oldest.Segment > 1 && len(l.history.Dropped) > 0 || from.Log != oldest.Log && l.history.Skips > 0
	case from.Log != oldest.Log && from.Log != 0 || !l.records.Has(seglog.Position{Segment: from.Segment, Tag: from.Tag}):
		return oldest, true
	default:
		from.Log = oldest.Log
		return from, false
	}
}

// cursorAt moves a cursor on in this agent's log. At its end the holder has had all that this agent has pulled from the
// others, unless some of that is damaged, so the cursor moves on in their logs too. It needs the turn.
func (l *Ledger) cursorAt(place part.LogPlace, cursor part.Cursor) string {
	l.noteLostRecords()
	for i, addr := range l.Agents {
		_, placed := cursor[i+1]
		mayBeFurther := placed && l.freshness.isApart()
		if pulled, ok := l.state.Pulled[addr]; ok && place.Position == l.records.End() && !l.lostRecords && !mayBeFurther {
			cursor[i+1] = part.LogPlace{Log: pulled.History, Position: pulled.Records, Digest: pulled.Digest}
		}
	}
	cursor[l.Self.Number()] = place
	return cursor.String()
}
