package ledger

import (
	"bytes"
	"slices"
	"strings"

	bolt "go.etcd.io/bbolt"
)

// view calls use with a finder.
func (x *index) view(use func(*finder)) error {
	f := finder{index: x}
	return guard(func() error {
		defer f.close()
		use(&f)
		return nil
	})
}

// finder reads the index, and opens its files only if it must.
type finder struct {
	*index
	reads []*bolt.Tx
	// cursors has the newest generation first.
	cursors []*bolt.Cursor
}

// find returns the zero entry for an unknown part.
func (f *finder) find(key string) entry {
	if e, ok := f.unsaved[key]; ok {
		return e
	}
	if line, _, _ := strings.Cut(key, "/"); key > f.highestOf(line) {
		return entry{}
	}
	name := []byte(key)
	for _, c := range f.open() {
		if found, value := c.Seek(name); bytes.Equal(found, name) {
			return decodeEntry(value)
		}
	}
	return entry{}
}

// highestOf returns a key that none of the line's saved keys is beyond.
func (f *finder) highestOf(line string) string {
	highest, known := f.highest[line]
	if known {
		return highest
	}
	for _, c := range f.open() {
		var last []byte
		if next, _ := c.Seek(append([]byte(line), '/'+1)); next == nil {
			last, _ = c.Last()
		} else {
			last, _ = c.Prev()
		}
		highest = max(highest, string(last))
	}
	f.highest[line] = highest
	return highest
}

func (f *finder) open() []*bolt.Cursor {
	if f.reads != nil {
		return f.cursors
	}
	for _, g := range slices.Backward(f.files) {
		tx, err := g.db.Begin(false)
		if err != nil {
			panic(err) // as bbolt does for most damage; guard reports it
		}
		f.reads = append(f.reads, tx)
		if parts := tx.Bucket([]byte(partsBucket)); parts != nil {
			f.cursors = append(f.cursors, parts.Cursor())
		}
	}
	return f.cursors
}

func (f *finder) close() {
	for _, tx := range f.reads {
		_ = tx.Rollback()
	}
}
