package linewatch

import (
	"maps"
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
	// margin is how many bins a usual value may lie from a learnt one. With the bins' own width, that is a factor of about 1.5.
	margin = 4
	// creep is how many bins from an anchor a frame's feature may be learnt without a person.
	creep = 2
	// tails is the share at either end of a lesson that is not learnt, such as defects and a camera's first frames.
	tails = 0.05
	// recentValues is about how many values an acceptance learns from.
	recentValues = 200
)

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
}

func (b *band) ready() bool { return len(b.Seen) > 0 }

func (b *band) usual(bin int) bool {
	for near := bin - margin; near <= bin+margin; near++ {
		if _, seen := b.Seen[near]; seen {
			return true
		}
	}
	return !b.ready()
}

// unusual counts the values above the band, and the others outside it. A fall is by far the commoner way into a gap.
func (b *band) unusual(h Histogram) (low, high float64) {
	for bin, n := range h {
		switch {
		case b.usual(bin):
		case bin > slices.Max(slices.Collect(maps.Keys(b.Seen))):
			high += n
		default:
			low += n
		}
	}
	return low, high
}

// lowest needs a band that is ready.
func (b *band) lowest() float64 { return lowerEdge(slices.Min(slices.Collect(maps.Keys(b.Seen)))) }

func (b *band) add(h Histogram) {
	b.Lesson.add(h)
	b.Recent.add(h)
	b.Recent.shrink(recentValues)
}

// anchored reports whether a bin is near an anchor. A band that learns only such bins cannot follow a lens that fouls slowly.
func (b *band) anchored(bin int) bool {
	return slices.ContainsFunc(b.Anchors, func(anchor int) bool { return max(bin-anchor, anchor-bin) <= creep })
}

// learn takes the lesson if it is due, as far as its bins may be learnt. During an alarm the lesson is dropped.
func (b *band) learn(age time.Duration, alarmed bool, may func(bin int) bool) {
	switch {
	case !b.ready():
		if b.Lesson.total() < firstLesson {
			return
		}
		b.anchor(age, b.Lesson.common(tails))
	case alarmed:
	case age-b.Learnt < lessonEvery || b.Lesson.total() < firstLesson:
		return
	default:
		for _, bin := range b.Lesson.common(0) {
			if _, seen := b.Seen[bin]; seen {
				b.Seen[bin] = age
			}
		}
		for _, bin := range slices.DeleteFunc(b.Lesson.common(tails), func(bin int) bool { return !may(bin) }) {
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
	b.Anchors = slices.Compact(slices.Sorted(slices.Values(slices.Concat(b.Anchors, bins))))
}

// accept makes the latest values usual too.
func (b *band) accept(age time.Duration, trim float64) {
	if b.ready() {
		b.anchor(age, b.Recent.common(trim))
	}
}
