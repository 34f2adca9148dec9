package replica

import (
	"cmp"

	pb "go.etcd.io/raft/v3/raftpb"
)

// history names one unbroken run of Raft. Founding a cluster begins the first, and each override begins another.
// Logs and messages of different histories are never compared or combined.
type history struct {
	// Number orders histories. It is zero for a replica with no log.
	Number uint64
	// Term is the term of the last entry that the history began with.
	Term uint64
}

// position is the place of an entry in a log.
type position struct{ Term, Index uint64 }

// compare orders logs by their last entries, as a Raft voter does.
func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// snapshot is the machine's state after the entry at Last.
type snapshot struct {
	Last position
	Data []byte
}

func snapshotOf(s *pb.Snapshot) snapshot {
	return snapshot{position{s.GetMetadata().GetTerm(), s.GetMetadata().GetIndex()}, s.GetData()}
}

type entry struct {
	Term uint64
	Data []byte
}

// image is all that a replica stores. It has no vote, since every boot counts the vote in Term as spent.
type image struct {
	History  history
	Term     uint64
	Commit   uint64
	Snapshot snapshot
	// Entries follow the snapshot.
	Entries []entry
}

// founding returns the log that a cluster starts from, given the machine's state.
func founding(state []byte) image {
	return image{History: history{Number: 1, Term: 1}, Term: 1, Commit: 1, Snapshot: snapshot{position{1, 1}, state}}
}

func (m image) last() position {
	if len(m.Entries) == 0 {
		return m.Snapshot.Last
	}
	return position{m.Entries[len(m.Entries)-1].Term, m.Snapshot.Last.Index + uint64(len(m.Entries))}
}

// contradicts reports whether the log has a committed entry that the other is known to lack.
func (m image) contradicts(other image) bool {
	if m.History != other.History || m.Commit > other.last().Index {
		return m.History.Number != 0
	}
	return m.Commit >= other.Snapshot.Last.Index && m.termAt(m.Commit) != other.termAt(m.Commit)
}

// termAt needs an index from the snapshot's to the last.
func (m image) termAt(index uint64) uint64 {
	if index <= m.Snapshot.Last.Index {
		return m.Snapshot.Last.Term
	}
	return m.Entries[index-m.Snapshot.Last.Index-1].Term
}

func (m image) raftEntries() []*pb.Entry {
	entries := make([]*pb.Entry, len(m.Entries))
	for i, e := range m.Entries {
		entries[i] = &pb.Entry{Term: new(e.Term), Index: new(m.Snapshot.Last.Index + 1 + uint64(i)), Data: e.Data}
	}
	return entries
}
