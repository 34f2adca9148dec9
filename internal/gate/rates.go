package gate

import (
	"cmp"
	"math"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

// The measures that only describe. Those of the caught defects leave out the parts that both versions passed.
var (
	incumbentMisses       = measure{paired: []payoff{{both, 0}, {onlyIncumbent, 0}, {onlyCandidate, 1}, {neither, 1}}}
	incumbentFalseRejects = measure{ofGood: true, paired: []payoff{{both, 1}, {onlyIncumbent, 1}, {onlyCandidate, 0}, {neither, 0}}}
	candidateMissesCaught = measure{paired: []payoff{{both, 0}, {onlyCandidate, 0}, {onlyIncumbent, 1}}}
	incumbentMissesCaught = measure{paired: []payoff{{both, 0}, {onlyIncumbent, 0}, {onlyCandidate, 1}}}
)

// lineRates returns the rates of each line in the wave, the lowest recall first.
func lineRates(tallies []health.Tally, wave int) []Rates {
	totals := map[fleet.LineID]*health.Counts{}
	for i := range tallies {
		t := &tallies[i]
		if t.Wave != wave {
			continue
		}
		if totals[t.Line] == nil {
			totals[t.Line] = &health.Counts{}
		}
		totals[t.Line].Add(&t.Counts)
	}
	var lines []Rates
	for line, total := range totals {
		lines = append(lines, ratesOf(fleet.Scope(line), total))
	}
	recall := func(r *Rates) float64 {
		if r.Candidate.Recall == nil {
			return math.Inf(1)
		}
		return r.Candidate.Recall.Value
	}
	slices.SortFunc(lines, func(a, b Rates) int {
		return cmp.Or(cmp.Compare(recall(&a), recall(&b)), cmp.Compare(a.Scope, b.Scope))
	})
	return lines
}

func ratesOf(scope fleet.Scope, c *health.Counts) Rates {
	sum, g := c.Total(), alone(c)
	r := Rates{Scope: scope, Judged: sum.Judged, Labelled: sum.Labelled, LabelledDefects: sum.Defective, Late: c.Late + c.Errors}
	candidate, incumbent := &candidateMisses, &incumbentMisses
	// With few audits, the defects that both versions miss would widen both intervals and hide the difference.
	ofRejects := min(coverage(&c.Both, 1), coverage(&c.OnlyIncumbent, 1), coverage(&c.OnlyCandidate, 1))
	if r.OfCaught = paired(c) > 0 && coverage(&c.Neither, 1) <= ofRejects/2; r.OfCaught {
		candidate, incumbent = &candidateMissesCaught, &incumbentMissesCaught
	}
	r.Candidate = Performance{Recall: candidate.estimate(g).complement(), FalseRejects: candidateFalseRejects.estimate(g)}
	r.Incumbent = Performance{Recall: incumbent.estimate(g).complement(), FalseRejects: incumbentFalseRejects.estimate(g)}
	return r
}

// estimate returns the share of parts with payoff 1, with Wilson's interval, or nil if no part bears on it.
func (m *measure) estimate(g *group) *Interval {
	const z = 1.96
	var room [cells]term
	s := m.appendTo(room[:0], g)
	p, mass := s.mean()
	if mass == 0 {
		return nil
	}
	n := mass / s.spread(p).designEffect()
	shrink := 1 + z*z/n
	middle := (p + z*z/(2*n)) / shrink
	half := z * math.Sqrt(p*(1-p)/n+z*z/(4*n*n)) / shrink
	return &Interval{Value: p, Low: max(0, middle-half), High: min(1, middle+half)}
}

func (i *Interval) complement() *Interval {
	if i == nil {
		return nil
	}
	return &Interval{Value: 1 - i.Value, Low: 1 - i.High, High: 1 - i.Low}
}
