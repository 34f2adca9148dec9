package references

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"log/slog"
	"net/http"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/reference"
	"kestrel/internal/rpc"
)

// Import says what a person knows of the images that they add.
type Import struct {
	By, Line  string
	Defective bool
	Class     string
}

// importer sorts the uploads of one import.
type importer struct {
	reference.Added
	// template is what the import's entries have in common.
	template entry
	// known has the line's entries, and opposed the undisputed ones that have the other truth.
	known   map[reference.Key]entry
	opposed map[plan.Digest]entry
	// files has the keys of the entries, by the names under which they may be uploaded.
	files map[file]reference.Key
	// images has those of the line's entries, and inputs the ways in which its live parts name their inputs.
	images map[plan.Digest]bool
	inputs [][]string
	// count and bytes are how much more may be imported.
	count   int
	bytes   int64
	changes []entry
}

// file tells an image from others whatever folder it came in. The key of opaque bytes has the whole path, which a browser and
// the command give differently.
type file struct {
	name  string
	image plan.Digest
}

// asInBrowser writes a name as a browser sends it. That cannot be undone, since a browser leaves a percent sign as it is.
var asInBrowser = strings.NewReplacer(`"`, "%22", "\r", "%0D", "\n", "%0A")

func (e entry) file() file { return file{asInBrowser.Replace(path.Base(e.ID)), e.Image} }

// Add imports references. Unless it fails, all that it does not refuse are saved.
func (lib *Library) Add(ctx context.Context, in Import, uploads iter.Seq2[reference.Upload, error]) (reference.Added, error) {
	select {
	case lib.importing <- struct{}{}:
		defer func() { <-lib.importing }()
	case <-ctx.Done():
		return reference.Added{}, ctx.Err()
	}
	lib.catchUp(ctx)
	p, name, err := lib.findLineInAnyCase(in.Line) // no set would have what is added under a former spelling
	if err != nil {
		return reference.Added{}, err
	}
	im, err := lib.newImporter(p, name, in)
	if err != nil {
		return reference.Added{}, err
	}
	im.template.Edited = lib.nextStamp(ctx)
	lib.adding.RLock()
	defer lib.adding.RUnlock()
	if err := lib.writeUploads(p, im, uploads); err != nil {
		return reference.Added{}, err
	}
	changes := lib.edit(name, im.changes)
	if im.Added.Added+im.Changed > 0 {
		changes = append(changes, lib.audit(name, Edit{By: in.By, Added: im.Added.Added, Changed: im.Changed}))
		slog.Info("imported references", "by", in.By, "line", name, "defective", in.Defective, "added", im.Added.Added, "changed", im.Changed)
	}
	im.Copies, err = lib.commit(ctx, copyOrder{Changes: changes, Tells: true})
	return im.Added, err
}

func (lib *Library) newImporter(p *plan.Plan, name string, in Import) (*importer, error) {
	class, listed := p.Site.Class(in.Class)
	switch {
	case p.Site.References.Off:
		return nil, rpc.Errorf(http.StatusConflict, "the fleet file has 'references: none' for plant %s", p.Plant)
	case in.Class != "" && !in.Defective:
		return nil, rpc.Errorf(http.StatusBadRequest, "a good part cannot have the class of defect %.80q", in.Class)
	case in.Class != "" && !listed && len(p.Site.Classes) > 0:
		return nil, rpc.Errorf(http.StatusBadRequest, "%.80q is not a class of defect in the fleet file, which has: %s", in.Class, strings.Join(p.Site.Classes, ", "))
	case !listed:
		// Where the fleet file lists none, the name only helps the plant's people, and never leaves the plant.
		class = strings.TrimSpace(in.Class)
	}
	if len(class) > part.MaxClass {
		return nil, rpc.Errorf(http.StatusBadRequest, "the class has %d bytes, and the limit is %d", len(class), part.MaxClass)
	}
	lib.mu.Lock()
	defer lib.mu.Unlock()
	im := &importer{
		known: map[reference.Key]entry{}, opposed: map[plan.Digest]entry{}, files: map[file]reference.Key{}, images: map[plan.Digest]bool{},
		count: reference.MaxImported, bytes: p.Site.References.OnAgent() - lib.catalog.importedBytes,
	}
	im.template.Reference = reference.Reference{Defective: in.Defective, Class: class, Origin: reference.Imported, Time: time.Now().UTC().Truncate(time.Second)}
	im.template.Epoch, im.template.Tags = p.Epoch, tagsOf(p, name)
	im.template.Imports = []uint32{uint32(lib.boot) | 1}
	for key, stored := range lib.catalog.line(name).entries {
		e := stored.value
		im.known[key] = e
		if e.Removed {
			continue
		}
		im.noteImage(e)
		if e.Disputed {
			continue
		}
		if e.Defective != in.Defective {
			im.opposed[e.Image] = e
		}
		if e.Origin == reference.Imported {
			im.count--
			im.files[e.file()] = key
		}
	}
	return im, nil
}

