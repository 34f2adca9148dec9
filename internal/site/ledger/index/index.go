// Package index is a store of small values on disk, made for a billion keys that come in no order and are forgotten
// by age. Each save adds a table, and nothing is written in place: with random keys, that would cost a page for each.
// Forgetting old keys is removing a file. Damage shows as an error that matches ErrDamaged, never as a wrong value.
package index

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"time"

	"kestrel/internal/platform/durable"
)

const (
	// format covers the caller's values and checkpoint too. An index of an earlier one is dropped.
	format = 6
	// File 0 is the catalogue, and the others are tables.
	nameLayout = "%010d.v%d"
)

// ErrDamaged means that the index has to be cleared and built again.
var ErrDamaged = durable.ErrDamaged

// Index is for one goroutine at a time.
type Index struct {
	catalogue
	dir string
	// age is the caller's running time, and retention how long it wants a key kept.
	age, retention time.Duration
	// unsaved has the values from Put, and unsavedKept those from Keep.
	unsaved, unsavedKept map[digest][]byte
	merge                *merge
	// replaced has the files to remove once the saved catalogue no longer needs them.
	replaced []string
	buf      []byte
}

// catalogue says which files make up the index.
type catalogue struct {
	// Tables has those that are not Kept and then those that are, each with the oldest first.
	// Last is the highest number given to one.
	Tables     []*table        `json:"tables"`
	Last       int             `json:"last"`
	Checkpoint json.RawMessage `json:"checkpoint"`
}

// New returns the index in a folder. It refuses that of a newer release. Call Load before anything else.
func New(dir string) (*Index, error) {
	x := &Index{dir: dir}
	_, err := x.list()
	return x, err
}

func (x *Index) path(number int) string {
	return filepath.Join(x.dir, fmt.Sprintf(nameLayout, number, format))
}

func (x *Index) list() (paths []string, _ error) {
	files, err := os.ReadDir(x.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		var number, found int
		path := filepath.Join(x.dir, file.Name())
		if _, err := fmt.Sscanf(file.Name(), nameLayout, &number, &found); err == nil && found > format {
			return nil, fmt.Errorf("%s has format %d, and this release reads only %d: run a newer kestrel", path, found, format)
		}
		paths = append(paths, path)
	}
	return paths, err
}

// Exists reports whether the folder has a save that this release reads.
func (x *Index) Exists() bool {
	_, err := os.Stat(x.path(0))
	return err == nil
}

