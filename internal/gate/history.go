package gate

import (
	"cmp"
	"fmt"
	"slices"

	"kestrel/internal/health"
)

const (
	// blockMillis is the production time in a block, and keptBlocks makes the history a day long.
	blockMillis = 2 * 60 * 1000
	keptBlocks  = 720
	// The watch looks at every line for weeks, so it asks for far more evidence than a wave's test does.
	lossLimit     = 0.01
	lossThreshold = 24
)

// history is a CUSUM of the lost defects over blocks of production. A CUSUM over labels in their order of arrival
// would take a batch of labels on the passed parts for a loss.
type history struct {
	// blocks are in the order of their numbers.
	blocks []*block
	// total counts the parts and labels of the blocks.
	total health.Counts
	// doubted says that a label has borne on a lost defect since the last look.
	doubted bool
}

// block holds the parts of a few minutes. Its times are milliseconds from its start.
type block struct {
	number int64
	// parts counts those that both versions scored, of which the earliest came at first and the latest at last.
	parts, first, last int64
	cells              [neither]health.Cell
	// defects has the times of a line's labelled defects in the two cells of disagreement. Runs in the third add almost
	// nothing to the variance.
	defects [neither][]int64
	// gain and spread are the block's part in the bet, if it is fresh.
	gain   wealth
	spread spread
	fresh  bool
}

func (h *history) search(number int64) (int, bool) {
	if last := len(h.blocks) - 1; last >= 0 && h.blocks[last].number == number {
		return last, true
	}
	return slices.BinarySearchFunc(h.blocks, number, func(b *block, n int64) int { return cmp.Compare(b.number, n) })
}

// block returns the block with the number, which it adds if need be.
func (h *history) block(number int64) *block {
	i, found := h.search(number)
	if !found {
		h.blocks = slices.Insert(h.blocks, i, &block{number: number, first: blockMillis})
	}
	return h.blocks[i]
}

// forget keeps the blocks nearest to the present one, so that a clock which was once ahead cannot crowd out the new.
func (h *history) forget(present int64) {
	if len(h.blocks) <= keptBlocks {
		return
	}
	for last := len(h.blocks) - 1; last >= keptBlocks; last-- {
		if h.blocks[last].number-present > present-h.blocks[0].number {
			h.blocks = h.blocks[:last]
		} else {
			h.blocks = h.blocks[1:]
		}
	}
	h.total = health.Counts{}
	for _, b := range h.blocks {
		h.total.Add(b.counts())
	}
}

func (b *block) counts() *health.Counts {
	c := &health.Counts{Both: b.cells[both], OnlyIncumbent: b.cells[onlyIncumbent], OnlyCandidate: b.cells[onlyCandidate]}
	c.Neither.Judged = b.parts - paired(c)
	return c
}

// findRuns chains a line's defects by their times. The block's own pace says how long the gap of so many places is.
func (b *block) findRuns() {
	within := gap * (b.last - b.first) / max(1, b.parts-1)
	for c, times := range b.defects {
		slices.Sort(times)
		var pairs, before int64
		for i := 1; i < len(times); i++ {
			if before++; times[i]-times[i-1] > within {
				before = 0
			}
			pairs += before
		}
		b.cells[c].DefectPairs = pairs
	}
}

func (b *block) refresh(total *health.Counts) {
	var room [neither]term
	s := lostDefects.appendTo(room[:0], &group{stratum: total, run: watchRun, Counts: *b.counts()})
	b.gain, b.spread, b.fresh = s.play(lossLimit, above), s.spread(lossLimit), true
}

// loss looks for a block since which the release has been losing defects. It says what it found, if anything.
func (h *history) loss() string {
	var sum wealth
	var v spread
	var lost, gained int64
	for _, b := range slices.Backward(h.blocks) {
		sum = sum.plus(b.gain, 1)
		v = spread{v.independent + b.spread.independent, v.withRuns + b.spread.withRuns}
		lost += b.cells[onlyIncumbent].Defective
		gained += b.cells[onlyCandidate].Defective
		if slices.Max(sum[:]) < lossThreshold {
			continue
		}
		if lnE := (wealth{}).plus(sum, 1/v.designEffect()).lnE(); lnE >= lossThreshold {
			return fmt.Sprintf("has lately missed %d labelled defects that the previous one caught, and caught %d that it missed (ln E %.1f, where %d is proof)",
				lost, gained, lnE, lossThreshold)
		}
	}
	return ""
}
