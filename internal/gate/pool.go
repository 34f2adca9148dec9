package gate

import (
	"kestrel/internal/health"
)

// Pool is HQ's collection of the plants' tallies of one running rollout. The zero value is ready.
type Pool struct {
	// tallies has pointers, since a large fleet's take 100 MB, which a growing slice would hold twice.
	tallies []*health.Tally
	index   map[health.Key]int
	// senders is indexed like tallies.
	senders []int
}

// Take is TakeFrom for a plant with one sender, whose tallies may come in any order.
func (p *Pool) Take(t *health.Tally) bool { return p.TakeFrom(0, t, func(int) bool { return false }) }

// TakeFrom keeps a sender's tally unless it is malformed, or the pool has a fuller one. Even that gives way if the new one
// supersedes those of its sender: an agent that has lost its disk counts again from less, and its new parts must be heard.
// It reports whether that changed anything.
func (p *Pool) TakeFrom(sender int, t *health.Tally, supersedes func(sender int) bool) bool {
	key := health.Key{Scope: t.Scope, Wave: t.Wave} // release 3 names no version
	i, known := p.index[key]
	switch {
	case !WellFormed(t), known && (p.tallies[i].Equal(t) || p.tallies[i].Fuller(t) && !supersedes(p.senders[i])):
		return false
	case known:
		*p.tallies[i], p.senders[i] = *t, sender
		return true
	case p.index == nil:
		p.index = map[health.Key]int{}
	}
	p.index[key], p.tallies, p.senders = len(p.tallies), append(p.tallies, new(*t)), append(p.senders, sender)
	return true
}

// Len returns the number of tallies.
func (p *Pool) Len() int { return len(p.tallies) }

// WellFormed keeps out the numbers that no plant can reach, on which sums could overflow.
func WellFormed(t *health.Tally) bool {
	const most = 1 << 40
	within := func(least int64, numbers ...int64) bool {
		for _, n := range numbers {
			if n < least || n >= most {
				return false
			}
		}
		return true
	}
	fits := func(c *health.Cell) bool {
		return within(0, c.Judged, c.Labelled, c.Defective, c.Confirmed, c.Overturned) && within(-most, c.DefectRuns, c.PartRuns) && c.Confirmed <= c.Defective
	}
	c := &t.Counts
	ok := within(0, t.Labels, t.Dropped, c.PassedOver, c.OverCap, c.Late, c.Errors, c.IncumbentLate, c.LateSeconds, t.Stretch.Minutes, t.Span.Minutes) && within(-most, t.Stretch.From, t.Span.From)
	for _, cell := range c.Cells() {
		ok = ok && fits(cell) && cell.Defective+cell.Overturned <= cell.Labelled
	}
	for i := range t.Classes {
		ok = ok && t.Classes[i].Class != "" && (i == 0 || t.Classes[i-1].Class < t.Classes[i].Class)
		for _, cell := range t.Classes[i].Cells() {
			ok = ok && fits(cell)
		}
	}
	return ok && t.Lag.Allowance >= 0 && t.Lag.Allowance <= 1 && (t.UsualGood == nil || *t.UsualGood >= 0 && *t.UsualGood <= 1)
}

// Weight returns a number that moves whenever a line gains labels that can prove something of its recall.
func Weight(t *health.Tally) float64 {
	s := []sum{sumOf(t)}
	weight := recallLoss.level(s, 0, harmless, 0).base() + rejectRise.level(s, 0, harmless, 0).base() + misses.level(s, 0, harmless, 0).base()
	return weight + float64(min(t.Counts.Rejected.Labelled, t.Counts.KeptRejected.Labelled))
}
