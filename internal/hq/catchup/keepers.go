package catchup

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// Every plant keeps all of HQ's log, but only a few get each entry at once: the keepers, and the plants whose plans it
// changes. The others get many entries together, so that one change does not cost every plant a message and a write.
// HQ opens only once some keepers have called, since they may have changes that no other caller has. So the others go
// without an entry only if so many keepers have it that one of them must be among those callers.
const (
	mostKeepers   = 9
	keepersToOpen = 3
)

// Keepers returns those of the plants that get each entry at once. A hash chooses them, so that one plant's coming or going
// replaces at most one, and so that they are not all neighbours.
func Keepers(plants []fleet.PlantID) []fleet.PlantID {
	rank := make(map[fleet.PlantID]string, len(plants))
	for _, plant := range plants {
		sum := sha256.Sum256([]byte(plant))
		rank[plant] = string(sum[:])
	}
	ranked := slices.SortedFunc(slices.Values(plants), func(a, b fleet.PlantID) int { return cmp.Compare(rank[a], rank[b]) })
	return slices.Sorted(slices.Values(ranked[:min(len(ranked), mostKeepers)]))
}

// awaitedKeepers returns the keepers that have yet to call, unless enough have. Among few plants, any half is enough.
func awaitedKeepers(plants []fleet.PlantID, called map[fleet.PlantID]bool) []fleet.PlantID {
	if len(plants) <= mostKeepers {
		return nil
	}
	absent := slices.DeleteFunc(Keepers(plants), func(id fleet.PlantID) bool { return called[id] })
	if mostKeepers-len(absent) >= keepersToOpen {
		return nil
	}
	return absent
}

// Receipts has the places at which agents have last said that their copies end.
type Receipts map[Agent]plan.LogPosition

// Cover reports whether any keepers that may open HQ include one whose agents all have the state's log up to the place.
func (r Receipts) Cover(s *rollout.State, keepers []fleet.PlantID, upTo plan.LogPosition) bool {
	lacking := 0
	for _, plant := range keepers {
		if slices.ContainsFunc(s.AgentsAtWork(plant), func(number int) bool {
			has := r[Agent{plant, number}]
			return has.Seq < upTo.Seq || has.Entries < upTo.Entries || !s.Continues(has.Head)
		}) {
			lacking++
		}
	}
	return lacking < keepersToOpen
}

// MayWait reports whether a plant that is no keeper can do without the entries that its copy lacks. It cannot if they
// include the change behind its plan, since an HQ that caught up from that copy would not know the plan.
func MayWait(s *rollout.State, plant fleet.PlantID, has plan.Head) bool {
	last := s.History.At(has.Seq)
	return last != nil && s.Continues(has) && last.Epoch >= rollout.PlanEpoch(s, plant)
}
