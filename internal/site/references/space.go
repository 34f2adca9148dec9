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

// rotate notes the running rollouts, and removes the collected references for which a line has no space. The lines share
// equally what the imported ones leave.
func (lib *Library) rotate(p *plan.Plan) {
	names := lib.lineNames(p)
	for _, name := range names {
		var running plan.Epoch
		if planned := p.Line(lineOf(p, name)); planned != nil && planned.Candidate != nil {
			running = planned.Candidate.Since
		}
		lib.mu.Lock()
		var share int64
		if settings := p.Site.References; settings.Collects() {
			share = max(0, settings.OnAgent()-lib.catalog.importedBytes) / int64(len(names))
		}
		lib.catalog.rotate(name, share, running)
		lib.mu.Unlock()
	}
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
		entries = append(entries, slices.DeleteFunc(l.kept(), func(e entry) bool { return !lib.catalog.stored[e.Image] })...)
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
