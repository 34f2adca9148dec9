package gate

import (
	"cmp"
	"math"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

// byRecall orders rates by the candidate's recall, the lowest first.
func byRecall(a, b Rates) int {
	recall := func(r *Rates) float64 {
		if r.Candidate.Recall == nil {
			return math.Inf(1)
		}
		return r.Candidate.Recall.Value
	}
	return cmp.Compare(recall(&a), recall(&b))
}

// ratesOf describes counts for people. It takes every label at its word.
func ratesOf(scope fleet.Scope, c *health.Counts) Rates {
	sum := c.Total()
	r := Rates{
		Scope: scope, Judged: sum.Judged, Labelled: sum.Labelled, LabelledDefects: sum.Defective,
		Late: c.Late + c.Errors, SecondOpinions: c.Paired(),
	}
	t := table(c.Cells())
	// With few audits, the defects that both versions miss would widen both intervals and hide the difference.
	r.OfCaught = c.Paired() > 0 && t.coverage(neither) <= t.coverage(joint, lost, gained)/2
	if r.OfCaught {
		r.Candidate.Recall = t.recall([]kind{joint, gained}, []kind{lost})
		r.Baseline.Recall = t.recall([]kind{joint, lost}, []kind{gained})
	}
	describe := func(p *Performance, rejects, passes []kind) {
		if !r.OfCaught {
			p.Recall = t.recall(rejects, passes)
		}
		p.FalseRejects = t.falseRejects(rejects, passes)
	}
	if c.Paired() > 0 {
		describe(&r.Candidate, []kind{joint, gained}, []kind{lost, neither})
		describe(&r.Baseline, []kind{joint, lost}, []kind{gained, neither})
	} else {
		describe(&r.Candidate, []kind{rejected}, []kind{passed})
		describe(&r.Baseline, []kind{keptRejected}, []kind{keptPassed})
	}
	return r
}

// table is a tally's cells, by kind.
type table [kinds]*health.Cell

// coverage returns the lowest share labelled among those of the kinds that have parts.
func (t *table) coverage(of ...kind) float64 {
	lowest := 1.0
	for _, k := range of {
		if c := t[k]; c.Judged > 0 {
			lowest = min(lowest, float64(c.Labelled)/float64(c.Judged))
		}
	}
	return lowest
}

// parts returns how many parts the kinds have, and how many of them are defective if the labelled ones are typical.
func (t *table) parts(of []kind) (all, defective float64) {
	for _, k := range of {
		c := t[k]
		n := float64(max(c.Judged, c.Labelled))
		all += n
		defective += n * float64(c.Defective) / max(1, float64(c.Labelled))
	}
	return all, defective
}

func (t *table) recall(rejects, passes []kind) *Interval {
	_, caught := t.parts(rejects)
	_, missed := t.parts(passes)
	share := min(t.coverage(rejects...), t.coverage(passes...))
	return wilson(share*caught, share*(caught+missed))
}

// falseRejects takes unlabelled passes as good, which nearly all are.
func (t *table) falseRejects(rejects, passes []kind) *Interval {
	out, caught := t.parts(rejects)
	in, missed := t.parts(passes)
	share := t.coverage(rejects...)
	return wilson(share*(out-caught), share*(out-caught+in-missed))
}

// wilson returns the share that hits are of n, with Wilson's interval, or nil if n is zero.
func wilson(hits, n float64) *Interval {
	const z = 1.96
	if n <= 0 {
		return nil
	}
	p := max(0, min(1, hits/n))
	shrink := 1 + z*z/n
	middle := (p + z*z/(2*n)) / shrink
	half := z * math.Sqrt(p*(1-p)/n+z*z/(4*n*n)) / shrink
	return &Interval{Value: p, Low: max(0, middle-half), High: min(1, middle+half)}
}

// Share returns the share that hits are of n, with its 95% interval, or nil if n is not above zero.
func Share(hits, n float64) *Interval { return wilson(hits, n) }
