package index

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"math/bits"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A table's file has a directory of cards, and then a bucket for each card. Items are in the order of their digests, whose
// leading bits choose the card. A card has a Bloom filter of its bucket, the bucket's offset, size and checksum, and its own
// checksum. So a new id is turned away by one card a table, and only the directories need to be in memory.
const (
	perCard    = 64
	cardSize   = 128
	filterSize = cardSize - 16
	probes     = 8
	// syncEvery keeps a large table from holding up the sync of a plan.
	syncEvery = 8 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// digest stands for a key. Among a billion keys, the chance that any two share one is below 1e-11.
type digest [12]byte

func digestOf(key string) digest {
	sum := sha256.Sum256([]byte(key))
	return digest(sum[:])
}

func (d *digest) compare(other *digest) int { return bytes.Compare(d[:], other[:]) }

func (d *digest) card(cards int) int {
	n, _ := bits.Mul64(binary.BigEndian.Uint64(d[:]), uint64(cards))
	return int(n)
}

// marks returns the digest's bits in a filter.
func (d *digest) marks() (marks [probes]uint16) {
	h := binary.LittleEndian.Uint64(d[4:])
	for i := range marks {
		h *= 0x9e3779b97f4a7c15
		marks[i] = uint16((h >> 32) * (8 * filterSize) >> 32)
	}
	return marks
}

type item struct {
	key   digest
	value []byte
}

// cutItem takes the first item off a bucket.
func cutItem(bucket []byte) (_ item, rest []byte, _ error) {
	const keySize = len(digest{})
	size, n := binary.Uvarint(bucket[min(keySize, len(bucket)):])
	if n <= 0 || size > uint64(len(bucket)-keySize-n) {
		return item{}, nil, fmt.Errorf("%w: an item of the index is cut short", ErrDamaged)
	}
	rest = slices.Clip(bucket[keySize+n:])
	return item{digest(bucket), rest[:size]}, rest[size:], nil
}

// table is a file of entries that never changes.
type table struct {
	Number int `json:"number"`
	// Tier counts the merges that its items have been through.
	Tier  int   `json:"tier"`
	Cards int   `json:"cards"`
	Items int   `json:"items"`
	Size  int64 `json:"size"`
	// Kept says that its values came from Keep.
	Kept bool `json:"kept,omitempty"`
	// From and To are the index's age when the first and the last of its items were saved.
	From time.Duration `json:"from"`
	To   time.Duration `json:"to"`

	file      *os.File
	directory []byte
}

// write makes and opens the file from at most so many items, in order. If it fails, it leaves none.
func (t *table) write(path string, most int, items iter.Seq2[item, error]) (err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	t.Cards = most/perCard + 1
	t.Size = int64(t.Cards) * cardSize
	if err = errors.Join(t.fill(file, items), file.Close()); err == nil {
		err = t.open(path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

func (t *table) fill(file *os.File, items iter.Seq2[item, error]) error {
	cards, buckets := bufio.NewWriterSize(io.NewOffsetWriter(file, 0), 64<<10), bufio.NewWriterSize(io.NewOffsetWriter(file, t.Size), 256<<10)
	card, done, synced := make([]byte, filterSize, cardSize), 0, t.Size
	var bucket []byte
	advance := func(to int) (err error) {
		for ; done < to && err == nil; done++ {
			for _, n := range [...]uint32{uint32(t.Size), uint32(len(bucket)), crc32.Checksum(bucket, castagnoli)} {
				card = binary.BigEndian.AppendUint32(card, n)
			}
			_, _ = cards.Write(binary.BigEndian.AppendUint32(card, t.checksum(done, card))) // Flush repeats any error
			_, _ = buckets.Write(bucket)
			t.Size, card, bucket = t.Size+int64(len(bucket)), card[:filterSize], bucket[:0]
			if clear(card); t.Size-synced > syncEvery || done == t.Cards-1 {
				synced, err = t.Size, errors.Join(cards.Flush(), buckets.Flush(), file.Sync())
			}
		}
		return err
	}
	for it, err := range items {
		if err == nil {
			err = advance(it.key.card(t.Cards))
		}
		if err != nil {
			return err
		}
		for _, mark := range it.key.marks() {
			card[mark/8] |= 1 << (mark % 8)
		}
		bucket = append(binary.AppendUvarint(append(bucket, it.key[:]...), uint64(len(it.value))), it.value...)
		t.Items++
	}
	return advance(t.Cards)
}

// checksum depends on the card's place, so that a sound card in the wrong one fails it.
func (t *table) checksum(n int, card []byte) uint32 {
	return crc32.Update(uint32(t.Number)<<20+uint32(n), castagnoli, card[:cardSize-4])
}

func (t *table) open(path string) (err error) {
	if err := t.check(path); err != nil {
		return err
	}
	if t.file, err = os.Open(path); err != nil {
		return err
	}
	if t.directory, err = unix.Mmap(int(t.file.Fd()), 0, t.Cards*cardSize, unix.PROT_READ, unix.MAP_SHARED); err != nil {
		return errors.Join(err, t.file.Close())
	}
	return nil
}

// check looks only at whether the file is there and has its size.
func (t *table) check(path string) error {
	info, err := os.Stat(path)
	if errors.Is(err, os.ErrNotExist) || err == nil && info.Size() != t.Size {
		return fmt.Errorf("%w: %s is missing or cut short", ErrDamaged, path)
	}
	return err
}

func (t *table) close() error { return errors.Join(unix.Munmap(t.directory), t.file.Close()) }

// catchFault is deferred by whoever reads a table's directory, with the result of debug.SetPanicOnFault(true).
// A mapped file that is cut short or cannot be read faults. Any other panic is a bug, and goes on.
func catchFault(before bool, err *error) {
	debug.SetPanicOnFault(before)
	switch cause := recover().(type) {
	case nil:
	case interface{ Addr() uintptr }:
		*err = fmt.Errorf("%w: a file of the index cannot be read", ErrDamaged)
	default:
		panic(cause)
	}
}

// card needs catchFault.
func (t *table) card(n int) ([]byte, error) {
	card := t.directory[n*cardSize:][:cardSize]
	if t.checksum(n, card) != binary.BigEndian.Uint32(card[cardSize-4:]) {
		return nil, fmt.Errorf("%w: card %d of %s fails its checksum", ErrDamaged, n, t.file.Name())
	}
	return card, nil
}

// bucket reads a card's bucket into buf.
func (t *table) bucket(card []byte, buf *[]byte) ([]byte, error) {
	field := func(i int) uint32 { return binary.BigEndian.Uint32(card[filterSize+4*i:]) }
	*buf = append((*buf)[:0], make([]byte, field(1))...)
	if _, err := t.file.ReadAt(*buf, int64(field(0))); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if crc32.Checksum(*buf, castagnoli) != field(2) {
		return nil, fmt.Errorf("%w: the bucket at %d of %s fails its checksum", ErrDamaged, field(0), t.file.Name())
	}
	return *buf, nil
}

// get returns a key's value, which lies in buf, or nil.
func (t *table) get(key digest, marks *[probes]uint16, buf *[]byte) ([]byte, error) {
	card, err := t.card(key.card(t.Cards))
	if err != nil {
		return nil, err
	}
	for _, mark := range marks {
		if card[mark/8]&(1<<(mark%8)) == 0 {
			return nil, nil
		}
	}
	bucket, err := t.bucket(card, buf)
	for err == nil && len(bucket) > 0 {
		var it item
		it, bucket, err = cutItem(bucket)
		if err == nil && it.key == key {
			return it.value, nil
		}
	}
	return nil, err
}
