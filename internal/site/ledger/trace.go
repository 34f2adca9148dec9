package ledger

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"net/http"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/rpc"
	"kestrel/internal/site/ledger/archive"
	"kestrel/internal/site/ledger/coverage"
)

// trace is a query with the gaps and the records of one moment, so that none can expire unnoticed in between.
type trace struct {
	part.Query
	account part.Account
	// logs has the holds, and then the records.
	logs []archive.Snapshot
	// ifNone is the gap to name if the part has no verdict.
	ifNone []part.Gap
	// holes is the damage that the account allows for.
	holes  []seglog.Hole
	clocks coverage.Clocks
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
		err = errors.Join(t.scan(r.Context(), out), buffered.Flush())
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
	if _, err := plan.ParseVersion(string(t.Version)); err != nil && !t.OfAllVersions() {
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
		if _, known := l.history.Versions[t.Version]; !known && !l.withdrawn()[t.Version] && !t.OfAllVersions() {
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
		for version, hold := range l.recalls {
			if version == t.Version || t.OfAllVersions() {
				t.logs = append(t.logs, hold.Snapshot())
				damaged = damaged || len(hold.noteHoles()) > 0
			}
		}
		if damaged {
			t.account.Gaps = append(t.account.Gaps, part.Gap{Cause: part.Damaged})
		}
		t.logs, t.holes, t.clocks = append(t.logs, l.records.Snapshot()), l.state.Holes, l.copyClocks()
		return nil
	})
	return t, err
}

// copyClocks returns what the ledger now knows of the nodes' clocks, for use without the turn. It needs the turn.
func (l *Ledger) copyClocks() coverage.Clocks {
	starts, behind := maps.Clone(l.history.Starts), maps.Clone(l.behind)
	return func(node fleet.NodeID, boot uint64, at coverage.Point) part.ClockError {
		return clockError(starts[boot], behind[node], at)
	}
}

// search returns what the trace needs of the sealed files.
func (t *trace) search() archive.Query {
	q, times := archive.Query{Clocks: t.clocks}, archive.Want{}
	if !t.Others {
		q.Version, times.From, times.To = t.Version, t.From, t.To
	}
	for _, id := range part.IDsMeant(t.Part) {
		q.Any = append(q.Any, archive.Want{ID: id, From: times.From, To: times.To})
	}
	if q.Any == nil {
		q.Any = []archive.Want{times}
	}
	return q
}

// match is a block that a trace wants. One without data stands for damage that its account does not allow for.
type match struct {
	block []byte
	wrong part.ClockError
	// judged says that it has a verdict on the query's part.
	judged bool
}

func (t *trace) sift(entries []seglog.Entry) (matches []match) {
	var decoder part.Decoder
	filter := t.Filter(t.account.Withdrawn)
	for _, entry := range entries {
		if entry.Damaged && entry.Hole().Within(t.holes) {
			continue
		}
		// A block spells out its versions, so most can be passed over without decoding.
		if !entry.Damaged && !t.Others && !bytes.Contains(entry.Data, []byte(t.Version)) {
			continue
		}
		h, records, err := decoder.Decode(entry.Data)
		if err != nil {
			matches = append(matches, match{})
		} else if wrong := t.clocks(h.Node, h.Boot, coverage.PointOf(h)); filter.Wants(records, wrong) {
			matches = append(matches, match{entry.Data, wrong, filter.HasVerdict(records)})
		}
	}
	return matches
}

// scan writes the blocks that match, and ends the trace.
func (t *trace) scan(ctx context.Context, out part.TraceWriter) error {
	var found []part.Gap
	write := func(matches []match) (err error) {
		for i := 0; err == nil && i < len(matches); i++ {
			if m := matches[i]; m.block == nil {
				found = []part.Gap{{Cause: part.Damaged}}
			} else {
				err = out.Block(m.block, m.wrong)
			}
			if matches[i].judged {
				t.ifNone = nil
			}
		}
		return err
	}
	for _, log := range t.logs {
		if err := archive.Search(ctx, log, t.search(), t.sift, write); err != nil {
			return err
		}
	}
	if slices.Contains(t.account.Gaps, part.Gap{Cause: part.Damaged}) {
		found = nil
	}
	return out.End(append(found, t.ifNone...))
}
