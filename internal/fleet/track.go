package fleet

import (
	"cmp"
	"fmt"
	"slices"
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
