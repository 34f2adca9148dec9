package web

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"

	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/ui"
	"kestrel/internal/ui/words"
)

// How many strata, and how many other lines, a plot has room for.
const (
	shownStrata = 8
	shownLines  = 3
)

// proof is a gate's evidence, ready to be shown.
type proof struct {
	gate.Evidence
	Version plan.Version
	Plots   [2]plot
	// Hidden counts the strata and lines that the plots leave out.
	Hidden   int
	Footnote string
	Findings []words.Finding
	// ReferenceRows has the sum of the lines' references, and then the worst lines.
	ReferenceRows []gate.ReferenceFinding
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
	// Basis says how many labels the row rests on.
	Basis    string
	New, Old *whisker
}

type whisker struct{ Low, Value, High, Text string }

func newProof(v plan.Version, e *gate.Evidence) *proof {
	if e == nil {
		return nil
	}
	p := &proof{Evidence: *e, Version: v, Findings: words.Findings(*e)}
	if found := e.References; found != nil {
		p.ReferenceRows = append([]gate.ReferenceFinding{found.Whole}, found.Worst...)
	}
	all := words.Rates(*e, len(e.Lines))
	strata, lines := all[1:1+len(e.Strata)], all[1+len(e.Strata):]
	rates := slices.Concat(all[:1], worst(strata, shownStrata), worst(lines, shownLines))
	p.Hidden = len(all) - len(rates)
	if slices.ContainsFunc(rates, func(r gate.Rates) bool { return r.OfCaught }) {
		p.Footnote = words.OfCaught
	}
	p.Plots = [...]plot{
		newPlot("Recall", "higher", rates, func(r gate.Rates) (string, *gate.Interval, *gate.Interval) {
			return ui.Count(int(r.LabelledDefects), "defect"), r.Candidate.Recall, r.Baseline.Recall
		}),
		newPlot("False rejects", "lower", rates, func(r gate.Rates) (string, *gate.Interval, *gate.Interval) {
			return ui.Count(int(r.Labelled-r.LabelledDefects), "part"), r.Candidate.FalseRejects, r.Baseline.FalseRejects
		}),
	}
	return p
}

// Watch words the evidence of the watch after a promotion, which has no waves to plot.
func (p *proof) Watch() string { return words.WatchEvidence(p.Version, p.Evidence) }

// worst returns the n with the lowest recall. They come in the order of their names, so that rows do not jump about.
func worst(rates []gate.Rates, n int) []gate.Rates {
	slices.SortStableFunc(rates, func(a, b gate.Rates) int { return cmp.Compare(recallOf(a), recallOf(b)) })
	rates = rates[:min(n, len(rates))]
	slices.SortFunc(rates, func(a, b gate.Rates) int { return cmp.Compare(a.Scope, b.Scope) })
	return rates
}

func recallOf(r gate.Rates) float64 {
	if r.Candidate.Recall == nil {
		return math.Inf(1)
	}
	return r.Candidate.Recall.Value
}

func newPlot(title, better string, rates []gate.Rates, pick func(gate.Rates) (basis string, candidate, baseline *gate.Interval)) plot {
	low, high := 1.0, 0.0
	for _, r := range rates {
		_, candidate, baseline := pick(r)
		for _, i := range []*gate.Interval{candidate, baseline} {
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
		basis, candidate, baseline := pick(r)
		p.Rows = append(p.Rows, plotRow{r, basis, draw(candidate), draw(baseline)})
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
