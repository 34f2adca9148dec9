package ledger

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"iter"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/rpc"
	"kestrel/internal/site/ledger/coverage"
)

// trace is a query with the gaps and the records of one moment, so that none can expire unnoticed in between.
type trace struct {
	part.Query
	account part.Account
	logs    []iter.Seq2[seglog.Entry, error]
	// ifNone is the gap to name if no record matches.
	ifNone []part.Gap
	// holes is the damage that the account allows for.
	holes []seglog.Hole
	// starts and behind are copies of what the ledger knew of the nodes' clocks.
	starts map[uint64]time.Time
	behind map[fleet.NodeID]time.Duration
}

func (l *Ledger) serveTrace(w http.ResponseWriter, r *http.Request) {
	t, err := l.prepareTrace(w, r)
	if err != nil {
		rpc.WriteError(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	buffered := bufio.NewWriterSize(w, 64<<10)
	out := part.TraceWriter{W: buffered}
	// The gaps go out at once, so that the caller knows of them before the first part.
	if err = errors.Join(out.Begin(t.account), buffered.Flush(), http.NewResponseController(w).Flush()); err == nil {
		err = errors.Join(l.scan(r.Context(), t, out), buffered.Flush())
	}
	if err != nil && r.Context().Err() == nil {
		slog.Warn("a trace was cut short", "error", err)
	}
}

func (l *Ledger) prepareTrace(w http.ResponseWriter, r *http.Request) (t trace, err error) {
	if _, err := l.Authorize(r, plan.PlantViewer); err != nil {
		return t, err
	}
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<16)).Decode(&t.Query); err != nil {
		return t, rpc.Errorf(http.StatusBadRequest, "read the query: %v", plainly(err))
	}
	return l.beginTrace(r.Context(), t.Query)
}

// beginTrace brings the ledger up to date for the query.
func (l *Ledger) beginTrace(ctx context.Context, q part.Query) (trace, error) {
	t := trace{Query: q}
	if _, err := plan.ParseVersion(string(t.Version)); err != nil && !t.OfPart() {
		return t, rpc.Errorf(http.StatusBadRequest, "%v", err)
	}
	p, err := l.currentPlan()
	if err != nil {
		return t, err
	}
	began := l.Now()
	flushed := l.flush(ctx, part.Flush{Awaited: true}, func(fleet.NodeID) bool { return true })
	err = l.withTurn(ctx, func() error {
		p = l.plan.Load()
		l.learn(p)
		witnessed := l.witness.told.Load() != nil
		l.heedWitness(p)
		// A mistyped name must not read as a version that passed nothing.
		if _, known := l.history.Versions[t.Version]; !known && !l.withdrawn()[t.Version] && !t.OfPart() {
			return rpc.Errorf(http.StatusNotFound, "plant %s knows of no version %s", p.Plant, t.Version)
		}
		t.account = l.account(t.Query, p, flushed)
		t.account.At, t.account.Withdrawn = began.UTC(), slices.Sorted(maps.Keys(l.withdrawn()))
		t.account.Witnessed = witnessed
		// Records of any age may have an id. A part that is found is taken for the one that is meant.
		if t.OfPart() && len(l.history.Dropped) > 0 {
			t.ifNone = []part.Gap{{Cause: part.Expired}}
		}
		l.noteHoles()
		damaged := l.lostRecords
		for version, hold := range l.holds {
			if version == t.Version || t.OfPart() {
				t.logs = append(t.logs, hold.Read(seglog.Position{}))
				damaged = damaged || len(hold.noteHoles()) > 0
			}
		}
		if damaged {
			t.account.Gaps = append(t.account.Gaps, part.Gap{Cause: part.Damaged})
		}
		t.starts, t.behind = maps.Clone(l.history.Starts), maps.Clone(l.behind)
		t.logs, t.holes = append(t.logs, l.records.Read(seglog.Position{})), l.state.Holes
		return nil
	})
	return t, err
}

// scan writes the blocks that match, and ends the trace.
func (l *Ledger) scan(ctx context.Context, t trace, out part.TraceWriter) error {
	var decoder part.Decoder
	var found []part.Gap
	filter := t.Filter(t.account.Withdrawn)
	for _, log := range t.logs {
		for entry, err := range log {
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			// A segment that was missing at the start is in the account already, and a restored backup has numbers of its own.
			if entry.Unnumbered || entry.Damaged && entry.Hole().Within(t.holes) {
				continue
			}
			// A block spells out its versions, so most can be passed over without decoding.
			if !entry.Damaged && !t.Others && !bytes.Contains(entry.Data, []byte(t.Version)) {
				continue
			}
			h, records, err := decoder.Decode(entry.Data)
			if err != nil {
				found = []part.Gap{{Cause: part.Damaged}}
			}
			wrong := clockError(t.starts[h.Boot], t.behind[h.Node], coverage.PointOf(h))
			if !filter.Wants(records, wrong) {
				continue
			}
			t.ifNone = nil
			if err := out.Block(entry.Data, wrong); err != nil {
				return err
			}
		}
	}
	if slices.Contains(t.account.Gaps, part.Gap{Cause: part.Damaged}) {
		found = nil
	}
	return out.End(append(found, t.ifNone...))
}