// Load goes back to the last save, and returns its checkpoint, or nil.
func (x *Index) Load() (checkpoint []byte, err error) {
	_ = x.Close() // whatever was open has failed
	*x = Index{dir: x.dir, unsaved: map[digest][]byte{}, unsavedKept: map[digest][]byte{}}
	paths, err := x.list()
	if err != nil {
		return nil, err
	}
	var saved catalogue
	if err := durable.Load(x.path(0), format, &saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	x.Last = saved.Last
	used := []string{x.path(0)}
	for _, t := range saved.Tables {
		if err := t.open(x.path(t.Number)); err != nil {
			return nil, err
		}
		x.Tables = append(x.Tables, t)
		used = append(used, x.path(t.Number))
	}
	// On a read-only disk the stray files stay, and do no harm.
	_ = remove(slices.DeleteFunc(paths, func(path string) bool { return slices.Contains(used, path) }))
	return saved.Checkpoint, nil
}

// Clear removes the index from the disk, so that Load starts from nothing.
func (x *Index) Clear() error {
	_ = x.Close() // its files are about to go
	return os.RemoveAll(x.dir)
}

func remove(paths []string) (err error) {
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// Get returns a key's value, or nil. The value is valid until the next call.
func (x *Index) Get(key string) (value []byte, err error) {
	d := digestOf(key)
	if value, ok := x.unsavedKept[d]; ok {
		return value, nil
	}
	if value, ok := x.unsaved[d]; ok {
		return value, nil
	}
	defer catchFault(debug.SetPanicOnFault(true), &err)
	marks := d.marks()
	for _, t := range slices.Backward(x.Tables) {
		if value, err := t.get(d, &marks, &x.buf); value != nil || err != nil {
			return value, err
		}
	}
	return nil, nil
}

// Put sets a key's value, which the caller must leave alone from then on. It stays in memory until Save.
func (x *Index) Put(key string, value []byte) { x.unsaved[digestOf(key)] = value }

// Keep is Put for a value that must last for the whole retention, however full the index is. From then on, only Keep may
// change the key.
func (x *Index) Keep(key string, value []byte) {
	d := digestOf(key)
	x.unsavedKept[d] = value
	delete(x.unsaved, d)
}

// Unsaved returns how many values are only in memory.
func (x *Index) Unsaved() int { return len(x.unsaved) + len(x.unsavedKept) }

// Size returns the bytes on disk that DropOldest can free before their time.
func (x *Index) Size() int64 { return sizeOf(x.Tables[:x.firstKept()]) }

func (x *Index) firstKept() int {
	if i := slices.IndexFunc(x.Tables, func(t *table) bool { return t.Kept }); i >= 0 {
		return i
	}
	return len(x.Tables)
}

// Save writes the unsaved values and the checkpoint, which is JSON. After a crash the index has both or neither.
func (x *Index) Save(checkpoint []byte) error {
	if err := x.flush(); err != nil {
		return err
	}
	saved := x.catalogue
	saved.Checkpoint = checkpoint
	if err := durable.Save(x.path(0), format, saved); err != nil {
		return err
	}
	replaced := x.replaced
	x.replaced = nil
	return remove(replaced)
}

// flush turns the unsaved values into tables.
func (x *Index) flush() error {
	if err := errors.Join(x.endMerge(), durable.MkdirAll(x.dir)); err != nil {
		return err
	}
	defer x.startMerge()
	if err := x.addTable(x.unsaved, false, x.firstKept()); err != nil {
		return err
	}
	return x.addTable(x.unsavedKept, true, len(x.Tables))
}

func (x *Index) addTable(values map[digest][]byte, kept bool, place int) error {
	if len(values) == 0 {
		return nil
	}
	items := make([]item, 0, len(values))
	for key, value := range values {
		items = append(items, item{key, value})
	}
	slices.SortFunc(items, func(a, b item) int { return a.key.compare(&b.key) })
	t := &table{Number: x.Last + 1, Kept: kept, From: x.age, To: x.age}
	err := t.write(x.path(t.Number), len(items), func(yield func(item, error) bool) {
		for _, it := range items {
			if !yield(it, nil) {
				return
			}
		}
	})
	if err != nil {
		return err
	}
	x.Tables = slices.Insert(x.Tables, place, t)
	x.Last = t.Number
	clear(values)
	return nil
}

func sizeOf(tables []*table) (size int64) {
	for _, t := range tables {
		size += t.Size
	}
	return size
}

// SetAge tells the index the caller's running time, by which it dates what it saves, and how long to keep that.
func (x *Index) SetAge(age, retention time.Duration) { x.age, x.retention = age, retention }

// next returns the table to drop next, or nil. One that is Kept goes only at the end of the retention, and after all that
// could have an earlier value of one of its keys.
func (x *Index) next() *table {
	kept := x.firstKept()
	if kept < len(x.Tables) {
		if t := x.Tables[kept]; x.age-t.To > x.retention && (kept == 0 || x.Tables[0].From > t.To) {
			return t
		}
	}
	if kept == 0 {
		return nil
	}
	return x.Tables[0]
}

// Oldest returns how long ago the table that DropOldest would drop was last added to, and false if there is none.
func (x *Index) Oldest() (time.Duration, bool) {
	if t := x.next(); t != nil {
		return x.age - t.To, true
	}
	return 0, false
}

// DropOldest lets go of that table. It returns the table's path, if any, which the caller removes after a save.
func (x *Index) DropOldest() (path string, err error) {
	oldest := x.next()
	if x.merge != nil && x.merge.inputs[0] == oldest {
		err = x.stopMerge()
	}
	i := slices.Index(x.Tables, oldest)
	if err != nil || i < 0 {
		return "", err // the merge ended first, and its output has newer keys too
	}
	x.Tables = slices.Delete(x.Tables, i, i+1)
	return x.path(oldest.Number), oldest.close()
}

// Check notices a file that has been removed or cut short while it was open.
func (x *Index) Check() error {
	for _, t := range x.Tables {
		if err := t.check(x.path(t.Number)); err != nil {
			return err
		}
	}
	return nil
}

// Close closes the files, and saves nothing.
func (x *Index) Close() error {
	err := x.stopMerge()
	for _, t := range x.Tables {
		err = errors.Join(err, t.close())
	}
	x.Tables = nil
	return err
}
