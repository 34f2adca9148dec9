package references

import (
	"cmp"
	"context"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/reference"
	"kestrel/internal/platform/prose"
	"kestrel/internal/rpc"
)

// Query chooses references. The zero value asks only for each line's counts.
type Query struct {
	Line string
	// MissedBy asks for the defects that this version passed and an older one rejected, as references or as live parts.
	MissedBy plan.Version
}

// findLine returns the plan, and the name within the plant of the line whose references a person means. A line that has
// left the fleet file keeps them. Its exact name means no other line even once they are removed, since a removal may be repeated.
func (lib *Library) findLine(name string) (*plan.Plan, string, error) {
	if p := lib.plan.Load(); p != nil {
		short := withoutPlant(p, name)
		if lib.hasHadReferences(short) && (reference.NamesModel(name) || ShownName(p, short) == short) {
			return p, short, nil
		}
	}
	return lib.findLineInAnyCase(name)
}

// ShownName returns what people call a track of the catalog. Where a line lists other models, its name alone must not mean
// the default one, or a backup of "the line" would leave the others out.
func ShownName(p *plan.Plan, name string) string {
	if line := lineOf(p, name); line != nil && (line.Parks() || !line.Lists("")) {
		return reference.FullTrackName(reference.SplitTrack(name))
	}
	return name
}

func withoutPlant(p *plan.Plan, name string) string {
	name = strings.TrimSpace(name)
	if plant, short, ok := strings.Cut(name, "/"); ok && strings.EqualFold(plant, string(p.Plant)) {
		name = short
	}
	return reference.TrackName(reference.SplitTrack(name))
}

func (lib *Library) hasHadReferences(name string) bool {
	lib.mu.Lock()
	defer lib.mu.Unlock()
	l := lib.catalog.lines[name]
	return l != nil && len(l.entries) > 0
}

// findLineInAnyCase prefers a line in service to one that has left the fleet file.
func (lib *Library) findLineInAnyCase(name string) (*plan.Plan, string, error) {
	p := lib.plan.Load()
	if p == nil {
		return nil, "", errNoPlan
	}
	names, short := lib.lineNames(p), withoutPlant(p, name)
	line, _ := reference.SplitTrack(short)
	var tracks, shown []string
	for _, l := range p.Lines {
		if own := shortName(fleet.TrackID{Line: l.ID}); strings.EqualFold(own, line) {
			for _, listed := range l.Names() {
				track := reference.TrackName(own, listed)
				tracks, shown = append(tracks, track), append(shown, ShownName(p, track))
			}
		}
	}
	all := slices.Concat(tracks, names)
	switch i := slices.IndexFunc(all, func(known string) bool { return strings.EqualFold(known, short) }); {
	case len(tracks) == 1 && !reference.NamesModel(name):
		return p, tracks[0], nil
	case i >= 0 && (len(tracks) == 0 || reference.NamesModel(name)):
		return p, all[i], nil
	case len(tracks) > 0:
		return nil, "", rpc.Errorf(http.StatusBadRequest, "each model of line %s has its own references: name one of %s", line, prose.List(shown, 20))
	}
	return nil, "", rpc.Errorf(http.StatusBadRequest, "plant %s has no line %.80q; its lines are %s", p.Plant, name, strings.Join(names, ", "))
}

// lineNames returns the first track of each of the plan's lines, and then any others that have references. So a model
// that never runs takes no share of the space.
func (lib *Library) lineNames(p *plan.Plan) (names []string) {
	for _, l := range p.Lines {
		names = append(names, shortName(fleet.TrackID{Line: l.ID, Model: l.Names()[0]}))
	}
	lib.mu.Lock()
	defer lib.mu.Unlock()
	for _, name := range lib.catalog.names() {
		if !slices.Contains(names, name) && lib.catalog.line(name).size > 0 {
			names = append(names, name)
		}
	}
	return names
}

// List returns the references that are asked for, by line and id. The line with the most misses comes first.
func (lib *Library) List(ctx context.Context, q Query) (reference.Listing, error) {
	lib.catchUp(ctx)
	p := lib.plan.Load()
	if p == nil {
		return reference.Listing{}, errNoPlan
	}
	names := lib.lineNames(p)
	if q.Line != "" {
		_, name, err := lib.findLine(q.Line)
		if err != nil {
			return reference.Listing{}, err
		}
		names = []string{name}
	}
	listing := reference.Listing{Full: p.Site.References.Collects() && !lib.hasRoom(p, reference.Collected, 0)}
	listing.Classes = p.Site.Classes
	if !p.Site.References.Off {
		listing.Partial = lib.Completeness() != Whole
		listing.Space = p.Site.References.OnAgent()
	}
	for _, name := range names {
		listed, shown := lib.listLine(name, q.MissedBy), ShownName(p, name)
		listing.Lines = append(listing.Lines, summarize(shown, listed))
		for i, r := range listed {
			listed[i].Line = shown
			if len(p.Site.Classes) == 0 && r.Class != "" && !slices.Contains(listing.Classes, r.Class) {
				listing.Classes = append(slices.Clip(listing.Classes), r.Class)
			}
		}
		if q != (Query{}) {
			listing.References = append(listing.References, listed...)
		}
	}
	if q.MissedBy != "" {
		// A mistyped name must not read as a version that misses nothing.
		if len(listing.References) == 0 && !slices.Contains(p.Versions(), q.MissedBy) {
			return reference.Listing{}, rpc.Errorf(http.StatusNotFound, "the plant has no version %.80q, and knows of nothing that it missed", q.MissedBy)
		}
		// Every line has a few misses by chance, which must not hide the one with the loss.
		misses := map[string]int{}
		for _, s := range listing.Lines {
			misses[s.Line] = s.Defective
		}
		slices.SortStableFunc(listing.Lines, func(a, b reference.Summary) int { return misses[b.Line] - misses[a.Line] })
		slices.SortStableFunc(listing.References, func(a, b reference.Listed) int { return misses[b.Line] - misses[a.Line] })
	}
	return listing, nil
}

