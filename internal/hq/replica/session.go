package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"math"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	maxBatchBytes = 1 << 20
	// flushTicks is how often the commit index is saved for its own sake. It only makes the stale state fresher.
	flushTicks = 100
	// maxBacklog is how many writes may wait for a stalled disk before the replica gives up.
	maxBacklog = 100_000
)

// session is one run of Raft, from a boot or an override until the next. The Replica's lock guards it, and is never held
// over the disk, the network or the machine, so none of those can delay a heartbeat.
type session struct {
	r       *Replica
	history history
	stop    context.CancelCauseFunc
	// ended is closed when the session is over.
	ended chan struct{}

	node   *raft.RawNode
	voters *pb.ConfState
	// log has every entry from the moment it is appended. The disk follows it.
	log      *raft.MemoryStorage
	snapshot snapshot
	term     uint64
	commit   uint64
	leader   int
	applied  position
	// booted is the commit index that the session began with. Until that is applied, the machine may be far behind.
	booted uint64
	// synced is the index up to which the disk has the entries that are in log.
	synced   uint64
	ticks    int
	election election

	links     map[int][]*link
	writes    *queue[write]
	applies   *queue[work]
	snapshots *queue[dueSnapshot]

	proposals map[ticket]chan<- any
	reads     reads

	// changedAt is the index of the last entry that the machine has had, and commitSaved the highest that SaveCommit has covered.
	changedAt, commitSaved uint64
	// savingCommit is held by one SaveCommit, so that those who wait can share its entry.
	savingCommit chan struct{}
}

func newSession(r *Replica, start image, stop context.CancelCauseFunc) (*session, error) {
	s := &session{
		r: r, history: start.History, stop: stop, ended: make(chan struct{}),
		voters: &pb.ConfState{}, log: raft.NewMemoryStorage(), snapshot: start.Snapshot, term: start.Term, commit: start.Commit,
		booted: start.Commit, synced: start.last().Index, election: newElection(r.self, r.size(), r.tuning.electionTicks),
		links: map[int][]*link{}, writes: newQueue[write](), applies: newQueue[work](), snapshots: newQueue[dueSnapshot](),
		proposals: map[ticket]chan<- any{}, savingCommit: make(chan struct{}, 1),
	}
	for n := range r.size() {
		s.voters.Voters = append(s.voters.Voters, uint64(n+1))
	}
	for _, peer := range r.peers() {
		for lane := range lanes {
			s.links[peer] = append(s.links[peer], newLink(r, peer, lane))
		}
	}
	s.applies.push(work{restore: &start.Snapshot})
	at := start.Snapshot.Last
	err := errors.Join(
		s.log.ApplySnapshot(&pb.Snapshot{
			Data: start.Snapshot.Data, Metadata: &pb.SnapshotMetadata{ConfState: s.voters, Term: new(at.Term), Index: new(at.Index)},
		}),
		s.log.Append(start.raftEntries()),
		// It may have voted in this term and forgotten. A vote for itself is one that nobody else can get.
		s.log.SetHardState(&pb.HardState{Term: new(start.Term), Vote: new(uint64(r.self)), Commit: new(start.Commit)}),
	)
	if err != nil {
		return nil, err
	}
	s.node, err = raft.NewRawNode(&raft.Config{
		ID: uint64(r.self), Storage: s.log, Applied: at.Index,
		PreVote: true, CheckQuorum: true, AsyncStorageWrites: true,
		// Only a leader is ticked, so ElectionTick is just the period of its check for a majority.
		HeartbeatTick: heartbeatTicks, ElectionTick: 2 * r.tuning.electionTicks,
		MaxSizePerMsg: maxBatchBytes, MaxInflightMsgs: 256, MaxInflightBytes: 16 * maxBatchBytes, MaxUncommittedEntriesSize: 2 * MaxEntry,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	return s, err
}

// run returns when ctx has ended, which stop brings about, and all of the session's goroutines with it.
func (s *session) run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { s.stop(s.writeLoop(ctx)) })
	workers.Go(func() { s.stop(s.applyLoop(ctx)) })
	workers.Go(func() { s.stop(s.snapshotLoop(ctx)) })
	for _, links := range s.links {
		for _, l := range links {
			workers.Go(func() { l.run(ctx) })
		}
	}
	ticker := time.NewTicker(tickEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			s.r.leave(s, context.Cause(ctx))
			return
		case <-ticker.C:
			s.locked(s.tick)
		}
	}
}

// locked takes the lock and drives Raft.
func (s *session) locked(f func()) {
	s.r.mu.Lock()
	defer s.r.mu.Unlock()
	if s.r.session == s {
		s.drive(f)
	}
}

// drive runs f, which may call Raft, and hands out all the work that follows. It needs the lock.
func (s *session) drive(f func()) {
	if s.node == nil {
		return
	}
	// The library panics when a peer's message contradicts the log. That takes a majority of disks going back in time.
	defer func() {
		if p := recover(); p != nil {
			s.node = nil
			s.stop(fmt.Errorf("this replica's log contradicts the cluster's; restart it to take theirs: %v", p))
		}
	}()
	f()
	for s.askRead(); s.node.HasReady(); s.askRead() {
		s.dispatch(s.node.Ready())
	}
}

func (s *session) tick() {
	if s.r.paused() {
		return
	}
	if s.ticks++; s.ticks%flushTicks == 0 {
		s.save(write{flush: true})
	}
	if s.ticks%readRetryTicks == 0 {
		s.reads.retry()
	}
	if s.leader == s.r.self {
		s.election.heard(s.leader)
		s.node.Tick()
		return
	}
	switch s.election.tick() {
	case forgetLeader:
		_ = s.node.ForgetLeader() // neither call can fail
	case campaign:
		_ = s.node.Campaign()
	}
}

