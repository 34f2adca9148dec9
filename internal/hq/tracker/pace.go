package tracker

import (
	"math"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
)

// settled is how long a line is measured before a lack of labels means more than that they come late.
const settled = 10 * time.Minute

// paceWatch measures how fast each line has given evidence in a rollout. It spans all waves, since most of a short wave's
// labels come after its end.
type paceWatch map[fleet.LineID]*linePace

// longWait is how long a line may judge no part before the gate stops waiting for its labels, and how long it may work
// without a label before that calls a person. It outlasts a break or a change of shift.
const longWait = time.Hour

// sum is a line's counts, and the gate.Weight of its labels.
type sum struct {
	judged, defects int64
	weight          float64
}

type linePace struct {
	waves map[int]sum
	// first is the line's sum at the step at since, and last that at the latest step.
	first, last sum
	since, now  time.Duration
	// judgedAt is the last step that brought parts, and unlabelled how long the line has worked since one brought labels that count.
	judgedAt, unlabelled time.Duration
}

func (p paceWatch) note(id fleet.LineID, wave int, s sum) {
	if p[id] == nil {
		p[id] = &linePace{waves: map[int]sum{}, since: never}
	}
	p[id].waves[wave] = s
}

// tick dates the counts. Those that a line had before its first step came in a time that this leader does not know.
func (p paceWatch) tick(now time.Duration) {
	for _, line := range p {
		var total sum
		for _, s := range line.waves {
			// Whole hundredths add up alike in any order.
			total = sum{total.judged + s.judged, total.defects + s.defects, total.weight + math.Round(100*s.weight)}
		}
		if total.judged != line.last.judged {
			line.unlabelled += min(now-line.judgedAt, oldestCounts)
			line.judgedAt = now
		}
		if total.weight != line.last.weight || line.since == never {
			line.unlabelled = 0
		}
		line.last, line.now = total, now
		if line.since == never {
			line.first, line.since = line.last, now
		}
	}
}

// standing reports whether a line has long been idle, or has long worked without a label. One that has never been seen to
// judge a part has been idle for the wave's age.
func (p paceWatch) standing(id fleet.LineID, age, now time.Duration) (idle, unlabelled bool) {
	line := p[id]
	if line == nil || line.last.judged == 0 {
		return age >= longWait, false
	}
	return now-line.judgedAt >= longWait, line.unlabelled >= longWait
}

// paces returns the rates of the lines that have been measured for a second or more.
func (p paceWatch) paces() map[fleet.LineID]rollout.Pace {
	paces := make(map[fleet.LineID]rollout.Pace, len(p))
	for id, line := range p {
		if line.since == never || line.now-line.since < time.Second {
			continue
		}
		hours := (line.now - line.since).Hours()
		rate := func(n int64) float64 { return float64(int64(float64(max(0, n))/hours*100)) / 100 }
		paces[id] = rollout.Pace{Parts: rate(line.last.judged - line.first.judged), Defects: rate(line.last.defects - line.first.defects)}
	}
	return paces
}

// addPaces notes the rates of a rollout whose wave has not passed.
func (p paceWatch) addPaces(to map[fleet.LineID]rollout.Pace) {
	for id, pace := range p.paces() {
		if pace.Defects > 0 || p[id].now-p[id].since >= settled {
			to[id] = pace
		}
	}
}
