package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	bolt "go.etcd.io/bbolt"
)

const (
	indexFormat = 2
	indexLayout = "%010d.v%d"
	// A new generation begins once the newest has this size, or spans its share of the retention.
	generationSize = 4 << 30
	generations    = 4

	partsBucket   = "parts"
	checkpointKey = "checkpoint"
	metaBucket    = "meta"
)

var errDamaged = errors.New("the index of parts is damaged")

// index finds what is known of a part. It is a few generations of bbolt files, of which only the newest changes,
// so that forgetting old parts is removing a file.
type index struct {
	dir string
	// condemned makes open start from nothing.
	condemned bool
	files     []generation // oldest first
	unsaved   map[string]entry
	// highest remembers each line's highest key in the files. Most new ids are beyond it, and so need no search.
	highest map[string]string
}

type generation struct {
	number int
	db     *bolt.DB
	began  time.Time
}

// guard turns into errDamaged the panics and memory faults with which bbolt answers a damaged file.
func guard(use func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errDamaged, cause)
		}
	}()
	return use()
}

// list returns the numbers of the generations on disk.
func (x *index) list() (numbers []int, err error) {
	files, err := os.ReadDir(x.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		var number, format int
		if _, err := fmt.Sscanf(file.Name(), indexLayout, &number, &format); err != nil {
			continue
		}
		if format > indexFormat {
			return nil, fmt.Errorf("%s has format %d, and this release reads only %d: run a newer kestrel", filepath.Join(x.dir, file.Name()), format, indexFormat)
		}
		x.condemned = x.condemned || format < indexFormat // the logs have all that it takes to build it again
		numbers = append(numbers, number)
	}
	return numbers, err
}

func (x *index) checkFormat() error {
	_, err := x.list()
	return err
}

// open returns the last checkpoint, or nil.
func (x *index) open() (checkpoint []byte, err error) {
	_ = x.close() // whatever was open has failed
	if x.condemned {
		if err := os.RemoveAll(x.dir); err != nil {
			return nil, err
		}
	}
	x.condemned, x.unsaved, x.highest = false, map[string]entry{}, map[string]string{}
	numbers, err := x.list()
	if err != nil {
		return nil, err
	}
	for _, number := range numbers {
		err := x.add(number)
		if _, system := errors.AsType[syscall.Errno](err); system || errors.Is(err, errDamaged) {
			return nil, err
		} else if err != nil {
			return nil, fmt.Errorf("%w: %w", errDamaged, err)
		}
		// A crash can leave a newest generation that has no checkpoint yet.
		if newer, err := x.newest().checkpoint(); err != nil {
			return nil, err
		} else if newer != nil {
			checkpoint = newer
		}
	}
	if len(numbers) == 0 {
		return nil, x.add(1)
	}
	return checkpoint, nil
}

func (x *index) newest() *generation { return &x.files[len(x.files)-1] }

func (x *index) path(number int) string {
	return filepath.Join(x.dir, fmt.Sprintf(indexLayout, number, indexFormat))
}

func (x *index) add(number int) error {
	if err := os.MkdirAll(x.dir, 0o700); err != nil {
		return err
	}
	return guard(func() error {
		db, err := bolt.Open(x.path(number), 0o600, &bolt.Options{Timeout: time.Second, FreelistType: bolt.FreelistMapType})
		if err == nil {
			x.files = append(x.files, generation{number: number, db: db, began: time.Now()})
		}
		return err
	})
}

// checkpoint reads the checkpoint, which is stored after its checksum and the time at which the generation began.
func (g *generation) checkpoint() (data []byte, err error) {
	err = guard(func() error {
		return g.db.View(func(tx *bolt.Tx) error {
			meta := tx.Bucket([]byte(metaBucket))
			if meta == nil {
				return nil
			}
			value := meta.Get([]byte(checkpointKey))
			if len(value) < 12 || binary.BigEndian.Uint32(value) != crc32.ChecksumIEEE(value[4:]) {
				return fmt.Errorf("%w: wrong checksum", errDamaged)
			}
			g.began, data = time.Unix(int64(binary.BigEndian.Uint64(value[4:])), 0), slices.Clone(value[12:])
			return nil
		})
	})
	return data, err
}

// save writes the unsaved entries and the checkpoint, all or nothing.
func (x *index) save(checkpoint []byte) error {
	g := x.newest()
	value := append(binary.BigEndian.AppendUint64(make([]byte, 4), uint64(g.began.Unix())), checkpoint...)
	binary.BigEndian.PutUint32(value, crc32.ChecksumIEEE(value[4:]))
	err := guard(func() error {
		return g.db.Update(func(tx *bolt.Tx) error {
			meta, err := tx.CreateBucketIfNotExists([]byte(metaBucket))
			if err != nil {
				return err
			}
			parts, err := tx.CreateBucketIfNotExists([]byte(partsBucket))
			if err != nil {
				return err
			}
			parts.FillPercent = 0.9 // ids are mostly serial numbers, which only append
			keys := slices.AppendSeq(make([]string, 0, len(x.unsaved)), maps.Keys(x.unsaved))
			slices.Sort(keys)
			values := make([]byte, 0, 24*len(keys)) // bbolt keeps them until the commit, and copies only the keys
			var name []byte
			for _, key := range keys {
				start := len(values)
				name, values = append(name[:0], key...), x.unsaved[key].appendTo(values)
				if err := parts.Put(name, values[start:]); err != nil {
					return err
				}
			}
			return meta.Put([]byte(checkpointKey), value)
		})
	})
	if err == nil {
		clear(x.unsaved)
		clear(x.highest)
	}
	return err
}

// age begins a new generation if one is due, and drops the oldest.
// It reports whether it did; the caller must then save.
func (x *index) age(retention time.Duration) (bool, error) {
	info, err := os.Stat(x.newest().db.Path())
	if errors.Is(err, fs.ErrNotExist) {
		return false, fmt.Errorf("%w: %w", errDamaged, err)
	} else if err != nil {
		return false, err
	}
	if info.Size() < generationSize && time.Since(x.newest().began) < retention/generations {
		return false, nil
	}
	if err := x.keep(generations); err != nil {
		return false, err
	}
	next := x.newest().number + 1
	if err := x.add(next); err != nil {
		// What a full disk left of the file would pass for damage.
		return false, errors.Join(err, os.RemoveAll(x.path(next)))
	}
	return true, nil
}

// keep drops all but the newest generations.
func (x *index) keep(newest int) error {
	for ; len(x.files) > newest; x.files = x.files[1:] {
		if err := errors.Join(x.files[0].db.Close(), os.Remove(x.path(x.files[0].number))); err != nil {
			return fmt.Errorf("%w: %w", errDamaged, err)
		}
	}
	return nil
}

func (x *index) close() (err error) {
	for _, g := range x.files {
		err = errors.Join(err, guard(g.db.Close))
	}
	x.files = nil
	return err
}
