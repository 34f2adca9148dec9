package tracker

import (
	"time"

	"kestrel/internal/hq/rollout"
)

// lastAssessment is a wave's, of that rollout and those targets. It may say why the wave waits until next, and decides nothing.
type lastAssessment struct {
	assessment
	rollout  *rollout.Rollout
	targets  *rollout.Targets
	required int
	next     time.Duration
}

// lately returns a rollout's assessment. In a large fleet that may be from a moment ago, and present is then false.
func (t *Tracker) lately(s *rollout.State, r *rollout.Rollout, now time.Duration) (_ assessment, present bool) {
	if last := &t.watch(r).wave.last; now < last.next && last.rollout == r && last.targets == s.Targets[r.Version] {
		return last.assessment, false
	}
	return t.reassess(s, r, now), true
}

// reassess shares the time for assessments as gatePause does that for gates. It keeps none that would end before the next step.
func (t *Tracker) reassess(s *rollout.State, r *rollout.Rollout, now time.Duration) assessment {
	const pausePerNode, shortestPause, longestPause = 25 * time.Microsecond, 250 * time.Millisecond, 2 * time.Second
	last := &t.watch(r).wave.last
	*last = lastAssessment{assessment: t.assess(s, r, now), rollout: r, targets: s.Targets[r.Version]}
	for _, nodes := range last.targets.Required[:r.Wave()] {
		last.required += len(nodes)
	}
	nodes := 0
	for _, other := range t.watches {
		nodes += min(last.required, other.wave.last.required)
	}
	if pause := time.Duration(nodes) * pausePerNode; pause >= shortestPause {
		last.next = now + min(pause, longestPause)
	}
	return last.assessment
}
