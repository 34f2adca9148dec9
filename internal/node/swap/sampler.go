package swap

const (
	// burst is how many marks a node may give beyond its cap.
	burst = 50
	// rankedAmong is how many of the latest disagreements a new one is compared with.
	rankedAmong = 1000
	// recentParts is for how many parts a disagreement that went unmarked counts as recent.
	recentParts = 1000
)

// Sampler decides which disagreements with the second opinion are marked for re-inspection. It marks all of them up to a
// share of the parts, and a burst beyond that. While more come, it marks those with the highest scores.
// The zero value is ready, and has its whole burst. It is not safe for concurrent use.
type Sampler struct {
	parts int64
	// spent is how much of the burst is used up, and run counts the disagreements since none of it was.
	spent float64
	run   int
	// latest is a ring of disagreements, whose oldest is at next once it is full.
	latest []disagreement
	next   int
	// unmarked is the number of the last part that the cap left unmarked.
	unmarked int64
}

type disagreement struct {
	part  int64
	score float32
}

// Part takes each part that got a second opinion, and reports whether to mark it. A limit of zero marks every disagreement.
// score is higher for a clearer reject. draw is uniform in [0, 1), and decides among equal scores.
func (s *Sampler) Part(limit float64, disagrees bool, score float32, draw float64) (mark bool) {
	if limit == 0 {
		*s = Sampler{} // the next cap may be for another version's scores
		return disagrees
	}
	s.parts++
	s.spent = max(0, s.spent-limit)
	if s.spent == 0 {
		s.run = 0
	}
	if !disagrees {
		return false
	}
	s.run++
	s.remember(score)
	mark = s.run <= burst || s.spent+1 <= burst && s.rank(score, draw) < s.affordable(limit)
	if mark {
		s.spent++
	} else {
		s.unmarked = s.parts
	}
	return mark
}

func (s *Sampler) remember(score float32) {
	if len(s.latest) < rankedAmong {
		s.latest = append(s.latest, disagreement{s.parts, score})
		return
	}
	s.latest[s.next] = disagreement{s.parts, score}
	s.next = (s.next + 1) % rankedAmong
}

// rank returns the share of the latest disagreements that come before one with that score.
func (s *Sampler) rank(score float32, draw float64) float64 {
	var before float64
	for _, d := range s.latest {
		if d.score > score {
			before++
		} else if d.score == score {
			before += draw
		}
	}
	return before / float64(len(s.latest))
}

// affordable returns the share of the disagreements that the cap has room for. It steers towards half of the burst, which
// is then there for a run of high scores.
func (s *Sampler) affordable(limit float64) float64 {
	parts := float64(s.parts - s.latest[s.next].part + 1)
	return limit * parts / float64(len(s.latest)) * (burst - s.spent) / (burst / 2)
}

// Sampling reports whether the cap has lately left a disagreement unmarked.
func (s *Sampler) Sampling() bool { return s.unmarked > 0 && s.parts-s.unmarked < recentParts }
