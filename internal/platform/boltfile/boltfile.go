// Package boltfile reads a bbolt file that may be damaged. bbolt checks only its two root pages. Damage to the others
// makes it panic, fault, or follow a page that leads back to itself until the stack overflows, as its own Check does.
package boltfile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime/debug"
	"time"

	bolt "go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"kestrel/internal/platform/durable"
)

// View calls read on the file, whose buckets must not be nested. Damage gives durable.ErrDamaged, and no file fs.ErrNotExist.
func View(path string, read func(*bolt.Tx) error) error {
	return Guard(func() error {
		db, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true, Timeout: time.Second})
		switch {
		case errors.Is(err, bolterrors.ErrTimeout):
			return errors.New("another process is using it")
		case errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrPermission):
			return err
		case err != nil:
			return fmt.Errorf("%w: %w", durable.ErrDamaged, err)
		}
		defer db.Close()
		return db.View(func(tx *bolt.Tx) error {
			if err := checkTrees(tx); err != nil {
				return fmt.Errorf("%w: %w", durable.ErrDamaged, err)
			}
			return read(tx)
		})
	})
}

// Guard turns into durable.ErrDamaged the panics and memory faults of reading any mapped file.
func Guard(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", durable.ErrDamaged, cause)
		}
	}()
	return read()
}

func checkTrees(tx *bolt.Tx) error {
	file, err := os.Open(tx.DB().Path())
	if err != nil {
		return err
	}
	defer file.Close()
	w := walk{file, make([]byte, tx.DB().Info().PageSize), map[uint64]bool{}}
	if err := w.tree(tx.Cursor().Bucket()); err != nil {
		return err
	}
	return tx.ForEach(func(_ []byte, b *bolt.Bucket) error { return w.tree(b) })
}

type walk struct {
	file *os.File
	page []byte
	seen map[uint64]bool
}

// tree checks that each of a bucket's pages is a leaf or a branch, and is reached once.
func (w walk) tree(b *bolt.Bucket) error {
	// A page begins with its number, kind and count. In a branch, each element then ends with a child's number.
	const kindAt, countAt, headerSize, elementSize, branch, leaf = 8, 10, 16, 16, 1, 2
	if b.Root() == 0 { // a small bucket lies within its parent's page
		return nil
	}
	for todo := []uint64{uint64(b.Root())}; len(todo) > 0; todo = todo[1:] {
		if w.seen[todo[0]] {
			return fmt.Errorf("page %d is reached twice", todo[0])
		}
		w.seen[todo[0]] = true
		if _, err := w.file.ReadAt(w.page, int64(todo[0])*int64(len(w.page))); err != nil {
			return fmt.Errorf("page %d: %w", todo[0], err)
		}
		kind, count := binary.NativeEndian.Uint16(w.page[kindAt:]), int(binary.NativeEndian.Uint16(w.page[countAt:]))
		if kind == leaf {
			continue
		}
		if kind != branch || count == 0 {
			return fmt.Errorf("page %d is no part of a tree", todo[0])
		}
		for i := range count {
			todo = append(todo, binary.NativeEndian.Uint64(w.page[headerSize+(i+1)*elementSize-8:]))
		}
	}
	return nil
}
