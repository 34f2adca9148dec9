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

// A variant gives unmarked verdicts only on a basis of its own, which its version's record keeps. Nodes enforce that, so the
// rest of this file only sees to it that a sound variant has a basis by the time that it serves. See journal/variants.md.

// PlanVariants returns a version's variants as plans have them.
func PlanVariants(s *State, v plan.Version) (variants plan.Variants) {
	m := s.Models[v]
	for _, needs := range m.Needs.Variants {
		needs.Model.Name = m.Name
		variants = append(variants, plan.Variant{
			Name: needs.Name, Tags: needs.Tags, Model: needs.Model, Weights: needs.Weights,
			Runner: s.Runners.NameOf(needs.Bundled), Passed: m.Bases[needs.Name] != "",
		})
	}
	return variants
}

// DescribeVariants returns a version's variants for people.
func DescribeVariants(s *State, v plan.Version) (list []api.Variant) {
	variants := PlanVariants(s, v)
	if len(variants) == 0 {
		return nil
	}
	lines := map[plan.VariantName]map[fleet.LineID]bool{}
	for _, variant := range variants {
		lines[variant.Name] = map[fleet.LineID]bool{}
	}
	for line := range s.Fleet.Lines(fleet.Everything) {
		for _, name := range variants.On(line, line.Nodes) {
			lines[name][line.ID] = s.isFor(v, line)
		}
	}
	for _, variant := range variants {
		list = append(list, api.Variant{
			Name: variant.Name, Tags: variant.Tags, Runner: variant.Runner, Size: variant.Model.Size,
			Lines: append([]fleet.Scope{}, s.Fleet.Cover(in(lines[variant.Name]))...), Basis: s.Models[v].Bases[variant.Name],
		})
	}
	return list
}

// VariantOrigin returns the stored version from which a variant's files derive.
func VariantOrigin(s *State, files plan.Digest) (whole plan.Digest, name plan.VariantName) {
	for _, m := range s.Models {
		for _, variant := range m.Needs.Variants {
			if variant.Model.Digest == files && !m.Deleted {
				return m.Digest, variant.Name
			}
		}
	}
	return whole, ""
}

func atWork(line fleet.Line) []fleet.Node {
	return without(line.Nodes, func(n fleet.Node) bool { return n.Maintenance })
}

// unfitNodes returns those of a line that fit none of the version's variants.
func unfitNodes(s *State, v plan.Version, line fleet.Line) (nodes []fleet.NodeID) {
	if needs := s.Models[v].Needs; len(needs.Variants) > 0 {
		for _, n := range atWork(line) {
			if _, fits := needs.On(line.TagsOf(n.ID)); !fits {
				nodes = append(nodes, n.ID)
			}
		}
	}
	return nodes
}

// UnfitWords says that some nodes fit none of the version's variants.
func UnfitWords(s *State, v plan.Version, nodes []fleet.NodeID) string {
	var tags []string
	for _, variant := range s.Models[v].Needs.Variants {
		tags = append(tags, variant.Tags.String())
	}
	return fmt.Sprintf("no variant of %s fits %s, since they are for %s", v, prose.Some(nodes), prose.List(tags, len(tags)))
}

// checkFit refuses a rollout to a node that would never take it.
func checkFit(s *State, v plan.Version, t *Targets) error {
	var unfit []fleet.NodeID
	for line := range s.Fleet.Lines(fleet.Everything) {
		if _, reached := t.Lines[line.ID]; reached {
			unfit = append(unfit, unfitNodes(s, v, line)...)
		}
	}
	if len(unfit) > 0 {
		return refused("%s: give those nodes such tags, add a variant without tags, or list their lines under except", UnfitWords(s, v, unfit))
	}
	return nil
}

// dueVersions returns the versions that a line serves or is about to.
func dueVersions(s *State, line fleet.Line) (versions []plan.Version) {
	for _, model := range line.Names() {
		track := model.On(line.ID)
		versions = append(versions, s.Releases(track).Head().Version, s.Target(track).Version)
		if r, _ := s.Occupant(track); r != nil {
			versions = append(versions, r.Version)
		}
	}
	return slices.Compact(versions)
}

// checkRosterFits refuses a fleet file that leaves a node with no variant of what its line runs, unless it had none before.
func checkRosterFits(d *draft, before *State) error {
	unfit := map[plan.Version][]fleet.NodeID{}
	for line := range d.Fleet.Lines(fleet.Everything) {
		for _, v := range dueVersions(&d.State, line) {
			nodes := unfitNodes(&d.State, v, line)
			if len(nodes) == 0 {
				continue
			}
			for old := range before.Fleet.Lines(fleet.Scope(line.ID)) {
				if slices.Contains(dueVersions(before, old), v) {
					nodes = without(nodes, among(unfitNodes(before, v, old)))
				}
			}
			if len(nodes) > 0 {
				unfit[v] = append(unfit[v], nodes...)
			}
		}
	}
	for _, v := range slices.Sorted(maps.Keys(unfit)) {
		return refused("%s: give those nodes such tags, or keep them in maintenance until their lines have a version that fits", UnfitWords(&d.State, v, unfit[v]))
	}
	return nil
}

