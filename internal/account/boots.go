package account

import (
	"slices"
	"time"
)

// keptBoots is how many boots of one name are remembered, which is enough to catch a copy while the original restarts.
const keptBoots = 4

// Boots finds out whether two machines run under one name. A restart also changes the boot, and messages of the old boot
// can arrive after those of the new one. So two boots count as rivals only once each has answered something that was said
// after the other was first heard. All dates are from the observer's clock. The zero value is ready.
type Boots struct {
	// boots has the one heard last at its end.
	boots []boot
}

type boot struct {
	id uint64
	// It had started by first, and was still running after alive.
	first, alive time.Duration
	cloned       bool
}

// Hear notes a message of a boot, which answers something that the observer said no earlier than the given date.
// It reports whether that boot is known to have had a rival.
func (b *Boots) Hear(id uint64, now, answers time.Duration) bool {
	heard := boot{id: id, first: now, alive: answers}
	if i := slices.IndexFunc(b.boots, func(old boot) bool { return old.id == id }); i >= 0 {
		heard = b.boots[i]
		heard.alive = max(heard.alive, answers)
		b.boots = slices.Delete(b.boots, i, i+1)
	}
	for i := range b.boots {
		if other := &b.boots[i]; heard.alive >= other.first && other.alive >= heard.first {
			heard.cloned, other.cloned = true, true
		}
	}
	if len(b.boots) == keptBoots {
		b.boots = slices.Delete(b.boots, 0, 1)
	}
	b.boots = append(b.boots, heard)
	return heard.cloned
}

// Newest returns when the latest of several boots was first heard, and zero if there has been only one. An observer that
// says this in each answer, and has it repeated to it, learns of a rival within a round trip.
func (b *Boots) Newest() (first time.Duration) {
	if len(b.boots) < 2 {
		return 0
	}
	for _, heard := range b.boots {
		first = max(first, heard.first)
	}
	return first
}
