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
	indexFormat = 1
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
	x.condemned, x.unsaved = false, map[string]entry{}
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

func (x *index) add(number int) error {
	if err := os.MkdirAll(x.dir, 0o700); err != nil {
		return err
	}
	return guard(func() error {
		path := filepath.Join(x.dir, fmt.Sprintf(indexLayout, number, indexFormat))
		db, err := bolt.Open(path, 0o600, &bolt.Options{Timeout: time.Second, FreelistType: bolt.FreelistMapType})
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

// view calls use with a function that finds entries. The zero entry stands for an unknown part.
func (x *index) view(use func(find func(key string) entry)) error {
	return guard(func() error {
		var buckets []*bolt.Bucket
		for _, g := range slices.Backward(x.files) {
			tx, err := g.db.Begin(false)
			if err != nil {
				return err
			}
			defer func() { _ = tx.Rollback() }()
			if parts := tx.Bucket([]byte(partsBucket)); parts != nil {
				buckets = append(buckets, parts)
			}
		}
		use(func(key string) entry {
			if e, ok := x.unsaved[key]; ok {
				return e
			}
			for _, parts := range buckets {
				if value := parts.Get([]byte(key)); value != nil {
					return decodeEntry(value)
				}
			}
			return entry{}
		})
		return nil
	})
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
			for _, key := range slices.Sorted(maps.Keys(x.unsaved)) {
				if err := parts.Put([]byte(key), x.unsaved[key].appendTo(nil)); err != nil {
					return err
				}
			}
			return meta.Put([]byte(checkpointKey), value)
		})
	})
	if err == nil {
		x.unsaved = map[string]entry{}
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
	for ; len(x.files) > generations; x.files = x.files[1:] {
		path := x.files[0].db.Path()
		if err := errors.Join(x.files[0].db.Close(), os.Remove(path)); err != nil {
			return false, fmt.Errorf("%w: %w", errDamaged, err)
		}
	}
	return true, x.add(x.newest().number + 1)
}

func (x *index) close() (err error) {
	for _, g := range x.files {
		err = errors.Join(err, guard(g.db.Close))
	}
	x.files = nil
	return err
}
