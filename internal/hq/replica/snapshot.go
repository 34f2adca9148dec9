package replica

import (
	"context"
	"errors"
	"fmt"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/raft/v3"
)

// dueSnapshot is the machine's state after an entry, not yet encoded.
type dueSnapshot struct {
	at     position
	encode func() ([]byte, error)
}

// snapshotLoop encodes and writes each snapshot beside the log, so that no entry waits for one.
func (s *session) snapshotLoop(ctx context.Context) error {
	for {
		batch, err := s.snapshots.take(ctx)
		if err != nil {
			return err
		}
		if len(batch) == 0 {
			continue
		}
		due := batch[len(batch)-1]
		next := snapshot{Last: due.at}
		if next.Data, err = due.encode(); err == nil {
			err = s.r.writing(func() error { return s.r.disk.prepare(next) })
		}
		if err != nil {
			return fmt.Errorf("take a snapshot: %w", err)
		}
		switched := make(chan struct{})
		s.locked(func() {
			s.compact(next)
			s.save(write{flush: true, switched: switched})
		})
		select {
		case <-switched:
			s.r.disk.dropNext()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// compact drops what a snapshot covers. Memory keeps the entries since the one before, for a follower just behind.
func (s *session) compact(next snapshot) {
	if next.Last.Index <= s.snapshot.Last.Index {
		return // the leader has sent a later one meanwhile
	}
	_, err := s.log.CreateSnapshot(next.Last.Index, s.voters, next.Data)
	must(err)
	if err := s.log.Compact(s.snapshot.Last.Index); !errors.Is(err, raft.ErrCompacted) {
		must(err)
	}
	s.snapshot = next
}

// prepare writes a snapshot into the next file. It may run beside save.
func (d *disk) prepare(s snapshot) (err error) {
	if d.next, err = d.create(); err != nil {
		return err
	}
	d.nextAt = s.Last
	return d.next.Update(func(tx *bolt.Tx) error { return put(tx, snapshotRecord, s.Data) })
}

// switchOver adds the entries since its snapshot to the next file, and has the two files change places.
func (d *disk) switchOver() error {
	h := d.header
	if d.nextAt.Index <= h.Snapshot.Index {
		return nil // the leader has sent a later one meanwhile
	}
	h.Snapshot = d.nextAt
	err := d.db.View(func(from *bolt.Tx) error {
		return d.next.Update(func(to *bolt.Tx) error {
			for index := h.Snapshot.Index + 1; index <= h.Last; index++ {
				data, err := get(from, entryRecord(index))
				if err := errors.Join(err, put(to, entryRecord(index), data)); err != nil {
					return err
				}
			}
			return h.store(to)
		})
	})
	if err != nil {
		return err
	}
	d.db, d.next, d.header = d.next, d.db, h
	return d.install()
}

// dropNext closes the file that is not in use. Freeing a large one takes a while.
func (d *disk) dropNext() {
	if d.next != nil {
		_ = d.next.Close()
		d.next = nil
	}
}