// maxNamings bounds the work on each upload if stations name their inputs in ever new ways.
const maxNamings = 8

// noteImage lets an upload be matched with an entry of the line.
func (im *importer) noteImage(e entry) {
	im.images[e.Image] = true
	if !e.Live() {
		return
	}
	// Release 2 saved a live part's opaque bytes under this name.
	im.files[file{e.file().name + reference.Ending(""), e.Image}] = e.Key
	if len(im.inputs) < maxNamings && !slices.ContainsFunc(im.inputs, func(names []string) bool { return slices.Equal(names, e.Inputs) }) {
		im.inputs = append(im.inputs, e.Inputs)
	}
}

// describe returns an upload's entry and its encoded frame. An image's hash covers the names, order and shapes of its inputs,
// so images that the line has collected are encoded as their station sent them.
func (im *importer) describe(upload reference.Upload) (entry, []byte) {
	e, id := im.template, upload.ID
	e.Class = cmp.Or(upload.Class, e.Class)
	if saved, ok := reference.ParseSavedName(id); ok {
		id, e.CaughtBy, e.MissedBy, e.Time, e.FalseRejects = saved.ID, saved.CaughtBy, saved.MissedBy, saved.Time, saved.FalseRejects
		e.JudgedBy = saved.JudgedBy
	}
	encoded := upload.Frame.Encode()
	uploaded := e.describing(id, upload.Frame, encoded)
	if im.images[uploaded.Image] {
		return uploaded, encoded
	}
	for _, names := range im.inputs {
		for _, frame := range upload.Frame.SentAs(names) {
			if sent := frame.Encode(); im.images[reference.DigestOf(sent)] {
				return e.describing(id, frame, sent), sent
			}
		}
	}
	return uploaded, encoded
}

// writeUploads puts the images on the disk, several at a time, since each waits for a sync.
func (lib *Library) writeUploads(p *plan.Plan, im *importer, uploads iter.Seq2[reference.Upload, error]) error {
	var writes errgroup.Group
	writes.SetLimit(transfers)
	defer writes.Wait() //nolint:errcheck // an earlier error is being returned
	written, files := map[plan.Digest]bool{}, 0
	for upload, err := range uploads {
		files++
		switch {
		case err != nil:
			return rpc.Errorf(http.StatusBadRequest, "read the files: %v", err)
		case files > reference.MaxImported:
			return rpc.Errorf(http.StatusRequestEntityTooLarge, "a line can have at most %d imported references", reference.MaxImported)
		case upload.Flaw != nil:
			im.refuse(upload.ID, upload.Flaw.Error())
			continue
		}
		e, encoded := im.describe(upload)
		switch {
		case !im.take(e):
			continue
		case im.count < 0:
			return rpc.Errorf(http.StatusConflict, "a line can have at most %d imported references: remove some first", reference.MaxImported)
		case im.bytes < 0:
			return rpc.Errorf(http.StatusConflict, "the plant's imported references would take more than its %s: remove some, or raise references.agent_space in the fleet file",
				humanize.IBytes(uint64(p.Site.References.OnAgent())))
		case written[e.Image] || lib.hasImage(e.Image):
			continue
		case !lib.hasRoom(p, reference.Imported, e.Size):
			return errNoRoom
		}
		written[e.Image] = true
		writes.Go(func() error { return lib.writeImage(e.Image, encoded) })
	}
	if files == 0 {
		return rpc.Errorf(http.StatusBadRequest, "none of the files is an image")
	}
	return writes.Wait()
}

