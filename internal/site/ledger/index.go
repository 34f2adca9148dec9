package ledger

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/platform/durable"
)

const (
	indexFormat = 3
	// File 0 is the catalogue, and the others are tables.
	indexLayout = "%010d.v%d"
)

var errDamaged = durable.ErrDamaged

// index finds what is known of a part. Each save adds a table, and nothing is written in place: with random ids, that
// would cost a page for each part. Forgetting old parts is removing a file.
type index struct {
	catalogue
	dir       string
	retention time.Duration
	// condemned makes open start from nothing.
	condemned bool
	unsaved   map[string]entry
	merge     *merge
	// replaced has the files to remove once the saved catalogue no longer needs them.
	replaced []string
	buf      []byte
}

// catalogue says which files make up the index.
type catalogue struct {
	// Tables has the oldest first, and Last is the highest number given to one.
	Tables []*table `json:"tables"`
	Last   int      `json:"last"`
	// Age is how old the index was At a time. It follows the clock in bounded steps, so that a jump cannot empty the index.
	Age        time.Duration   `json:"age"`
	At         time.Time       `json:"at"`
	Checkpoint json.RawMessage `json:"checkpoint"`
}

func newIndex(dir string) (*index, error) {
	x := &index{dir: dir, retention: fleet.DefaultRetention}
	_, err := x.list()
	return x, err
}

func (x *index) path(number int) string {
	return filepath.Join(x.dir, fmt.Sprintf(indexLayout, number, indexFormat))
}

// list returns the paths in the folder by their format, which is zero for a stray file.
func (x *index) list() (map[int][]string, error) {
	files, err := os.ReadDir(x.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	paths := map[int][]string{}
	for _, file := range files {
		var number, format int
		path := filepath.Join(x.dir, file.Name())
		if _, err := fmt.Sscanf(file.Name(), indexLayout, &number, &format); err == nil && format > indexFormat {
			return nil, fmt.Errorf("%s has format %d, and this release reads only %d: run a newer kestrel", path, format, indexFormat)
		}
		paths[format] = append(paths[format], path)
	}
	return paths, err
}

// open returns the last checkpoint, or nil.
func (x *index) open() (checkpoint []byte, err error) {
	_ = x.close() // whatever was open has failed
	if x.condemned {
		if err := os.RemoveAll(x.dir); err != nil {
			return nil, err
		}
	}
	*x = index{dir: x.dir, retention: x.retention, unsaved: map[string]entry{}}
	paths, err := x.list()
	if err != nil {
		return nil, err
	}
	var saved catalogue
	if err := durable.Load(x.path(0), indexFormat, &saved); errors.Is(err, fs.ErrNotExist) {
		saved.At = time.Now()
	} else if err != nil {
		return nil, err
	}
	x.catalogue, x.Tables, x.Checkpoint = saved, nil, nil
	used := []string{x.path(0)}
	for _, t := range saved.Tables {
		if err := t.open(x.path(t.Number)); err != nil {
			return nil, err
		}
		x.Tables, used = append(x.Tables, t), append(used, x.path(t.Number))
	}
	if saved.Checkpoint == nil {
		x.replaced = paths[boltFormat]
	}
	for _, some := range paths {
		if err := remove(slices.DeleteFunc(slices.Clone(some), func(p string) bool { return slices.Contains(used, p) || slices.Contains(x.replaced, p) })); err != nil {
			return nil, err
		}
	}
	if saved.Checkpoint == nil {
		return x.upgrade(paths[boltFormat])
	}
	return saved.Checkpoint, nil
}

func remove(paths []string) (err error) {
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// save writes the unsaved entries and the checkpoint. After a crash the index has both or neither.
func (x *index) save(checkpoint []byte) error {
	if err := x.flush(); err != nil {
		return err
	}
	saved := x.catalogue
	saved.Checkpoint = checkpoint
	if err := durable.Save(x.path(0), indexFormat, saved); err != nil {
		return err
	}
	replaced := x.replaced
	x.replaced = nil
	return remove(replaced)
}

// flush turns the unsaved entries into a table.
func (x *index) flush() error {
	if err := x.endMerge(); err != nil {
		return err
	}
	defer x.startMerge()
	if len(x.unsaved) == 0 {
		return nil
	}
	items, values := make([]item, 0, len(x.unsaved)), make([]byte, 0, 32*len(x.unsaved))
	for key, e := range x.unsaved {
		start := len(values)
		values = e.appendTo(values)
		items = append(items, item{digestOf(key), values[start:]})
	}
	slices.SortFunc(items, func(a, b item) int { return a.key.compare(&b.key) })
	if err := durable.MkdirAll(x.dir); err != nil {
		return err
	}
	t := &table{Number: x.Last + 1, From: x.Age, To: x.Age}
	err := t.write(x.path(t.Number), len(items), func(yield func(item, error) bool) {
		for _, it := range items {
			if !yield(it, nil) {
				return
			}
		}
	})
	if err == nil {
		x.Tables, x.Last = append(x.Tables, t), t.Number
		clear(x.unsaved)
	}
	return err
}

func sizeOf(tables []*table) (size int64) {
	for _, t := range tables {
		size += t.Size
	}
	return size
}

// expire lets go of the oldest table if it is beyond the retention or the index beyond the limit. It returns the table's
// path, which the caller removes after a save.
func (x *index) expire(now time.Time, retention time.Duration, limit int64) (path string, err error) {
	x.retention, x.Age, x.At = retention, x.Age+min(max(now.Sub(x.At), 0), retention/ageShares), now
	due := func() bool {
		return len(x.Tables) > 0 && (x.Age-x.Tables[0].To > retention || sizeOf(x.Tables) > limit)
	}
	if due() && x.merge != nil && x.merge.inputs[0] == x.Tables[0] {
		err = x.stopMerge()
	}
	if err != nil || !due() {
		return "", err
	}
	oldest := x.Tables[0]
	x.Tables = x.Tables[1:]
	return x.path(oldest.Number), oldest.close()
}

// check notices a file that has been removed while it was open.
func (x *index) check() error {
	for _, t := range x.Tables {
		if err := t.check(x.path(t.Number)); err != nil {
			return err
		}
	}
	return nil
}

func (x *index) close() error {
	err := x.stopMerge()
	for _, t := range x.Tables {
		err = errors.Join(err, t.close())
	}
	x.Tables = nil
	return err
}
