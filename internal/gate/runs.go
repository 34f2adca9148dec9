package gate

import (
	"cmp"
	"math"
	"slices"
)

// gapParts is how many places apart two like parts may be on a line and still belong to one run. Good parts come between
// the defects of one tool, some parts have no label, and the clocks of a line's nodes may differ by a second.
const gapParts = 48

// run is a chain of like parts, each within a gap of the next. Its times are in milliseconds.
type run struct{ first, last, parts int64 }

// runs holds the runs of one kind of part on one line, in order. They do not depend on the order of adding.
type runs []run

// add notes a part, and returns how many more pairs of parts now share a run.
func (r *runs) add(at, gap int64) (pairs int64) {
	from, _ := slices.BinarySearchFunc(*r, at-gap, func(u run, at int64) int { return cmp.Compare(u.last, at) })
	joined := run{first: at, last: at, parts: 1}
	to := from
	for ; to < len(*r) && (*r)[to].first <= at+gap; to++ {
		next := (*r)[to]
		pairs += joined.parts * next.parts
		joined = run{min(joined.first, next.first), max(joined.last, next.last), joined.parts + next.parts}
	}
	*r = slices.Replace(*r, from, to, joined)
	return pairs
}

// runLength returns how many times longer than by chance the run is that a typical one of n parts came in. Such parts
// make up the given share of the line's.
func runLength(n float64, pairs int64, share float64) float64 {
	if n <= 1 {
		return 1
	}
	apart := math.Exp(gapParts * math.Log1p(-min(1, share)))
	byChance := (2 - apart) / apart
	return min(n, 1+2*float64(pairs)/n) / min(n, byChance)
}
