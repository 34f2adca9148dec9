package replica

import (
	"context"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// idleSession returns hq/1 as it is just after a boot in term 7, with none of its goroutines running.
func idleSession(t *testing.T) (*session, context.Context) {
	c := newCluster(t, 3)
	r, err := Open(c.options(1))
	c.must(err)
	log := r.genesis
	log.Term = 7
	ctx, stop := context.WithCancelCause(t.Context())
	s, err := newSession(r, log, stop)
	c.must(err)
	return s, ctx
}

func TestVoteInTheBootTermIsSpent(t *testing.T) {
	s, ctx := idleSession(t)
	for _, term := range []uint64{7, 8} {
		s.receive(&pb.Message{
			Type: pb.MsgVote.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(term), LogTerm: new(uint64(6)), Index: new(uint64(9)),
		})
		if len(s.links[2][urgent].queue) > 0 {
			t.Error("it answered before the disk had the term")
		}
		writes, err := s.writes.take(ctx)
		if err != nil {
			t.Fatal(err)
		}
		if answer := writes[0].then[0]; answer.GetReject() != (term == 7) {
			t.Errorf("in term %d it answers %v", term, answer)
		}
	}
}

func TestContradictionIsAnErrorAndNoPanic(t *testing.T) {
	s, ctx := idleSession(t)
	for range 2 {
		s.receive(&pb.Message{
			Type: pb.MsgHeartbeat.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(uint64(7)), Commit: new(uint64(99)),
		})
	}
	if err := context.Cause(ctx); err == nil || !strings.Contains(err.Error(), "restart it") {
		t.Errorf("got %v", err)
	}
}

func TestABootLastsUntilTheMachineHoldsTheLogThatWasTaken(t *testing.T) {
	s, ctx := idleSession(t)
	s.r.session = s
	if !s.r.Status().Booting {
		t.Error("the boot is over while the machine still holds what its own disk had")
	}
	batch, err := s.applies.take(ctx)
	if err == nil {
		err = (&applier{session: s}).do(batch[0])
	}
	if err != nil || s.r.Status().Booting {
		t.Errorf("it is still booting: %v", err)
	}
}
