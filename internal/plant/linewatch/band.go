package linewatch

import (
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// memory is for how much production the watch remembers what it has seen.
	memory = 28 * 24 * time.Hour
	// firstLesson is how many values a band needs before it calls any unusual.
	firstLesson = 200
	// lessonEvery is how often it then learns from those that have come.
	lessonEvery = 10 * time.Minute
	// Without a person, frames are learnt only creep bins from an anchor, or swing bins once they have come back from there.
	// Lots come and go, and a lens that fouls does not.
	creep, swing = 2, 6
	// tails is the share at either end of a lesson that is not learnt, such as defects and a camera's first frames.
	tails = 0.05
	// recentValues is about how many values an acceptance learns from.
	recentValues = 200
)

// margin is how many bins a usual value may lie below and above a learnt one.
type margin struct{ fall, rise int }

// With the bins' own width, the ordinary margin is a fall by a factor of about 1.5. A rise may be of about 2: it seldom
// hides a defect before it costs contrast or raises the rejects.
var ordinary = margin{4, 7}

// band is the usual values of one feature, or of one version's scores. It may have gaps, as between two cameras or products.
type band struct {
	// Seen has the track's age at which each learnt bin was last common.
	Seen map[int]time.Duration `json:"seen,omitempty"`
	// Anchors are the bins of the first lesson, and those that people have accepted.
	Anchors []int `json:"anchors,omitempty"`
	// Lesson has the values since the track's age was Learnt.
	Lesson Histogram     `json:"lesson,omitempty"`
	Learnt time.Duration `json:"learnt,omitempty"`
	Recent Histogram     `json:"recent,omitempty"`
	// Trials has the bins that are in Seen only by an acceptance, until later values have shown whether they still come.
	Trials map[int]*trial `json:"trials,omitempty"`
	// Away has the bins that will be learnt when the values are back near the anchors.
	Away []int `json:"away,omitempty"`
}

func (b *band) ready() bool { return len(b.Seen) > 0 }

func (b *band) usual(bin int, m margin) bool {
	for near := bin - m.rise; near <= bin+m.fall; near++ {
		if _, seen := b.Seen[near]; seen {
			return true
		}
	}
	return false
}

// unusual counts the values above the band, and the others outside it. A fall is by far the commoner way into a gap.
func (b *band) unusual(h Histogram, m margin) (low, high float64) {
	if len(h) == 0 || !b.ready() {
		return 0, 0
	}
	_, highest := b.ends()
	for bin, n := range h {
		switch {
		case b.usual(bin, m):
		case bin > highest:
			high += n
		default:
			low += n
		}
	}
	return low, high
}

// ends needs a band that is ready.
func (b *band) ends() (lowest, highest int) {
	lowest, highest = math.MaxInt, math.MinInt
	for bin := range b.Seen {
		lowest, highest = min(lowest, bin), max(highest, bin)
	}
	return lowest, highest
}

func (b *band) add(age time.Duration, h Histogram) {
	if len(h) == 0 {
		return
	}
	for bin, t := range b.Trials {
		over, repaired := t.add(age, h.near(bin, creep))
		if over {
			delete(b.Trials, bin)
		}
		if repaired {
			delete(b.Seen, bin)
			b.Anchors = slices.DeleteFunc(b.Anchors, func(anchor int) bool { return anchor == bin })
		}
	}
	b.Lesson.add(h)
	b.Recent.add(h)
	b.Recent.shrink(recentValues)
}

func (b *band) nearAnchor(bin, bins int) bool {
	return slices.ContainsFunc(b.Anchors, func(anchor int) bool { return max(bin-anchor, anchor-bin) <= bins })
}

// anchored chooses what a camera learns of a lesson's bins.
func (b *band) anchored(bins []int) []int {
	near := slices.DeleteFunc(slices.Clone(bins), func(bin int) bool { return !b.nearAnchor(bin, creep) })
	if len(near) == len(bins) {
		near, b.Away = append(near, b.Away...), nil
		return near
	}
	b.Away = union(b.Away, slices.DeleteFunc(bins, func(bin int) bool { return !b.nearAnchor(bin, swing) }))
	return near
}

// adjoining chooses what is learnt of scores, which may drift as far as they like.
func (b *band) adjoining(bins []int) []int {
	return slices.DeleteFunc(bins, func(bin int) bool { return !b.usual(bin, ordinary) })
}

func union(a, b []int) []int {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// learn takes the lesson if it is due. An alarm drops it, since it may have the fault's beginning.
func (b *band) learn(age time.Duration, alarmed bool, choose func(bins []int) []int) {
	switch {
	case alarmed:
		b.Away = nil
	case !b.ready():
		if b.Lesson.total() < firstLesson {
			return
		}
		b.anchor(age, b.Lesson.common(tails))
	case age-b.Learnt < lessonEvery || b.Lesson.total() < firstLesson:
		return
	default:
		for _, bin := range b.Lesson.common(0) {
			if _, seen := b.Seen[bin]; seen {
				b.Seen[bin] = age
			}
		}
		for _, bin := range choose(b.Lesson.common(tails)) {
			b.Seen[bin] = age
		}
		// The age is that of the newest bin, so that a band which may learn no more does not forget all.
		newest := slices.Max(slices.Collect(maps.Values(b.Seen)))
		maps.DeleteFunc(b.Seen, func(_ int, at time.Duration) bool { return newest-at > memory })
	}
	b.Lesson, b.Learnt = nil, age
}

func (b *band) anchor(age time.Duration, bins []int) {
	if b.Seen == nil {
		b.Seen = map[int]time.Duration{}
	}
	for _, bin := range bins {
		b.Seen[bin] = age
	}
	b.Anchors = union(b.Anchors, bins)
}

// accept makes the latest values usual too, on trial.
func (b *band) accept(age time.Duration, trim float64) {
	if !b.ready() {
		return
	}
	bins := b.Recent.common(trim)
	for _, bin := range bins {
		if _, seen := b.Seen[bin]; !seen {
			*entry(&b.Trials, bin) = *trialOfNews(b.Recent.near(bin, creep))
		}
	}
	b.anchor(age, bins)
}
