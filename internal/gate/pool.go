package gate

import (
	"math"
	"slices"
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
	// senders is indexed like tallies.
	senders []int
	// undoubted has the totals that each line had when this pool learned of the doubt of its references.
	undoubted map[fleet.LineID]record
	fleet     fleetDetectors
}

// Take is TakeFrom for a plant with one sender, whose tallies may come in any order.
func (p *Pool) Take(t *health.Tally) bool { return p.TakeFrom(0, t, func(int) bool { return false }) }

// TakeFrom keeps a sender's tally unless it is malformed, or the pool has a fuller one. Even that gives way if the new one
// supersedes those of its sender: an agent that has lost its disk counts again from less, and its new parts must be heard.
// It reports whether that changed anything.
func (p *Pool) TakeFrom(sender int, t *health.Tally, supersedes func(sender int) bool) bool {
	i, known := p.index[t.Key]
	switch {
	case !WellFormed(t), known && (p.tallies[i].Equal(t) || p.tallies[i].Fuller(t) && !supersedes(p.senders[i])):
		return false
	case known:
		*p.tallies[i], p.senders[i] = *t, sender
		return true
	case p.index == nil:
		p.index = map[health.Key]int{}
	}
	p.index[t.Key], p.tallies, p.senders = len(p.tallies), append(p.tallies, new(*t)), append(p.senders, sender)
	return true
}

// noteDoubts returns the totals that each line had when its references came to be in doubt.
func (p *Pool) noteDoubts(h *hearing) map[fleet.LineID]record {
	undoubted := map[fleet.LineID]record{}
	for _, line := range h.Lines {
		if h.References[line.ID].Outcome != health.ReferencesDoubt {
			continue
		}
		before := p.undoubted[line.ID]
		if before.counts.Parts() == 0 {
			before = h.units[fleet.Scope(line.ID)].all
		}
		undoubted[line.ID] = before
	}
	p.undoubted = undoubted
	return undoubted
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
		return min(b.Against, b.For, b.UnsureAgainst, b.UnsureFor, b.SkewedFor) >= 0 &&
			max(b.Against, b.For, math.Abs(b.Base), b.UnsureAgainst, b.UnsureFor, b.SkewedFor, math.Abs(b.Wrong), math.Abs(b.Lean), math.Abs(b.Runs), math.Abs(b.BaseRuns), math.Abs(b.Allowed)) < most
	}
	for _, b := range t.Sums.Balances() {
		ok = ok && fits(b)
	}
	for i := range t.Classes {
		ok = ok && t.Classes[i].Class != "" && fits(&t.Classes[i].Recall)
	}
	return ok && math.Abs(t.Sums.GoodRejects) < most && (t.Trial == nil || t.Trial.Trial == nil && WellFormed(t.Trial))
}

// detect returns the fleet's detector, and then those of the classes by name. A plant or line that has left the rollout counts for nothing.
func (p *Pool) detect(h *hearing, now time.Duration) []finding {
	plants := slices.Clone(h.Unheard)
	for _, t := range p.tallies {
		if u := h.units[t.Scope]; u != nil && u.level == plantLevel {
			plants = append(plants, t)
		}
	}
	totals := RecallByClass(plants...)
	totals.AllowedLoss = AllowedLoss(h.Criteria)
	if p.fleet.lostLabels(totals) {
		// Start again from the totals that are left, as a new pool would.
		p.fleet = fleetDetectors{}
	}
	return p.fleet.look(totals, now)
}

// Weight returns a number that moves whenever a line's sums gain labels that can prove something of its recall.
func Weight(s *health.Sums) float64 {
	return s.Recall.Base + s.Rise.Base + s.Misses.Base + s.Split.Against + s.Split.For
}
