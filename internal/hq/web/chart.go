package web

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/ui"
	"kestrel/internal/ui/words"
)

// stageCharts shows one stage of a version over time.
type stageCharts struct {
	Version plan.Version
	Stage   api.Stage
	Charts  []chart
}

// chart shows one rate of both versions, a period a column. Positions are percentages of its width and height.
type chart struct {
	Title, Better string
	Rates, Times  []tick
	Columns       []column
	// Empty is shown in the place of a chart without columns.
	Empty string
}

// column has no levels for a period without labels, and so leaves a gap.
type column struct {
	Left, Right, Width, Text string
	New, Old                 string
	// Top and Height are those of the new version's interval.
	Top, Height string
}

func chartsOf(rows []api.Quality) (stages []stageCharts) {
	for _, stage := range []api.Stage{api.StagePromoted, api.StageRollout} {
		own := slices.DeleteFunc(slices.Clone(rows), func(r api.Quality) bool { return r.Stage != stage })
		if len(own) == 0 {
			continue
		}
		charts := []chart{newChart("Recall of caught", "higher", own, func(r api.Quality) (_, _ *gate.Interval) { return r.Recall, r.OldRecall })}
		if own[0].Class == "" {
			audited := newChart("Audited recall", "higher", own, func(r api.Quality) (_, _ *gate.Interval) { return r.AuditedRecall, nil })
			audited.Empty = words.NoAudits
			falseRejects := newChart("False rejects", "lower", own, func(r api.Quality) (_, _ *gate.Interval) { return r.FalseRejects, r.OldFalseRejects })
			charts = []chart{audited, charts[0], falseRejects}
		}
		stages = append(stages, stageCharts{own[0].Version, stage, charts})
	}
	return stages
}

func newChart(title, better string, rows []api.Quality, pick func(api.Quality) (newer, older *gate.Interval)) chart {
	c := chart{Title: title, Better: better, Empty: "No labels that bear on it have reached HQ."}
	low, high := span(rows, pick)
	if low > high {
		return c
	}
	first, last, step := axis(low, high)
	y := func(share float64) float64 {
		return 100 * max(0, min(1, (float64(last)-share*perMille)/float64(last-first)))
	}
	for n := first; n <= last; n += step {
		c.Rates = append(c.Rates, tick{percent(y(float64(n) / perMille)), strconv.FormatFloat(float64(n)/10, 'f', -1, 64) + "%"})
	}
	from, to := rows[0].From, rows[len(rows)-1].To
	x := func(t time.Time) float64 { return 100 * t.Sub(from).Seconds() / to.Sub(from).Seconds() }
	c.Times = []tick{{"0%", from.Local().Format("2 Jan, 15:04")}, {"100%", to.Local().Format("2 Jan, 15:04")}}
	for _, r := range rows {
		newer, older := pick(r)
		if newer == nil {
			continue
		}
		col := column{
			Left: percent(x(r.From)), Right: percent(x(r.To)), Width: percent(x(r.To) - x(r.From)),
			New: percent(y(newer.Value)), Top: percent(y(newer.High)), Height: percent(y(newer.Low) - y(newer.High)),
			Text: fmt.Sprintf("%s: %s", ui.When(r.From), words.Percent(newer.Value)),
		}
		if older != nil {
			col.Old = percent(y(older.Value))
			col.Text += fmt.Sprintf(", and the version before %s, with %s", words.Percent(older.Value), ui.Count(int(r.Defects), "labelled defect"))
		}
		c.Columns = append(c.Columns, col)
	}
	return c
}

// span returns the lowest and highest share to show. It holds every value, and the narrower half of the intervals: one
// period with two labels would otherwise flatten all the rest.
func span(rows []api.Quality, pick func(api.Quality) (newer, older *gate.Interval)) (low, high float64) {
	low, high = 1, 0
	var intervals []gate.Interval
	for _, r := range rows {
		if newer, older := pick(r); newer != nil {
			other := cmp.Or(older, newer)
			low, high = min(low, newer.Value, other.Value), max(high, newer.Value, other.Value)
			intervals = append(intervals, *newer)
		}
	}
	slices.SortFunc(intervals, func(a, b gate.Interval) int { return cmp.Compare(a.High-a.Low, b.High-b.Low) })
	for _, i := range intervals[:(len(intervals)+1)/2] {
		low, high = min(low, i.Low), max(high, i.High)
	}
	return low, high
}

func percent(n float64) string { return fmt.Sprintf("%.2f%%", n) }
