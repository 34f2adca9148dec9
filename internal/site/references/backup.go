package references

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"os"
	"path"
	"slices"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/plant/reference"
	"kestrel/internal/platform/durable"
	"kestrel/internal/rpc"
	"kestrel/internal/site/backup"
)

// Backup adds the catalog and the images under a folder's name. It takes the catalog from memory, and an image that the disk
// lacks from another agent. Unless a partial backup will do, it fails if one that may have it does not answer, or if an
// imported image is lost: an earlier backup may then have its only copy.
func (lib *Library) Backup(ctx context.Context, w *backup.Writer, folder string, partial bool) error {
	lib.mu.Lock()
	changes, _ := lib.catalog.search(0, math.MaxInt)
	images := slices.Collect(maps.Keys(lib.catalog.users))
	others := lib.others()
	lib.mu.Unlock()
	pages, err := encodePages(changes)
	if err != nil {
		return err
	}
	name, content := seglog.Encode(pages)
	if err := w.AddBytes(path.Join(folder, "catalog", name), content); err != nil {
		return err
	}
	lost := map[plan.Digest]bool{}
	for _, image := range images {
		switch encoded, err := lib.findImage(ctx, image, others); {
		case err == nil:
			if err := w.AddBytes(path.Join(folder, "images", image.String()), encoded); err != nil {
				return err
			}
		case rpc.StatusOf(err) == http.StatusNotFound:
			lost[image] = true
		case partial:
			others = nil // each image would wait for them again
		default:
			return fmt.Errorf("a reference's image: %w", err)
		}
	}
	if partial || len(lost) == 0 {
		return ctx.Err()
	}
	return errors.Join(ctx.Err(), lib.checkNotImported(lost))
}

// checkNotImported fails if an imported reference still has one of the lost images. Collected ones go when room is short.
func (lib *Library) checkNotImported(lost map[plan.Digest]bool) error {
	lib.mu.Lock()
	defer lib.mu.Unlock()
	for name, l := range lib.catalog.lines {
		for _, e := range l.kept() {
			if e.Origin == reference.Imported && lost[e.Image] {
				return fmt.Errorf("the image of reference %q of line %s is lost: restore it, add it again or remove it", e.ID, ShownName(cmp.Or(lib.plan.Load(), &plan.Plan{}), name))
			}
		}
	}
	return nil
}

// Restore adds an extracted backup to a library that is not open. The catalog goes first, since images without it are swept away.
func Restore(from, to string) error {
	saved, err := Open(Options{Dir: from})
	if err != nil {
		return err
	}
	own, err := Open(Options{Dir: to})
	if err != nil {
		return err
	}
	changes, _ := saved.catalog.search(0, math.MaxInt)
	for _, ch := range changes {
		own.catalog.merge(ch)
	}
	if err := errors.Join(own.save(), own.log.Close(), durable.MkdirAll(own.imagesDir())); err != nil {
		return err
	}
	for image := range saved.catalog.stored {
		if _, err := own.readImage(image); err == nil {
			continue
		}
		if err := os.Rename(saved.imagePath(image), own.imagePath(image)); err != nil {
			return err
		}
	}
	return durable.Sync(own.imagesDir())
}
