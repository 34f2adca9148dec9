package api

import (
	"maps"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// ModelNeeds is what HQ must know of a model.json to plan a rollout.
type ModelNeeds struct {
	// Tags says which lines the model is for.
	// They keep it from other products' lines; no gain was measured. A model has none by default, and is then for every
	// line. Give them whenever the fleet's lines have tags. See journal/product-tags.md.
	Tags fleet.TagFilter `json:"tags,omitempty"`
	// Runner is what a node must have among its health.Runners, such as "onnx/cuda". A simulated model needs none.
	Runner string `json:"runner,omitempty"`
	// JPEGHelper is set if a node needs kestrel-jpeg to give the model a JPEG.
	JPEGHelper bool `json:"jpeg_helper,omitempty"`
	// UnnamedDecoder is set if the model takes pictures, and its file names no decoder.
	UnnamedDecoder bool `json:"unnamed_decoder,omitempty"`
	// FolderDigests has the digest that each release's command gives the model's folder, if publishing has recorded a
	// decoder in it. Versions with these digests differ only in that.
	FolderDigests []plan.Digest `json:"folder_digests,omitempty"`
	// Weights is the hash of the model's largest file besides model.json. The leader adds it to earlier records.
	Weights plan.Digest `json:"weights,omitzero"`
	// Thresholds lists the plants and lines that have a threshold of their own.
	Thresholds []fleet.Scope `json:"thresholds,omitempty"`
	Tuning     Tuning        `json:"tuning,omitzero"`
}

// Tuning tells where two versions that differ only in their overrides can give different verdicts.
type Tuning struct {
	// Base is the digest that the model has without its overrides. It is zero for one that has no thresholds.
	Base plan.Digest `json:"base"`
	// Overrides has a hash of each.
	Overrides map[fleet.Scope]string `json:"overrides,omitempty"`
}

// Spares reports whether the two differ in their overrides alone, and in none that applies to the line.
func (t Tuning) Spares(other Tuning, line fleet.LineID) bool {
	same := func(scope fleet.Scope) bool { return t.Overrides[scope] == other.Overrides[scope] }
	return t.Base == other.Base && same(fleet.Scope(line)) && same(fleet.Scope(line.Plant())) && !maps.Equal(t.Overrides, other.Overrides)
}
