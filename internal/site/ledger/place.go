package ledger

import (
	"context"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/site/ledger/join"
)

// catchUpTimeout bounds a batch's wait for the records of its lines.
const catchUpTimeout = time.Second

// catchUp fetches the latest records of the lines on which a label might be for a part that is still on its node.
// It returns those of them that have a node which did not answer. A label that is simply ahead of its record can wait for
// it, and is spared the round trip unless its sender has asked for an account of each label, or the line's clocks
// must be read again to date it.
func (l *Ledger) catchUp(ctx context.Context, p *plan.Plan, batch part.Batch) (silent map[fleet.LineID]bool, err error) {
	silent = map[fleet.LineID]bool{}
	err = l.withTurn(ctx, func() error {
		agree := map[fleet.LineID]bool{}
		for _, label := range batch.Labels {
			line := l.lineOf(label)
			if silent[line] {
				continue
			}
			joiner := l.joiner(line)
			joiner.Behind = true
			placed, err := joiner.Place(label)
			if err != nil {
				return err
			}
			if _, known := agree[line]; !known {
				agree[line] = l.clocksAgree(line)
			}
			ahead := !placed.Part.Exists() && (batch.Partial || !agree[line])
			if ahead || placed.Doubt == join.NoSuchTime || mayBeForALaterPart(label, placed) || l.state.line(line).reuses() {
				silent[line] = true
			}
		}
		return nil
	})
	if err != nil || len(silent) == 0 {
		return silent, err
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	flushed := l.flush(ctx, part.Flush{Awaited: true}, func(node fleet.NodeID) bool { return silent[node.Line()] })
	for line := range silent {
		silent[line] = slices.ContainsFunc(p.Line(line).Nodes, func(n fleet.Node) bool { return !flushed[n.ID] && !n.Maintenance })
	}
	return silent, nil
}

// mayBeForALaterPart reports whether a label has its part only because no record has yet shown its id in use again.
func mayBeForALaterPart(label part.Label, placed join.Placed) bool {
	return label.Judged.IsZero() && placed.Part.Exists() && !placed.Part.Near(label.ReceivedAt())
}

// draft is the index as it would be with a batch's labels so far.
type draft struct {
	join.Store
	changed map[string][]byte
}

func (d draft) Get(key string) ([]byte, error) {
	if value, ok := d.changed[key]; ok {
		return value, nil
	}
	return d.Store.Get(key)
}

func (d draft) Put(key string, value []byte) { d.changed[key] = value }

// place returns the labels to store, and the answer to their sender. It needs the turn.
func (l *Ledger) place(labels []part.Label, silent map[fleet.LineID]bool) (kept []part.Label, saved part.Saved, _ error) {
	store, clocks, behind := draft{l.index, map[string][]byte{}}, map[fleet.LineID][2]int64{}, l.freshness.isBehind()
	for i, label := range labels {
		line := l.joiner(l.lineOf(label))
		line.Store, line.Changed, line.Waiting = store, func(join.Change) {}, func(time.Time, int) {}
		line.Behind = behind || silent[line.ID]
		if _, known := clocks[line.ID]; !known {
			clocks[line.ID] = l.nodeClocks(line.ID)
		}
		label.Clocks = clocks[line.ID]
		placed, err := line.Place(label)
		if err != nil {
			return nil, saved, err
		}
		if why := l.refusal(label, placed, silent[line.ID]); why != "" {
			saved.Refused = append(saved.Refused, part.Refusal{Label: i + 1, Why: fmt.Sprintf("the id %.80q on line %s %s", label.Part, label.Line, why)})
			continue
		}
		// Without its part's time, the label is taken back if the missing records have the id again. It could then be for either part.
		if line.Behind && mayBeForALaterPart(label, placed) && !placed.Contradicted {
			placed.Label.Judged, placed.Label.Clocks[0] = time.Time{}, join.OnlyPart
		}
		if !placed.Label.Judged.IsZero() {
			placed.Label.Clocks = [2]int64{}
		}
		if err := line.Label(placed.Label); err != nil {
			return nil, saved, err
		}
		kept = append(kept, placed.Label)
		saved.Saved++
		if placed.Contradicted {
			saved.Contradicted++
			saved.ContradictedLabels = append(saved.ContradictedLabels, i+1)
		}
		if !placed.Part.Exists() {
			saved.Unmatched++
		}
		if !placed.Part.Exists() && saved.Unmatched <= part.MaxUnmatched {
			saved.UnmatchedLabels = append(saved.UnmatchedLabels, i+1)
		}
	}
	return kept, saved, nil
}

// refusal says, in words that follow the id, why a label's part is in doubt. It is empty if it is not.
// silent says that one of the line's nodes may hold more records.
func (l *Ledger) refusal(label part.Label, placed join.Placed, silent bool) string {
	const remedy = `: say which part is meant with "judged", the time of its verdict`
	line := l.state.line(l.lineOf(label))
	switch {
	case placed.Doubt == join.NoRest:
		return "has named one part after another, without ten minutes of rest between them, so no label can be tied to its part"
	case placed.Doubt == join.SeveralParts:
		line.Undated.note(l.state.Age)
		return "has been judged more than once, by its records or its labels' times" + remedy
	case placed.Doubt == join.BetweenParts:
		return "names two parts that were judged within ten minutes of " + label.Judged.Format(time.RFC3339) + `: give "judged" to the minute`
	case placed.Doubt == join.NoSuchTime && !silent && !l.freshness.isBehind():
		return "names no part that was judged at " + label.Judged.Format(time.RFC3339)
	case silent && line.wraps() && mayBeForALaterPart(label, placed):
		return "may have been used again on a node that does not answer" + remedy
	}
	return ""
}
