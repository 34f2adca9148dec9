package site

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
	"kestrel/internal/site/relay"
	"kestrel/internal/site/scoring"
)

func (s *site) servePolls(w http.ResponseWriter, r *http.Request) {
	key, takesPushes := pki.PeerKey(r.TLS), rpc.TakesPushes(r)
	rpc.HandleStreamIn(&s.pusher.nodes, func(ctx context.Context, from pki.Name, p poll.Poll) (poll.Answer, error) {
		p.Key = key
		return s.answerNode(ctx, from, p, takesPushes)
	}).ServeHTTP(w, r)
}

func (s *site) answerNode(ctx context.Context, from pki.Name, p poll.Poll, takesPushes bool) (poll.Answer, error) {
	var answer poll.Answer
	if string(p.Report.ID) != from.ID {
		return answer, rpc.Errorf(http.StatusForbidden, "%s may report only for itself", from)
	}
	s.hearRevocations(p.Revocations)
	if mine := s.currentPlan(); p.Plan != nil && (mine == nil || mine.Epoch < p.Epoch) {
		if err := s.take(p.Plan); err != nil {
			return answer, rpc.Errorf(http.StatusBadRequest, "%v", err)
		}
	}
	s.takeProof(p.Statement, p.Proof)
	var held relay.WaitingPoll
	s.update(func(now time.Duration) { held = s.rules.Hear(now, p) })
	var trials []scoring.Trial
	err := s.await(ctx, func(now time.Duration) (due time.Duration) {
		if until := s.pusher.pausedUntil(); takesPushes && now < until {
			return until
		}
		revocations := s.TellRevocations(p.Revocations)
		answer, due = s.rules.Answer(now, held.Hurried(revocations.Differs(p.Revocations)))
		answer.Revocations = revocations
		if due <= now {
			// Under the same lock, since a plan or order that came a moment later could end the trial and so its hold.
			trials = s.trialsLocked(now, p.Report.ID.Line())
			answer.Plan = s.rules.NewsFor(p.Base, answer.Plan)
		}
		return due
	})
	if err != nil {
		return answer, err
	}
	s.addScoring(&answer, p.Statement, trials)
	return answer, nil
}

// hearRevocations takes the lists that HQ or another machine shows, and has the held polls pass them on.
func (s *site) hearRevocations(said *poll.Revocations) {
	if s.HearRevocations(said) {
		s.update(func(time.Duration) { s.rules.Revoked(s.Identity.Revocations().Tokens) })
	}
}

// takeProof takes what a node can prove to be stopped. What fails its check is dropped, and the node is still answered.
func (s *site) takeProof(said poll.Statement, proof *poll.Proof) {
	if proof == nil {
		return
	}
	s.obey(proof.Orders)
	if proof.Plan == nil {
		return
	}
	if p, err := s.Identity.OpenPastPlan(proof.Plan, s.Identity.Name.Plant()); err == nil {
		s.update(func(time.Duration) { s.rules.Prove(said, p, proof.Plan) })
	}
}

// obey verifies the stop orders that the agent does not know yet, and puts them in force.
func (s *site) obey(orders plan.Orders) {
	s.mu.Lock()
	unknown := slices.DeleteFunc(slices.Clone(orders), func(o plan.Order) bool { return s.rules.Knows(o.ID) })
	s.mu.Unlock()
	if verified := s.CheckOrders(unknown); len(verified) > 0 {
		s.update(func(time.Duration) { s.rules.Obey(verified...) })
	}
}

func (s *site) nodeAddrs() map[fleet.NodeID]string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rules.Addresses()
}

// otherAgentQuestion asks the other agent to answer once it has something to say beyond its last answer.
type otherAgentQuestion struct {
	poll.OtherAgent
	SeenBoot uint64 `json:"seen_boot"`
	SeenSeq  uint64 `json:"seen_seq"`
}

// pollOtherAgent holds a long poll on the other agent, which does the same in return.
func (s *site) pollOtherAgent(ctx context.Context, number int) {
	var backoff clock.Backoff
	var q otherAgentQuestion
	var warned bool
	var theirs *poll.Revocations
	for ctx.Err() == nil {
		s.update(func(now time.Duration) { q.OtherAgent = s.rules.Tell(now, number) })
		q.Revocations = s.TellRevocations(theirs)
		call, cancel := context.WithTimeout(ctx, 2*relay.OtherAgentPollWait)
		answer, err := rpc.Call[poll.OtherAgent](call, s.LAN, s.Config.Agents[number-1], rpc.PathOtherAgent, q)
		cancel()
		if err != nil {
			if errors.Is(err, pki.ErrStranger) && !warned {
				warned = true
				slog.Warn("`agents` must have the address of site/1 and then that of site/2", "place", number, "error", err)
			}
			s.update(func(time.Duration) { s.rules.LostOtherAgent(number) })
			backoff.Wait(ctx)
			continue
		}
		q.SeenBoot, q.SeenSeq, theirs = answer.Boot, answer.Seq, answer.Revocations
		if s.hearOtherAgent(number, answer) == nil {
			backoff.Reset()
		} else {
			backoff.Wait(ctx)
		}
	}
}

func (s *site) hearOtherAgent(number int, said poll.OtherAgent) error {
	s.hearRevocations(said.Revocations)
	err := s.take(said.Plan)
	s.obey(said.Orders)
	s.update(func(now time.Duration) { s.rules.HearOtherAgent(now, number, said) })
	return err
}

func (s *site) answerOtherAgent(ctx context.Context, from pki.Name, q otherAgentQuestion) (poll.OtherAgent, error) {
	var answer poll.OtherAgent
	if err := s.hearOtherAgent(from.Number(), q.OtherAgent); err != nil {
		return answer, rpc.Errorf(http.StatusBadRequest, "%v", err)
	}
	deadline := clock.Now() + relay.OtherAgentPollWait
	err := s.await(ctx, func(now time.Duration) time.Duration {
		answer = s.rules.Tell(now, from.Number())
		answer.Revocations = s.TellRevocations(q.Revocations)
		if answer.Boot != q.SeenBoot || answer.Seq != q.SeenSeq || answer.Revocations.Differs(q.Revocations) {
			return now
		}
		return deadline
	})
	return answer, err
}
