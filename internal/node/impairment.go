package node

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

const (
	// recentWeight is how many parts a share rests on. With highShare it takes eleven parts, so no report tells of one.
	recentWeight = 100
	// A share is high from highShare, until it has fallen to half of that.
	highShare = 0.1
	// sharesLast is how long the last part still says something about the line.
	sharesLast = time.Minute
)

// impairments follows what has lately been wrong with the node's verdicts, for status. It needs the node's mu.
type impairments struct {
	late, doubtful recentShare
	last           time.Duration
}

type recentShare struct {
	share float64
	high  bool
}

func (s *recentShare) add(counts bool) {
	s.share -= s.share / recentWeight
	if counts {
		s.share += 1.0 / recentWeight
	}
	s.high = s.share >= highShare || s.high && s.share > highShare/2
}

func (i *impairments) add(now time.Duration, late, doubtful bool) {
	if now-i.last > sharesLast {
		*i = impairments{}
	}
	i.last = now
	i.late.add(late)
	i.doubtful.add(doubtful)
}

func (i *impairments) standing(now time.Duration) (all []health.Impairment) {
	if now-i.last > sharesLast {
		return nil
	}
	if i.doubtful.high {
		all = append(all, health.DoubtfulFrames)
	}
	if i.late.high {
		all = append(all, health.LateVerdicts)
	}
	return all
}

// misnamed counts the parts for no name of the line, until none has come for sharesLast. It is no share, since the camera
// that sends them may be much slower than the others. It needs the node's mu.
type misnamed struct {
	parts int
	last  time.Duration
}

func (m *misnamed) add(now time.Duration) {
	if now-m.last > sharesLast {
		m.parts = 0
	}
	m.last = now
	m.parts++
}

func (m *misnamed) many(now time.Duration) bool {
	return m.parts > recentWeight*highShare && now-m.last <= sharesLast
}

// addImpairments needs n.mu.
func (n *node) addImpairments(now time.Duration, report *health.Node) {
	for _, track := range report.AllTracks() {
		track.Impairments = append(n.stream(track.Model).impairments.standing(now), track.Impairments...)
		s := n.slots[track.Serving]
		if s != nil && (s.objected || s.misread) {
			track.Impairments = append(track.Impairments, health.DoubtfulModel)
		}
		if n.orders.Duties[track.Model].Unpassed {
			track.Impairments = append(track.Impairments, health.UnpassedVariant)
		}
		if n.slowFallbacks[track.Model] {
			track.Impairments = append(track.Impairments, health.SlowFallback)
		}
		if n.hasMovedScores(track.Model) {
			track.Impairments = append(track.Impairments, health.ScoresMoved)
		}
		if s != nil && s.votes.differ > 0 {
			track.Impairments = append(track.Impairments, health.LineMatesDisagree)
		}
		if s != nil && n.misnamed.many(now) {
			track.Impairments = append(track.Impairments, health.UnknownNames)
		}
		if len(track.Impairments) > 0 {
			report.SetTrack(track)
		}
	}
}

// hasMovedScores counts a fallback too, since the gate then gets no evidence from the node. It needs n.mu.
func (n *node) hasMovedScores(name fleet.ModelName) bool {
	for _, s := range n.slots {
		if s.name == name && s.moved {
			return true
		}
	}
	return false
}
