package rollout

import (
	"maps"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Packing is a plant's plan in sections, with what it takes to make the next from it. It is never changed.
type Packing struct {
	// Plan has yet to be signed.
	Plan plan.Signed

	revision Revision
	latest   uint64
	roster   plan.Packed
	names    []fleet.ModelName
	// named has a section for each of names.
	named []plan.Packed
	// inCommon has the names that the header or the past speaks of. Those parts need the names' tracks each time.
	inCommon map[fleet.ModelName]bool
}

// Pack returns the plant's plan, or nil if the fleet never had the plant. It makes only the sections that may have changed
// since the last plan, which may be nil. The bytes are the same either way.
func Pack(s *State, id fleet.PlantID, last *Packing) *Packing {
	plant, revisions := s.Planned(id), &s.index.revisions
	if plant == nil {
		return nil
	}
	next := &Packing{revision: RevisionOf(s, id), latest: revisions.latest}
	continues := last != nil && len(plant.Lines) > 0 && last.latest <= next.latest &&
		last.revision.origin == next.revision.origin && last.revision.whole == next.revision.whole
	if continues {
		wanted := maps.Clone(last.inCommon)
		for _, name := range last.names {
			if revisions.names[name] > last.latest {
				wanted[name] = true
			}
		}
		plant = only(plant, func(name fleet.ModelName) bool { return wanted[name] })
	}
	p := s.planWith(plant, s.TokensOf(id), s.TokensOf(""))
	parts := p.Split()
	if continues {
		next.roster, next.names, next.named = last.roster, last.names, slices.Clone(last.named)
	} else {
		next.roster, next.names = plan.Pack(parts.Roster), parts.Roster.Names()
		next.named = make([]plan.Packed, len(next.names))
	}
	for i, name := range next.names {
		if section := parts.Named[name]; section != nil {
			next.named[i] = plan.Pack(section)
		}
	}
	next.inCommon = namesInCommon(s, p)
	next.Plan = plan.Assemble(parts.Header, next.roster, plan.Pack(parts.Trust), plan.Pack(parts.Past), next.named)
	return next
}

func namesInCommon(s *State, p *plan.Plan) map[fleet.ModelName]bool {
	names := map[fleet.ModelName]bool{}
	for _, h := range slices.Concat(p.Holds, p.Lifted) {
		names[s.NameOf(h.Version)], names[h.Files.Model] = true, true
	}
	for _, l := range p.Locals {
		names[s.NameOf(l.Version)] = true
	}
	for _, r := range p.Republished {
		names[s.NameOf(r.As)] = true
	}
	return names
}
