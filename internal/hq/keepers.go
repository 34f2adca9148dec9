package hq

import (
	"slices"
	"sync"
	"time"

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
	// keeperPatience is how long the keepers have to say that they hold an entry. Then every plant gets it.
	keeperPatience = 500 * time.Millisecond
)

// keepers remembers which plants get each entry at once, and what their agents have told this replica that they hold.
type keepers struct {
	mu sync.Mutex
	of *rollout.State
	// plants have been the keepers at least from the change with the Seq since. others has the other enrolled plants.
	plants   []fleet.PlantID
	since    uint64
	others   map[fleet.PlantID]bool
	receipts catchup.Receipts
}

// follow brings the lists up to the state. The caller holds mu.
func (k *keepers) follow(now *committed) {
	sameRun := k.of != nil && k.of.Runs.Current == now.Runs.Current
	if sameRun && k.of.Seq >= now.Seq {
		return
	}
	enrolled := now.Enrolled()
	if plants := catchup.Keepers(enrolled); !sameRun || !slices.Equal(plants, k.plants) {
		k.plants, k.since = plants, now.Seq
	}
	k.of, k.others = now.State, plan.SetOf(enrolled...)
	for _, keeper := range k.plants {
		delete(k.others, keeper)
	}
}

// standInFor reports whether the keepers may hold entries in the plant's place. They do not for one that is not enrolled or
// not at work, or whose copy may name other keepers, since an HQ that caught up from that copy would wait for those.
func (k *keepers) standInFor(now *committed, plant fleet.PlantID, has plan.LogPosition) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.follow(now)
	return k.others[plant] && has.Seq >= k.since
}

// hear notes where an agent's copy ends.
func (k *keepers) hear(from catchup.Agent, has plan.LogPosition) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.receipts == nil {
		k.receipts = catchup.Receipts{}
	}
	k.receipts[from] = has
}

// hold reports whether enough keepers have said that they have the log up to the place.
func (k *keepers) hold(now *committed, upTo plan.LogPosition) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.follow(now)
	return k.receipts.Cover(now.State, k.plants, upTo)
}

// copyMayWait reports whether an agent's copy may go without the state's latest entries, if the keepers get them.
// bytes is their size.
func (s *server) copyMayWait(now *committed, plant fleet.PlantID, has plan.LogPosition, bytes uint64) bool {
	return now.entries-has.Entries < mostWaitingEntries && bytes < mostWaitingBytes &&
		s.machine.keepers.standInFor(now, plant, has) && catchup.MayWait(now.State, plant, has.Head)
}
