package plan

import "slices"

// Twins returns the plan's other versions that have the same files as v, by name.
func (p *Plan) Twins(v Version) []Version {
	model, listed := p.Models[v]
	var twins []Version
	for other, m := range p.Models {
		if listed && other != v && m.Digest == model.Digest {
			twins = append(twins, other)
		}
	}
	slices.Sort(twins)
	return twins
}
