package replica

import "slices"

// Set describes the replicas of one list.
type Set struct {
	Addrs []string
	// Generation is the highest that a majority of them is known to have reached, so that no one replica speaks for the rest.
	Generation uint64
}

// Rivals reports whether the set and another list can each have a majority at once. A set in which a minority has moved cannot.
func (s Set) Rivals(addrs []string) bool {
	shared := slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return !slices.Contains(s.Addrs, addr) })
	return len(s.Addrs) != len(addrs) || len(shared) < majority(len(addrs))
}

// Set returns what this replica knows of its own set.
func (r *Replica) Set() Set {
	r.mu.Lock()
	defer r.mu.Unlock()
	return Set{Addrs: r.addrs, Generation: slices.Sorted(slices.Values(r.generations))[r.size()-majority(r.size())]}
}

func (r *Replica) noteGeneration(from int, h hello) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(h.Set.Addrs) == r.size() && from != r.self && from >= 1 && from <= r.size() {
		r.generations[from-1] = h.Generation
	}
}
