package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"kestrel/internal/platform/yamlfile"
)

// ModelName is the name under which stations ask for a model. The zero value is the default name, so that data which
// names no model belongs to that one.
type ModelName string

const defaultModelName = "inspect"

// ParseModelName checks a model's name. The default name and the empty string both give the zero value.
func ParseModelName(s string) (ModelName, error) {
	if s == "" || s == defaultModelName {
		return "", nil
	}
	if err := CheckName(s); err != nil {
		return "", fmt.Errorf("model: %w", err)
	}
	return ModelName(s), nil
}

func (m ModelName) String() string { return cmp.Or(string(m), defaultModelName) }

// MarshalText implements encoding.TextMarshaler.
func (m ModelName) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *ModelName) UnmarshalText(text []byte) (err error) {
	*m, err = ParseModelName(string(text))
	return err
}

// TrackID is a line and a model name. It is the unit of releases, holds, references and counts.
type TrackID struct {
	Line  LineID    `json:"line"`
	Model ModelName `json:"model,omitempty"`
}

var onlyDefault = []ModelName{""}

// Names returns the model names that the line lists. The caller must not change them.
func (l Line) Names() []ModelName {
	if len(l.Models) == 0 {
		return onlyDefault
	}
	return l.Models
}

// Lists reports whether the line has a track of the name.
func (l Line) Lists(m ModelName) bool { return slices.Contains(l.Names(), m) }

// Meant returns the listed name that a person has typed in any case, or else the typed one.
func (l Line) Meant(typed ModelName) ModelName {
	alike := func(m ModelName) bool { return strings.EqualFold(m.String(), typed.String()) }
	if i := slices.IndexFunc(l.Names(), alike); i >= 0 && !l.Lists(typed) {
		return l.Names()[i]
	}
	return typed
}

// Parks reports whether the line's nodes load a name only when it is needed. A line with one name always has it loaded.
func (l Line) Parks() bool { return len(l.Models) > 1 }

// defaultSlots is room for a version, and for its candidate or fallback.
const defaultSlots = 2

// Budget returns how many versions the node may have loaded at once.
func (n Node) Budget() int {
	if n.OneSlot {
		return 1
	}
	return max(defaultSlots, n.Slots)
}

// Spell returns the names as people write them.
func Spell(names []ModelName) []string {
	spelt := make([]string, len(names))
	for i, name := range names {
		spelt[i] = name.String()
	}
	return spelt
}

// On returns the name's track on a line.
func (m ModelName) On(line LineID) TrackID { return TrackID{Line: line, Model: m} }

// ByName returns the lines that list each model name.
func (f *Fleet) ByName() map[ModelName][]Line {
	lines := map[ModelName][]Line{}
	for line := range f.Lines(Everything) {
		for _, model := range line.Names() {
			lines[model] = append(lines[model], line)
		}
	}
	return lines
}

// MaxModelsPerLine is the most model names that a line may list.
const MaxModelsPerLine = 256

// readModels returns nil for a line that has only the default name.
func (r *reader) readModels(v yamlfile.Value) (names []ModelName) {
	items := v.List()
	if v.Present() && (len(items) == 0 || len(items) > MaxModelsPerLine) {
		v.Failf("list 1 to %d model names, or leave models out for %s alone", MaxModelsPerLine, defaultModelName)
		return nil
	}
	for _, item := range items {
		text := item.Text("")
		item.Check(CheckName(text))
		name, _ := ParseModelName(text)
		// Names are in paths, and two spellings of one product are a slip.
		spelt := cmp.Or(r.models[strings.ToLower(text)], text)
		switch {
		case spelt != text:
			item.Failf("the model names %s and %s differ only in case", text, spelt)
		case slices.Contains(names, name):
			item.Failf("the line lists the model %s twice", name)
		}
		r.models[strings.ToLower(text)], names = spelt, append(names, name)
	}
	if slices.Equal(names, onlyDefault) {
		return nil
	}
	return names
}
