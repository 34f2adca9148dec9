package fleet

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"kestrel/internal/platform/yamlfile"
)

// A plant has at most MaxClasses classes of defect, each with a name of at most MaxClassName bytes.
const (
	MaxClasses   = 50
	MaxClassName = 64
)

const maxClassModels = 1000

// Class returns the fleet file's spelling of a class of defect. Case and surrounding spaces do not matter.
func (s Site) Class(name string) (string, bool) {
	name = strings.TrimSpace(name)
	if i := slices.IndexFunc(s.Classes, func(class string) bool { return strings.EqualFold(class, name) }); i >= 0 {
		return s.Classes[i], true
	}
	return "", false
}

// readClasses returns a Site with only the fleet's classes, followed by those that v adds. A plant may add to a class's models.
func readClasses(v yamlfile.Value, inherited Site) Site {
	s := Site{Classes: slices.Clone(inherited.Classes), ClassModels: maps.Clone(inherited.ClassModels)}
	for _, item := range v.List() {
		var models []yamlfile.Value
		if !item.IsScalar() {
			f := item.Fields("name", "models")
			item, models = f["name"].Required(), f["models"].List()
		}
		name := strings.TrimSpace(item.Text(""))
		_, repeated := s.Class(name)
		switch {
		case name == "" || len(name) > MaxClassName || strings.ContainsFunc(name, unicode.IsControl):
			item.Failf("a class of defect needs a name of 1 to %d bytes, on one line", MaxClassName)
		case repeated:
		case len(s.Classes) == MaxClasses:
			item.Failf("a plant may have at most %d classes of defect", MaxClasses)
		default:
			s.Classes = append(s.Classes, name)
		}
		class, _ := s.Class(name)
		for _, model := range models {
			s.addClassModel(class, model)
		}
	}
	return s
}

func (s *Site) addClassModel(class string, v yamlfile.Value) {
	model, err := ParseModelName(v.Text(""))
	v.Check(err)
	if s.ClassModels == nil {
		s.ClassModels = map[string][]ModelName{}
	}
	switch known := s.ClassModels[class]; {
	case len(known) == maxClassModels:
		v.Failf("a class may have at most %d models", maxClassModels)
	case !slices.Contains(known, model):
		s.ClassModels[class] = append(slices.Clip(known), model)
	}
}

func (s Site) describeClassModels() string {
	var each []string
	for _, class := range slices.Sorted(maps.Keys(s.ClassModels)) {
		each = append(each, fmt.Sprintf("%q: %s", class, s.ClassModels[class]))
	}
	return cmp.Or(strings.Join(each, ", "), "none")
}
