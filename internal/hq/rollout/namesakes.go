package rollout

import (
	"fmt"
	"maps"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// An HQ that has lost a version may give its name to other files, before a plant that has the lost one calls. That plant's
// verdicts, records and decisions go on meaning the lost files by the name, so its plans never list HQ's version.

// Namesakes has HQ's name for each such version of one plant. That is "" if the lost history had withdrawn the version, and
// HQ cannot tell which of the withdrawn files it had.
type Namesakes map[plan.Version]plan.Version

// nameFor returns HQ's name for another history's version, which is longer if HQ has given that one to other files.
func (s *State) nameFor(v plan.Version, files plan.Files) plan.Version {
	taken, same := archived(s, v, files)
	if _, known := s.Models[v]; known {
		taken, same = true, s.Files(v).Same(files)
	}
	if taken && !same && files.Digest != (plan.Digest{}) {
		return plan.Version(fmt.Sprintf("%.50s.%.12s", v, files.Digest))
	}
	return v
}

// NameIn returns HQ's name for the version that a plant knows as v.
func (s *State) NameIn(plant fleet.PlantID, v plan.Version) plan.Version {
	if own, differs := s.Namesakes[plant][v]; differs {
		return own
	}
	return v
}

// HasNamesake reports whether the plant knows other files by the name of HQ's version.
func (s *State) HasNamesake(plant fleet.PlantID, v plan.Version) bool { return s.NameIn(plant, v) != v }

// WhyNamesake tells a person why a plant cannot run HQ's version, and what to do.
func WhyNamesake(plant fleet.PlantID, v plan.Version) string {
	return fmt.Sprintf("%s names other files in %s, so HQ's can go there only under a new name: use model publish --from %[1]s", v, plant)
}

// WithdrewNamesake reports whether a history that has withdrawn the name v, and all these files, meant others than HQ does.
func (s *State) WithdrewNamesake(v plan.Version, files plan.Withdrawals) bool {
	_, known := s.Models[v]
	return known && !s.IsWithdrawn(v) && len(files) > 0 && !slices.ContainsFunc(files, s.Files(v).Same)
}

// keepNamesakes records those that another history's plan shows.
func (d *draft) keepNamesakes(p *plan.Plan) {
	found := Namesakes{}
	for _, v := range p.Withdrawn {
		if !d.WithdrewNamesake(v, p.Withdrawals) {
			continue
		}
		found[v] = d.Namesakes[p.Plant][v]
		for _, files := range p.Withdrawals {
			if own := d.nameFor(v, files); d.IsWithdrawn(own) {
				found[v] = own
			}
		}
	}
	for v := range p.Models {
		if own := d.nameFor(v, p.Files(v)); own != v {
			found[v] = own
		}
	}
	for _, v := range slices.Sorted(maps.Keys(found)) {
		if old, noted := d.Namesakes[p.Plant][v]; !noted || old == "" && found[v] != "" {
			d.raise()
			d.put(Patch{Namesakes: map[fleet.PlantID]Namesakes{p.Plant: overlay(d.Namesakes[p.Plant], Namesakes{v: found[v]})}})
			d.sayNamesake(p.Plant, v)
		}
	}
}

func (d *draft) sayNamesake(plant fleet.PlantID, v plan.Version) {
	if own := d.NameIn(plant, v); own != "" {
		d.detail("HQ knows the %s of %s as %s", v, plant, own)
	}
	if !d.IsWithdrawn(v) {
		d.detail("%s", WhyNamesake(plant, v))
	}
}

// inOwnNames returns a plant's decisions under HQ's names.
func (s *State) inOwnNames(plant fleet.PlantID, locals plan.Locals) plan.Locals {
	if len(s.Namesakes[plant]) == 0 {
		return locals
	}
	locals = slices.Clone(locals)
	for i, l := range locals {
		// HQ's rollback stops its name in every plant. One that only remembers that says nothing of its own files.
		if l.Kind != plan.Remembered || !s.IsWithdrawn(l.Version) {
			locals[i].Version = s.NameIn(plant, l.Version)
		}
	}
	return locals
}

// addPlantsNames repeats a plan's rollbacks under the plant's own names, for a node that cannot leave a lost version.
func (s *State) addPlantsNames(p *plan.Plan) {
	for _, v := range slices.Sorted(maps.Keys(s.Namesakes[p.Plant])) {
		own := s.NameIn(p.Plant, v)
		if i, listed := slices.BinarySearch(p.Withdrawn, v); !listed && (own == "" || s.IsWithdrawn(own)) {
			p.Withdrawn = slices.Insert(p.Withdrawn, i, v)
		}
		for _, l := range p.Locals {
			if l.Version == own {
				l.Version = v
				p.Locals = append(p.Locals, l)
			}
		}
	}
}
