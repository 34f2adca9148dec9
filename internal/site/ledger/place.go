package ledger

import (
	"context"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

// catchUpTimeout bounds a batch's wait for the records of its lines.
const catchUpTimeout = time.Second

// catchUp fetches the latest records of the lines on which a label might be for a part that is still on its node.
// It returns those of them that have a node which did not answer.
func (l *Ledger) catchUp(ctx context.Context, p *plan.Plan, labels []part.Label) (behind map[fleet.LineID]bool, err error) {
	behind = map[fleet.LineID]bool{}
	err = l.withTurn(ctx, func() error {
		for _, label := range labels {
			if line := l.lineOf(label); l.state.reuses(line) || !label.Judged.IsZero() {
				behind[line] = true
			}
		}
		return nil
	})
	if err != nil || len(behind) == 0 {
		return behind, err
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	flushed := l.flush(ctx, func(node fleet.NodeID) bool { return behind[node.Line()] })
	for line := range behind {
		behind[line] = slices.ContainsFunc(p.Line(line).Nodes, func(n fleet.Node) bool { return !flushed[n.ID] && !n.Maintenance })
	}
	return behind, nil
}

// place returns the labels whose parts are not in doubt, and refusals for the others. Each gets its part's time
// if that is known, so that the other agent and a rebuilt index choose the same part. It needs the turn.
func (l *Ledger) place(labels []part.Label, behind map[fleet.LineID]bool, saved *part.Saved) (placed []part.Label, err error) {
	err = l.index.view(func(f *finder) {
		for i, label := range labels {
			e, doubt := l.partOf(f, label, behind[l.lineOf(label)])
			if doubt != "" {
				saved.Refused = append(saved.Refused, part.Refusal{Label: i + 1, Why: fmt.Sprintf("the id %.80q on line %s %s", label.Part, label.Line, doubt)})
				continue
			}
			if e.seen && label.Judged.IsZero() {
				label.Judged = e.judgedAt()
			}
			if !e.seen {
				saved.Unmatched++
			}
			if !e.seen && saved.Unmatched <= part.MaxUnmatched {
				saved.UnmatchedLabels = append(saved.UnmatchedLabels, i+1)
			}
			placed = append(placed, label)
		}
	})
	return placed, err
}

// partOf returns a label's part, or says in words that follow the id why it cannot tell.
func (l *Ledger) partOf(f *finder, label part.Label, behind bool) (_ entry, doubt string) {
	const remedy = `: say which part is meant with "judged", the time of its verdict`
	slot, e, ok := f.labelledBy(label)
	dated := !label.Judged.IsZero()
	switch {
	case !ok && dated:
		return e, "was judged twice within half an hour, with different outcomes, and only the judgement at " + e.judgedAt().Format(time.RFC3339) + " counts"
	case !ok:
		return e, "has been judged more than once, by its records or its labels' times" + remedy
	case dated && slot == "" && !behind && f.find(keyOf(label.Line, label.Part)).seen:
		return e, "names no part that was judged at " + label.Judged.Format(time.RFC3339)
	case !dated && behind && l.state.wraps(l.lineOf(label)) && e.seen && !within(samePart, e.millis, label.Received):
		return e, "may have been used again on a node that does not answer" + remedy
	}
	return e, ""
}

// judgedAt returns a time that leads to the part on any agent: one in its window, whatever the clocks' lag.
func (e entry) judgedAt() time.Time {
	if at := time.UnixMilli(e.millis); windowOf(at) == e.Window {
		return at.UTC()
	}
	return time.Unix(e.Window*int64(windowLength/time.Second), 0).UTC()
}
