package words

import (
	"slices"

	"kestrel/internal/api"
)

// ByUrgency returns the rollouts that wait for a person, then the others that are under way, then those that have ended.
func ByUrgency(rollouts []api.RolloutStatus) []api.RolloutStatus {
	rank := func(r api.RolloutStatus) int {
		return slices.Index([]bool{r.NeedsPerson != "", r.State.Active(), true}, true)
	}
	rollouts = slices.Clone(rollouts)
	slices.SortStableFunc(rollouts, func(a, b api.RolloutStatus) int { return rank(a) - rank(b) })
	return rollouts
}

// Waiting counts the rollouts that wait for a person.
func Waiting(rollouts []api.RolloutStatus) (count int) {
	for _, r := range rollouts {
		if r.NeedsPerson != "" {
			count++
		}
	}
	return count
}
