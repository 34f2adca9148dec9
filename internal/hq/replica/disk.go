package replica

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/raft/v3/raftpb"

	"kestrel/internal/platform/boltfile"
	"kestrel/internal/platform/durable"
)

const diskFormat = 2

var (
	errDamaged = durable.ErrDamaged
	// errDisk ends a session without ending Run. The replica writes its log anew, and meanwhile answers from the state in memory.
	errDisk = errors.New("cannot write its log")
)

// Each record has a bucket to itself, or bbolt would write a large one out again whenever a neighbour changed.
// An entry's bucket is named by its index.
const (
	headerRecord   = "header"
	snapshotRecord = "snapshot"
	valueKey       = "v"
)

func entryRecord(index uint64) string { return string(binary.BigEndian.AppendUint64(nil, index)) }

// header says what else the file must hold.
type header struct {
	Format       int
	Size         int
	History      history
	Term, Commit uint64
	Snapshot     position
	Last         uint64
}

// write is one step of the log's growth.
type write struct {
	term, commit uint64
	// snapshot replaces the whole log.
	snapshot *snapshot
	// switched asks for a switch to the prepared file, and is closed after it.
	switched chan struct{}
	// entries replace any from the first one's index on.
	entries []*pb.Entry
	// flush asks for the commit index to be saved even if nothing else has changed.
	flush bool
	// then holds the promises that may be made once this is synced.
	then []*pb.Message
}

// disk keeps the log in one bbolt file. It is read only by Open, and written afresh by every boot and snapshot.
type disk struct {
	dir    string
	size   int
	db     *bolt.DB
	header header
	// guard runs each write. Tests make some fail.
	guard func(write func() error) error
	// next is the file that will take over from db. It holds only the snapshot at nextAt.
	next   *bolt.DB
	nextAt position
}

func (d *disk) path() string { return filepath.Join(d.dir, "log.db") }

// read returns the stored log, which is empty if there is none, or errDamaged.
func (d *disk) read() (log image, err error) {
	err = boltfile.View(d.path(), func(tx *bolt.Tx) (err error) {
		log, err = d.readLog(tx)
		return err
	})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return image{}, fmt.Errorf("read %s: %w", d.path(), err)
	}
	return log, nil
}

func (d *disk) readLog(tx *bolt.Tx) (image, error) {
	var h header
	if data, err := get(tx, headerRecord); err != nil || json.Unmarshal(data, &h) != nil {
		return image{}, fmt.Errorf("%w: no header", errDamaged)
	}
	if h.Format > diskFormat {
		return image{}, fmt.Errorf("it has format %d, and this release reads up to %d; upgrade this replica", h.Format, diskFormat)
	}
	if h.Size != d.size {
		return image{}, fmt.Errorf("it belongs to a cluster of %d replicas, and %d are listed; "+
			"correct the list, since the number is fixed when a cluster is founded", h.Size, d.size)
	}
	state, err := get(tx, snapshotRecord)
	if err != nil {
		return image{}, err
	}
	log := image{History: h.History, Term: h.Term, Commit: h.Commit, Snapshot: snapshot{h.Snapshot, state}}
	for index := h.Snapshot.Index + 1; index <= h.Last; index++ {
		data, err := get(tx, entryRecord(index))
		if err != nil {
			return image{}, err
		}
		log.Entries = append(log.Entries, entry{binary.BigEndian.Uint64(data), data[8:]})
	}
	return log, nil
}

// replace swaps the file for a new one that holds the log, and leaves it open for save. The old one is kept under
// the suffix aside, if there is one.
func (d *disk) replace(log image, aside string) (err error) {
	if d.db, err = d.create(); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			d.close()
			_ = os.Remove(d.freshPath()) // it only takes room
		}
	}()
	d.header = header{Format: diskFormat, Size: d.size, History: log.History}
	first := write{term: log.Term, commit: log.Commit, snapshot: &log.Snapshot, entries: log.raftEntries()}
	if err := d.save([]write{first}); err != nil {
		return err
	}
	if aside != "" {
		_ = os.Rename(d.path(), d.path()+aside) // it is kept only for a post-mortem
	}
	return d.install()
}

