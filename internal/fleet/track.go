package fleet

import "cmp"

// ModelName is the name under which stations ask for a model. The zero value is the default name, so that data which
// names no model belongs to that one.
type ModelName string

func (m ModelName) String() string { return cmp.Or(string(m), "inspect") }

// TrackID is a line and a model name. It is the unit of releases, holds, references and counts.
type TrackID struct {
	Line  LineID    `json:"line"`
	Model ModelName `json:"model,omitempty"`
}
