package references

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/plant/reference"
	"kestrel/internal/platform/durable"
)

const (
	// catalogFormat is the version of a page in the catalog's log.
	catalogFormat = 1
	segmentSize   = 8 << 20
	// pageSize is how many changes one damaged page can cost.
	pageSize = 64
	// logSlack is how many outdated changes the log may have, beyond as many as the catalog has entries.
	logSlack   = 10_000
	scrubEvery = time.Hour
)

// page is an entry of the catalog's log.
type page struct {
	Format  int      `json:"format"`
	Changes []change `json:"changes"`
	// Answered is how many damaged pages the log had when a person was last told of them.
	Answered int `json:"answered,omitempty"`
}

// load reads the catalog and the list of images. What is damaged comes back from the other agent.
func (lib *Library) load() (err error) {
	if lib.log, err = seglog.Open(filepath.Join(lib.Dir, "catalog"), segmentSize); err != nil {
		return err
	}
	var answered int
	for _, segment := range lib.log.Segments() {
		for stored, err := range lib.log.ReadSegment(segment) {
			if err != nil {
				return err
			}
			var p page
			if stored.Damaged || json.Unmarshal(stored.Data, &p) != nil {
				slog.Warn("part of the list of references is damaged, and will be copied from the other agent")
				lib.beganDamaged = true
				lib.lostPages++
				continue
			}
			if p.Format > catalogFormat {
				return fmt.Errorf("%s has format %d, and this release reads up to %d: %w", lib.Dir, p.Format, catalogFormat, durable.ErrNewerFormat)
			}
			for _, ch := range p.Changes {
				lib.catalog.merge(ch)
			}
			lib.logged += len(p.Changes)
			answered = max(answered, p.Answered)
		}
	}
	if err := lib.checkEnds(); err != nil {
		return err
	}
	if lib.lostPages <= answered {
		lib.lostPages = 0
	}
	lib.saved, lib.beganEmpty = lib.catalog.seq, lib.catalog.seq == 0
	lib.synced.Store(new(lib.log.End()))
	lib.catalog.dateEarlierEdits()
	files, err := os.ReadDir(lib.imagesDir())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, file := range files {
		var image plan.Digest
		if image.UnmarshalText([]byte(file.Name())) == nil {
			lib.catalog.noteImage(image, true)
		} else {
			_ = os.Remove(filepath.Join(lib.imagesDir(), file.Name())) // a write that a crash cut short
		}
	}
	lib.unnamed = maps.Clone(lib.catalog.unused)
	return nil
}

// save returns once every change so far is on the disk. It writes the log anew when most of it is outdated.
func (lib *Library) save() error {
	lib.saving.Lock()
	defer lib.saving.Unlock()
	lib.mu.Lock()
	anew := lib.logged > 2*lib.catalog.size()+logSlack || lib.rewrite
	keepOld := lib.rewrite && lib.lacksNames()
	changes, reached := lib.catalog.since(lib.saved, math.MaxInt)
	if anew {
		changes, reached = lib.catalog.search(0, math.MaxInt)
	}
	lib.mu.Unlock()
	if len(changes) == 0 {
		return lib.noteEnd()
	}
	pages, err := encodePages(changes)
	if err != nil {
		return err
	}
	if anew {
		if err := lib.log.Rotate(); err != nil {
			return err
		}
	}
	if err := errors.Join(lib.log.Append(pages...), lib.log.Sync()); err != nil {
		return err
	}
	lib.saved = reached
	lib.synced.Store(new(lib.log.End()))
	lib.logged += len(changes)
	if err := lib.noteEnd(); err != nil || !anew {
		return err
	}
	lib.logged, lib.rewrite = len(changes), false
	if keepOld { // the damage tells the next start to keep the images too
		return nil
	}
	return lib.log.Trim(math.MaxInt64, 1)
}

func emptyPage(answered int) []byte {
	encoded, _ := json.Marshal(page{Format: catalogFormat, Answered: answered}) // numbers always encode
	return encoded
}

func encodePages(changes []change) (pages [][]byte, _ error) {
	for some := range slices.Chunk(changes, pageSize) {
		encoded, err := json.Marshal(page{Format: catalogFormat, Changes: some})
		if err != nil {
			return nil, err
		}
		pages = append(pages, encoded)
	}
	return pages, nil
}

