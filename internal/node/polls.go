package node

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"kestrel/internal/node/swap"
	"kestrel/internal/pki"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// firstRetry is the pause after an agent stops answering. It is well within the time that a restarted one waits for its nodes.
const firstRetry = time.Second

// pollAgent keeps one poll open on an agent, and drops it whenever the node's statement changes.
func (n *node) pollAgent(ctx context.Context, agent int) {
	polls := rpc.NewStream[poll.Poll, poll.Answer](ctx, n.LAN, n.Config.Agents[agent], rpc.PathPoll)
	defer polls.Close()
	var backoff clock.Backoff
	var failing, answered bool
	var retryAt time.Duration
	n.statement.Follow(ctx, func(ctx context.Context, seq uint64) {
		for seq != 0 && ctx.Err() == nil {
			if wait := retryAt - clock.Now(); wait > 0 && !clock.Sleep(ctx, wait) {
				return
			}
			err := n.pollOnce(ctx, agent, polls)
			switch {
			case ctx.Err() != nil:
				return
			case err == nil:
				failing, answered = false, true
				backoff.Reset()
				continue
			case !failing && answered:
				// An agent that has just died needs time to return, and a rollback may be on its way through the other.
				retryAt = clock.Now() + firstRetry
				fallthrough
			case !failing:
				failing = true
				slog.Warn("no answer from a site agent", "agent", n.Config.Agents[agent], "error", err)
			}
			if !backoff.Wait(ctx) {
				return
			}
		}
	})
}

func (n *node) pollOnce(ctx context.Context, agent int, polls *rpc.Stream[poll.Poll, poll.Answer]) error {
	n.mu.Lock()
	question := n.rules.Poll(clock.Now(), agent)
	n.mu.Unlock()
	question.Poll.Addr = n.Address()

	ctx, cancel := context.WithTimeout(ctx, poll.MaxHold+poll.Window)
	defer cancel()
	answer, err := polls.Ask(ctx, question.Poll)
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	opened, err := n.OpenPlan(answer.Plan)
	if err != nil {
		return err
	}
	n.update(func(now time.Duration) {
		// After a pause, the timer that should have changed the statement may not have run yet.
		if now >= n.orders.Wake {
			n.step(now)
		}
		if n.rules.Answered(now, question, answer, opened) {
			n.journal.SetBeacon(agent, answer.Beacon)
		}
	})
	return nil
}

func (n *node) answerMate(context.Context, pki.Name, struct{}) (poll.Mate, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.rules.Mate(), nil
}

// askMates runs one round of asking whether the line can spare this node.
func (n *node) askMates(ctx context.Context, nonce uint64) {
	ask := n.current().Ask
	if nonce == 0 || ask.Nonce != nonce {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, swap.AskTimeout)
	defer cancel()
	answers := make([]poll.Mate, len(ask.Addrs))
	var wg sync.WaitGroup
	for i, addr := range ask.Addrs {
		wg.Go(func() {
			if mate, err := rpc.Call[poll.Mate](ctx, n.LAN, addr, rpc.PathMate, struct{}{}); err == nil {
				answers[i] = mate
			}
		})
	}
	wg.Wait()
	n.update(func(time.Duration) { n.rules.MatesAnswered(nonce, answers) })
}
