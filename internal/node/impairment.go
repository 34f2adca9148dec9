package node

import (
	"time"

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

func (i *impairments) worst(now time.Duration) health.Impairment {
	switch {
	case now-i.last > sharesLast:
	case i.doubtful.high:
		return health.DoubtfulFrames
	case i.late.high:
		return health.LateVerdicts
	}
	return ""
}

// addImpairments needs n.mu.
func (n *node) addImpairments(now time.Duration, report *health.Node) {
	for _, track := range report.AllTracks() {
		track.Impairment = n.stream(track.Model).impairments.worst(now)
		if s := n.slots[track.Serving]; s != nil && s.objected {
			track.Impairment = health.DoubtfulModel
		} else if s != nil && s.differs {
			track.Impairment = health.MatesDisagree
		}
		if track.Impairment != "" {
			report.SetTrack(track)
		}
	}
}