func (d *disk) freshPath() string { return d.path() + ".new" }

func (d *disk) create() (*bolt.DB, error) {
	if err := errors.Join(durable.MkdirAll(d.dir), os.RemoveAll(d.freshPath())); err != nil {
		return nil, err
	}
	// The file is never opened for writing a second time, so nothing would read a saved free list.
	return bolt.Open(d.freshPath(), 0o600, &bolt.Options{NoFreelistSync: true, Timeout: time.Second})
}

func (d *disk) install() error {
	if err := os.Rename(d.freshPath(), d.path()); err != nil {
		return err
	}
	return durable.Sync(d.dir)
}

// close has nothing to report, since every transaction was synced.
func (d *disk) close() {
	_ = d.db.Close()
	d.dropNext()
}

// save syncs a batch in one transaction, or in none if it changes nothing that must survive.
func (d *disk) save(batch []write) error {
	if !slices.ContainsFunc(batch, func(w write) bool {
		return w.term != d.header.Term || w.snapshot != nil || len(w.entries) > 0 || w.flush && w.commit != d.header.Commit
	}) {
		return nil
	}
	err := d.db.Update(func(tx *bolt.Tx) error {
		for _, w := range batch {
			if err := d.header.apply(tx, w); err != nil {
				return err
			}
		}
		return d.header.store(tx)
	})
	if err != nil || d.size > 1 {
		return err
	}
	// bbolt falls back to its other root if one is damaged. With no other replica to notice that, both must have the change.
	return d.db.Update(d.header.store)
}

func (h *header) store(tx *bolt.Tx) error {
	data, err := json.Marshal(h)
	return errors.Join(err, put(tx, headerRecord, data))
}

func (h *header) apply(tx *bolt.Tx, w write) error {
	h.Term, h.Commit = w.term, w.commit
	if w.snapshot != nil {
		if err := errors.Join(dropEntries(tx, h.Snapshot.Index+1, h.Last), put(tx, snapshotRecord, w.snapshot.Data)); err != nil {
			return err
		}
		h.Snapshot, h.Last = w.snapshot.Last, w.snapshot.Last.Index
	}
	for _, e := range w.entries {
		data := append(binary.BigEndian.AppendUint64(nil, e.GetTerm()), e.GetData()...)
		if err := errors.Join(dropEntries(tx, e.GetIndex(), h.Last), put(tx, entryRecord(e.GetIndex()), data)); err != nil {
			return err
		}
		h.Last = e.GetIndex()
	}
	return nil
}

func dropEntries(tx *bolt.Tx, first, last uint64) error {
	for index := first; index <= last; index++ {
		if err := tx.DeleteBucket([]byte(entryRecord(index))); err != nil {
			return err
		}
	}
	return nil
}

func checksum(record string, data []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE([]byte(record)), crc32.IEEETable, data)
}

func put(tx *bolt.Tx, record string, data []byte) error {
	bucket, err := tx.CreateBucketIfNotExists([]byte(record))
	if err != nil {
		return err
	}
	return bucket.Put([]byte(valueKey), append(binary.BigEndian.AppendUint32(nil, checksum(record, data)), data...))
}

func get(tx *bolt.Tx, record string) ([]byte, error) {
	var value []byte
	if bucket := tx.Bucket([]byte(record)); bucket != nil {
		value = bucket.Get([]byte(valueKey))
	}
	if len(value) < crc32.Size || binary.BigEndian.Uint32(value) != checksum(record, value[crc32.Size:]) {
		return nil, fmt.Errorf("%w: record %q is missing or fails its checksum", errDamaged, record)
	}
	return slices.Clone(value[crc32.Size:]), nil
}
