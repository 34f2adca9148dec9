package plan

import (
	"slices"

	"kestrel/internal/fleet"
)

// SameVariant reports whether two nodes run the same files for a version.
func (p *Plan) SameVariant(v Version, a, b fleet.NodeID) bool {
	if len(p.Variants[v]) == 0 {
		return true
	}
	ours, _ := p.VariantOf(v, a)
	theirs, _ := p.VariantOf(v, b)
	return ours.Name == theirs.Name
}

// Stored returns every form in which a machine may store the version: its variants, or else the whole.
func (p *Plan) Stored(v Version) (models []Model) {
	for _, variant := range p.Variants[v] {
		models = append(models, variant.Model)
	}
	if len(models) == 0 {
		return []Model{p.Models[v]}
	}
	return models
}

// StoredFor returns those of Stored that the nodes in a scope run, on the lines that have the version or are to get it.
func (p *Plan) StoredFor(v Version, scope fleet.Scope) []Model {
	variants := p.Variants[v]
	if len(variants) == 0 {
		return p.Stored(v)
	}
	needed := map[Model]bool{}
	for i := range p.Lines {
		line := &p.Lines[i]
		t := line.Track(p.Models[v].Name)
		has := t.Prefetch == v || t.Candidate != nil && t.Candidate.Version == v || slices.ContainsFunc(t.Releases(), func(r Release) bool { return r.Version == v })
		for _, n := range line.Nodes {
			if variant, fits := variants.For(line.TagsOf(n.ID)); has && fits && scope.Covers(string(n.ID)) {
				needed[variant.Model] = true
			}
		}
	}
	return slices.DeleteFunc(p.Stored(v), func(m Model) bool { return !needed[m] })
}

// On returns the variants that some of a line's nodes run, in order.
func (vs Variants) On(line fleet.Line, nodes []fleet.Node) (names []VariantName) {
	for _, n := range nodes {
		if variant, fits := vs.For(line.TagsOf(n.ID)); fits && !slices.Contains(names, variant.Name) {
			names = append(names, variant.Name)
		}
	}
	slices.Sort(names)
	return names
}

// Testable returns the variants that a line's labels can pass, given those of its baseline. A pass says only that a variant is no
// worse than the baseline on the same nodes, so that must itself have passed on each of them.
func (vs Variants) Testable(line fleet.Line, baseline Variants) []VariantName {
	var trusted, untrusted []fleet.Node
	for _, n := range line.Nodes {
		switch old, fits := baseline.For(line.TagsOf(n.ID)); {
		case n.OneSlot:
		case len(baseline) == 0 || old.Passed:
			trusted = append(trusted, n)
		case fits:
			untrusted = append(untrusted, n)
		}
	}
	spoilt := vs.On(line, untrusted)
	return slices.DeleteFunc(vs.On(line, trusted), func(name VariantName) bool { return slices.Contains(spoilt, name) })
}

// Mixed returns the variants that the line can run in shadow, if there are several. The line's own labels must cover each.
func (vs Variants) Mixed(line fleet.Line) []VariantName {
	if len(vs) == 0 {
		return nil
	}
	names := vs.On(line, slices.DeleteFunc(slices.Clone(line.Nodes), func(n fleet.Node) bool { return n.OneSlot || n.Maintenance }))
	if len(names) < 2 {
		return nil
	}
	return names
}
