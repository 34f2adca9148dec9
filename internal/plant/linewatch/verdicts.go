package linewatch

import (
	"time"

	"kestrel/internal/health"
)

const (
	// Defects come in runs, so a stretch of at least runLength parts counts as one reject or none. It also lasts as long as
	// a node takes between its Counts, because the nodes of a line each see a share of the same run.
	runLength = 48
	// CountEvery is how often a node sends Counts.
	CountEvery = 3 * time.Second

	// A surge is surgeProof more rejects than a share of surgeFactor times the usual, within these bounds.
	surgeProof, surgeFactor = 400, 8
	surgeLeast, surgeMost   = 0.1, 0.5
	surgeHistory            = 1000
	// scoreSlack is high, because scores move with each lot, and the nodes may not have the frames to tell why.
	scoreSlack, scoreProof = 0.8, 40
)

// version watches the verdicts of one version. Each has its own scale of scores, and its own rate of false rejects.
type version struct {
	// Used is the track's age at its last verdict.
	Used    time.Duration `json:"used"`
	Scores  band          `json:"scores"`
	Shifts  [2]cusum      `json:"shifts"`
	Rejects rateTest      `json:"rejects"`
	// Fewer is for a smaller fall in rejects, which is a sign only if the frames have moved too.
	Fewer cusum `json:"fewer,omitzero"`

	// stretch has the rejects and parts since the track's age was stretchBegan.
	stretch      rate
	stretchBegan time.Duration
}

func (v *version) add(age time.Duration, counts *VerdictCounts, alarmed bool, found *findings) (rejects fall) {
	v.Used = age
	low, high := v.Scores.unusual(counts.Scores, ordinary)
	for way, unusual := range [...]float64{low, high} {
		found.note(health.ScoresShifted, v.Shifts[way].add(age, settle, (unusual-scoreSlack*counts.Scores.total())/scoreProof))
	}
	v.Scores.add(age, counts.Scores)
	v.Scores.learn(age, alarmed, v.Scores.adjoining)

	v.stretch = v.stretch.plus(rate{counts.Rejects, counts.Parts})
	if v.stretch.Chances < runLength || age-v.stretchBegan < CountEvery {
		return rejects
	}
	seen := rate{min(1, v.stretch.Events), v.stretch.Chances}
	v.Rejects.try(age, seen)
	rejects.evidence = thirdEvidence(v.Rejects.Usual, seen)
	rejects.proven = v.Fewer.add(age, settle, rejects.evidence)
	usual := v.Rejects.Usual
	found.note(health.RejectsFell, v.Rejects.add(age, settle, seen, fallEvidence(usual, seen)))
	if alarmed {
		v.Rejects.Usual = usual // a fault that is too small for this test would become usual
	}
	v.stretch, v.stretchBegan = rate{}, age
	return rejects
}

func (v *version) shows(sign health.Sign) bool {
	return sign == health.RejectsFell && v.Rejects.Level >= 1 || sign == health.ScoresShifted && max(v.Shifts[0].Level, v.Shifts[1].Level) >= 1
}

func (v *version) reset(age time.Duration, accepted bool) {
	if accepted {
		v.Scores.accept(age, tails)
	}
	v.Shifts, v.Fewer = [2]cusum{}, cusum{}
	v.Rejects.reset(accepted)
}

func surgeEvidence(usual, seen rate) float64 {
	if usual.Chances < surgeHistory {
		return 0
	}
	limit := max(min(surgeMost, max(surgeLeast, surgeFactor*usual.share())), 2*usual.share())
	return (seen.Events - limit*seen.Chances) / surgeProof
}
