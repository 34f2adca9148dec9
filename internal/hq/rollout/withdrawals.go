package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// Files returns those of a version, which are zero if HQ does not know it.
func (s *State) Files(v plan.Version) plan.Files {
	m, known := s.Models[v]
	f := plan.Files{Model: m.Name, Digest: m.Digest, Generation: m.Generation}
	if known && f.Generation == 0 {
		f.Generation = s.unrecordedGeneration(v)
	}
	return f
}

// unrecordedGeneration puts a version that releases 1 to 3 published past each rollback of its files that has spared it.
// One that was made with --from also comes after its earlier twins, which a plant may have rolled back.
func (s *State) unrecordedGeneration(v plan.Version) int {
	generation, spared := 1, map[plan.Epoch]bool{}
	own, withdrawn := s.Withdrawn[v]
	for other, w := range s.Withdrawn {
		if (!withdrawn || w.Epoch < own.Epoch) && s.SameFiles(v, other) {
			spared[w.Epoch] = true
		}
	}
	if m := s.Models[v]; m.From != "" {
		for name, other := range s.Models {
			if other.From != "" && s.SameFiles(v, name) && cmp.Or(other.Published.Compare(m.Published), cmp.Compare(name, v)) <= 0 {
				generation++
			}
		}
	}
	return generation + len(spared)
}

// nextGeneration returns the first generation of the version's files that neither HQ nor any plant is known to have withdrawn.
func (s *State) nextGeneration(v plan.Version) int {
	known := s.WithdrawnFiles()
	for _, locals := range s.Locals {
		for _, l := range locals {
			if l.Withdraws() {
				known = known.With(s.Files(l.Version))
			}
		}
	}
	if i := slices.IndexFunc(known, s.Files(v).Same); i >= 0 {
		return known[i].Generation + 1
	}
	return 1
}

// lastGeneration returns the version that has v's files in their highest generation, which may be v.
func (s *State) lastGeneration(v plan.Version) plan.Version {
	last := v
	for _, twin := range s.twins(v) {
		if s.Files(twin).Generation > s.Files(last).Generation {
			last = twin
		}
	}
	return last
}

// WithdrawnFiles returns all that HQ has rolled back.
func (s *State) WithdrawnFiles() plan.Withdrawals {
	files := make([]plan.Files, 0, len(s.Withdrawn))
	for v := range s.Withdrawn {
		files = append(files, s.Files(v))
	}
	return s.Buried.With(files...)
}

// Takes reports whether HQ's rollback of v has taken the other version out of service too.
func (s *State) Takes(v, other plan.Version) bool {
	w, withdrawn := s.Withdrawn[other]
	return withdrawn && s.SameFiles(v, other) && (w.Epoch == s.Withdrawn[v].Epoch || s.Files(v).Ends(s.Files(other)))
}

// ends reports whether a plant's decision rolls the version back there.
func (s *State) ends(l plan.Local, v plan.Version) bool {
	return l.Withdraws() && (l.Version == v || s.SameFiles(l.Version, v) && s.Files(l.Version).Ends(s.Files(v)))
}

// WithdrawnIn reports whether a plant has rolled back the version's files by itself, or cannot run it for a namesake.
func (s *State) WithdrawnIn(plant fleet.PlantID, v plan.Version) bool {
	return s.HasNamesake(plant, v) || slices.ContainsFunc(s.Locals[plant], func(l plan.Local) bool { return s.ends(l, v) })
}

