package index

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// tableOf writes a table with the given values, each of which is also its own key.
func tableOf(p *testing.T, values [][]byte) *table {
	var items []item
	for _, value := range values {
		items = append(items, item{digestOf(string(value)), value})
	}
	slices.SortFunc(items, func(a, b item) int { return a.key.compare(&b.key) })
	t := &table{Number: 1}
	check(t.write(filepath.Join(p.TempDir(), "table"), len(items), func(yield func(item, error) bool) {
		for _, it := range items {
			if !yield(it, nil) {
				return
			}
		}
	}))
	p.Cleanup(func() { check(t.close()) })
	return t
}

// readAll finds each value in the table, and counts the items that a merge would see.
func readAll(t *table, values [][]byte) (found [][]byte, items int, err error) {
	for _, value := range values {
		key := digestOf(string(value))
		got, err := t.get(key, new(key.marks()), new([]byte))
		if err != nil {
			return nil, 0, err
		}
		found = append(found, got)
	}
	c := &cursor{table: t}
	for c.next() {
		items++
	}
	return found, items, c.err
}

// A table gives back what was written. With any of its bytes changed, it still does or says that it is damaged.
func FuzzTable(f *testing.F) {
	f.Add([]byte("one,two,,three"), uint16(0), []byte{})
	f.Add([]byte("one,two"), uint16(filterSize+4), []byte{0xff, 0xff, 0xff, 0xff})
	f.Add(bytes.Repeat([]byte("a,"), 3*perCard), uint16(cardSize), make([]byte, cardSize))
	f.Add(bytes.Repeat([]byte("long"), 100), uint16(cardSize+len(digest{})), []byte{0x80})
	f.Fuzz(func(t *testing.T, list []byte, at uint16, patch []byte) {
		values := bytes.Split(list, []byte(","))
		tab := tableOf(t, values)
		sound := must(os.ReadFile(tab.file.Name()))
		data := slices.Clone(sound)
		copy(data[int(at)%len(data):], patch)
		check(os.WriteFile(tab.file.Name(), data, 0o600))
		found, items, err := readAll(tab, values)
		if errors.Is(err, ErrDamaged) && !bytes.Equal(data, sound) {
			return
		}
		if err != nil || items != len(values) || !slices.EqualFunc(found, values, bytes.Equal) {
			t.Fatalf("wrote %q, and read %q among %d items, %v", values, found, items, err)
		}
	})
}

// Checksums would keep the fuzzer from the items, so here any bytes get right ones.
func FuzzBucket(f *testing.F) {
	key := digestOf("part")
	for _, value := range [][]byte{[]byte("value"), {1, 0x80}} {
		f.Add(slices.Concat(key[:], []byte{byte(len(value))}, value))
	}
	f.Add(slices.Concat(key[:], []byte{9, 1}))
	f.Add(key[:])
	f.Add(slices.Concat(key[:], bytes.Repeat([]byte{0xff}, 11)))
	f.Fuzz(func(t *testing.T, bucket []byte) {
		path := filepath.Join(t.TempDir(), "table")
		tab := &table{Cards: 1, Size: int64(cardSize + len(bucket))}
		card := bytes.Repeat([]byte{0xff}, filterSize)
		for _, n := range []uint32{cardSize, uint32(len(bucket)), crc32.Checksum(bucket, castagnoli)} {
			card = binary.BigEndian.AppendUint32(card, n)
		}
		check(os.WriteFile(path, append(binary.BigEndian.AppendUint32(card, tab.checksum(0, card)), bucket...), 0o600))
		check(tab.open(path))
		defer func() { check(tab.close()) }()
		found, items, err := readAll(tab, [][]byte{[]byte("part")})
		if errors.Is(err, ErrDamaged) {
			return
		}
		if err != nil || items*(len(key)+1) > len(bucket) || !bytes.Contains(bucket, found[0]) {
			t.Fatalf("read %q among %d items, %v", found, items, err)
		}
	})
}
