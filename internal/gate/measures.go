package gate

import (
	"math"

	"kestrel/internal/health"
)

// What the gate allows for in the labels.
const (
	// mostWrong is the largest share of good parts that it takes to be labelled defective, and mostWrongTwice the same after a second look.
	mostWrong      = 0.06
	mostWrongTwice = mostWrong * mostWrong
	// surelyWrong caps the share that audits are trusted to have shown.
	surelyWrong = 0.03
	// mostLean is how much more often an inspector who has seen a reject may call a good part defective. No version is
	// withdrawn for a loss that this could explain, and no wave waits over one that likelyLean could.
	mostLean, likelyLean = 0.04, 0.02
	// mostShownLean caps a lean that the labels themselves show. A version with few false rejects of its own seems to show any.
	mostShownLean = 0.25
	// mostCareless is the share of all good lost parts that one line's careless inspector may add to the defects.
	mostCareless = 0.005
)

func (l *levelled) mostWrong() float64 {
	if l.secondLooks {
		return mostWrongTwice
	}
	return mostWrong
}

// wrongShare bounds the share of good parts that are labelled defective. It cannot exceed the defective share of the
// gained parts, and nearly every audit that says defective is such a label.
func (l *levelled) wrongShare() (least, most float64) {
	most = min(l.mostWrong(), ceiling(l.defects[gained]/l.ofClass, l.goods[gained]))
	if !l.secondLooks {
		least = min(most, leastWrong(l.flagged, l.audits))
	}
	return least, most
}

func leastWrong(flagged, audits float64) float64 { return min(surelyWrong, floor(flagged, audits)) }

// shownLean returns the lean to allow for where labels on rejects show one of up to so much.
func shownLean(most float64) float64 { return max(mostLean, min(mostShownLean, most)) }

// recallLoss is the defects that only the old version rejects, net of the reverse, out of those that either does.
// A version that rejects fewer good parts seems to lose all those that are wrongly labelled, and one that rejects more
// seems to gain them.
var recallLoss = measure{
	twoSided: true,
	labelled: []scoring{{kind: lost, defective: against}, {kind: gained, defective: inFavour}, {kind: joint, defective: even}},
	allowance: func(l levelled, c claim, margin float64) float64 {
		least, most := l.wrongShare()
		fewer := l.goods[lost] - l.goods[gained]
		switch {
		case c == harmless:
			goods := l.goods[lost] + l.goods[gained] + l.goods[joint]
			return l.ofClass * (max(-least*fewer, -most*fewer) + margin*least*goods)
		case l.secondLooks:
			return max(0, most*fewer)
		}
		// The gained parts may be another inspector's. But only fewer false rejects, beyond chance, let a careless one feign a loss.
		surelyFewer := max(0, fewer-2*math.Sqrt(l.goods[lost]+l.goods[gained]))
		// mostWrong holds for rejects too, so it includes a lean that is only assumed.
		twice := max(0, most+min(mostLean, l.leanedOn/max(1, l.goods[lost]))-mostWrong)
		return (most-twice)*max(0, fewer) + min((mostWrong-most)*surelyFewer, mostCareless*l.goods[lost]) + l.leanedOn
	},
}

// labelledLoss is recallLoss with every label taken at its word.
var labelledLoss = measure{twoSided: true, labelled: recallLoss.labelled, allowance: func(levelled, claim, float64) float64 { return 0 }}

// rejectRise is the good parts that only the new version rejects, net of the reverse, out of all good parts.
var rejectRise = measure{
	labelled: []scoring{{kind: gained, good: against}, {kind: lost, good: inFavour}, {kind: joint, good: even}},
	even:     []kind{neither},
	allowance: func(l levelled, c claim, _ float64) float64 {
		return ifHarmful(c, mostWrong*(l.defects[gained]-l.defects[lost]))
	},
}

// falseRejects is the good parts that the new version rejects, out of all.
var falseRejects = measure{
	labelled: []scoring{{kind: joint, good: against}, {kind: gained, good: against}, {kind: rejected, good: against}},
	even:     []kind{lost, neither, passed},
	allowance: func(l levelled, c claim, _ float64) float64 {
		return ifHarmful(c, mostWrong*(l.defects[joint]+l.defects[gained]+l.defects[rejected]))
	},
}

