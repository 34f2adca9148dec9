package gate

import (
	"math"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// level is the kind of scope that a test is about. Each kind has its share of a 1% chance of a false alarm in a rollout,
// or in a week after it, which it spreads over the scopes that a fleet of 24 plants and 600 lines has.
type level struct {
	// tolerated is the loss of recall that the detector lets pass.
	tolerated float64
	// proof is the ln E that proves a harm.
	proof float64
}

var (
	fleetLevel      = level{0.005, math.Log(1 / 0.003)}
	plantLevel      = level{0.01, math.Log(24 / 0.003)}
	lineLevel       = level{0.01, math.Log(600 / 0.003)}
	fleetClassLevel = level{0.1, math.Log(10 / 0.0005)}
	plantClassLevel = level{0.1, math.Log(24 * 10 / 0.0005)}
	lineClassLevel  = level{0.1, math.Log(600 * 10 / 0.0005)}
)

// allowing returns the level for a version whose file allows so much more loss than the default.
func (l level) allowing(loss float64) level {
	l.tolerated += loss
	return l
}

// AllowedLoss returns by how much the criteria raise max_recall_drop above its default. Every test that could withdraw the
// version for a loss tolerates so much more, also after its promotion.
func AllowedLoss(c plan.Criteria) float64 {
	if c.MaxRecallDrop == nil {
		return 0
	}
	return max(0, math.Round(1e6*(*c.MaxRecallDrop-*plan.DefaultCriteria().MaxRecallDrop))/1e6)
}

// pooledLoss returns the allowed loss of some defects from several lines, each of which counts with that of its own release.
// most is the largest of those.
func pooledLoss(b health.Balance, most float64) float64 {
	if b.Base <= 0 {
		return most
	}
	return max(0, min(most, b.Allowed/b.Base))
}

// suspicion is the ln E at which a wave waits for more labels.
var suspicion = math.Log(20)

// windowProof is the ln E at which one window of one line proves a loss by itself.
var windowProof = lineLevel.proof + math.Log(float64(week/windowLength))

const week = 7 * 24 * time.Hour

// detector looks for a moment since which the candidate has been losing defects. It is the one test of recall that can
// withdraw a version: on a line, in a plant, in the fleet and for a class, during a rollout and after it.
//
// It is Shiryaev and Roberts's procedure: new gamblers join at every step with a little wealth, so that a long good past
// cannot hide a change. The zero value is ready.
type detector struct {
	Started bool
	// The same bet three times: on the labels as they are, after Balance.Wrong, and after Balance.Lean too. Wrong labels
	// can feign a loss or hide one, so an alarm needs the first two, and a withdrawal all three.
	Plain, Allowed, Blind [len(stakes)]float64
	// Total is the sum of the steps.
	Total health.Balance
	// Alarmed and Proven stay set.
	Alarmed, Proven bool
}

// step takes the labels of the next stretch of time.
func (d *detector) step(b health.Balance, took time.Duration, l level) {
	if !d.Started {
		for i := range stakes {
			d.Plain[i], d.Allowed[i], d.Blind[i] = 1, 1, 1
		}
		d.Started = true
	}
	d.Total.Add(&b, 1)
	// A rare run would vanish in the total, and a step may be too short to show the runs.
	runs := max(runFactor(b.Against+b.For, b.Runs), runFactor(d.Total.Against+d.Total.For, d.Total.Runs))
	joining := float64(took) / float64(week)
	// At HQ a count can fall, as labels are corrected. That never speaks against the candidate here: it would pay the
	// gamblers who joined just before the correction. The test of the totals sees what a correction uncovers.
	against, inFavour := b.Against-b.UnsureAgainst, b.For-b.UnsureFor
	wins, losses := max(0, against), max(0, inFavour)+takenBack(b)
	for i, gain := range bet(wins, losses, l.tolerated*max(0, b.Base), runs) {
		wrong, lean := stakes[i]*b.Wrong/runs, stakes[i]*b.Lean/runs
		d.Plain[i] = grow(d.Plain[i]+joining, gain)
		d.Allowed[i] = grow(d.Allowed[i]+joining, gain-wrong)
		d.Blind[i] = grow(d.Blind[i]+joining, gain-wrong-lean)
	}
	if d.evidence() >= l.proof {
		d.Alarmed = true
		d.Proven = d.Proven || d.blindEvidence() >= l.proof
	}
}

// takenBack returns by how many more the lost defects have fallen than the gained ones.
func takenBack(b health.Balance) float64 {
	return max(0, max(0, b.UnsureAgainst-b.Against)-max(0, b.UnsureFor-b.For))
}

// grow keeps the wealth finite and above zero.
func grow(wealth, gain float64) float64 {
	const most, least = 1e100, 1e-100
	return max(least, min(most, wealth*math.Exp(gain)))
}

func mean(wealth [len(stakes)]float64) float64 {
	var sum float64
	for _, w := range wealth {
		sum += w
	}
	return sum / float64(len(wealth))
}

// evidence returns the ln E of a loss that wrong labels do not explain.
func (d *detector) evidence() float64 {
	if !d.Started {
		return 0
	}
	return math.Log(min(mean(d.Plain), mean(d.Allowed)))
}

// blindEvidence is evidence, if leaning inspectors must not explain the loss either.
func (d *detector) blindEvidence() float64 {
	if !d.Started {
		return 0
	}
	return min(d.evidence(), math.Log(mean(d.Blind)))
}

func (d *detector) suspects() bool { return d.evidence() >= suspicion }

// unclear reports whether the labels would prove a loss if none of them could be wrong.
func (d *detector) unclear(l level) bool {
	return d.Started && !d.Proven && math.Log(mean(d.Plain)) >= l.proof
}
