package fleet

import (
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

// Class returns the fleet file's spelling of a class of defect. Case and surrounding spaces do not matter.
func (s Site) Class(name string) (string, bool) {
	name = strings.TrimSpace(name)
	if i := slices.IndexFunc(s.Classes, func(class string) bool { return strings.EqualFold(class, name) }); i >= 0 {
		return s.Classes[i], true
	}
	return "", false
}

// readClasses returns the fleet's classes, followed by those that v adds.
func readClasses(v yamlfile.Value, inherited []string) []string {
	s := Site{Classes: slices.Clone(inherited)}
	for _, item := range v.List() {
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
	}
	return s.Classes
}
