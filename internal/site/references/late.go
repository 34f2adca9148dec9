package references

import (
	"context"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
)

// A collected reference outlives its part's record and labels. The ledger then asks here what a correction corrects.

// Findings returns what the labels say of each collected part with the id. It never waits for the disk.
func (lib *Library) Findings(track fleet.TrackID, id string) (found []part.Finding) {
	lib.mu.Lock()
	defer lib.mu.Unlock()
	l := lib.catalog.line(shortName(track))
	for _, key := range l.collected[id] {
		e := l.entries[key].value
		found = append(found, part.Finding{ID: id, Model: track.Model, Judged: e.Time, Alone: e.Alone, Defective: e.Defective, Class: e.Class, Labels: e.Labels, History: e.History})
	}
	return found
}

// LabelledLate takes what has become of one of the Findings. It never waits for the disk.
func (lib *Library) LabelledLate(line fleet.LineID, f part.Finding) {
	lib.mu.Lock()
	defer lib.mu.Unlock()
	name := shortName(fleet.TrackID{Line: line, Model: f.Model})
	lib.relabel(name, f)
	l := lib.catalog.line(name)
	for _, e := range l.ofPart(l.collected[f.ID], f.Judged, f.Alone) {
		lib.late = append(lib.late, change{Line: name, Entry: &e})
	}
}

// CommitLate saves what LabelledLate has changed, at the other agent too if that answers. Otherwise the label
// brings it there.
func (lib *Library) CommitLate(ctx context.Context) error {
	lib.committingLate.Lock()
	defer lib.committingLate.Unlock()
	lib.mu.Lock()
	changes := lib.late
	lib.late = nil
	lib.mu.Unlock()
	if len(changes) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := lib.commit(ctx, copyOrder{Changes: changes})
	if err != nil { // another batch may have added some of them, and must not be confirmed either
		lib.mu.Lock()
		defer lib.mu.Unlock()
		lib.late = append(lib.late, changes...)
	}
	return err
}
