package past

import (
	"reflect"
	"sync"

	"kestrel/internal/plan"
)

// Mentions has the versions and digests that occur in some values. It looks at every field, so a rule that comes to store a
// version somewhere new keeps that version in the state with no further code, and a new command recalls those that it names.
type Mentions struct {
	Versions map[plan.Version]bool
	Digests  map[plan.Digest]bool
}

// MentionsIn returns those of the values, which must hold no cycle.
func MentionsIn(values ...any) Mentions {
	m := Mentions{map[plan.Version]bool{}, map[plan.Digest]bool{}}
	for _, value := range values {
		m.add(reflect.ValueOf(value))
	}
	delete(m.Versions, "")
	delete(m.Digests, plan.Digest{})
	return m
}

var versionType, digestType = reflect.TypeFor[plan.Version](), reflect.TypeFor[plan.Digest]()

func (m Mentions) add(v reflect.Value) {
	if !v.IsValid() || !mayMention(v.Type()) {
		return
	}
	switch kind := v.Kind(); {
	case v.Type() == versionType:
		m.Versions[plan.Version(v.String())] = true
	case v.Type() == digestType:
		var digest plan.Digest
		for i := range digest {
			digest[i] = byte(v.Index(i).Uint()) // the field may be unexported, which rules out a copy of the whole
		}
		m.Digests[digest] = true
	case kind == reflect.Pointer, kind == reflect.Interface:
		m.add(v.Elem())
	case kind == reflect.Struct:
		for i := range v.NumField() {
			m.add(v.Field(i))
		}
	case kind == reflect.Map:
		for each := v.MapRange(); each.Next(); {
			m.add(each.Key())
			m.add(each.Value())
		}
	default:
		for i := range v.Len() {
			m.add(v.Index(i))
		}
	}
}

// mentioning remembers the answers of mayMention.
var mentioning sync.Map

// mayMention spares a walk through the fleet file and the gate's numbers, which are most of the bytes.
func mayMention(t reflect.Type) bool {
	may, known := mentioning.Load(t)
	if !known {
		may = reaches(t, map[reflect.Type]bool{})
		mentioning.Store(t, may)
	}
	return may.(bool)
}

func reaches(t reflect.Type, seen map[reflect.Type]bool) bool {
	if seen[t] {
		return false
	}
	seen[t] = true
	switch kind := t.Kind(); {
	case t == versionType, t == digestType, kind == reflect.Interface:
		return true
	case kind == reflect.Map:
		return reaches(t.Key(), seen) || reaches(t.Elem(), seen)
	case kind == reflect.Pointer, kind == reflect.Slice, kind == reflect.Array:
		return reaches(t.Elem(), seen)
	case kind == reflect.Struct:
		for i := range t.NumField() {
			if reaches(t.Field(i).Type, seen) {
				return true
			}
		}
	}
	return false
}