// vouch gives a basis to those of the variants that have none. A pass replaces any other.
func vouch(d *draft, v plan.Version, names []plan.VariantName, basis api.VariantBasis) (changed []plan.VariantName) {
	m := d.Models[v]
	for _, name := range names {
		if old := m.Bases[name]; old == "" || basis == api.VariantPassed && old != basis {
			m.Bases, changed = overlay(m.Bases, map[plan.VariantName]api.VariantBasis{name: basis}), append(changed, name)
		}
	}
	if len(changed) > 0 {
		d.raise()
		d.saveModel(m)
	}
	return changed
}

// vouchInitial lets the variants serve that --initial has just given to lines.
func vouchInitial(d *draft, before *State, v plan.Version) {
	variants := PlanVariants(&d.State, v)
	if len(variants) == 0 {
		return
	}
	for line := range d.Fleet.Lines(fleet.Everything) {
		if track := d.NameOf(v).On(line.ID); len(before.Releases(track)) == 0 && d.Releases(track).Head().Version == v {
			vouch(d, v, variants.On(line, line.Nodes), api.VariantInitial)
		}
	}
}

// firstLive returns the wave in which each variant first gives verdicts. A parked line counts for none: it runs a shadow of its
// own once its product returns.
func firstLive(s *State, v plan.Version, t *Targets) map[plan.VariantName]int {
	variants, waves := PlanVariants(s, v), map[plan.VariantName]int{}
	if len(variants) == 0 {
		return nil
	}
	for line := range s.Fleet.Lines(fleet.Everything) {
		if place, reached := t.Lines[line.ID]; reached && !place.Parked() {
			for _, name := range variants.On(line, atWork(line)) {
				waves[name] = min(cmp.Or(waves[name], place.Live), place.Live)
			}
		}
	}
	return waves
}

// testable returns the variants that a line's labels can pass, beside what it serves without the version.
func testable(s *State, v plan.Version, line fleet.Line) []plan.VariantName {
	baseline := s.StandingOf(s.NameOf(v).On(line.ID)).Fallback.Version
	return PlanVariants(s, v).Testable(line, PlanVariants(s, baseline))
}

// testers returns the plants that can pass a variant by the end of a wave: they send labels, and have a required node that
// runs it beside a baseline that has passed.
func testers(s *State, r *Rollout, t *Targets, name plan.VariantName, wave int) (plants []fleet.PlantID) {
	if r.Spec.Gate.MaxRecallDrop == nil {
		return nil
	}
	required, variants := among(slices.Concat(first(t.Required, wave)...)), PlanVariants(s, r.Version)
	for _, p := range s.Fleet.Plants {
		tests := func(line fleet.Line) bool {
			nodes := without(twoSlots(line), func(n fleet.Node) bool { return !required(n.ID) })
			return slices.Contains(variants.On(line, nodes), name) && !s.StaysOn(line.ID, r.Version) && slices.Contains(testable(s, r.Version, line), name)
		}
		if !p.NoLabels && slices.ContainsFunc(p.Lines, tests) {
			plants = append(plants, p.ID)
		}
	}
	return plants
}

// askForUntested makes the first wave that gives verdicts wait for a person, if some variant has no canary to pass on.
func askForUntested(s *State, r *Rollout, t *Targets) {
	r.Untested = nil
	for name, live := range firstLive(s, r.Version, t) {
		if live > 1 && s.Models[r.Version].Bases[name] != api.VariantPassed && len(testers(s, r, t, name, live-1)) == 0 {
			r.Untested = append(r.Untested, name)
		}
	}
	if slices.Sort(r.Untested); len(r.Untested) > 0 {
		r.Spec.Waves = slices.Clone(r.Spec.Waves)
		r.Spec.Waves[approvingWave(r, t)-1].Approve = true
	}
}

func approvingWave(r *Rollout, t *Targets) int {
	_, wave := t.firstToServe()
	return min(wave, len(r.Spec.Waves))
}

// UntestedNote says which variants no canary can test, or returns "".
func UntestedNote(r *Rollout, t *Targets) string {
	if len(r.Untested) == 0 {
		return ""
	}
	return fmt.Sprintf("no required node compares %s on labelled parts, and with an old version that has passed on such nodes, before it serves, so wave %d waits for a person: kestrel rollout approve %s",
		variantWords(r.Untested), approvingWave(r, t), r.Version)
}

func variantWords(names []plan.VariantName) string {
	if len(names) == 1 {
		return "the variant " + string(names[0])
	}
	return "the variants " + prose.List(names, len(names))
}

