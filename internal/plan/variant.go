package plan

import (
	"slices"

	"kestrel/internal/fleet"
)

// VariantName names one of a version's variants. It is empty for a version that has none.
type VariantName string

// Variant is the part of a version's files that one kind of machine runs.
type Variant struct {
	Name VariantName `json:"name"`
	// Tags says which nodes it is for. Only a version's last variant may have none, and that fits every node.
	Tags fleet.TagFilter `json:"tags,omitempty"`
	// Model is the subset of the files that such a node stores. Withdrawals and holds go by the whole, which is in Plan.Models.
	Model Model `json:"model"`
	// Weights is the digest of its weights, by which a rollback names the versions that share them.
	Weights Digest `json:"weights,omitzero"`
	// Runner is the name under which its runner was allowed, or empty for the host's.
	Runner string `json:"runner,omitempty"`
	// Passed says that it has passed a gate, or that a person has let it through. Its nodes otherwise mark every verdict.
	Passed bool `json:"passed,omitempty"`
}

// Variants lists a version's variants in the order of its manifest.
type Variants []Variant

// For returns the first variant that the tags fit, and false if they fit none.
func (vs Variants) For(tags fleet.Tags) (Variant, bool) {
	if i := slices.IndexFunc(vs, func(v Variant) bool { return v.Tags.Fits(tags) }); i >= 0 {
		return vs[i], true
	}
	return Variant{}, false
}

// VariantOf returns the variant of a version that a node runs. A version without variants is its own only one, with no name.
// It returns false if the plan lacks the version, or if the node fits none of its variants.
func (p *Plan) VariantOf(v Version, node fleet.NodeID) (Variant, bool) {
	variants := p.Variants[v]
	if len(variants) == 0 {
		model, listed := p.Models[v]
		only := Variant{Model: model}
		if runners := p.Runners[v]; len(runners) > 0 {
			only.Runner = runners[0].Name
		}
		return only, listed
	}
	var tags fleet.Tags
	if line := p.Line(node.Line()); line != nil {
		tags = line.TagsOf(node)
	}
	return variants.For(tags)
}

// Runner is a runner that a version brings in its own folder.
type Runner struct {
	// Name is that under which it was allowed, and Digest that of its folder.
	Name   string `json:"name"`
	Digest Digest `json:"digest"`
}