// describing returns the entry with the facts of a frame filled in.
func (e entry) describing(id string, frame reference.Frame, encoded []byte) entry {
	e.ID, e.Image, e.Size = id, reference.DigestOf(encoded), int64(len(encoded))
	e.Key = reference.KeyOf(id, e.Image, frame.Opaque())
	for _, in := range frame {
		e.Inputs = append(e.Inputs, in.Name)
	}
	return e
}

func (im *importer) refuse(id, why string) {
	im.Refused = append(im.Refused, reference.Refusal{ID: id[:min(len(id), part.MaxID)], Why: why})
}

// take reports whether the entry is accepted.
func (im *importer) take(e entry) bool {
	if other, opposed := im.opposed[e.Image]; opposed {
		im.refuse(e.ID, fmt.Sprintf("the line has the same image as %s, with the id %q: remove that first if it is wrong", other.Truth(), other.ID))
		return false
	}
	e.Key = cmp.Or(im.files[e.file()], e.Key)
	im.files[e.file()] = e.Key
	old, known := im.known[e.Key]
	e.Edits = old.Edits + 1
	switch {
	case !known || old.Removed:
		e.Renewed = old.Edited
		im.Added.Added++
	case old.Origin == reference.Collected:
		// It stays what a version caught, however it came back.
		e.ID, e.Time, e.Epoch = old.ID, old.Time, old.Epoch
		e.CaughtBy, e.MissedBy, e.JudgedBy, e.FalseRejects = old.CaughtBy, old.MissedBy, old.JudgedBy, old.FalseRejects
		if e.Defective {
			e.Class = cmp.Or(e.Class, old.Class)
		}
		im.Changed++
	case e.Class != "" && e.Class != old.Class, !old.fits(e.Tags):
		old.Class, old.Tags, old.Edits = cmp.Or(e.Class, old.Class), e.Tags, e.Edits
		e = old
		im.Changed++
	default:
		// It is still passed on, since the import that added it may not have reached the other agent.
		e = old
		im.Known++
	}
	if !known || old.Removed || old.Origin == reference.Collected {
		im.count--
		im.bytes -= e.Size
	}
	e.Imports, e.Edited = union(old.Imports, im.template.Imports...), max(im.template.Edited, old.Edited+1)
	im.known[e.Key] = e
	im.changes = append(im.changes, e)
	return true
}

// edit puts a person's changes to a line into the catalog.
func (lib *Library) edit(name string, entries []entry) (changes []change) {
	lib.mu.Lock()
	defer lib.mu.Unlock()
	for _, e := range entries {
		changes = append(changes, change{Line: name, Entry: &e})
		lib.catalog.merge(change{Line: name, Entry: &e})
	}
	return changes
}

// audit dates an edit, and puts it into the catalog.
func (lib *Library) audit(name string, edit Edit) change {
	edit.Time = time.Now().UTC().Round(0)
	ch := change{Line: name, Edit: &edit}
	lib.mu.Lock()
	defer lib.mu.Unlock()
	lib.catalog.merge(ch)
	return ch
}

// Remove removes references for good: no label and no other agent brings them back.
func (lib *Library) Remove(ctx context.Context, by string, r reference.Removal) (reference.Removed, error) {
	lib.catchUp(ctx)
	_, name, err := lib.findLine(r.Line)
	if err != nil {
		return reference.Removed{}, err
	}
	slices.Sort(r.IDs)
	slices.Sort(r.Keys)
	stamp := lib.nextStamp(ctx)
	var gone []entry
	var removed reference.Removed
	lib.mu.Lock()
	for key, stored := range lib.catalog.line(name).entries {
		e := stored.value
		_, byKey := slices.BinarySearch(r.Keys, key)
		_, byID := slices.BinarySearch(r.IDs, e.ID)
		switch {
		case e.Removed && byKey:
			gone = append(gone, e) // the removal may not have reached the other agent
		case !e.Removed && (byKey || byID):
			e.Edits, e.Edited = e.Edits+1, max(stamp, e.Edited+1)
			gone = append(gone, e.tombstone())
			removed.Removed++
		}
	}
	lib.mu.Unlock()
	changes := lib.edit(name, gone)
	if removed.Removed > 0 {
		changes = append(changes, lib.audit(name, Edit{By: by, Removed: removed.Removed}))
		slog.Info("removed references", "by", by, "line", name, "removed", removed.Removed)
	}
	removed.Copies, err = lib.commit(ctx, copyOrder{Changes: changes, Tells: true})
	return removed, err
}
