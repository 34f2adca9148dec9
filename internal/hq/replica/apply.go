package replica

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// snapshotBytes is how many bytes of entries may follow a snapshot before the next is taken.
const snapshotBytes = 4 << 20

// An entry in the log is a kind, a ticket and a body. The kind also serves as the number of the format.
const (
	kindEntry byte = 1 // the body is for the machine
	kindMark  byte = 2 // it is there only to be committed
)

// ticket matches an applied entry or a confirmed read to the caller that waits for it.
type ticket [16]byte

// newTicket needs the lock.
func (s *session) newTicket() ticket {
	var t ticket
	s.r.serial++
	binary.BigEndian.PutUint64(t[:8], s.r.nonce)
	binary.BigEndian.PutUint64(t[8:], s.r.serial)
	return t
}

func envelop(kind byte, t ticket, body []byte) []byte { return slices.Concat([]byte{kind}, t[:], body) }

func applyEntry(machine StateMachine, data []byte) (t ticket, result any, err error) {
	if len(data) == 0 { // a new leader's first entry
		return t, nil, nil
	}
	if len(data) <= len(t) || data[0] != kindEntry && data[0] != kindMark {
		return t, nil, fmt.Errorf("the log has an entry of kind %d, from a newer release; upgrade this replica", data[0])
	}
	if data[0] == kindEntry {
		result = machine.Apply(data[1+len(t):])
	}
	return ticket(data[1:]), result, nil
}

// replay gives a machine the state after the entry at an index. An empty log leaves it as it is.
func (m image) replay(machine StateMachine, index uint64) error {
	if m.History.Number == 0 {
		return nil
	}
	if err := machine.Restore(m.Snapshot.Data); err != nil {
		return fmt.Errorf("restore a snapshot: %w", err)
	}
	for _, e := range m.Entries[:index-m.Snapshot.Last.Index] {
		if _, _, err := applyEntry(machine, e.Data); err != nil {
			return err
		}
	}
	return nil
}

// work is a snapshot to restore, or committed entries to apply.
type work struct {
	restore *snapshot
	entries []*pb.Entry
	// then tells Raft that the work is done.
	then []*pb.Message
}

// applier owns the machine during a session.
type applier struct {
	*session
	// entries and bytes count from the last snapshot. Replicas therefore take theirs at the same places,
	// and a booting one usually has the very snapshot that it would be sent.
	entries, bytes int
}

func (s *session) applyLoop(ctx context.Context) error {
	a := applier{session: s}
	for {
		batch, err := s.applies.take(ctx)
		if err != nil {
			return err
		}
		for _, w := range batch {
			if err := a.do(w); err != nil {
				return err
			}
		}
	}
}

func (a *applier) do(w work) error {
	if w.restore != nil {
		if err := a.r.machine.Restore(w.restore.Data); err != nil {
			return fmt.Errorf("restore a snapshot: %w", err)
		}
		a.entries, a.bytes = 0, 0
		a.reached(w.restore.Last, true, ticket{}, nil)
	}
	for _, e := range w.entries {
		t, result, err := applyEntry(a.r.machine, e.GetData())
		if err != nil {
			return err
		}
		at := position{e.GetTerm(), e.GetIndex()}
		a.reached(at, bytes.HasPrefix(e.GetData(), []byte{kindEntry}), t, result)
		a.entries, a.bytes = a.entries+1, a.bytes+len(e.GetData())
		if a.entries < a.r.tuning.snapshotEntries && a.bytes < snapshotBytes {
			continue
		}
		a.entries, a.bytes = 0, 0
		a.snapshots.push(dueSnapshot{at, a.r.machine.Snapshot()})
	}
	a.locked(func() {
		for _, m := range w.then {
			a.step(m)
		}
	})
	return nil
}

func (s *session) reached(at position, changed bool, t ticket, result any) {
	s.locked(func() {
		s.applied = at
		if changed {
			s.changedAt = at.Index
		}
		offer(s.proposals[t], result)
		s.settle()
	})
}
