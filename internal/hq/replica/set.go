package replica

import "slices"

// Set describes the replicas of one list. Sets of different sizes share no majority.
type Set struct {
	Size int
	// Generation is the highest that a majority of them is known to have reached, so that no one replica speaks for the rest.
	Generation uint64
}

// Set returns what this replica knows of its own set.
func (r *Replica) Set() Set {
	r.mu.Lock()
	defer r.mu.Unlock()
	return Set{Size: r.size(), Generation: slices.Sorted(slices.Values(r.generations))[r.size()-majority(r.size())]}
}

func (r *Replica) noteGeneration(from int, h hello) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if h.Set.Size == r.size() && from != r.self && from >= 1 && from <= r.size() {
		r.generations[from-1] = h.Generation
	}
}
