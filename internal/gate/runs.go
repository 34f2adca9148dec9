package gate

import (
	"cmp"
	"math"
	"slices"
)

// gap is how many places apart two like parts may be on a line and still belong to one run. Good parts come between
// the defects of one tool, some parts have no label, and a line's nodes hand in a second's parts at a time, by clocks
// that may differ by as much.
const gap = 48

// run is a chain of like parts, each within a gap of the next.
type run struct{ first, last, parts int64 }

// runs holds the runs of one kind of part on one line, in order. They do not depend on the order of adding.
type runs []run

// add notes a part at the position, and returns how many more pairs of parts now share a run.
func (r *runs) add(position int64) (pairs int64) {
	from, _ := slices.BinarySearchFunc(*r, position-gap, func(u run, at int64) int { return cmp.Compare(u.last, at) })
	joined := run{first: position, last: position, parts: 1}
	to := from
	for ; to < len(*r) && (*r)[to].first <= position+gap; to++ {
		next := (*r)[to]
		pairs += joined.parts * next.parts
		joined = run{min(joined.first, next.first), max(joined.last, next.last), joined.parts + next.parts}
	}
	*r = slices.Replace(*r, from, to, joined)
	return pairs
}

// byChance returns the length of the run that a typical part comes in, if such parts make up the given share of a
// line's and fall independently.
func byChance(share float64) float64 {
	apart := math.Exp(gap * math.Log1p(-min(1, share)))
	return (2 - apart) / apart
}

// typicalRun returns the length of the run that a typical one of n parts came in.
func typicalRun(n, pairs float64) float64 { return 1 + 2*max(0, pairs)/n }

// tallyRun returns how many times longer than by chance the runs of n parts in a tally are. Such parts make up the
// given share of the line's.
func tallyRun(n, pairs, share float64) float64 {
	return typicalRun(n, pairs) / min(n, byChance(share))
}

// longestRun is the most lost defects that the watch puts down to one cause. A model that has stopped working loses
// one endless run.
const longestRun = 20

// watchRun is tallyRun for a block of the watch. A block is so short that a few runs would pass
// for chance by raising the share themselves. So it takes chance from the number of runs.
func watchRun(n, pairs, share float64) float64 {
	length := typicalRun(n, pairs)
	return min(longestRun, length/min(n, byChance(share/length)))
}
