package ledger

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	bolt "go.etcd.io/bbolt"

	"kestrel/internal/platform/boltfile"
)

// boltFormat is the index that was a few bbolt files. Any older one is rebuilt from the logs.
const boltFormat = 2

// upgrade takes over the entries of such files, oldest first, and returns their last checkpoint or nil. A rebuild would
// make the agent forget its past.
func (x *index) upgrade(paths []string) (checkpoint []byte, err error) {
	for _, path := range paths {
		err := boltfile.View(path, func(tx *bolt.Tx) error {
			meta := tx.Bucket([]byte("meta"))
			if meta == nil { // a crash came before the file's first save
				return nil
			}
			// The checkpoint follows its checksum and a time.
			value := meta.Get([]byte("checkpoint"))
			if len(value) < 12 || binary.BigEndian.Uint32(value) != crc32.ChecksumIEEE(value[4:]) {
				return fmt.Errorf("%w: wrong checksum", errDamaged)
			}
			checkpoint = slices.Clone(value[12:])
			return tx.Bucket([]byte("parts")).ForEach(func(key, value []byte) error {
				if x.unsaved[string(key)] = decodeEntry(value); len(x.unsaved) < maxUnsaved {
					return nil
				}
				return x.flush()
			})
		})
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	return checkpoint, nil
}
