package linewatch

import (
	"maps"
	"slices"
	"time"
)

// A camera may fade while its line's first parts are learnt, and the lesson then has both the sound and the faded frames.
// Only the parts after it show which were first: the sound ones no longer come.

const (
	// goneShare is how much of the first lesson must have stopped coming. It is well over a camera's first frames.
	goneShare = 2 * tails
	// reviewAfter lets every node's later counts come, since each may get another camera's frames.
	reviewAfter = 3 * CountEvery
)

// review compares the first lesson with as many later values, once. If some of it lies far above them all, the band keeps
// only that part, so that the later values are unusual.
func (b *band) review(age time.Duration) {
	if b.First != nil && age-b.Learnt < CountEvery {
		b.Lesson = nil // the other nodes' counts are still of the first parts
	}
	if b.First == nil || b.Lesson.total() < firstLesson || age-b.Learnt < reviewAfter {
		return
	}
	first, later := b.First, b.Lesson.common(tails)
	b.First = nil
	if len(later) == 0 {
		return
	}
	highest, total := slices.Max(later), first.total()
	maps.DeleteFunc(first, func(bin int, _ float64) bool { return bin <= highest+ordinary.fall })
	if first.total() >= goneShare*total {
		b.Seen, b.Anchors, b.Away = nil, nil, nil
		b.anchor(age, first.common(tails))
	}
}
