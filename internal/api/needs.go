package api

import (
	"cmp"
	"maps"
	"slices"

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
	// Bundled is the runner that the model brings instead.
	Bundled BundledRunner `json:"bundled,omitzero"`
	// Variants each have their own Runner or Bundled, and the model as a whole then has neither.
	Variants []VariantNeeds `json:"variants,omitempty"`
	// JPEGHelper is set if a node needs kestrel-jpeg to give the model a JPEG.
	JPEGHelper bool `json:"jpeg_helper,omitempty"`
	// UnnamedDecoder is set if the model takes pictures, and its file names no decoder.
	UnnamedDecoder bool `json:"unnamed_decoder,omitempty"`
	// FolderDigests has the digest that each release's command gives the model's folder, if publishing has recorded a
	// decoder in it. Versions with these digests differ only in that.
	FolderDigests []plan.Digest `json:"folder_digests,omitempty"`
	// Weights is the hash of the model's largest file besides model.json and its runner. The leader adds it to earlier records.
	Weights plan.Digest `json:"weights,omitzero"`
	// Thresholds lists the plants and lines that have a threshold of their own.
	Thresholds []fleet.Scope `json:"thresholds,omitempty"`
	// Revivals lists the lines whose one threshold for all classes turns on a class that their plant has set to never.
	Revivals []fleet.LineID `json:"revivals,omitempty"`
	Tuning   Tuning         `json:"tuning,omitzero"`
}

// VariantNeeds is what runs a model on some of the nodes. Its last three fields are those of ModelNeeds.
type VariantNeeds struct {
	Name plan.VariantName `json:"name"`
	Tags fleet.TagFilter  `json:"tags,omitempty"`
	// Model is the part of the files that its nodes store.
	Model   plan.Model    `json:"model"`
	Weights plan.Digest   `json:"weights,omitzero"`
	Runner  string        `json:"runner,omitempty"`
	Bundled BundledRunner `json:"bundled,omitzero"`
}

// Each returns the variants. A model without any is its own only one, with no name.
func (n ModelNeeds) Each() []VariantNeeds {
	if len(n.Variants) > 0 {
		return n.Variants
	}
	return []VariantNeeds{{Weights: n.Weights, Runner: n.Runner, Bundled: n.Bundled}}
}

// On returns the one of Each that a node with those tags runs.
func (n ModelNeeds) On(tags fleet.Tags) (_ VariantNeeds, fits bool) {
	for _, v := range n.Each() {
		if v.Tags.Fits(tags) {
			return v, true
		}
	}
	return VariantNeeds{}, false
}

// SharesWeights reports whether any of the two models' variants have the same weights.
func (n ModelNeeds) SharesWeights(other ModelNeeds) bool {
	return slices.ContainsFunc(n.Each(), func(ours VariantNeeds) bool {
		return ours.Weights != plan.Digest{} && slices.ContainsFunc(other.Each(), func(theirs VariantNeeds) bool { return theirs.Weights == ours.Weights })
	})
}

// Brings reports whether the model has the runner with that digest in its folder.
func (n ModelNeeds) Brings(runner plan.Digest) bool {
	return slices.ContainsFunc(n.Each(), func(v VariantNeeds) bool { return v.Bundled.Digest == runner })
}

// Level returns the build.Level that a machine needs to take the model.
func (n ModelNeeds) Level() int {
	if n.Bundled.Exists() || len(n.Variants) > 0 {
		return 1
	}
	return 0
}

// Tuning tells where two versions that differ only in their thresholds can give different verdicts.
type Tuning struct {
	// Base is the digest that the model has without its thresholds. It is zero for one that has none.
	Base plan.Digest `json:"base"`
	// Overrides has a hash of the thresholds that are in force in each scope. The model's own are under "*".
	Overrides map[fleet.Scope]string `json:"overrides,omitempty"`
}

// Skips reports whether the two differ in their thresholds alone, and in none that is in force on the line.
func (t Tuning) Skips(other Tuning, line fleet.LineID) bool {
	return t.SameOn(other, line) && !maps.Equal(t.Overrides, other.Overrides)
}

// SameOn reports whether the two differ at most in thresholds that are not in force on the line.
func (t Tuning) SameOn(other Tuning, line fleet.LineID) bool {
	return t.Base == other.Base && t.on(line) == other.on(line)
}

func (t Tuning) on(line fleet.LineID) string {
	return cmp.Or(t.Overrides[fleet.Scope(line)], t.Overrides[fleet.Scope(line.Plant())], t.Overrides[fleet.Everything])
}
