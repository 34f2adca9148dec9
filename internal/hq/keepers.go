package hq

import (
	"sync"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/catchup"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// A plant that is no keeper gets its entries when its poll ends, or sooner if they would otherwise leave recentEntries,
// or be too many to go with a plan.
const (
	mostWaitingEntries = maxRecent / 4
	mostWaitingBytes   = 4 * maxBytesWithPlan
)

// keepers remembers which plants get each entry at once.
type keepers struct {
	mu sync.Mutex
	of *rollout.State
	// others has the enrolled plants that are no keepers.
	others map[fleet.PlantID]bool
}

// keeps reports whether the plant gets each entry at once. So does one that is not enrolled or not at work.
func (k *keepers) keeps(now *committed, plant fleet.PlantID) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.of == nil || k.of.Seq != now.Seq || k.of.Runs.Current != now.Runs.Current {
		enrolled := now.Enrolled()
		k.of, k.others = now.State, plan.SetOf(enrolled...)
		for _, keeper := range catchup.Keepers(enrolled) {
			delete(k.others, keeper)
		}
	}
	return !k.others[plant]
}

// copyMayWait reports whether an agent's copy may go without the state's latest entries for now. bytes is their size.
func (s *server) copyMayWait(now *committed, plant fleet.PlantID, has plan.LogPosition, bytes uint64) bool {
	return now.entries-has.Entries < mostWaitingEntries && bytes < mostWaitingBytes &&
		!s.machine.keepers.keeps(now, plant) && catchup.MayWait(now.State, plant, has.Head)
}
