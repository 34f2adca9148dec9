package tracker

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
)

// storedCounts has a plant's count for each rollout's targets. They hold until its roster or a node's report changes.
type storedCounts struct {
	roster  *fleet.File
	changes uint64
	counts  map[*rollout.Targets]storedCount
}

// storedCount is how many of a plant's nodes need a candidate, and how many have it.
type storedCount struct{ nodes, onDisk int }

func (t *Tracker) stored(s *rollout.State, r *rollout.Rollout, roster fleet.Plant) storedCount {
	p := t.plant(roster.ID)
	if p.stored.roster != s.Fleet || p.stored.changes != p.changes || len(p.stored.counts) > len(s.Targets) {
		p.stored = storedCounts{s.Fleet, p.changes, map[*rollout.Targets]storedCount{}}
	}
	d, known := p.stored.counts[s.Targets[r.Version]]
	if known {
		return d
	}
	for _, line := range roster.Lines {
		if place, ok := s.Targets[r.Version].Lines[line.ID]; !ok || place.Parked() {
			continue
		}
		for _, n := range line.Nodes {
			if rollout.LeftOut(line, n, s.Fleet.Settings, false) != "" {
				continue
			}
			d.nodes++
			if slices.Contains(t.node(n.ID).OnDisk, r.Version) {
				d.onDisk++
			}
		}
	}
	p.stored.counts[s.Targets[r.Version]] = d
	return d
}
