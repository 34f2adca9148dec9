package references

import (
	"log/slog"
	"slices"

	"kestrel/internal/plan"
	"kestrel/internal/plant/reference"
)

// The ledger warns and gives up spare models under 4 GiB free, and cuts records under 2 GiB. Collected images give way before
// either, since a set fills up again by itself. An imported one is never deleted for room: it may be the only copy.
const (
	// collectedFloor is the room under which collected images are deleted.
	collectedFloor = 5 << 30
	// collectRoom and importRoom are what must be left after an image is written. So none is fetched just to be deleted.
	collectRoom = collectedFloor + 1<<30
	importRoom  = 4 << 30
)

func (lib *Library) hasRoom(p *plan.Plan, origin reference.Origin, bytes int64) bool {
	if origin == reference.Imported {
		return lib.Room(p)-bytes >= importRoom
	}
	return lib.Room(p)-bytes >= collectRoom
}

// rotate notes the running rollouts, and removes the collected references for which a line has no space. The lines share
// equally what the imported ones leave.
func (lib *Library) rotate(p *plan.Plan) {
	names := lib.lineNames(p)
	for _, name := range names {
		var running plan.Epoch
		if offer := trackOf(p, name).Candidate; offer != nil {
			running = offer.Since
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

// giveWay deletes collected images, the oldest first, until the disk has room again. The catalog keeps their references, so
// they come back from the other agent once there is room.
func (lib *Library) giveWay(p *plan.Plan) {
	room := lib.Room(p)
	// An import that is under way may count on an image that so far only a collected reference has.
	if room >= collectedFloor || !lib.adding.TryLock() {
		return
	}
	defer lib.adding.Unlock()
	var entries []entry
	imported := map[plan.Digest]bool{}
	lib.mu.Lock()
	for _, l := range lib.catalog.lines {
		entries = append(entries, l.kept()...)
	}
	lib.mu.Unlock()
	for _, e := range entries {
		imported[e.Image] = imported[e.Image] || e.Origin == reference.Imported
	}
	slices.SortFunc(entries, func(a, b entry) int { return a.Time.Compare(b.Time) })
	deleted := 0
	for _, e := range entries {
		if room < collectedFloor && !imported[e.Image] && lib.hasImage(e.Image) {
			lib.deleteImage(e.Image)
			room += e.Size
			deleted++
		}
	}
	if deleted > 0 {
		slog.Warn("deleted collected references' images, because the disk is nearly full", "images", deleted)
	}
}
