package gate

import (
	"fmt"
	"slices"

	"kestrel/internal/health"
)

const (
	// blockParts is how many parts of the busiest line make a block, and keptBlocks makes the history about a day long.
	blockParts = 2 * minuteOfParts
	keptBlocks = 720
	// The watch looks at every line for weeks, so it asks for far more evidence than a wave's test does.
	lossLimit     = 0.01
	lossThreshold = 24
)

// history is a CUSUM of the lost defects over blocks of production. A CUSUM over labels in their order of arrival
// would take a batch of labels on the passed parts for a loss.
type history struct {
	blocks []*block
	// total counts the parts and labels of all blocks there have been.
	total health.Counts
}

// block holds the parts of a few minutes that at least one version rejected.
type block struct {
	number int
	cells  [neither]health.Cell
	agreed int64
	// defects is kept for a line's two cells of disagreement. Runs in the third add almost nothing to the variance.
	defects [neither]runs
	// gain and spread are the block's part in the bet, unless stale.
	gain   wealth
	spread spread
	stale  bool
}

func (h *history) last() *block { return h.blocks[len(h.blocks)-1] }

func (h *history) nextNumber() int {
	if len(h.blocks) == 0 {
		return 0
	}
	return h.last().number + 1
}

func (h *history) begin(number int) {
	if len(h.blocks) == keptBlocks {
		h.blocks = slices.Delete(h.blocks, 0, 1)
	}
	h.blocks = append(h.blocks, &block{number: number})
}

func (h *history) judge(b *block, c cell, agreed int64) {
	h.total.Cells()[c].Judged++
	b.cells[c].Judged++
	b.agreed += agreed
	b.stale = true
}

func (h *history) label(b *block, c cell, defective bool, pairs int64) {
	h.total.Cells()[c].Labelled++
	b.cells[c].Labelled++
	if defective {
		b.cells[c].Defective++
		b.cells[c].DefectPairs += pairs
	}
	b.stale = true
}

func (b *block) refresh(total *health.Counts) {
	s := lostDefects.appendTo(nil, &group{stratum: total, run: watchRun, Counts: health.Counts{
		Both: b.cells[both], OnlyIncumbent: b.cells[onlyIncumbent], OnlyCandidate: b.cells[onlyCandidate],
		Neither: health.Cell{Judged: b.agreed},
	}})
	b.gain, b.spread, b.stale = s.play(lossLimit, above), s.spread(lossLimit), false
}

// loss looks for a block since which the release has been losing defects. It says what it found, if anything.
func (h *history) loss() string {
	var sum wealth
	var v spread
	var lost, gained int64
	for _, b := range slices.Backward(h.blocks) {
		if b.stale {
			b.refresh(&h.total)
		}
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
