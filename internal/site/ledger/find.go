package ledger

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"iter"
	"maps"
	"net/http"
	"slices"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/rpc"
)

// ServeLabelsOf answers a GET of part.PathLabels.
func (l *Ledger) ServeLabelsOf(w http.ResponseWriter, r *http.Request) {
	var found part.Labels
	_, err := l.Authorize(r, plan.PlantViewer)
	if err == nil {
		found, err = l.LabelsOf(r.Context(), r.URL.Query().Get("part"))
	}
	if err == nil && l.neverCopied.Load() && r.URL.Query().Get("partial") != "true" {
		err = errors.New("this site agent has yet to copy the other's labels: ask that one")
	}
	if err != nil {
		rpc.WriteError(w, err)
		return
	}
	rpc.WriteJSON(w, http.StatusOK, found)
}

// segmentRange is the numbers of some of the segments of labels, with both ends included.
type segmentRange struct{ First, Last uint32 }

func segmentsKey(id string) string { return "segments " + part.NormalID(id) }

// segmentsOf returns those that have an id's latest labels. It needs the turn.
func (l *Ledger) segmentsOf(id string) ([]segmentRange, error) {
	value, err := l.index.Get(segmentsKey(id))
	ranges := make([]segmentRange, len(value)/binary.Size(segmentRange{}))
	_, _ = binary.Decode(value, binary.LittleEndian, ranges) // they fit
	return ranges, err
}

// noteSegments needs the turn.
func (l *Ledger) noteSegments(id string, first, last uint64) error {
	ranges, err := l.segmentsOf(id)
	ranges = slices.Compact(append(ranges[max(0, len(ranges)-keptEntries):], segmentRange{uint32(first), uint32(last)}))
	value, _ := binary.Append(nil, binary.LittleEndian, ranges) // a range has a fixed size
	l.index.Keep(segmentsKey(id), value)
	return err
}

// entriesOf yields the entries of the segments that have labels for the ids, or of all, if the index cannot say.
func (l *Ledger) entriesOf(ctx context.Context, ids []string) iter.Seq2[seglog.Entry, error] {
	var ranges []segmentRange
	lookUp := func() error {
		for _, id := range ids {
			some, err := l.segmentsOf(id)
			if err != nil {
				return err
			}
			ranges = append(ranges, some...)
		}
		return nil
	}
	known := !l.freshness.isReplaying() && l.withTurn(ctx, lookUp) == nil
	return func(yield func(seglog.Entry, error) bool) {
		for _, s := range l.labels.Segments() {
			n := uint32(s.End.Segment)
			if known && !slices.ContainsFunc(ranges, func(r segmentRange) bool { return r.First <= n && n <= r.Last }) {
				continue
			}
			for entry, err := range l.labels.ReadSegment(s) {
				if !yield(entry, err) {
					return
				}
			}
		}
	}
}

// keptEntries is more than are listed, since a label can have several entries.
const keptEntries = 4 * part.MaxOthers

// LabelsOf returns the latest labels for an id on any line, in the order in which they came. It reads the log, since the
// index has them only by line and time.
func (l *Ledger) LabelsOf(ctx context.Context, text string) (part.Labels, error) {
	found, ids := part.Labels{Labels: []part.Label{}, Partial: l.MayLack(ctx)}, part.IDsMeant(text)
	if len(ids) == 0 {
		return found, rpc.Errorf(http.StatusBadRequest, "name the part")
	}
	var stored [][]byte
	for _, id := range ids {
		quoted, _ := json.Marshal(id) // a string always encodes
		stored = append(stored, quoted[1:len(quoted)-1])
	}
	byID := map[string][]part.Entry{}
	for entry, err := range l.entriesOf(ctx, ids) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return found, err
		}
		if entry.Damaged && len(l.unrevokedOtherAgents()) == 0 { // no other agent has repaired it
			found.Partial = true
		}
		var entries []part.Entry
		if !slices.ContainsFunc(stored, func(id []byte) bool { return bytes.Contains(entry.Data, id) }) || json.Unmarshal(entry.Data, &entries) != nil {
			continue
		}
		for _, e := range entries {
			if id := part.NormalID(e.Part); slices.Contains(ids, id) {
				byID[id] = append(byID[id][max(0, len(byID[id])+1-keptEntries):], e)
			}
		}
	}
	entries := slices.Concat(slices.Collect(maps.Values(byID))...)
	found.Labels = part.Listed(entries, l.partsOf(ctx, entries))
	found.Labels = found.Labels[max(0, len(found.Labels)-part.MaxOthers):]
	l.markDisputes(ctx, found.Labels)
	found.Partial = found.Partial || l.MayLack(ctx)
	return found, nil
}

// partsOf returns what tells the entries' parts apart. While the index cannot be asked, each verdict is a part.
func (l *Ledger) partsOf(ctx context.Context, entries []part.Entry) func(part.Label) int64 {
	parts := map[sought]int64{}
	key := func(label part.Label) sought {
		return sought{lineID{l.lineOf(label), part.NormalID(label.Part)}, label.JudgedMilli()}
	}
	if len(entries) > 1 && !l.freshness.isReplaying() {
		_ = l.withTurn(ctx, func() (err error) {
			for i := 0; err == nil && i < len(entries); i++ {
				label := entries[i].Label
				parts[key(label)], err = l.joiner(l.lineOf(label)).PartOf(label)
			}
			return err
		})
	}
	return func(label part.Label) int64 { return cmp.Or(parts[key(label)], label.JudgedMilli()) }
}
