package plan

import "kestrel/internal/fleet"

// Withdrawal ends one set of files under one model name, whatever versions have them.
type Withdrawal struct {
	Model  fleet.ModelName `json:"model,omitempty"`
	Digest Digest          `json:"digest"`
	// Generation is the last that it ends. Files that a person publishes again in the knowledge of it have a higher one.
	Generation int `json:"generation,omitempty"`
}

// Ends reports whether the withdrawal stops a version that has these files.
func (w Withdrawal) Ends(m Model) bool {
	return m.Name == w.Model && m.Digest == w.Digest && m.Generation <= w.Generation
}