// scrubCatalog has the next save write the catalog anew from memory, if its log has new damage.
func (lib *Library) scrubCatalog() {
	lib.saving.Lock()
	defer lib.saving.Unlock()
	for _, err := range lib.log.Read(seglog.Position{}) {
		if err != nil {
			slog.Warn("cannot check the list of references", "error", err)
		}
	}
	for _, hole := range lib.log.TakeHoles() {
		if !hole.Within(lib.holes) {
			lib.holes, lib.rewrite = append(lib.holes, hole), true
		}
	}
}

// lacksNames reports whether some images may be those of references that damage has taken from the catalog. It needs lib.mu.
func (lib *Library) lacksNames() bool {
	maps.DeleteFunc(lib.unnamed, func(image plan.Digest, _ bool) bool { return !lib.catalog.unused[image] })
	return lib.beganDamaged && len(lib.unnamed) > 0
}

// hidesReferences reports whether damage has taken references that nothing has brought back. It needs lib.mu.
func (lib *Library) hidesReferences() bool { return lib.lostPages > 0 && lib.lacksNames() }

// answerDamage returns how many images damage has left without a reference, and notes that a person has been told.
// Collected ones may never come back, and must not leave every list and backup partial.
func (lib *Library) answerDamage() (images int, _ error) {
	lib.saving.Lock()
	defer lib.saving.Unlock()
	lib.mu.Lock()
	pages := lib.lostPages
	if lib.hidesReferences() {
		images, lib.lostPages = len(lib.unnamed), 0
	}
	lib.mu.Unlock()
	if images == 0 {
		return 0, nil
	}
	return images, errors.Join(lib.log.Append(emptyPage(pages)), lib.log.Sync())
}

func (lib *Library) imagesDir() string { return filepath.Join(lib.Dir, "images") }

func (lib *Library) imagePath(image plan.Digest) string {
	return filepath.Join(lib.imagesDir(), image.String())
}

// writeImage puts an encoded frame on the disk. Until the catalog names it, the caller must hold lib.adding, or it is swept away.
func (lib *Library) writeImage(image plan.Digest, encoded []byte) error {
	if err := durable.WriteFile(lib.imagePath(image), encoded); err != nil {
		return err
	}
	lib.mu.Lock()
	defer lib.mu.Unlock()
	lib.catalog.noteImage(image, true)
	return nil
}

func (lib *Library) hasImage(image plan.Digest) bool {
	lib.mu.Lock()
	defer lib.mu.Unlock()
	return lib.catalog.stored[image]
}

// readImage returns an encoded frame. One that is damaged or gone counts as lacking from then on, and so is copied again.
func (lib *Library) readImage(image plan.Digest) ([]byte, error) {
	encoded, err := os.ReadFile(lib.imagePath(image))
	if err == nil && reference.DigestOf(encoded) == image {
		return encoded, nil
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EIO) {
		return nil, err
	}
	if !lib.hasImage(image) {
		return nil, errLacking
	}
	slog.Warn("a reference's image is damaged or gone, and will be copied from the other agent", "error", err)
	if err == nil {
		lib.deleteImage(image)
	}
	// A file that cannot be read now may be the only copy, so it stays until a sound one replaces it.
	lib.mu.Lock()
	defer lib.mu.Unlock()
	lib.catalog.noteImage(image, false)
	return nil, errLacking
}

func (lib *Library) deleteImage(image plan.Digest) {
	lib.mu.Lock()
	lib.catalog.noteImage(image, false)
	delete(lib.contents, image)
	lib.mu.Unlock()
	_ = os.Remove(lib.imagePath(image)) // what a read-only disk keeps is swept away after the next start
}

// sweep deletes the images that no reference has. Those that had none at the start wait until the library is whole: its
// catalog may be damaged or old, and the other agent may yet name them. After damage they stay until something does.
func (lib *Library) sweep() {
	whole := lib.Completeness() == Whole
	if !lib.adding.TryLock() {
		return
	}
	defer lib.adding.Unlock()
	lib.mu.Lock()
	mayBeNamed := lib.lacksNames() || !whole
	unused := slices.DeleteFunc(slices.Collect(maps.Keys(lib.catalog.unused)), func(image plan.Digest) bool { return mayBeNamed && lib.unnamed[image] })
	lib.mu.Unlock()
	for _, image := range unused {
		lib.deleteImage(image)
	}
}

// scrub reads one image at random, so that damage is found while the other agent still has a sound copy.
func (lib *Library) scrub() {
	var image plan.Digest
	lib.mu.Lock()
	for image = range lib.catalog.stored {
		break
	}
	lib.mu.Unlock()
	_, _ = lib.readImage(image) // it deals with damage
}
