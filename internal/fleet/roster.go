package fleet

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"kestrel/internal/yamlfile"
)

// Plant returns the plant with the given id, or nil.
func (f *Fleet) Plant(id PlantID) *Plant {
	for i := range f.Plants {
		if f.Plants[i].ID == id {
			return &f.Plants[i]
		}
	}
	return nil
}

// Lines yields, in roster order, each line that lies within the scope or holds the node that it names.
func (f *Fleet) Lines(s Scope) iter.Seq[Line] {
	return func(yield func(Line) bool) {
		for _, p := range f.Plants {
			if !s.Touches(string(p.ID)) {
				continue
			}
			for _, l := range p.Lines {
				if s.Touches(string(l.ID)) && !yield(l) {
					return
				}
			}
		}
	}
}

// Has reports whether the scope covers any node.
func (f *Fleet) Has(s Scope) bool {
	for l := range f.Lines(s) {
		if slices.ContainsFunc(l.Nodes, func(n Node) bool { return s.Covers(string(n.ID)) }) {
			return true
		}
	}
	return false
}

// Touches reports whether the scope covers the plant, line or node named id, or lies within it.
func (s Scope) Touches(id string) bool { return s.Covers(id) || Scope(id).Covers(string(s)) }

// Kind returns "plant", "line" or "node", by the scope's form.
func (s Scope) Kind() string {
	return [...]string{"plant", "line", "node"}[min(2, strings.Count(string(s), "/"))]
}

// Scopes is a set of scopes.
type Scopes map[Scope]bool

// NewScopes returns the set of the given scopes.
func NewScopes(list ...Scope) Scopes {
	set := make(Scopes, len(list))
	for _, s := range list {
		set[s] = true
	}
	return set
}

// CoversLine reports whether any of the scopes covers the whole line.
func (s Scopes) CoversLine(l LineID) bool { return s[Everything] || s[Scope(l.Plant())] || s[Scope(l)] }

// CoversNode reports whether any of the scopes covers the node.
func (s Scopes) CoversNode(n NodeID) bool {
	return len(s) > 0 && (s[Scope(n)] || s.CoversLine(n.Line()))
}

// Cover returns the fewest scopes that cover just the chosen lines.
func (f *Fleet) Cover(chosen func(LineID) bool) []Scope {
	var scopes []Scope
	whole := 0
	for _, p := range f.Plants {
		start := len(scopes)
		for _, l := range p.Lines {
			if chosen(l.ID) {
				scopes = append(scopes, Scope(l.ID))
			}
		}
		if len(scopes)-start == len(p.Lines) {
			scopes = append(scopes[:start], Scope(p.ID))
			whole++
		}
	}
	if whole > 0 && whole == len(f.Plants) {
		return []Scope{Everything}
	}
	return scopes
}

// Diff says in plain words how next differs from f, one change a line. It is empty only if they are the same.
func (f *File) Diff(next *File) []string {
	diff := diffEach(f.Plants, next.Plants, "the fleet", "plant",
		func(p Plant) string { return string(p.ID) }, diffPlant)
	diff = changed(diff, "health_max_age", yamlfile.FormatDuration(f.Settings.HealthMaxAge), yamlfile.FormatDuration(next.Settings.HealthMaxAge))
	diff = changed(diff, "verdict_deadline", f.Settings.VerdictDeadline, next.Settings.VerdictDeadline)
	diff = changed(diff, "min_serving_per_line", f.Settings.MinServing, next.Settings.MinServing)
	diff = changed(diff, "max_unavailable_per_line", f.Settings.MaxUnavailable, next.Settings.MaxUnavailable)
	diff = changed(diff, "uplink_cap", f.Settings.UplinkCap, next.Settings.UplinkCap)
	if !maps.Equal(f.LinkRates, next.LinkRates) {
		diff = append(diff, "change the plants' link_rate")
	}
	return diff
}

func diffPlant(old, next Plant) []string {
	diff := diffEach(old.Lines, next.Lines, string(old.ID), "line", func(l Line) string { return string(l.ID) }, diffLine)
	diff = changed(diff, string(old.ID)+" sends labels", !old.NoLabels, !next.NoLabels)
	diff = changed(diff, string(old.ID)+" retention", yamlfile.FormatDuration(old.Retention), yamlfile.FormatDuration(next.Retention))
	diff = changed(diff, string(old.ID)+" link_cap", old.LinkCap, next.LinkCap)
	diff = changed(diff, string(old.ID)+" lan_cap", old.LANCap, next.LANCap)
	if len(diff) == 0 && old.Site != next.Site {
		diff = append(diff, fmt.Sprintf("change the settings of %s", old.ID))
	}
	return diff
}

func diffLine(old, next Line) []string {
	return diffEach(old.Nodes, next.Nodes, string(old.ID), "node", func(n Node) string { return string(n.ID) }, diffNode)
}

func diffNode(old, next Node) []string {
	if old == next {
		return nil
	}
	diff := changed(nil, string(old.ID)+" maintenance", old.Maintenance, next.Maintenance)
	return changed(diff, string(old.ID)+" has one slot", old.OneSlot, next.OneSlot)
}

func changed[T comparable](diff []string, what string, old, next T) []string {
	if old == next {
		return diff
	}
	return append(diff, fmt.Sprintf("change %s: %v -> %v", what, old, next))
}

// diffEach matches two lists by id, and compares the items that both have.
func diffEach[T any](old, next []T, parent, kind string, id func(T) string, compare func(old, next T) []string) []string {
	places := make(map[string]int, len(old))
	for i, item := range old {
		places[id(item)] = i
	}
	var diff []string
	var kept []int
	for _, item := range next {
		if i, ok := places[id(item)]; ok {
			diff, kept = append(diff, compare(old[i], item)...), append(kept, i)
			delete(places, id(item))
		} else {
			diff = append(diff, fmt.Sprintf("add %s %s", kind, id(item)))
		}
	}
	for _, i := range slices.Sorted(maps.Values(places)) {
		diff = append(diff, fmt.Sprintf("remove %s %s", kind, id(old[i])))
	}
	if !slices.IsSorted(kept) {
		diff = append(diff, fmt.Sprintf("reorder the %ss of %s", kind, parent))
	}
	return diff
}
