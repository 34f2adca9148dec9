package gate

import (
	"cmp"
	"math"
	"slices"
)

// runGap is how many places apart two like parts may be on a line and still belong to one run. It is more than one
// because good parts come between the defects of one tool or cavity, and because some parts have no label.
const runGap = 8

// run is a chain of like parts, each within runGap of the next.
type run struct{ first, last, parts int64 }

// runs holds the runs of one kind of part on one line, in order. They do not depend on the order of adding.
type runs []run

// add notes a part at the position, and returns how many more pairs of parts now share a run.
func (r *runs) add(position int64) (pairs int64) {
	from, _ := slices.BinarySearchFunc(*r, position-runGap, func(u run, at int64) int { return cmp.Compare(u.last, at) })
	joined := run{first: position, last: position, parts: 1}
	to := from
	for ; to < len(*r) && (*r)[to].first <= position+runGap; to++ {
		next := (*r)[to]
		pairs += joined.parts * next.parts
		joined = run{min(joined.first, next.first), max(joined.last, next.last), joined.parts + next.parts}
	}
	*r = slices.Replace(*r, from, to, joined)
	return pairs
}

// runLength returns the length of the run that a typical one of n parts came in, over the length that chance would give
// if such parts made up the given share of the line's.
func runLength(n, pairs, share float64) float64 {
	apart := math.Pow(max(0, 1-share), runGap)
	byChance := min(n, (2-apart)/apart)
	return (1 + 2*max(0, pairs)/n) / byChance
}