// vouchForWave lets the variants serve that a person has answered for, as a wave begins. The promotion counts as one more.
func vouchForWave(d *draft, r *Rollout, wave int) {
	t := d.Targets[r.Version]
	if t == nil {
		return
	}
	var names []plan.VariantName
	for name, live := range firstLive(&d.State, r.Version, t) {
		// Whoever writes a first wave that gives verdicts asks for no evidence before it.
		waived := live <= wave && (wave == 1 && !r.PastFirst || slices.Contains(r.WaivedWaves, wave-1))
		if waived || slices.Contains(r.Untested, name) && r.Approved >= approvingWave(r, t) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	if changed := vouch(d, r.Version, names, api.VariantWaived); len(changed) > 0 {
		d.detail("%s may serve with no test on labels before that", variantWords(changed))
	}
}

// VariantsAwaited says which variants the current wave still needs a pass of, or returns "".
func VariantsAwaited(s *State, r *Rollout) string {
	t := s.Targets[r.Version]
	lives := firstLive(s, r.Version, t)
	for _, name := range slices.Sorted(maps.Keys(lives)) {
		if lives[name] > r.Wave()+1 || s.Models[r.Version].Bases[name] == api.VariantPassed {
			continue
		}
		if plants := testers(s, r, t, name, r.Wave()); len(plants) > 0 {
			return fmt.Sprintf("the variant %s needs more labelled defects on its own parts in %s, to show that it keeps a plant's limit", name, prose.Some(plants))
		}
	}
	return ""
}

// PassVariant records that a variant has passed a plant's limit on its own parts.
type PassVariant struct {
	Version plan.Version
	Variant plan.VariantName
	Plant   fleet.PlantID
}

// Due reports whether the pass is news, and counts. While a rollout requires nodes of the variant, only their plants may pass
// it, or each further plant would be one more chance for a bad variant.
func (c PassVariant) Due(s *State) bool {
	m := s.Models[c.Version]
	known := slices.ContainsFunc(m.Needs.Variants, func(v api.VariantNeeds) bool { return v.Name == c.Variant })
	if !known || m.Bases[c.Variant] == api.VariantPassed || s.IsWithdrawn(c.Version) || s.HasNamesake(c.Plant, c.Version) {
		return false
	}
	r := s.Rollouts[c.Version]
	if r == nil || !r.Phase.Active() {
		return true
	}
	t := s.Targets[c.Version]
	plants := testers(s, r, t, c.Variant, min(r.Wave(), max(1, firstLive(s, c.Version, t)[c.Variant]-1)))
	if len(plants) == 0 {
		plants = testers(s, r, t, c.Variant, r.Wave())
	}
	return len(plants) == 0 || slices.Contains(plants, c.Plant)
}

func (c PassVariant) decide(d *draft) error { //nolint:unparam // Command needs the result
	d.say(api.ActionPassVariant, c.Version, "the variant %s of %s has passed on its own parts in %s", c.Variant, c.Version, c.Plant)
	if c.Due(&d.State) {
		vouch(d, c.Version, []plan.VariantName{c.Variant}, api.VariantPassed)
	}
	return nil
}

// withEachVariant adds to the default canaries the best line of each variant that they cannot compare yet.
func withEachVariant(l layout, plants []ranked, canaries []fleet.Scope) []fleet.Scope {
	variants := PlanVariants(l.State, l.rollout.Version)
	for _, variant := range variants {
		var able []fleet.Line
		for _, p := range plants {
			able = append(able, without(p.lines, func(line fleet.Line) bool {
				return p.NoLabels || !slices.Contains(variants.On(line, twoSlots(line)), variant.Name)
			})...)
		}
		if len(able) > 0 && !slices.ContainsFunc(able, func(line fleet.Line) bool { return slices.Contains(canaries, fleet.Scope(line.ID)) }) {
			canaries = append(slices.Clip(canaries), fleet.Scope(slices.MinFunc(able, l.busier).ID))
		}
	}
	return canaries
}

// takersOfEachVariant adds to the nodes that run a halved line's shadow one of each variant that they lack. It takes the
// place of one whose variant another runs too, so that as many keep the fallback.
func takersOfEachVariant(l layout, line fleet.Line, place Place, takers []fleet.NodeID) []fleet.NodeID {
	variants := PlanVariants(l.State, l.rollout.Version)
	if len(variants) == 0 || !place.Halved {
		return takers
	}
	covered := func(nodes []fleet.NodeID) int {
		return len(variants.On(line, without(twoSlots(line), func(n fleet.Node) bool { return !slices.Contains(nodes, n.ID) })))
	}
	for _, n := range twoSlots(line) {
		more := append(slices.Clip(takers), n.ID)
		if covered(more) == covered(takers) {
			continue
		}
		takers = more
		for i := range slices.Backward(more) {
			if fewer := slices.Delete(slices.Clone(more), i, i+1); covered(fewer) == covered(more) {
				takers = fewer
				break
			}
		}
	}
	return takers
}

// nameSameVariantWeights is nameSameWeights for the weights of single variants.
func nameSameVariantWeights(d *draft, v plan.Version) {
	own := d.Models[v].Needs
	for _, other := range slices.Sorted(maps.Keys(d.Models)) {
		theirs := d.Models[other]
		if theirs.Needs.Weights != own.Weights && own.SharesWeights(theirs.Needs) && !theirs.Deleted && !d.IsWithdrawn(other) {
			d.detail("%s shares the weights of a variant with %s: roll it back too, if the fault was in those", other, v)
		}
	}
}
