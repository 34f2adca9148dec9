package ledger

import (
	"encoding/binary"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"

	bolt "go.etcd.io/bbolt"
)

// writeBolt leaves in the folder only an index in boltFormat, with 3,000 parts and an empty checkpoint.
func (p *plant) writeBolt(dir string) (path string) {
	p.check(os.RemoveAll(dir))
	p.check(os.Mkdir(dir, 0o700))
	path = filepath.Join(dir, "0000000001.v2")
	db := must(bolt.Open(path, 0o600, nil))
	p.check(db.Update(func(tx *bolt.Tx) error {
		parts := must(tx.CreateBucket([]byte("parts")))
		for n := range 3000 {
			p.check(parts.Put([]byte(id(n)), entry{seen: true, millis: 7}.appendTo(nil)))
		}
		value := append(make([]byte, 8), "{}"...)
		return must(tx.CreateBucket([]byte("meta"))).Put([]byte("checkpoint"), append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(value)), value...))
	}))
	p.check(db.Close())
	return path
}

func TestAnOlderIndexIsTakenOverAndKeptUntilTheFirstSave(t *testing.T) {
	t.Parallel()
	s := newShelf(t)
	path := s.p.writeBolt(s.dir)
	for _, save := range []bool{false, true, false} {
		checkpoint := must(s.open())
		if string(checkpoint) != "{}" || s.mark(0) != 7 || s.mark(2999) != 7 {
			t.Fatalf("got the checkpoint %q, and the marks %d and %d", checkpoint, s.mark(0), s.mark(2999))
		}
		if save {
			s.p.check(s.save(checkpoint))
		}
	}
	if _, err := os.Stat(path); err == nil {
		t.Error("the older file is still there")
	}
}

func TestAnOlderIndexWithAPageThatLeadsToItselfIsRebuilt(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 3000)
	p.label(a, truth(0, 100))
	p.expect(3000, 100, 10, a)
	a.stop()
	path := p.writeBolt(filepath.Join(a.dir, "index"))
	data := must(os.ReadFile(path))
	for page := range slices.Chunk(data, os.Getpagesize()) {
		if binary.NativeEndian.Uint16(page[8:]) == 1 { // a branch
			copy(page[24:32], page[:8]) // its first child, and its own number
		}
	}
	p.check(os.WriteFile(path, data, 0o600))
	p.start(a)
	p.expect(3000, 100, 10, a)
}