// misses is the defects that the new version passes, out of all. Nearly all passes are good, so a small share of wrong
// audits can outnumber the true misses.
var misses = missesAllowing(1)

// likelyMisses takes at most one audit in 200 to be wrong. That may hold a line, but is no proof.
var likelyMisses = missesAllowing(0.005 / mostWrong)

func missesAllowing(share float64) measure {
	return measure{
		labelled: []scoring{
			{kind: joint, defective: even}, {kind: lost, defective: against}, {kind: gained, defective: even},
			{kind: neither, defective: against}, {kind: rejected, defective: even}, {kind: passed, defective: against},
		},
		allowance: func(l levelled, c claim, _ float64) float64 {
			return ifHarmful(c, share*l.mostWrong()*(l.goods[lost]+l.goods[neither]+l.goods[passed]))
		},
	}
}

func ifHarmful(c claim, allowance float64) float64 {
	if c == harmless {
		return 0
	}
	return max(0, allowance)
}

// fewerCatches sets the defects caught by the nodes of a split line that keep the old version against those that the
// others catch.
var fewerCatches = measure{
	twoSided: true,
	labelled: []scoring{{kind: keptRejected, defective: against}, {kind: rejected, defective: inFavour}},
	allowance: func(l levelled, c claim, margin float64) float64 {
		fewer := mostWrong * (l.goods[keptRejected] - l.goods[rejected])
		if c == harmful {
			return max(0, fewer)
		}
		// Wrong labels swell both halves' catches. A line with few defects must still be able to pass.
		swollen := min(mostWrong*l.goods[keptRejected], 0.3*l.defects[keptRejected])
		return max(0, -fewer) + 2*margin*swollen
	},
}

// halves is the rejects of both halves of some split lines, each in equally many parts.
type halves struct{ kept, swapped cell }

// add takes one line's parts of one wave. Those from a time in which only one half judged count for nothing.
func (h *halves) add(c *health.Counts) {
	kept, swapped := float64(c.Kept()), float64(c.Rejected.Judged+c.Passed.Judged)
	if parts := min(kept, swapped); parts > 0 {
		h.kept.add(&c.KeptRejected, parts/kept)
		h.swapped.add(&c.Rejected, parts/swapped)
	}
}

// ofBothHalves turns a share of the old version's catches into one of both halves'.
func ofBothHalves(share float64) float64 { return share / (2 - share) }

// weigh tests the share of defects that the new version catches fewer.
func (h *halves) weigh(c claim, share float64, usualGood *float64) weighing {
	s := sum{usualGood: usualGood}
	s.cells[keptRejected], s.cells[rejected] = h.kept, h.swapped
	margin := ofBothHalves(share)
	w := fewerCatches.weigh(c, margin, s)
	if s.skewed() {
		w.odds = min(w.odds, fewerCatches.weighAt(asCounted, c, margin, []sum{s}).odds)
	}
	return w
}

// lateness sets the parts on which the new version was late against those that the old one, at its own share, would
// have been late on. All of a second's late parts count as one, so that a stall proves nothing.
func lateness(c *health.Counts) balance {
	b, parts := balance{against: float64(c.Late + c.Errors)}, float64(c.Total().Judged+c.Errors)
	// A node with one slot says of every part whether the old version would have been late, so its count is no sample.
	b.favour = min(parts, float64(c.IncumbentLate))
	if scored := c.Paired() + c.Kept(); scored > 0 {
		b.favour = parts * min(1, float64(c.IncumbentLate)/float64(scored+c.Errors))
	}
	// Two models that compete for a node are both late on the few parts that both score. The parts that a shadowed
	// baseline then scores alone are in time, and must not hide that.
	b.favour = max(b.favour, float64(min(c.IncumbentLate, c.Paired())))
	b.runs = b.against / max(1, float64(c.LateSeconds))
	// A part on which both were late is one part.
	both := max(0, min(b.against, b.favour, b.against+b.favour-parts))
	b.against, b.favour = b.against-both, b.favour-both
	b.even = max(0, parts-b.against-b.favour)
	return b
}
