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
	"net/http"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/rpc"
)

// recordDelay is how long a node may hold a verdict's record back for the second opinion.
const recordDelay = 5 * time.Second

// trace is a query with the gaps and the records of one moment, so that none can expire unnoticed in between.
type trace struct {
	part.Query
	gaps    []part.Gap
	records iter.Seq2[seglog.Entry, error]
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
	if err = errors.Join(out.Gaps(t.gaps), buffered.Flush(), http.NewResponseController(w).Flush()); err == nil {
		err = errors.Join(l.scan(r.Context(), t, out), buffered.Flush())
	}
	if err != nil && r.Context().Err() == nil {
		slog.Warn("a trace was cut short", "error", err)
	}
}

// prepareTrace brings the ledger up to date for the request's query.
func (l *Ledger) prepareTrace(w http.ResponseWriter, r *http.Request) (t trace, err error) {
	var q part.Query
	if _, err := l.Authorize(r, plan.PlantOperator); err != nil {
		return t, err
	}
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<16)).Decode(&q); err != nil {
		return t, rpc.Errorf(http.StatusBadRequest, "read the query: %v", plainly(err))
	}
	if _, err := plan.ParseVersion(string(q.Version)); err != nil {
		return t, rpc.Errorf(http.StatusBadRequest, "%v", err)
	}
	p := l.plan.Load()
	if p == nil {
		return t, errors.New("this site agent has no plan yet")
	}
	flushed := l.flush(r.Context(), func(fleet.NodeID) bool { return true })
	err = l.withTurn(r.Context(), func() error {
		// A mistyped name must not read as a version that passed nothing.
		if !l.counts.knows(q.Version) {
			return rpc.Errorf(http.StatusNotFound, "plant %s knows of no version %s", p.Plant, q.Version)
		}
		l.heed()
		t = trace{q, l.state.gaps(q, l.counts.release(q.Version), p, flushed), l.records.Read(seglog.Position{})}
		if l.damaged.Load() {
			t.gaps = append(t.gaps, part.Gap{Cause: part.Damaged})
		}
		return nil
	})
	return t, err
}

// gaps returns the stretches that may hide parts which the query selects.
func (s *state) gaps(q part.Query, r release, p *plan.Plan, flushed map[fleet.NodeID]bool) []part.Gap {
	holes := s.blindSpots()
	roster := map[fleet.NodeID]bool{}
	for _, line := range p.Lines {
		for _, node := range line.Nodes {
			roster[node.ID] = true
			if c := s.Nodes[node.ID]; c == nil && (!node.Maintenance || s.Replaced) {
				holes = append(holes, hole{Gap: part.Gap{Node: node.ID, Cause: part.Unreachable}})
			}
		}
	}
	for node, c := range s.Nodes {
		holes = append(append(holes, c.Holes...), s.doubts(c)...)
		if !flushed[node] && (roster[node] || !c.Closed) {
			holes = append(holes, hole{Gap: part.Gap{Node: node, From: c.Time, Cause: part.Unreachable}, After: c.Epoch})
		}
	}
	var gaps []part.Gap
	if expired, ok := s.Expired[q.Version]; ok && q.Overlaps(expired.From, expired.To) {
		gaps = append(gaps, expired)
	}
	for _, h := range holes {
		if h.mayHide(r) && (h.Stepped() || q.Overlaps(h.From.Add(-recordDelay), h.To)) {
			gaps = append(gaps, h.Gap)
		}
	}
	return gaps
}

// scan writes the blocks that match, and ends the trace.
func (l *Ledger) scan(ctx context.Context, t trace, out part.TraceWriter) error {
	var decoder part.Decoder
	var found []part.Gap
	for entry, err := range t.records {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		// A block spells out its versions, so most can be passed over without decoding.
		if !entry.Damaged && !bytes.Contains(entry.Data, []byte(t.Version)) {
			continue
		}
		_, records, err := decoder.Decode(entry.Data)
		if err != nil {
			found = []part.Gap{{Cause: part.Damaged}}
		}
		for i := range records {
			if t.Matches(&records[i]) {
				if err := out.Block(entry.Data); err != nil {
					return err
				}
				break
			}
		}
	}
	l.damaged.Store(found != nil)
	if slices.Contains(t.gaps, part.Gap{Cause: part.Damaged}) {
		return out.End(nil)
	}
	return out.End(found)
}
