package rollout

import "maps"

// A withdrawal writes to three maps that grow with every version. States share their maps, so a patch copies each that it
// touches, and a change that withdraws thousands of versions would make thousands of copies.

// ownMaps says which of those maps a state has copied already, and shares with no other. With nil, every patch copies them.
type ownMaps struct{ withdrawn, first, rollouts bool }

func (own *ownMaps) assign(s *State, p *Patch) {
	if own == nil {
		own = &ownMaps{}
	}
	s.Withdrawn = overlayOwn(s.Withdrawn, p.Withdrawn, &own.withdrawn)
	s.First = overlayOwn(s.First, p.First, &own.first)
	s.Rollouts = overlayOwn(s.Rollouts, p.Rollouts, &own.rollouts)
}

func overlayOwn[K comparable, V any](base, set map[K]V, owned *bool) map[K]V {
	if *owned {
		maps.Copy(base, set)
		return base
	}
	*owned = len(set) > 0
	return overlay(base, set)
}

// inPlace has the draft copy those maps only once until end is called. A copy of its state that is made meanwhile changes with it.
func inPlace(d *draft) (end func()) {
	if d.own != nil {
		return func() {}
	}
	d.own = &ownMaps{}
	return func() { d.own = nil }
}
