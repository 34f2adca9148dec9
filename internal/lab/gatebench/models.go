package gatebench

import "math"

// The calibrated models are fitted to two equally good networks on photographs of magnetic tiles. journal/calibrated-models.md
// has the fit. A case keeps its ratios, so one that falls from 0.98 to 0.90 loses 8% of the baseline's catches with either kind.
const (
	recallScale, rejectsScale = 0.523 / baselineRecall, 0.0086 / 0.0025
	// These are how many times higher the odds of one version's reject are if the other has rejected the part too.
	defectsAlike, goodsAlike = 59, 180
)

// chances holds the share of parts that both versions reject, and that only one does.
type chances struct{ both, onlyBaseline, onlyCandidate float64 }

func (c chances) ofBaseline() float64 { return c.both + c.onlyBaseline }

func (c chances) ofEither() float64 { return c.ofBaseline() + c.onlyCandidate }

// ofDefects returns the chances of a defect, from the candidate's recall.
func (s *scenario) ofDefects(recall, baseline float64) chances {
	if s.calibrated {
		return alike(recallScale*recall, recallScale*baseline, defectsAlike, s.nested)
	}
	missed := paired(1-recall, 1-baseline, s.nested)
	return chances{1 - missed.both - missed.onlyBaseline - missed.onlyCandidate, missed.onlyCandidate, missed.onlyBaseline}
}

// ofGoods returns the chances of a good part, from the candidate's false rejects.
func (s *scenario) ofGoods(rejects float64, nested bool) chances {
	if s.calibrated {
		return alike(rejectsScale*rejects, rejectsScale*s.falseRejects, goodsAlike, nested)
	}
	return paired(rejects, s.falseRejects, nested)
}

// paired returns the chances of an error by each version, half of the smaller being shared. With nested, all of it is.
func paired(candidate, baseline float64, nested bool) chances {
	shared := min(candidate, baseline)
	if !nested {
		shared /= 2
		shared += (candidate - shared) * (baseline - shared) / (1 - shared)
	}
	return chances{shared, baseline - shared, candidate - shared}
}

// alike returns the chances that have the versions' shares of rejects, and the given odds ratio.
func alike(candidate, baseline, ratio float64, nested bool) chances {
	shared := min(candidate, baseline)
	if !nested {
		b := 1 + (ratio-1)*(candidate+baseline)
		shared = min(shared, (b-math.Sqrt(b*b-4*ratio*(ratio-1)*candidate*baseline))/(2*(ratio-1)))
	}
	return chances{shared, baseline - shared, candidate - shared}
}
