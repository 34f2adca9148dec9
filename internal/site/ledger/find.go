package ledger

import (
	"slices"

	"kestrel/internal/platform/boltfile"
)

// view calls use with a finder.
func (x *index) view(use func(*finder)) error {
	return boltfile.Guard(func() error {
		use(&finder{index: x})
		return nil
	})
}

// finder reads the index, and adds to its unsaved entries.
type finder struct {
	*index
	// key and found are the last search of the tables, which the rules often repeat.
	key   string
	found entry
}

// find returns the zero entry for an unknown part.
func (f *finder) find(key string) entry {
	if e, ok := f.unsaved[key]; ok {
		return e
	}
	if key != f.key {
		f.key, f.found = key, decodeEntry(f.stored(digestOf(key)))
	}
	return f.found
}

func (x *index) stored(key digest) []byte {
	marks := key.marks()
	for _, t := range slices.Backward(x.Tables) {
		if value := t.get(key, &marks, &x.buf); value != nil {
			return value
		}
	}
	return nil
}
