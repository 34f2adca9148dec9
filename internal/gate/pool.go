package gate

import (
	"math"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

// Pool is HQ's collection of the plants' tallies on one version. It runs the detector on the fleet's totals as they
// come. A new pool takes all that has come so far as one step, so a change of leader loses no evidence, only the
// knowledge of when it came. The zero value is ready.
type Pool struct {
	// tallies has pointers, since a large fleet's take 100 MB, which a growing slice would hold twice.
	tallies []*health.Tally
	index   map[health.Key]int
	fleet   fleetDetectors
}

// Take keeps a tally unless it is malformed, or the pool has a fuller one. It reports whether that changed anything.
func (p *Pool) Take(t *health.Tally) bool {
	i, known := p.index[t.Key]
	switch {
	case !WellFormed(t), known && (p.tallies[i].Fuller(t) || p.tallies[i].Equal(t)):
		return false
	case known:
		*p.tallies[i] = *t
		return true
	case p.index == nil:
		p.index = map[health.Key]int{}
	}
	p.index[t.Key], p.tallies = len(p.tallies), append(p.tallies, new(*t))
	return true
}

// Len returns the number of tallies.
func (p *Pool) Len() int { return len(p.tallies) }

// WellFormed keeps out the numbers that no plant can reach, on which sums could overflow.
func WellFormed(t *health.Tally) bool {
	const most = 1 << 40
	c := &t.Counts
	ok := min(c.Late, c.Errors, c.IncumbentLate, c.LateSeconds) >= 0 && max(c.Late, c.Errors, c.IncumbentLate, c.LateSeconds) < most
	for _, cell := range c.Cells() {
		ok = ok && min(cell.Judged, cell.Defective) >= 0 && cell.Defective <= cell.Labelled && max(cell.Judged, cell.Labelled) < most
	}
	fits := func(b *health.Balance) bool {
		return min(b.Against, b.For, b.UnsureAgainst, b.UnsureFor) >= 0 &&
			max(b.Against, b.For, math.Abs(b.Base), b.UnsureAgainst, b.UnsureFor, math.Abs(b.Wrong), math.Abs(b.Lean), math.Abs(b.Runs), math.Abs(b.BaseRuns)) < most
	}
	for _, b := range t.Sums.Balances() {
		ok = ok && fits(b)
	}
	for i := range t.Classes {
		ok = ok && t.Classes[i].Class != "" && fits(&t.Classes[i].Recall)
	}
	return ok && math.Abs(t.Sums.GoodRejects) < most
}

// detect returns the fleet's detector, and then those of the classes by name.
func (p *Pool) detect(now time.Duration) []finding {
	var plants []*health.Tally
	for _, t := range p.tallies {
		if isPlant(t.Scope) {
			plants = append(plants, t)
		}
	}
	return p.fleet.look(RecallByClass(plants...), now)
}

func isPlant(s fleet.Scope) bool { return s.Kind() == "plant" }
