package fleet

import (
	"iter"
	"slices"
)

// Plant returns the plant with the given id, or nil.
func (f *Fleet) Plant(id PlantID) *Plant {
	if found := f.only(id); len(found) > 0 {
		return &found[0]
	}
	return nil
}

// Lines yields, in roster order, each line that lies within the scope, holds the node that it names, or has its tag.
func (f *Fleet) Lines(s Scope) iter.Seq[Line] {
	key, value, tagged := s.Tag()
	own := LineID(s).Plant()
	return func(yield func(Line) bool) {
		plants := f.Plants
		if !tagged && s != Everything {
			plants = f.only(own)
		}
		for i := range plants {
			p := &plants[i]
			for j := range p.Lines {
				l := &p.Lines[j]
				chosen := s.Touches(string(l.ID)) || tagged && l.Tags[key] == value
				if chosen && !yield(*l) {
					return
				}
			}
		}
	}
}

// Has reports whether the scope covers any node.
func (f *Fleet) Has(s Scope) bool {
	for l := range f.Lines(s) {
		if _, _, tagged := s.Tag(); tagged || slices.ContainsFunc(l.Nodes, func(n Node) bool { return s.Covers(string(n.ID)) }) {
			return true
		}
	}
	return false
}

// Cover returns the fewest scopes that cover just the chosen lines.
func (f *Fleet) Cover(chosen func(LineID) bool) []Scope {
	return f.CoverIn(func(PlantID) bool { return true }, chosen)
}

// CoverSet is Cover for the lines that a set has as true.
func (f *Fleet) CoverSet(lines map[LineID]bool) []Scope {
	plants := map[PlantID]bool{}
	for line := range lines {
		plants[line.Plant()] = true
	}
	return f.CoverIn(func(p PlantID) bool { return plants[p] }, func(line LineID) bool { return lines[line] })
}

// CoverIn is Cover for a caller that knows in which plants the lines are. It reads no others.
func (f *Fleet) CoverIn(plants func(PlantID) bool, chosen func(LineID) bool) []Scope {
	var scopes []Scope
	whole := 0
	for i := range f.Plants {
		p := &f.Plants[i]
		if !plants(p.ID) {
			continue
		}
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
