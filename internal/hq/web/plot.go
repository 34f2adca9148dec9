package web

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"

	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/words"
)

// shownRates is how many strata and lines a plot has room for.
const shownRates = 8

// proof is a gate's evidence, ready to be shown.
type proof struct {
	gate.Evidence
	Version plan.Version
	Plots   [2]plot
	// Hidden counts the strata and lines that the plots leave out.
	Hidden   int
	Footnote string
	Findings []words.Finding
}

// plot shows one rate of both versions, a scope a row. Positions are percentages of its width.
type plot struct {
	Title, Better string
	Ticks         []tick
	Rows          []plotRow
}

type tick struct{ At, Label string }

type plotRow struct {
	gate.Rates
	New, Old *whisker
}

type whisker struct{ Low, Value, High, Text string }

func newProof(v plan.Version, e *gate.Evidence) *proof {
	if e == nil {
		return nil
	}
	p := &proof{Evidence: *e, Version: v, Findings: words.Findings(*e)}
	rates := words.Rates(*e, len(e.Lines))
	// The whole wave stays first. Among the rest, the worst must not be the ones left out.
	slices.SortStableFunc(rates[1:], func(a, b gate.Rates) int { return cmp.Compare(recallOf(a), recallOf(b)) })
	p.Hidden = max(0, len(rates)-1-shownRates)
	rates = rates[:len(rates)-p.Hidden]
	// Rows in the order of their names do not jump about as the counts come in.
	slices.SortFunc(rates[1:], func(a, b gate.Rates) int { return cmp.Compare(a.Scope, b.Scope) })
	if slices.ContainsFunc(rates, func(r gate.Rates) bool { return r.OfCaught }) {
		p.Footnote = words.OfCaught
	}
	p.Plots = [...]plot{
		newPlot("Recall", "higher", rates, func(p gate.Performance) *gate.Interval { return p.Recall }),
		newPlot("False rejects", "lower", rates, func(p gate.Performance) *gate.Interval { return p.FalseRejects }),
	}
	return p
}

func recallOf(r gate.Rates) float64 {
	if r.Candidate.Recall == nil {
		return math.Inf(1)
	}
	return r.Candidate.Recall.Value
}

func newPlot(title, better string, rates []gate.Rates, rate func(gate.Performance) *gate.Interval) plot {
	low, high := 1.0, 0.0
	for _, r := range rates {
		for _, i := range []*gate.Interval{rate(r.Candidate), rate(r.Incumbent)} {
			if i != nil {
				low, high = min(low, i.Low), max(high, i.High)
			}
		}
	}
	if low > high {
		low, high = 0, 1
	}
	first, last, step := axis(low, high)
	at := func(share float64) string {
		return fmt.Sprintf("%.1f%%", 100*(share*perMille-float64(first))/float64(last-first))
	}
	draw := func(i *gate.Interval) *whisker {
		if i == nil {
			return nil
		}
		return &whisker{at(i.Low), at(i.Value), at(i.High), words.Interval(*i)}
	}
	p := plot{Title: title, Better: better}
	for n := first; n <= last; n += step {
		p.Ticks = append(p.Ticks, tick{at(float64(n) / perMille), strconv.FormatFloat(float64(n)/10, 'f', -1, 64) + "%"})
	}
	for _, r := range rates {
		p.Rows = append(p.Rows, plotRow{r, draw(rate(r.Candidate)), draw(rate(r.Incumbent))})
	}
	return p
}

const perMille = 1000

// axis returns round bounds for two shares and the step between ticks, all in thousandths.
func axis(low, high float64) (first, last, step int) {
	const mostSteps = 4
	for _, step = range []int{1, 2, 5, 10, 20, 50, 100, 250} {
		first, last = step*int(low*perMille/float64(step)), step*int(math.Ceil(high*perMille/float64(step)))
		if last-first <= mostSteps*step {
			break
		}
	}
	if first == last {
		first, last = max(0, first-step), min(perMille, last+step)
	}
	return first, last, step
}
