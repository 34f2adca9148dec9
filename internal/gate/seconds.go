package gate

import (
	"slices"

	"kestrel/internal/health"
)

// A version that loses this share of the rejects, net, is as good as blind.
const blindShare = 0.95

// rejects counts the parts that either version rejected, and the runs among those on which they disagree.
type rejects struct{ lost, gained, joint, runs int64 }

func rejectsOf(c *health.Counts) rejects {
	return rejects{c.OnlyIncumbent.Judged, c.OnlyCandidate.Judged, c.Both.Judged, c.OnlyIncumbent.PartRuns + c.OnlyCandidate.PartRuns}
}

func (r *rejects) add(other rejects, times int64) {
	r.lost += times * other.lost
	r.gained += times * other.gained
	r.joint += times * other.joint
	r.runs += times * other.runs
}

// noteSecond gives a second of the bucket's minute what its rejects have changed by.
func (b *bucket) noteSecond(second int, before rejects) {
	change := rejectsOf(&b.Now.Counts)
	if change == before {
		return
	}
	if b.seconds == nil {
		b.seconds = new([60]rejects)
	}
	change.add(before, -1)
	b.seconds[second].add(change, 1)
}

// sinceEachSecond returns the line's rejects since each second of this minute and the last, from an epoch on. In whole minutes,
// the sound ones dilute a loss that begins late. It keeps only sums of many rejects that were nearly all lost: with so many starts
// to choose from, others would ring for runs of the old version's false rejects.
func (line *lineView) sinceEachSecond(now int64, a answers) (sums []signs) {
	var byAge [2 * 60]rejects
	for i := range line.slices {
		s := &line.slices[i]
		if age := now - s.From; s.paired && s.seconds != nil && s.Minutes == 1 && (age == 0 || age == 1) && s.Now.Epoch >= a.from {
			for second, r := range s.seconds {
				byAge[int(age)*60+59-second].add(r, 1)
			}
		}
	}
	var sum rejects
	for _, r := range &byAge {
		sum.add(r, 1)
	}
	var runs int64
	for _, r := range slices.Backward(byAge[:]) {
		// A run's pairs are counted at its start, so a sum that begins within it takes those of the longer ones.
		runs = max(runs, sum.runs)
		s := signs{lostParts: float64(sum.lost), gainedParts: float64(sum.gained), jointParts: float64(sum.joint), partRuns: float64(runs)}
		if b := lostRejects(&s); b.base() >= lostBurst && b.harm() >= blindShare {
			sums = append(sums, s)
		}
		sum.add(r, -1)
	}
	return sums
}
