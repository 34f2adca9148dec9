package site

import (
	"context"
	"net/http"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
	"kestrel/internal/site/relay"
)

func (s *site) answerNode(ctx context.Context, from pki.Name, p poll.Poll) (poll.Answer, error) {
	var answer poll.Answer
	if string(p.Report.ID) != from.ID {
		return answer, rpc.Errorf(http.StatusForbidden, "%s may report only for itself", from)
	}
	if mine := s.currentPlan(); p.Plan != nil && (mine == nil || mine.Epoch < p.Epoch) {
		if err := s.take(p.Plan); err != nil {
			return answer, rpc.Errorf(http.StatusBadRequest, "%v", err)
		}
	}
	var held relay.Held
	s.update(func(now time.Duration) { held = s.rules.Hear(now, p) })
	err := s.await(ctx, func(now time.Duration) (due time.Duration) {
		answer, due = s.rules.Answer(now, held)
		return due
	})
	return answer, err
}

func (s *site) nodeAddrs() map[fleet.NodeID]string {
	s.mu.Lock()
	defer s.mu.Unlock()
	addrs := map[fleet.NodeID]string{}
	for id, heard := range s.rules.Nodes() {
		addrs[id] = heard.Addr
	}
	return addrs
}

// peerQuestion asks the other agent to answer once it has something to say beyond its last answer.
type peerQuestion struct {
	poll.Peer
	SeenBoot uint64 `json:"seen_boot"`
	SeenSeq  uint64 `json:"seen_seq"`
	// SeenAudit is the length that the other agent's audit log had, and SeenUnsaved its Unsaved.
	SeenAudit   int `json:"seen_audit"`
	SeenUnsaved int `json:"seen_unsaved,omitempty"`
}

type peerAnswer struct {
	poll.Peer
	// Audit is the part of the audit log that the question had not seen.
	Audit []api.Audit `json:"audit,omitempty"`
	// Unsaved is how many entries at the end of the whole log are not on the agent's disk yet.
	Unsaved int `json:"unsaved,omitempty"`
}

// pollPeer holds a long poll on the other agent, which does the same in return.
func (s *site) pollPeer(ctx context.Context, number int) {
	var backoff clock.Backoff
	var q peerQuestion
	var audit []api.Audit
	for ctx.Err() == nil {
		s.update(func(now time.Duration) { q.Peer = s.rules.Tell(now, number) })
		call, cancel := context.WithTimeout(ctx, 2*relay.PeerHold)
		answer, err := rpc.Call[peerAnswer](call, s.LAN, s.Config.Agents[number-1], rpc.PathPeer, q)
		cancel()
		if err != nil {
			s.update(func(time.Duration) { s.rules.LostPeer(number) })
			backoff.Wait(ctx)
			continue
		}
		if answer.Boot != q.SeenBoot {
			audit = nil
		}
		if answer.Boot != q.SeenBoot || len(answer.Audit) > 0 || answer.Unsaved != q.SeenUnsaved {
			audit = append(audit, answer.Audit...)
			s.audit.hearPeer(audit, answer.Unsaved)
		}
		q.SeenBoot, q.SeenSeq, q.SeenAudit, q.SeenUnsaved = answer.Boot, answer.Seq, len(audit), answer.Unsaved
		if s.hearPeer(number, answer.Peer) == nil {
			backoff.Reset()
		} else {
			backoff.Wait(ctx)
		}
	}
}

func (s *site) hearPeer(number int, said poll.Peer) error {
	err := s.take(said.Plan)
	s.update(func(now time.Duration) { s.rules.HearPeer(now, number, said) })
	return err
}

func (s *site) answerPeer(ctx context.Context, from pki.Name, q peerQuestion) (peerAnswer, error) {
	var answer peerAnswer
	if err := s.hearPeer(from.Number(), q.Peer); err != nil {
		return answer, rpc.Errorf(http.StatusBadRequest, "%v", err)
	}
	if q.SeenBoot != s.Boot {
		q.SeenAudit = 0
	}
	deadline := clock.Now() + relay.PeerHold
	err := s.await(ctx, func(now time.Duration) time.Duration {
		answer.Peer = s.rules.Tell(now, from.Number())
		answer.Audit, answer.Unsaved = s.audit.from(q.SeenAudit)
		if answer.Boot != q.SeenBoot || answer.Seq != q.SeenSeq || len(answer.Audit) > 0 || answer.Unsaved != q.SeenUnsaved {
			return now
		}
		return deadline
	})
	return answer, err
}