func (lib *Library) listLine(name string, missedBy plan.Version) (listed []reference.Listed) {
	lib.mu.Lock()
	defer lib.mu.Unlock()
	l := lib.catalog.line(name)
	scored := l.missed[missedBy].value
	for _, e := range l.withUses(math.MaxUint64) {
		_, missedInSet := slices.BinarySearch(scored.Keys, e.Key)
		missedLive := e.MissedBy == missedBy && e.CaughtBy != ""
		if missedBy != "" && (!e.Defective || e.Disputed || !missedInSet && !missedLive) {
			continue
		}
		if missedInSet {
			e.CaughtBy, e.MissedBy = scored.Against, missedBy
		}
		listed = append(listed, reference.Listed{
			Line: name, Reference: e.Reference, Inputs: e.Inputs, Disputed: e.Disputed, Lacking: !lib.catalog.stored[e.Image], FalseRejects: e.FalseRejects,
		})
	}
	slices.SortFunc(listed, func(a, b reference.Listed) int { return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.Key, b.Key)) })
	return listed
}

func summarize(name string, listed []reference.Listed) reference.Summary {
	s := reference.Summary{Line: name}
	count := func(n *int, holds bool) {
		if holds {
			*n++
		}
	}
	for _, r := range listed {
		if r.Disputed {
			continue
		}
		count(&s.Defective, r.Defective)
		count(&s.Good, !r.Defective)
		count(&s.Imported, r.Origin == reference.Imported)
		count(&s.Collected, r.Origin == reference.Collected)
		count(&s.Worn, r.Worn())
		count(&s.Lacking, r.Lacking)
		s.Bytes += r.Size
	}
	return s
}

// Edits returns who has lately added and removed references, by line and in order of time. It never waits for the disk.
func (lib *Library) Edits() map[string][]Edit {
	lib.mu.Lock()
	defer lib.mu.Unlock()
	all := map[string][]Edit{}
	for name, l := range lib.catalog.lines {
		all[name] = slices.SortedFunc(maps.Keys(l.edits), func(a, b Edit) int { return a.Time.Compare(b.Time) })
	}
	return all
}

// Frame returns a reference's images. It asks another agent for those that this one lacks.
func (lib *Library) Frame(ctx context.Context, lineName string, key reference.Key) (reference.Frame, error) {
	_, name, err := lib.findLine(lineName)
	if err != nil {
		return nil, err
	}
	lib.mu.Lock()
	stored, known := lib.catalog.line(name).entries[key]
	others := lib.others()
	lib.mu.Unlock()
	if !known || stored.value.Removed {
		return nil, rpc.Errorf(http.StatusNotFound, "line %s has no reference with the key %.80q", name, key)
	}
	encoded, err := lib.findImage(ctx, stored.value.Image, others)
	if err != nil {
		return nil, err
	}
	return reference.DecodeFrame(encoded)
}

// FrameOfPart returns a live part's images: from the library if it has been collected, and otherwise from its node. They are
// of one of its views, whose time is zero if it was not kept. A part that is alone has only the view of its own time.
func (lib *Library) FrameOfPart(ctx context.Context, lineName string, wanted reference.Part) (_ reference.Frame, view time.Time, _ error) {
	p, name, err := lib.findLine(reference.FullTrackName(lineName, wanted.Model))
	if err != nil {
		return nil, view, err
	}
	e, found := lib.collectedView(name, wanted)
	if !found {
		if views, _ := lib.findViews(ctx, p, name, reference.Parts{Parts: []reference.Part{wanted}}); len(views) > 0 {
			if frame, err := reference.Fetch(ctx, lib.Client, views[0].addr, reference.Reference{Image: views[0].Image}); err == nil {
				return frame, time.UnixMilli(views[0].Judged.UnixMilli()).UTC(), nil
			}
		}
		// An agent may have just taken it from the node.
		lib.catchUp(ctx)
		e, found = lib.collectedView(name, wanted)
	}
	if !found {
		return nil, view, rpc.Errorf(http.StatusNotFound, "no machine that answers holds the part's images")
	}
	if e.View != 0 {
		view = time.UnixMilli(e.View).UTC()
	}
	frame, err := lib.Frame(ctx, name, e.Key)
	return frame, view, err
}

// collectedView returns a reference that shows a live part.
func (lib *Library) collectedView(name string, wanted reference.Part) (_ entry, found bool) {
	lib.mu.Lock()
	defer lib.mu.Unlock()
	l := lib.catalog.line(name)
	for _, e := range l.ofPart(l.collected[wanted.ID], wanted.Judged, false) {
		// Release 4 recorded no view, so its picture may be of any lap with the id.
		if e.Alone || e.View != 0 && (!wanted.Alone || e.View == wanted.Judged.UnixMilli()) {
			return e, true
		}
	}
	return entry{}, false
}
