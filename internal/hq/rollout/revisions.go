package rollout

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// revisions tells a replica which parts of the plans that it has made are still good. It counts the changes that the replica
// has applied since it last read a state, and is no part of what replicas agree on.
type revisions struct {
	// origin is new for each state that is read, and shared by those that follow from it.
	origin *byte
	latest uint64
	// These have the last change that may have altered anything, anything in a plant, or the sections of a model name.
	all    uint64
	plants map[fleet.PlantID]uint64
	names  map[fleet.ModelName]uint64
}

func newRevisions() revisions { return revisions{origin: new(byte)} }

// after returns the revisions once the patches have led from one state to the next.
func (v revisions) after(before, after *State, patches []Patch) revisions {
	r := newReach(before, after)
	for _, p := range patches {
		// A withdrawal is news to every plant, but alters only its own name's section.
		addVersions(r, take(&p.Withdrawn))
		if r.everywhere = r.everywhere || p.Fleet != nil; !r.everywhere {
			r.addPatch(p)
		}
	}
	v.latest++
	if r.everywhere {
		return revisions{origin: v.origin, latest: v.latest, all: v.latest}
	}
	v.plants, v.names = overlay(v.plants, numbered(r.plants, v.latest)), overlay(v.names, numbered(r.names, v.latest))
	return v
}

func numbered[K comparable](set map[K]bool, number uint64) map[K]uint64 {
	numbers := make(map[K]uint64, len(set))
	for key := range set {
		numbers[key] = number
	}
	return numbers
}

// Revision is equal for two of a replica's states only if they have the same plan and revocations for a plant.
type Revision struct {
	origin *byte
	whole  uint64
	epoch  plan.Epoch
}

// RevisionOf returns the plant's.
func RevisionOf(s *State, plant fleet.PlantID) Revision {
	v := &s.index.revisions
	return Revision{v.origin, max(v.all, v.plants[plant]), PlanEpoch(s, plant)}
}

// only returns the plant as if its lines listed no other model names.
func only(plant *fleet.Plant, wanted func(fleet.ModelName) bool) *fleet.Plant {
	part := *plant
	part.Lines = nil
	for _, line := range plant.Lines {
		line.Models = slices.DeleteFunc(slices.Clone(line.Names()), func(name fleet.ModelName) bool { return !wanted(name) })
		if len(line.Models) > 0 {
			part.Lines = append(part.Lines, line)
		}
	}
	return &part
}