// addWithdrawals needs the plan's Models. It names each of them that the plant has rolled back, since the plan may lack
// the version that the plant named.
func (s *State) addWithdrawals(p *plan.Plan) {
	known := map[fleet.ModelName]bool{"": false}
	foreign := func(model fleet.ModelName) bool {
		if _, asked := known[model]; !asked {
			known[model] = !s.ConcernsPlant(p.Plant, model)
		}
		return known[model]
	}
	p.Withdrawn = slices.DeleteFunc(s.withdrawals(), func(v plan.Version) bool { return foreign(s.NameOf(v)) })
	p.Withdrawals = slices.DeleteFunc(s.WithdrawnFiles(), func(f plan.Files) bool { return foreign(f.Model) })
	p.Generations = map[plan.Version]int{}
	standing := s.standing(p.Plant)
	p.Locals = standing
	for _, v := range slices.Sorted(maps.Keys(p.Models)) {
		p.Generations[v] = s.Files(v).Generation
		for _, l := range standing {
			if s.ends(l, v) && !p.Locals.Withdrawn(v) {
				l.Version = v
				p.Locals = append(p.Locals, l)
			}
		}
	}
	p.Republished = republications(s, p)
	s.addPlantsNames(p)
}

// SameFiles reports whether two names stand for one model.
func (s *State) SameFiles(a, b plan.Version) bool {
	first, known := s.Models[a]
	second, alsoKnown := s.Models[b]
	return a == b || known && alsoKnown && first.Name == second.Name && first.Digest == second.Digest
}

// twins returns the other versions that have the same files as v, by name.
func (s *State) twins(v plan.Version) []plan.Version {
	var twins []plan.Version
	own, known := s.Models[v]
	if names, indexed := s.index.twins[plan.Files{Model: own.Name, Digest: own.Digest}]; indexed && known {
		return slices.DeleteFunc(slices.Clone(names), func(name plan.Version) bool { return name == v })
	}
	for other, m := range s.Models {
		if known && m.Digest == own.Digest && m.Name == own.Name && other != v {
			twins = append(twins, other)
		}
	}
	slices.Sort(twins)
	return twins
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
		return s.Models[other].Digest == own || !slices.Contains(linked, s.Models[other].Digest)
	})
}

// withTwins names a version for a person, with any other names of its files.
func (s *State) withTwins(v plan.Version) string {
	if twins := s.twins(v); len(twins) > 0 {
		return fmt.Sprintf("%s or the same files (%s)", v, prose.Some(twins))
	}
	return string(v)
}

// withdraw rolls back a version's files in every generation so far, and records that under each of their names.
func (d *draft) withdraw(v plan.Version, why string) {
	withdrawFiles(d, v, why)
	d.nameSameWeights(v)
}

// withdrawFiles is withdraw, and says nothing of the versions that stay.
func withdrawFiles(d *draft, v plan.Version, why string) {
	defer inPlace(d)()
	exposed := d.exposed(v)
	for _, twin := range without(d.twins(v), d.IsWithdrawn) {
		d.withdrawOnly(twin, fmt.Sprintf("it has the same files as %s, which was %s", v, why))
		d.detail("%s has the same files as %s, so it is rolled back too", twin, v)
		exposed = append(exposed, d.Withdrawn[twin].Exposed...)
	}
	d.withdrawOnly(v, why)
	d.withdrawLaterGenerations(v)
	// Whoever waits for this rollback waits for the lines that ran a twin too.
	if w := d.Withdrawn[v]; len(exposed) > len(w.Exposed) {
		w.Exposed, w.Finished = joinScopes(exposed), 0
		d.put(Patch{Withdrawn: map[plan.Version]Withdrawal{v: w}})
	}
}

// withdrawLaterGenerations extends the rollback of v to every generation of its files, at HQ or in a plant that has diverged.
func (d *draft) withdrawLaterGenerations(v plan.Version) {
	last := d.Files(d.lastGeneration(v))
	for _, u := range d.Unconfirmed {
		for _, theirs := range u.Files {
			if theirs.Same(last) {
				last.Generation = max(last.Generation, theirs.Generation)
			}
		}
	}
	if last != d.Files(v) {
		d.buryWithdrawals(nil, plan.Withdrawals{last}, "")
	}
}

