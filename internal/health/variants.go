package health

import (
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// VariantEvidence is what a plant's labels have shown of one release's variants.
type VariantEvidence struct {
	Version plan.Version `json:"version"`
	Since   plan.Epoch   `json:"since"`
	// Passed lists the variants whose own parts are within a plant's limit on lost defects.
	Passed []plan.VariantName `json:"passed,omitempty"`
	// Covered lists the lines with several variants whose own labels rule out a gross loss for each.
	Covered []fleet.LineID `json:"covered,omitempty"`
}
