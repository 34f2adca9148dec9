package rollout

import (
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// mostKin is for how many of a set's versions the answer names their kin. Each takes a search of the whole catalogue.
const mostKin = 10

// nameKin is nameSameWeights for a set that has just been withdrawn.
func nameKin(d *draft, versions []plan.Version) {
	stays := map[plan.Digest]bool{}
	for v, m := range d.Models {
		if !d.IsWithdrawn(v) {
			for _, part := range partsOf(&d.State, m) {
				stays[part] = true
			}
		}
	}
	isStaying := func(part plan.Digest) bool { return part != plan.Digest{} && stays[part] }
	for _, m := range d.Models { // a record speaks for all the versions from its folder
		if slices.ContainsFunc(m.Needs.FolderDigests, isStaying) {
			for _, digest := range m.Needs.FolderDigests {
				stays[digest] = true
			}
		}
	}
	var related []plan.Version
	for _, v := range versions {
		hasKin := slices.ContainsFunc(partsOf(&d.State, d.Models[v]), isStaying)
		if hasKin {
			related = append(related, v)
		}
		if hasKin && len(related) <= mostKin {
			d.nameSameWeights(v)
		} else {
			d.nameDivergedTwins(v)
		}
	}
	if len(related) > mostKin {
		d.detail("%s may also share weights or a runner with versions that stay: repeat the rollback of each alone to have those named", prose.Some(related[mostKin:]))
	}
}

// partsOf returns the digests by which nameSameWeights relates one version to another. Some may be zero.
func partsOf(s *State, m api.ModelRecord) []plan.Digest {
	parts := append([]plan.Digest{m.Digest, m.Needs.Weights, m.Needs.Tuning.Base}, m.Needs.FolderDigests...)
	if m.SameFolderAs != "" {
		parts = append(parts, s.Models[m.SameFolderAs].Digest)
	}
	for _, variant := range m.Needs.Each() {
		parts = append(parts, variant.Weights, variant.Bundled.Digest)
	}
	return parts
}