// nameSameWeights tells of the versions that stay although they share v's weights. Only a person knows whether the fault
// lay in those, or in a threshold or decoder, and to withdraw both could take a line's fallback.
func (d *draft) nameSameWeights(v plan.Version) {
	sameFolder, weights, tunings := d.fromSameFolder(v), d.Models[v].Needs.Weights, d.tunings(v)
	for _, other := range without(slices.Sorted(maps.Keys(d.Models)), d.IsWithdrawn) {
		switch {
		case slices.Contains(sameFolder, other):
			d.detail("%s is from the same folder, and differs only in how it decodes pictures: roll it back too, unless that was the fault", other)
		case weights != plan.Digest{} && d.Models[other].Needs.Weights == weights, slices.Contains(tunings, other):
			if line := d.InUse(d.NameOf(other))[other]; line != "" {
				d.detail("%s has the same weights, and stays in service, as on %s: roll it back too, unless the fault was in the other files of %s", other, line, v)
			} else if !d.Models[other].Deleted && (slices.Contains(tunings, other) || d.Rollouts[other] != nil) {
				d.detail("%s has the same weights, and can still be rolled out: roll it back too, unless the fault was in the other files of %s", other, v)
			}
		}
	}
	nameSameVariantWeights(d, v)
	nameSameRunner(d, v)
	d.nameDivergedTwins(v)
}

// nameDivergedTwins tells of the names under which a lost history has brought v's files back after its own rollback of them.
func (d *draft) nameDivergedTwins(v plan.Version) {
	for _, plant := range slices.Sorted(maps.Keys(d.Unconfirmed)) {
		theirs := d.Unconfirmed[plant].Files
		for _, other := range slices.Sorted(maps.Keys(theirs)) {
			if !theirs[other].Same(d.Files(v)) || !d.stays(plant, other, d.WithdrawnFiles()) {
				continue
			}
			words := fmt.Sprintf("%s has the same files as %s, and stays in service in %s, which has diverged: roll it back too, unless that was meant", other, v, plant)
			if !slices.Contains(d.entry.Details, words) {
				d.detail("%s", words)
			}
		}
	}
}

// buryWithdrawals takes over the rollbacks of another history: its names, and its files under any name that they have here.
// Whoever waits for one of them then waits for every line again.
func (d *draft) buryWithdrawals(names []plan.Version, files plan.Withdrawals, why string) {
	defer inPlace(d)()
	fresh := without(names, d.IsWithdrawn)
	for _, v := range fresh {
		files = files.With(d.Files(v))
	}
	if known := d.WithdrawnFiles(); !slices.Equal(known.With(files...), known) {
		d.raise()
		d.put(Patch{Buried: files})
	}
	ended := d.WithdrawnFiles()
	twins := without(slices.Sorted(maps.Keys(d.Models)), func(v plan.Version) bool {
		return d.IsWithdrawn(v) || slices.Contains(names, v) || !ended.End(d.Files(v))
	})
	for _, v := range fresh {
		d.withdrawOnly(v, why)
		d.detail("rolled back %s", v)
	}
	for _, twin := range twins {
		d.withdrawOnly(twin, "its files were rolled back under another name")
		d.detail("%s is rolled back too, since its files were under another name", twin)
		for _, v := range d.twins(twin) {
			if w, withdrawn := d.Withdrawn[v]; withdrawn && d.Takes(v, twin) {
				added := d.Withdrawn[twin]
				w.Exposed, w.Confirmed, w.Finished, added.To = []fleet.Scope{fleet.Everything}, nil, 0, cmp.Or(added.To, w.To)
				d.put(Patch{Withdrawn: map[plan.Version]Withdrawal{v: w, twin: added}})
			}
		}
	}
	if len(fresh) > 0 {
		nameKin(d, fresh)
	}
}

// NoteWeights completes the records of versions from before release 4.
type NoteWeights struct {
	Weights map[plan.Version]plan.Digest
	Tunings map[plan.Version]api.Tuning
}

func (c NoteWeights) decide(d *draft) error { //nolint:unparam // Command needs the result
	d.unrecorded = true
	for _, v := range slices.Sorted(maps.Keys(c.Weights)) {
		if m, known := d.Models[v]; known && m.Needs.Weights != c.Weights[v] {
			m.Needs.Weights, m.Needs.Tuning = c.Weights[v], c.Tunings[v]
			d.saveModel(m)
		}
	}
	return nil
}
