package references

import (
	"cmp"
	"log/slog"
	"slices"

	"kestrel/internal/plan"
	"kestrel/internal/plant/reference"
)

// The ledger warns and gives up spare models under 4 GiB free, and cuts records under 2 GiB. References give way before
// either: records and models cannot be made again, while a set fills up by itself and a folder can be imported twice.
const (
	// Images of an origin are deleted while the disk has less room than this,
	collectedFloor = 5 << 30
	importedFloor  = 3 << 30
	// and are written only while it has floorMargin more, so that none is fetched just to be deleted.
	floorMargin = 1 << 30
)

func floor(origin reference.Origin) int64 {
	if origin == reference.Imported {
		return importedFloor
	}
	return collectedFloor
}

func (lib *Library) hasRoom(p *plan.Plan, origin reference.Origin, bytes int64) bool {
	return lib.Room(p)-bytes >= floor(origin)+floorMargin
}

// importedBytes needs lib.mu.
func (lib *Library) importedBytes() (bytes int64) {
	for _, l := range lib.catalog.lines {
		for _, e := range l.entries {
			if e.value.Origin == reference.Imported {
				bytes += e.value.Size
			}
		}
	}
	return bytes
}

// rotate notes the running rollouts, and removes the collected references for which a line has no space. The lines share
// equally what the imported ones leave.
func (lib *Library) rotate(p *plan.Plan) {
	lib.mu.Lock()
	defer lib.mu.Unlock()
	running := map[string]plan.Epoch{}
	for _, l := range p.Lines {
		lib.catalog.line(shortName(l.ID))
		if l.Candidate != nil {
			running[shortName(l.ID)] = l.Candidate.Since
			lib.catalog.merge(change{Line: shortName(l.ID), Rollout: l.Candidate.Since})
		}
	}
	if lib.rotated == (numbered[*plan.Plan]{p, lib.catalog.seq}) {
		return
	}
	var share int64
	if settings := p.Site.References; settings.Collects() {
		share = max(0, settings.OnAgent()-lib.importedBytes()) / int64(max(1, len(lib.catalog.lines)))
	}
	for name, l := range lib.catalog.lines {
		for _, e := range l.surplus(share, running[name]) {
			lib.catalog.put(l, e.tombstone())
		}
		l.forget()
	}
	lib.rotated = numbered[*plan.Plan]{p, lib.catalog.seq}
}

// giveWay deletes images until the disk has room again: collected ones first, and the oldest first. The catalog keeps their
// references, so they come back from the other agent once there is room.
func (lib *Library) giveWay(p *plan.Plan) {
	room := lib.Room(p)
	if room >= collectedFloor {
		return
	}
	var entries []entry
	lib.mu.Lock()
	for _, l := range lib.catalog.lines {
		entries = append(entries, slices.DeleteFunc(l.kept(), func(e entry) bool { return !lib.images[e.Image] })...)
	}
	lib.mu.Unlock()
	slices.SortFunc(entries, func(a, b entry) int {
		return cmp.Or(cmp.Compare(floor(b.Origin), floor(a.Origin)), a.Time.Compare(b.Time))
	})
	deleted := map[reference.Origin]int{}
	for _, e := range entries {
		if room < floor(e.Origin) {
			lib.deleteImage(e.Image)
			room += e.Size
			deleted[e.Origin]++
		}
	}
	if len(deleted) > 0 {
		slog.Warn("deleted references' images, because the disk is nearly full", "collected", deleted[reference.Collected], "imported", deleted[reference.Imported])
	}
}
