package rollout

import (
	"cmp"
	"slices"
	"sync/atomic"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// index answers what is asked of every track, so that the cost does not grow with the fleet's rollouts and holds.
// It follows from the rest of the State, and is not stored.
type index struct {
	// running has the rollouts that have a line in each plant, by version.
	running map[fleet.PlantID][]running
	// unlifted has the holds of each scope that have not ended.
	unlifted  map[fleet.Scope][]plan.HoldRecord
	revisions revisions
	// twins is set only in the draft of a set's rollback, which adds no version, and asks this for each of its own.
	twins map[plan.Files][]plan.Version
	// historyUsed is how much of the array behind History is in use, by any of the states that share it.
	historyUsed *atomic.Int64
}

type running struct {
	model   fleet.ModelName
	version plan.Version
}

// noteTargets follows the assignment of targets, of which nil ones are deleted.
func (x *index) noteTargets(targets map[plan.Version]*Targets) {
	if len(targets) == 0 {
		return
	}
	replaced := func(r running) bool {
		_, assigned := targets[r.version]
		return assigned
	}
	next := map[fleet.PlantID][]running{}
	for plant, list := range x.running {
		if list = without(list, replaced); len(list) > 0 {
			next[plant] = list
		}
	}
	for v, t := range targets {
		for line := range cmp.Or(t, &Targets{}).Lines {
			list := next[line.Plant()]
			if i, listed := slices.BinarySearchFunc(list, v, byVersion); !listed {
				next[line.Plant()] = slices.Insert(slices.Clip(list), i, running{t.Model, v})
			}
		}
	}
	x.running = next
}

func byVersion(r running, v plan.Version) int { return cmp.Compare(r.version, v) }

func (x *index) setHolds(all []plan.HoldRecord) {
	x.unlifted = map[fleet.Scope][]plan.HoldRecord{}
	for _, h := range all {
		if h.Ended == 0 {
			x.unlifted[h.Scope] = append(x.unlifted[h.Scope], h)
		}
	}
}

// runsIn reports whether the version's rollout has not ended, and has a line in the plant.
func (s *State) runsIn(v plan.Version, plant fleet.PlantID) bool {
	_, listed := slices.BinarySearchFunc(s.index.running[plant], v, byVersion)
	return listed
}

// ActiveIn is Active for the rollouts that have a line in the plant.
func (s *State) ActiveIn(plant fleet.PlantID) (active []*Rollout) {
	for _, r := range s.index.running[plant] {
		active = append(active, s.Rollouts[r.version])
	}
	slices.SortFunc(active, ByStart)
	return active
}
