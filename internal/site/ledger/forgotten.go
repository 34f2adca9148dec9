package ledger

import (
	"context"
	"slices"
	"strings"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/site/ledger/archive"
	"kestrel/internal/site/ledger/coverage"
	"kestrel/internal/site/ledger/join"
)

// The index forgets its oldest unlabelled parts once it is full. So before a label is placed or counted, the verdicts that
// it might mean are put back from the records.

const (
	// restoreMargin takes in every view of every part that is near a label's time.
	restoreMargin = 3 * join.Rest
	// maxUndated is more verdicts than one part has, so it is enough to refuse a label without a time.
	maxUndated = 256
	// labelsPerSearch keeps what a sender's first try has achieved for its second.
	labelsPerSearch = 10_000
	// maxRestored bounds the memory of the searches that need no repeat.
	maxRestored = 4 * part.MaxBatch
)

// lineID is an id on one line.
type lineID struct {
	line fleet.LineID
	id   string
}

// sought is an id's verdicts around a time in Unix milliseconds, or for zero, all of them.
type sought struct {
	lineID
	judged int64
}

// restoration is one search of the records.
type restoration struct {
	// records has every part that the index had forgotten, up to the position through.
	records   *archive.Log
	through   seglog.Position
	forgotten time.Duration
	query     archive.Query
	times     map[lineID][]int64
	found     map[lineID][]join.Stored
	// clipped has the ids of which not all verdicts are in found.
	clipped map[lineID]bool
}

// restoreAhead is restoreParts for a caller without the turn, which it leaves free while it reads.
func (l *Ledger) restoreAhead(ctx context.Context, labels []part.Entry) error {
	for some := range slices.Chunk(labels, labelsPerSearch) {
		var r *restoration
		err := l.withTurn(ctx, func() (err error) { r, err = l.beginRestoration(some); return err })
		if err == nil && r != nil {
			if err = r.search(ctx); err == nil {
				err = l.withTurn(ctx, func() error { return l.endRestoration(r) })
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// restoreParts gives the index all counted verdicts that the labels might mean. It needs the turn.
func (l *Ledger) restoreParts(labels []part.Entry) error {
	r, err := l.beginRestoration(labels)
	if err != nil || r == nil {
		return err
	}
	if err := r.search(context.Background()); err != nil {
		return err
	}
	return l.endRestoration(r)
}

// beginRestoration returns nil if the index lacks nothing that the labels need.
func (l *Ledger) beginRestoration(labels []part.Entry) (*restoration, error) {
	if l.state.Forgotten == 0 {
		return nil, nil
	}
	r := &restoration{forgotten: l.state.Forgotten, times: map[lineID][]int64{}}
	for _, label := range labels {
		id, judged := lineID{l.lineOf(label.Label), part.NormalID(label.Part)}, label.JudgedMilli()
		if _, done := l.restored[sought{id, judged}]; done || l.restored[sought{id, 0}] || l.state.Entries.has(label.ID) || l.state.Seeded.has(label.ID) {
			continue
		}
		if settled, err := l.joiner(id.line).Settles(id.id, judged); err != nil {
			return nil, err
		} else if settled {
			continue
		}
		want := archive.Want{ID: id.id}
		if judged != 0 {
			want.From, want.To = label.Judged.Add(-restoreMargin), label.Judged.Add(restoreMargin)
		}
		r.query.Any, r.times[id] = append(r.query.Any, want), append(r.times[id], judged)
	}
	if len(r.times) == 0 {
		return nil, nil
	}
	r.records, r.through, r.query.Clocks = l.records, l.lastForgotten(), l.copyClocks()
	return r, nil
}

// lastForgotten returns the end of the last file that had been begun when the index's forgotten parts were counted.
func (l *Ledger) lastForgotten() (end seglog.Position) {
	begun := true
	for _, f := range l.records.Files() {
		if begun {
			end = f.End
		}
		begun = l.state.Age-l.ageOf(recordsName, f) <= l.state.Forgotten
	}
	return end
}

func (r *restoration) search(ctx context.Context) error {
	r.found, r.clipped = map[lineID][]join.Stored{}, map[lineID]bool{}
	records, seen := r.records.Snapshot().Between(seglog.Position{}, r.through), coverage.Map{}
	return archive.Search(ctx, records, r.query, r.sift, func(blocks [][]join.Stored) error {
		for _, verdicts := range blocks {
			if h := verdicts[0].Block; !seen.Has(h) { // a restored backup and a copied file repeat blocks
				seen.Add(h, nil)
				r.keep(verdicts)
			}
		}
		return nil
	})
}

// sift returns the verdicts on the ids in question, by block.
func (r *restoration) sift(entries []seglog.Entry) (blocks [][]join.Stored) {
	var decoder part.Decoder
	for _, entry := range entries {
		h, records, _ := decoder.Decode(entry.Data)
		line := h.Node.Line()
		var verdicts []join.Stored
		for i := range records {
			if r.times[lineID{line, part.NormalID(records[i].ID)}] != nil {
				records[i].ID = strings.Clone(records[i].ID) // it shares its memory with its block
				verdicts = append(verdicts, join.Stored{Block: h, Record: records[i]})
			}
		}
		if verdicts != nil {
			blocks = append(blocks, verdicts)
		}
	}
	return blocks
}

func (r *restoration) keep(verdicts []join.Stored) {
	h := verdicts[0].Block
	behind := r.query.Clocks(h.Node, h.Boot, coverage.PointOf(h)).Behind
	for _, v := range verdicts {
		id := lineID{h.Node.Line(), part.NormalID(v.ID)}
		fits := func(judged int64) bool {
			off := v.Time.Sub(time.UnixMilli(judged))
			return judged == 0 && len(r.found[id]) < maxUndated || min(off.Abs(), (off+behind).Abs()) <= restoreMargin
		}
		if slices.ContainsFunc(r.times[id], fits) {
			r.found[id] = append(r.found[id], v)
		} else {
			r.clipped[id] = true
		}
	}
}

func (l *Ledger) endRestoration(r *restoration) error {
	for id, verdicts := range r.found {
		verdicts = slices.DeleteFunc(verdicts, func(v join.Stored) bool { return !l.state.Counted.Has(v.Block) })
		for i := range verdicts {
			verdicts[i].Behind = l.behindAt(verdicts[i].Block)
		}
		if err := l.joiner(id.line).Restore(id.id, verdicts); err != nil {
			return err
		}
	}
	if r.forgotten != l.state.Forgotten { // the index has forgotten more meanwhile
		return nil
	}
	if l.restored == nil || len(l.restored) > maxRestored {
		l.restored = map[sought]bool{}
	}
	for id, times := range r.times {
		for _, judged := range times {
			l.restored[sought{id, judged}] = !r.clipped[id]
		}
	}
	return nil
}
