package archive

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/platform/durable"
)

// A key is a hash of an id, and the number of a group that has the id. A file's keys are in order, in buckets that each
// have an equal share of the hashes, and are stored as differences: about four bytes each, in a file of any size.
// Among 15 billion ids, one search in 70 reads a group in vain.
const (
	hashBits  = 40
	groupBits = 64 - hashBits
	perBucket = 512
)

type key uint64

func hashOf(id string) uint64 { return xxhash.Sum64String(id) >> groupBits }

func keyOf(hash uint64, group int) key { return key(hash<<groupBits) | key(group) }

func (k key) hash() uint64 { return uint64(k >> groupBits) }

func (k key) group() int { return int(k & (1<<groupBits - 1)) }

func appendKeys(keys []key, records []part.Record, group int) []key {
	for i := range records {
		if id := part.NormalID(records[i].ID); id != "" {
			keys = append(keys, keyOf(hashOf(id), group))
		}
	}
	return keys
}

func (s *summary) bucketOf(hash uint64) int { return int(hash * uint64(s.buckets()) >> hashBits) }

// firstHash returns the lowest hash in a bucket.
func (s *summary) firstHash(bucket int) uint64 {
	buckets := uint64(s.buckets())
	return (uint64(bucket)<<hashBits + buckets - 1) / buckets
}

// writeBuckets takes the sorted keys of the buckets from first to end-1.
func (s *summary) writeBuckets(keys []key, first, end int, add func(extent []byte) error) error {
	var buf []byte
	for bucket := first; bucket < end; bucket++ {
		var last uint64
		for buf = buf[:0]; len(keys) > 0 && s.bucketOf(keys[0].hash()) == bucket; keys = keys[1:] {
			n := keys[0].hash()*uint64(s.Groups) + uint64(keys[0].group())
			buf, last = binary.AppendUvarint(buf, n-last), n
		}
		if err := add(buf); err != nil {
			return err
		}
	}
	return nil
}

// keys appends those with the hashes from first to end-1.
func (f *file) keys(keys []key, first, end uint64) ([]key, error) {
	groups := uint64(f.Groups)
	for bucket := f.bucketOf(first); bucket <= f.bucketOf(end-1); bucket++ {
		data, err := f.extent(f.Groups + 1 + bucket)
		if err != nil {
			return nil, err
		}
		for n := uint64(0); len(data) > 0 && n < end*groups; {
			step, size := binary.Uvarint(data)
			if size <= 0 {
				return nil, durable.ErrDamaged
			}
			n, data = n+step, data[size:]
			if n >= first*groups && n < end*groups {
				keys = append(keys, keyOf(n/groups, int(n%groups)))
			}
		}
	}
	return keys, nil
}

// keysFromRecords is keys for a file whose buckets are damaged.
func (f *file) keysFromRecords(keys []key, first, end uint64) ([]key, error) {
	var decoder part.Decoder
	var all []key
	for group := range f.Groups {
		packed, err := f.extent(group)
		if err != nil && !isDamage(err) {
			return nil, err
		}
		entries, _ := unpackGroup(packed, seglog.Position{})
		for _, entry := range entries {
			_, records, _ := decoder.Decode(entry.Data)
			all = appendKeys(all[:0], records, group)
			keys = append(keys, slices.DeleteFunc(all, func(k key) bool { return k.hash() < first || k.hash() >= end })...)
		}
	}
	return keys, nil
}
