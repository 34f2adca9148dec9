package ledger

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/rpc"
	"kestrel/internal/site/ledger/archive"
	"kestrel/internal/site/ledger/coverage"
)

// tuning is the state of one part.Tuning while the records are read.
type tuning struct {
	part.Tuning
	// labelled has a hash of each id with a label, which spares the index all other records.
	labelled map[uint64]bool
	lines    map[fleet.LineID]*tunedLine
	// damaged says that the records have damage which the account does not allow for.
	damaged bool
}

type tunedLine struct {
	part.TunedLine
	parts map[tunedKey]tunedPart
	// worstPass and bestReject are scores, with their signs turned for reject_below.
	worstPass, bestReject float64
}

type tunedKey struct {
	id     string
	judged int64
}

// tunedPart is a labelled part. before and after say whether either threshold rejects one of its views.
type tunedPart struct{ good, ownDefect, anyDefect, rejectedElsewhere, before, after bool }

func (l *Ledger) serveTune(w http.ResponseWriter, r *http.Request) {
	t := &tuning{labelled: map[uint64]bool{}, lines: map[fleet.LineID]*tunedLine{}}
	records, err := l.prepareTuning(w, r, &t.Tuning)
	if err != nil {
		rpc.WriteError(w, err)
		return
	}
	gaps := append([]part.Gap{}, records.account.Gaps...)
	uncopied := l.MayLack(r.Context()) || l.freshness.isRecounting()
	// A week's records take minutes to read, so the status goes first. A failure then leaves the body empty.
	w.Header().Set("Content-Type", "application/json")
	err = errors.Join(http.NewResponseController(w).Flush(), l.noteLabelled(r.Context(), t), l.rescore(r.Context(), t, records))
	if damaged := (part.Gap{Cause: part.Damaged}); t.damaged && !slices.Contains(gaps, damaged) {
		gaps = append(gaps, damaged)
	}
	if uncopied || l.MayLack(r.Context()) {
		gaps = append(gaps, part.Gap{Cause: part.Uncopied})
	}
	if err == nil {
		err = json.NewEncoder(w).Encode(part.Tuned{Lines: t.totals(), Gaps: gaps})
	}
	if err != nil && r.Context().Err() == nil {
		slog.Warn("a trial of a threshold was cut short", "error", err)
	}
}

func (l *Ledger) prepareTuning(w http.ResponseWriter, r *http.Request, t *part.Tuning) (trace, error) {
	if _, err := l.Authorize(r, plan.PlantViewer); err != nil {
		return trace{}, err
	}
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<16)).Decode(t); err != nil {
		return trace{}, rpc.Errorf(http.StatusBadRequest, "read the query: %v", plainly(err))
	}
	p, err := l.currentPlan()
	switch {
	case err != nil:
		return trace{}, err
	case (t.RejectAbove == nil) == (t.RejectBelow == nil):
		return trace{}, rpc.Errorf(http.StatusBadRequest, "give one of reject_above and reject_below")
	case t.Line != "" && findLine(p, t.Line) == "":
		return trace{}, rpc.Errorf(http.StatusBadRequest, "plant %s has no line %.80q", p.Plant, t.Line)
	}
	t.Line = findLine(p, t.Line)
	return l.beginTrace(r.Context(), part.Query{Version: t.Version, From: t.From, To: t.To})
}

func (l *Ledger) noteLabelled(ctx context.Context, t *tuning) error {
	for from := (seglog.Position{}); ; {
		entries, next, err := part.LoadLabels(l.labels, from)
		if err = cmp.Or(err, ctx.Err()); err != nil || len(entries) == 0 {
			return err
		}
		for _, e := range entries {
			if t.Line == "" || t.Line == e.Line {
				t.labelled[drawOf(part.NormalID(e.Part), l.lineOf(e.Label))] = true
			}
		}
		from = next
	}
}

// rescore reads the log of records alone, since a hold has only passes.
func (l *Ledger) rescore(ctx context.Context, t *tuning, source trace) error {
	var decoder part.Decoder
	seen := coverage.Map{}
	ofVersion := func(entries []seglog.Entry) []seglog.Entry {
		return slices.DeleteFunc(entries, func(e seglog.Entry) bool { return !e.Damaged && !bytes.Contains(e.Data, []byte(t.Version)) })
	}
	return archive.Search(ctx, source.logs[len(source.logs)-1], source.search(), ofVersion, func(entries []seglog.Entry) error {
		for _, entry := range entries {
			t.damaged = t.damaged || entry.Damaged && !entry.Hole().Within(source.holes)
			h, records, err := decoder.Decode(entry.Data)
			if err != nil || seen.Has(h) || t.Line != "" && t.Line != shortName(h.Node.Line()) { // a restored backup repeats blocks
				continue
			}
			seen.Add(h, records)
			behind := source.clocks(h.Node, h.Boot, coverage.PointOf(h)).Behind
			for i := 0; err == nil && i < len(records); i++ {
				r := &records[i]
				if at := r.Time.Add(behind); r.Version == t.Version && r.Scored && source.Overlaps(at, at) {
					err = l.rescoreOne(ctx, t, h.Node.Line(), r)
				}
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func (l *Ledger) rescoreOne(ctx context.Context, t *tuning, id fleet.LineID, r *part.Record) error {
	if t.lines[id] == nil {
		t.lines[id] = &tunedLine{parts: map[tunedKey]tunedPart{}, worstPass: math.Inf(-1), bestReject: math.Inf(1)}
	}
	line, rejects, score := t.lines[id], t.Rejects(r.Score), float64(r.Score)
	line.Verdicts.Count(r.Reject, rejects)
	if t.RejectBelow != nil {
		score = -score
	}
	if r.Reject {
		line.bestReject = min(line.bestReject, score)
	} else {
		line.worstPass = max(line.worstPass, score)
	}
	if !t.labelled[drawOf(part.NormalID(r.ID), id)] {
		return nil
	}
	return l.withTurn(ctx, func() error {
		f, anyDefect, err := l.joiner(id).FindingOn(r)
		if good := f.Labels > 0 && !f.Defective; good || anyDefect {
			key := tunedKey{strings.Clone(f.ID), f.Judged.UnixMilli()}
			known := line.parts[key]
			line.parts[key] = tunedPart{good, f.Defective && !f.Unattributed, anyDefect, f.RejectedElsewhere, known.before || r.Reject, known.after || rejects}
		}
		return err
	})
}

func (t *tuning) totals() []part.TunedLine {
	lines := []part.TunedLine{}
	for _, id := range slices.Sorted(maps.Keys(t.lines)) {
		line := t.lines[id]
		line.Line, line.Unlike = shortName(id), line.worstPass >= line.bestReject
		for _, p := range line.parts {
			if p.good {
				line.Good.Count(p.before, p.after)
			}
			if p.anyDefect {
				line.Stopped.Count(p.before || p.rejectedElsewhere, p.after || p.rejectedElsewhere)
			}
			if p.ownDefect {
				line.Defective.Count(p.before, p.after)
			}
		}
		lines = append(lines, line.TunedLine)
	}
	return lines
}