// receive takes a peer's message. It needs the lock.
func (s *session) receive(m *pb.Message) {
	from, term := int(m.GetFrom()), m.GetTerm()
	if m.GetType() == pb.MsgAppResp && !m.GetReject() && m.GetIndex() > s.last().Index {
		return // Raft would count it for entries that are yet to be made
	}
	rival := term == s.term && (m.GetType() == pb.MsgVote || m.GetType() == pb.MsgVoteResp && m.GetReject())
	s.drive(func() { s.step(m) })
	if rival {
		s.election.contested()
	}
	s.election.alive(from)
	if from == s.leader && term == s.term {
		s.election.heard(from)
	}
}

// step ignores Raft's refusals, which are to it as lost messages.
func (s *session) step(m *pb.Message) { _ = s.node.Step(m) }

func (s *session) dispatch(ready raft.Ready) {
	if !raft.IsEmptyHardState(ready.HardState) {
		if ready.GetTerm() != s.term {
			s.election.begun()
		}
		s.term, s.commit = ready.GetTerm(), ready.GetCommit()
	}
	if ready.SoftState != nil {
		s.leader = int(ready.Lead)
	}
	for _, m := range ready.Messages {
		switch m.GetTo() {
		case raft.LocalAppendThread:
			s.append(m)
		case raft.LocalApplyThread:
			s.applies.push(work{entries: m.GetEntries(), then: m.GetResponses()})
		default:
			s.route(m)
		}
	}
	for _, state := range ready.ReadStates {
		s.reads.confirm(state)
	}
	s.settle()
}

func (s *session) route(m *pb.Message) {
	if m.GetTo() == uint64(s.r.self) {
		s.step(m)
		return
	}
	s.links[int(m.GetTo())][laneOf(m)].send(m)
	if m.GetType() == pb.MsgSnap {
		// The probes that follow queue behind the snapshot. If it is lost, their rejection brings another.
		s.node.ReportSnapshot(m.GetTo(), raft.SnapshotFinish)
	}
}

// append puts new entries in memory at once, and holds back the acknowledgements and votes until the disk has them.
// So a replica whose disk has stalled still applies, and as leader still commits, what the other disks hold.
func (s *session) append(m *pb.Message) {
	w := write{entries: m.GetEntries()}
	if !raft.IsEmptySnap(m.GetSnapshot()) {
		must(s.log.ApplySnapshot(m.GetSnapshot()))
		received := snapshotOf(m.GetSnapshot())
		s.snapshot, w.snapshot, s.synced = received, &received, 0
		s.applies.push(work{restore: &received})
	}
	must(s.log.Append(w.entries))
	if len(w.entries) > 0 {
		s.synced = min(s.synced, w.entries[0].GetIndex()-1)
	}
	for _, response := range m.GetResponses() {
		if response.GetType() == pb.MsgStorageAppendResp {
			s.step(response)
		} else {
			w.then = append(w.then, response)
		}
	}
	s.save(w)
}

func (s *session) save(w write) {
	w.term, w.commit = s.term, s.commit
	if s.writes.push(w) > maxBacklog {
		s.stop(fmt.Errorf("%w: the disk under %s has stopped taking writes", errDisk, s.r.disk.path()))
	}
}

func (s *session) writeLoop(ctx context.Context) error {
	for {
		batch, err := s.writes.take(ctx)
		if err != nil {
			return err
		}
		if err := s.r.writing(func() error { return s.r.disk.save(batch) }); err != nil {
			return err
		}
		s.locked(func() {
			for _, w := range batch {
				s.noteSynced(w.entries)
				for _, m := range w.then {
					s.route(m)
				}
			}
		})
		if i := slices.IndexFunc(batch, func(w write) bool { return w.switched != nil }); i >= 0 {
			if err := s.r.writing(s.r.disk.switchOver); err != nil {
				return err
			}
			close(batch[i].switched)
		}
	}
}

// noteSynced passes over the entries that a later leader has replaced while they were being written.
func (s *session) noteSynced(entries []*pb.Entry) {
	for _, e := range entries {
		if term, err := s.log.Term(e.GetIndex()); err == nil && term == e.GetTerm() {
			s.synced = max(s.synced, e.GetIndex())
		}
	}
}

// settle tells callers what has changed. A leader counts from when an entry of its term is applied here: until then,
// neither its commit index nor the machine is sure to cover what earlier leaders acknowledged.
func (s *session) settle() {
	var now Leadership
	if s.leader != 0 && s.applied.Term == s.term {
		now = Leadership{Leader: s.leader, Term: s.term, Self: s.leader == s.r.self}
	}
	if now != s.r.leadership {
		s.reads.retry()
	}
	s.r.announce(now)
	s.reads.release(s.applied.Index)
}

func (s *session) last() position {
	index, _ := s.log.LastIndex() // memory cannot fail, and always knows its last entry's term
	term, _ := s.log.Term(index)
	return position{term, index}
}

func (s *session) image() image {
	m := image{History: s.history, Term: s.term, Commit: s.commit, Snapshot: s.snapshot}
	entries, _ := s.log.Entries(s.snapshot.Last.Index+1, s.last().Index+1, math.MaxUint64) // it fails only if there are none
	for _, e := range entries {
		m.Entries = append(m.Entries, entry{e.GetTerm(), e.GetData()})
	}
	return m
}

// must is for the in-memory log, which fails only on a broken invariant. drive turns the panic into Run's error.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
