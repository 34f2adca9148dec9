package node

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	json "github.com/go-json-experiment/json/v1"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/host"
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
	polls.Linger, polls.Pushed = rpc.Linger(n.Config.LANProxy()), n.obeyPush
	prepareDecoders()
	var backoff clock.Backoff
	var failing, answered bool
	var retryAt, redialAt time.Duration
	var theirs *poll.Revocations
	// The question runs beside the polls, so that an agent which is frozen costs the next poll no time.
	failed := make(chan struct{}, 1)
	var asking sync.WaitGroup
	defer asking.Wait()
	defer close(failed)
	asking.Go(func() {
		for range failed {
			n.AskIfRevoked(ctx, n.Config.Agents[agent])
			clock.Sleep(ctx, poll.Window)
		}
	})
	n.statement.Follow(ctx, func(ctx context.Context, seq uint64) {
		for seq != 0 && ctx.Err() == nil {
			if wait := retryAt - clock.Now(); wait > 0 && !clock.Sleep(ctx, wait) {
				return
			}
			err := n.pollOnce(ctx, agent, polls, &theirs)
			switch {
			case ctx.Err() != nil:
				return
			case err != nil && n.isThawing():
				// The poll failed because this node was frozen, and its verdicts wait for the next.
				clock.Sleep(ctx, thawRetry)
				continue
			case err == nil:
				failing, answered = false, true
				backoff.Reset()
				if clock.Now() >= redialAt && n.redialIfDoubled(agent, polls) {
					redialAt = clock.Now() + rpc.MaxPollWait
				}
				continue
			case !failing && answered:
				// An agent that has just died needs time to return, and a rollback may be on its way through the other.
				retryAt = clock.Now() + firstRetry
				fallthrough
			case !failing:
				failing = true
				slog.Warn("no answer from a site agent", "agent", n.Config.Agents[agent], "error", err)
			}
			// An agent refuses a revoked node at once. One that is only slow is not to get a further call.
			if !errors.Is(err, context.DeadlineExceeded) {
				select {
				case failed <- struct{}{}:
				default:
				}
			}
			if !backoff.Wait(ctx) {
				return
			}
		}
	})
}

// obeyPush takes the stop orders that an agent sends unasked. The other agent sends them again.
func (n *node) obeyPush(body []byte) {
	var orders plan.Orders
	if json.Unmarshal(body, &orders) != nil {
		return // the poll fails on them too, and says why
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if now := clock.Now(); n.rules.Pushed(now, orders) {
		n.step(now)
	}
}

// redialIfDoubled drops the connections if the address has led to the agent that the other address is for. They would
// else outlast the mending of a wrong name.
func (n *node) redialIfDoubled(agent int, polls *rpc.Stream[poll.Poll, poll.Answer]) bool {
	n.mu.Lock()
	doubled := polls.Sender().Number() != agent+1 && n.rules.HearsTwice(agent)
	n.mu.Unlock()
	if doubled {
		slog.Warn("both addresses under `agents` lead to the same site agent", "address", n.Config.Agents[agent], "answers", polls.Sender().ID)
		polls.Close()
		n.LAN.CloseIdleConnections()
	}
	return doubled
}

// pollOnce keeps in theirs what the agent has last said of its revocations.
func (n *node) pollOnce(ctx context.Context, agent int, polls *rpc.Stream[poll.Poll, poll.Answer], theirs **poll.Revocations) error {
	n.mu.Lock()
	question := n.rules.Poll(clock.Now(), agent)
	n.addImpairments(clock.Now(), &question.Poll.Report)
	base := n.rules.PlantNode().Plan
	n.mu.Unlock()
	if base.InSections() {
		question.Poll.Base = base.ListID()
	}
	question.Poll.Addr, question.Poll.Vitals = n.Address(), n.vitals.get()
	n.survey.Describe(&question.Poll.Report)
	question.Poll.Report.CopiedAt = n.origin.epoch()
	question.Poll.Revocations = n.TellRevocations(*theirs)

	ctx, cancel := context.WithTimeout(ctx, poll.MaxPollWait+poll.Window)
	defer cancel()
	answer, err := polls.Ask(ctx, question.Poll)
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	n.journal.LeaveStartWithAgent(context.WithoutCancel(ctx), agent)
	answer.Sender, *theirs = polls.Sender().ID, answer.Revocations
	n.HearRevocations(answer.Revocations)
	if answer.Plan, err = answer.Plan.Complete(base); err != nil {
		return err
	}
	opened, err := n.OpenPlan(answer.Plan)
	if err != nil {
		return err
	}
	// The agent has checked the orders. To check them again would prove nothing, since it could sign its own.
	localize(&answer, n.Config.Agents[agent])
	n.update(func(now time.Duration) {
		// After a pause, the timer that should have changed the statement may not have run yet.
		n.catchUp(now)
		if n.rules.Answered(now, question, answer, opened) {
			n.journal.SetBeacon(agent, answer.Beacon)
		}
	})
	return nil
}

// localize replaces the loopback addresses in an agent's answer, which are those of nodes that share its machine.
func localize(answer *poll.Answer, agent string) {
	for _, addresses := range []map[fleet.NodeID]string{answer.LineMates, answer.Addresses} {
		for id, addr := range addresses {
			addresses[id] = host.Via(addr, agent)
		}
	}
	for _, feeders := range answer.Feeders {
		for i, addr := range feeders {
			feeders[i] = host.Via(addr, agent)
		}
	}
}

// prepareDecoders reads a made-up stop order. The first takes forty times as long as the next, and a rollback would wait for that.
func prepareDecoders() {
	text, _ := json.Marshal(poll.Answer{Orders: plan.Orders{plan.NewOrder(plan.Decision{})}}) // it holds only plain values
	_ = json.Unmarshal(text, new(poll.Answer))
	_ = json.Unmarshal([]byte("[]"), new(plan.Orders))
}
