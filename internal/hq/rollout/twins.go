package rollout

import (
	"fmt"
	"maps"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// SameFiles reports whether two names stand for one model.
func (s *State) SameFiles(a, b plan.Version) bool {
	first, known := s.Models[a]
	second, alsoKnown := s.Models[b]
	return a == b || known && alsoKnown && first.Digest == second.Digest
}

// twins returns the other versions that have the same files as v, by name.
func (s *State) twins(v plan.Version) []plan.Version {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.Models)), func(other plan.Version) bool {
		return other == v || !s.SameFiles(v, other)
	})
}

// names returns v and its twins.
func (s *State) names(v plan.Version) []plan.Version { return append(s.twins(v), v) }

// fromSameFolder returns the versions whose files differ from v's only in the decoder that publishing recorded, by name.
// An earlier release's record does not know its folder's other digests, so any record that lists v's speaks for it.
func (s *State) fromSameFolder(v plan.Version) []plan.Version {
	own := s.Models[v].Digest
	var linked []plan.Digest
	for _, m := range s.Models {
		digests := m.Needs.FolderDigests
		if earlier, ok := s.Models[m.SameFolderAs]; ok {
			digests = append([]plan.Digest{m.Digest, earlier.Digest}, digests...)
		}
		if slices.Contains(digests, own) {
			linked = append(linked, digests...)
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.Models)), func(other plan.Version) bool {
		return s.SameFiles(v, other) || !slices.Contains(linked, s.Models[other].Digest)
	})
}

// withTwins names a version for a person, with any other names of its files.
func (s *State) withTwins(v plan.Version) string {
	if twins := s.twins(v); len(twins) > 0 {
		return fmt.Sprintf("%s or the same files (%s)", v, prose.Some(twins))
	}
	return string(v)
}

// withdraw rolls back a version, and with it every other name for the same files.
func (d *draft) withdraw(v plan.Version, why string) {
	exposed := d.exposed(v)
	for _, twin := range without(d.twins(v), d.IsWithdrawn) {
		d.withdrawOnly(twin, fmt.Sprintf("it has the same files as %s, which was %s", v, why))
		d.detail("%s has the same files as %s, so it is rolled back too", twin, v)
		exposed = append(exposed, d.Withdrawn[twin].Exposed...)
	}
	d.withdrawOnly(v, why)
	for _, other := range without(d.fromSameFolder(v), d.IsWithdrawn) {
		d.detail("%s is from the same folder, and differs only in how it decodes pictures: roll it back too, unless that was the fault", other)
	}
	// Whoever waits for this rollback waits for the lines that ran a twin too.
	if w := d.Withdrawn[v]; len(exposed) > len(w.Exposed) {
		w.Exposed, w.Finished = joinScopes(exposed), 0
		d.put(Patch{Withdrawn: map[plan.Version]Withdrawal{v: w}})
	}
}

// withdrawTwins follows the joining of two histories, one of which has rolled back v. It adds the other's names for those
// files to that rollback, which then awaits every line again. spared tells the names that the first may have known:
// where it has left one in service, a person has brought the files back.
func (d *draft) withdrawTwins(v plan.Version, spared func(plan.Version) bool) {
	for _, twin := range d.twins(v) {
		if d.IsWithdrawn(twin) || spared(twin) || d.Models[twin].From != "" {
			continue
		}
		d.withdrawOnly(twin, fmt.Sprintf("it has the same files as %s, which was rolled back", v))
		d.detail("%s has the same files as %s, so it is rolled back too", twin, v)
		w, added := d.Withdrawn[v], d.Withdrawn[twin]
		w.Exposed, w.Confirmed, w.Finished, added.To = []fleet.Scope{fleet.Everything}, nil, 0, w.To
		d.put(Patch{Withdrawn: map[plan.Version]Withdrawal{v: w, twin: added}})
	}
}

// withdrawnTwin returns a version that was rolled back and has the same files as v, unless a person has brought those
// files back as v. Only a rollback of an earlier release can have left one.
func (s *State) withdrawnTwin(v plan.Version) (plan.Version, bool) {
	twins := s.twins(v)
	i := slices.IndexFunc(twins, s.IsWithdrawn)
	if i < 0 || s.Models[v].From != "" {
		return "", false
	}
	return twins[i], true
}

// twinWithdrawnIn is withdrawnTwin for the rollbacks that a plant has made by itself. Those name only the twins that its
// plan had at the time.
func (s *State) twinWithdrawnIn(plant fleet.PlantID, v plan.Version) (plan.Version, bool) {
	for _, l := range s.Locals[plant] {
		if l.Withdraws() && l.Version != v && s.SameFiles(l.Version, v) && s.Models[v].From == "" {
			return l.Version, true
		}
	}
	return "", false
}

// withdrawnIn reports whether a plant has rolled back the version's files by itself.
func (s *State) withdrawnIn(plant fleet.PlantID, v plan.Version) bool {
	_, twin := s.twinWithdrawnIn(plant, v)
	return twin || s.Locals[plant].Withdrawn(v)
}
