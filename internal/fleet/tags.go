package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"kestrel/internal/platform/yamlfile"
)

// MaxTags is the most tags that a line may have, and the most values that a model may list for one.
const MaxTags = 32

// Tags say what a line makes or has, such as product: knuckle.
type Tags map[string]string

func (t Tags) String() string {
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(t)) {
		pairs = append(pairs, key+"="+t[key])
	}
	return cmp.Or(strings.Join(pairs, " "), "no tags")
}

// TagsOf returns the tags that choose a node's variants: the line's, with those that the node's own add or change.
// The caller must not change them.
func (l Line) TagsOf(id NodeID) Tags {
	i := slices.IndexFunc(l.Nodes, func(n Node) bool { return n.ID == id })
	if i < 0 || len(l.Nodes[i].Tags) == 0 {
		return l.Tags
	}
	tags := Tags{}
	maps.Copy(tags, l.Tags)
	maps.Copy(tags, l.Nodes[i].Tags)
	return tags
}

// readTags returns the inherited tags, with those that v adds or changes.
func readTags(v yamlfile.Value, inherited Tags) Tags {
	entries := tagEntries(v)
	if len(entries) == 0 {
		return inherited
	}
	tags := Tags{}
	maps.Copy(tags, inherited)
	for _, e := range entries {
		tags[e.Key] = tagValue(e.Value)
	}
	if len(tags) > MaxTags {
		v.Failf("a line or node may have at most %d tags", MaxTags)
	}
	return tags
}

func tagEntries(v yamlfile.Value) []yamlfile.Entry {
	entries := v.Entries()
	for _, e := range entries {
		e.Value.Check(CheckName(e.Key))
	}
	return entries
}

func tagValue(v yamlfile.Value) string {
	value := v.Text("")
	v.Check(CheckName(value))
	return value
}

// TagFilter says which lines a model is for: those that have, for every key, one of its values. An empty one fits all.
type TagFilter map[string][]string

// ReadTagFilter reads a mapping from each key to a value or a list of them.
func ReadTagFilter(v yamlfile.Value) TagFilter {
	entries := tagEntries(v)
	if len(entries) == 0 {
		return nil
	}
	filter := TagFilter{}
	for _, e := range entries {
		for _, item := range e.Value.List() {
			filter[e.Key] = append(filter[e.Key], tagValue(item))
		}
		if count := len(filter[e.Key]); count == 0 || count > MaxTags || len(filter) > MaxTags {
			e.Value.Failf("give up to %d tags, each with 1 to %d values", MaxTags, MaxTags)
		}
	}
	return filter
}

// Fits reports whether a line with these tags passes the filter.
func (f TagFilter) Fits(tags Tags) bool {
	for key, values := range f {
		if !slices.Contains(values, tags[key]) {
			return false
		}
	}
	return true
}

func (f TagFilter) String() string {
	var terms []string
	for _, key := range slices.Sorted(maps.Keys(f)) {
		terms = append(terms, key+"="+strings.Join(f[key], " or "))
	}
	return strings.Join(terms, " and ")
}

// ParseSelector is ParseScope for the places that also take KEY=VALUE, which selects the lines with that tag.
// Only a Fleet can say what such a scope covers: see Fleet.Lines and Fleet.Select.
func ParseSelector(s string) (Scope, error) {
	key, value, tagged := Scope(s).Tag()
	if !tagged {
		return ParseScope(s)
	}
	if err := cmp.Or(CheckName(key), CheckName(value)); err != nil {
		return "", fmt.Errorf("%.80q is not one tag, such as product=knuckle: %w", s, err)
	}
	return Scope(s), nil
}

// Tag returns the tag by which the scope selects lines, if it does.
func (s Scope) Tag() (key, value string, ok bool) { return strings.Cut(string(s), "=") }

// Select returns the set of the scopes, with each tag replaced by the lines that have it.
func (f *Fleet) Select(scopes ...Scope) Scopes {
	set := NewScopes(scopes...)
	for _, s := range scopes {
		if _, _, tagged := s.Tag(); tagged {
			delete(set, s)
			for line := range f.Lines(s) {
				set[Scope(line.ID)] = true
			}
		}
	}
	return set
}
