package ledger

import (
	"context"
	"slices"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

// Alone reports whether a record's part is alone, as in part.Finding.
func (l *Ledger) Alone(ctx context.Context, lineName string, r *part.Record) (bool, error) {
	p, err := l.currentPlan()
	if err != nil {
		return false, err
	}
	name := findLine(p, lineName)
	i := slices.IndexFunc(p.Lines, func(line plan.Line) bool { return shortName(line.ID) == name })
	if i < 0 {
		return false, nil
	}
	var f part.Finding
	err = l.withTurn(ctx, func() (err error) {
		f, _, err = l.joiner(p.Lines[i].ID).FindingOn(r)
		return err
	})
	return f.Alone, err
}
