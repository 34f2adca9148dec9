package api

import (
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Variant is one of a version's variants, and where it is for.
type Variant struct {
	Name plan.VariantName `json:"name"`
	Tags fleet.TagFilter  `json:"tags,omitempty"`
	// Runner is the name of the one that it brings, or empty for the nodes' own.
	Runner string `json:"runner,omitempty"`
	// Size is what a node stores of it.
	Size int64 `json:"size"`
	// Lines covers those that the version is for, and that have a node of this variant.
	Lines []fleet.Scope `json:"lines"`
	// Basis says why it may give unmarked verdicts. Without one, its nodes mark every verdict.
	Basis VariantBasis `json:"basis,omitempty"`
}

// VariantBasis says how a variant has come to be trusted.
type VariantBasis string

// The bases.
const (
	// VariantPassed has passed a plant's limit on its own parts.
	VariantPassed VariantBasis = "passed"
	// VariantWaived was let through by a person, who approved or waived a wave, or wrote a first wave that gives verdicts.
	VariantWaived VariantBasis = "waived"
	// VariantInitial was given to lines with --initial.
	VariantInitial VariantBasis = "initial"
)

// ActionPassVariant records a VariantPassed.
const ActionPassVariant Action = "pass_variant"
