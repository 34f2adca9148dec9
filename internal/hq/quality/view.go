package quality

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/platform/yamlfile"
)

// maxRows bounds an answer.
const maxRows = 100_000

// Rows returns the figures that the query asks for: by series, oldest first, then by plant and class.
// A period in which nothing came has no row.
func (l Log) Rows(q api.QualityQuery) ([]api.Quality, error) {
	step, err := parseStep(q.Every)
	if err != nil {
		return nil, err
	}
	rows := []api.Quality{}
	all := slices.Clone(l.Series)
	for _, v := range slices.SortedFunc(maps.Keys(l.Tallies), l.byRelease) {
		if q.Version == "" || v == q.Version {
			all = withFigures(all, v, l.compared(v))
		}
	}
	for _, s := range slices.DeleteFunc(all, func(s Series) bool { return q.Version != "" && s.Version != q.Version }) {
		if q.Every == api.EveryEven {
			step = evenStep(s.Periods)
		}
		for _, p := range join(s.Periods, step) {
			scopes := p.scopes(q)
			for _, scope := range slices.Sorted(maps.Keys(scopes)) {
				row := api.Quality{Version: s.Version, Stage: s.Stage, From: p.From, To: p.To, Scope: scope}
				rows = append(rows, scopes[scope].rows(row, q.ByClass)...)
			}
			if len(rows) > maxRows {
				return nil, fmt.Errorf("that is more than %d rows: ask for one version or plant, or for longer periods", maxRows)
			}
		}
	}
	return rows, nil
}

// byRelease orders the counted versions by their newest releases.
func (l Log) byRelease(a, b plan.Version) int {
	newest := func(v plan.Version) (since plan.Epoch) {
		for _, tallies := range l.Tallies[v] {
			for i := range tallies {
				since = max(since, tallies[i].Rollout)
			}
		}
		return since
	}
	return cmp.Or(cmp.Compare(newest(a), newest(b)), cmp.Compare(a, b))
}

func parseStep(every string) (time.Duration, error) {
	switch every {
	case "", api.EveryEven:
		return time.Minute, nil
	case api.EveryAll:
		return whole, nil
	}
	step, ok := yamlfile.ParseDuration(every)
	if !ok || step < time.Minute {
		return 0, errors.New("a period must be a minute or more, such as 15m, 1h or 7d, or else even or all")
	}
	return step, nil
}

func (p Period) scopes(q api.QualityQuery) map[fleet.Scope]Figures {
	scopes := map[fleet.Scope]Figures{}
	for id, figures := range p.Plants {
		switch {
		case q.Plant == id, q.Plant == "" && q.ByPlant:
			scopes[fleet.Scope(id)] = figures
		case q.Plant == "":
			scopes[fleet.Everything] = scopes[fleet.Everything].plus(figures)
		}
	}
	return scopes
}

func (f Figures) rows(row api.Quality, byClass bool) (rows []api.Quality) {
	if !byClass {
		return []api.Quality{f.All.describe(row)}
	}
	for _, name := range slices.Sorted(maps.Keys(f.Classes)) {
		var counts Counts
		copy(counts[:], new(f.Classes[name])[:])
		row.Class = name
		rows = append(rows, counts.describe(row))
	}
	return rows
}

func (c Counts) describe(row api.Quality) api.Quality {
	for i := range c {
		c[i] = max(0, c[i])
	}
	row.Parts, row.Labels = int64(c[parts]), int64(c[labels])
	row.Defects, row.Lost, row.Gained = c[defects], c[lost], c[gained]
	row.Recall, row.OldRecall = share(c[defects]-c[lost], c[defects]), share(c[defects]-c[gained], c[defects])
	row.AuditedRecall = share(c[audited]-c[missed], c[audited])
	if row.Labels == 0 { // its good parts are estimated from the plant's usual rate of labels, and count only in longer periods
		return row
	}
	// Where there is a comparison, both rates are of the same parts.
	row.FalseRejects = cmp.Or(share(c[newRejects], c[goods]), share(c[allRejects], c[allGoods]))
	row.OldFalseRejects = share(c[oldRejects], c[goods])
	return row
}

// share gives no rate for less than one part.
func share(hits, n float64) *gate.Interval {
	if n < 1 {
		return nil
	}
	return gate.Share(hits, n)
}
