package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"kestrel/internal/gate"
	"kestrel/internal/node/runtime"
	"kestrel/internal/node/swap"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
	"kestrel/oip"
)

const (
	// scoreTimeout is when a model that hangs on a part counts as crashed.
	scoreTimeout = 5 * time.Second
	// maxAttempts allows for a crash and a switch while one part is being judged.
	maxAttempts = 3
)

var errNotServing = errors.New("this node has no model that it may use now; try another node of the line")

// opinion is what one version made of a part.
type opinion struct {
	reject bool
	late   bool
	err    error
}

// job is one attempt to judge a part under one duty.
type job struct {
	duty    swap.Duty
	part    string
	arrived time.Duration
	// second delivers the second opinion, if one was asked for.
	second chan opinion
}

// Serving implements oip.Judge.
func (n *node) Serving() (string, bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	version := n.duty().Version
	return string(version), version != ""
}

// duty needs n.mu. It does not rely on the timer, which may run after the verdict when the process has been paused.
func (n *node) duty() swap.Duty {
	if now := clock.Now(); now >= n.orders.Wake {
		n.step(now)
	}
	return n.orders.Duty
}

// Judge implements oip.Judge.
func (n *node) Judge(_ context.Context, id string, image oip.Tensor) (oip.Verdict, error) {
	arrived := clock.Now()
	// A second opinion may outlast the request, whose memory is then used again.
	image.Data = bytes.Clone(image.Data)
	frame := runtime.NewFrame(image)
	var seconds sync.WaitGroup
	defer n.background.Go(func() {
		seconds.Wait()
		frame.Close()
	})
	for range maxAttempts {
		j := job{part: id, arrived: arrived}
		first, ok := n.begin(&j, frame, &seconds)
		if !ok {
			break
		}
		verdict := n.score(first, j, frame)
		if verdict.err != nil {
			n.recordFailure(j, verdict.err)
			if errors.Is(verdict.err, runtime.ErrCrashed) {
				continue
			}
			return oip.Verdict{}, explain(verdict.err)
		}
		second, inTime := n.awaitSecond(j)

		// The fence is checked last, because a plan may have arrived while the part was being scored.
		n.mu.Lock()
		now := n.duty()
		if now.Version != j.duty.Version {
			n.mu.Unlock()
			continue
		}
		reinspect := now.Reinspect || inTime && second.err == nil && gate.Reinspect(gate.OpinionOf(verdict.reject), gate.OpinionOf(second.reject))
		n.record(j, part.Record{Epoch: now.Epoch, Reinspect: reinspect}, verdict, second, inTime)
		n.mu.Unlock()
		return oip.Verdict{
			Part: id, Version: string(now.Version), Epoch: uint64(now.Epoch), Node: string(n.id), Reject: verdict.reject, Reinspect: reinspect,
		}, nil
	}
	return oip.Verdict{}, errNotServing
}

func explain(err error) error {
	if errors.Is(err, runtime.ErrBadInput) {
		return fmt.Errorf("%w: %w", oip.ErrBadInput, err)
	}
	return err
}

// begin fixes the job's duty, starts its second opinion, and returns the slot that gives the verdict.
func (n *node) begin(j *job, frame *runtime.Frame, seconds *sync.WaitGroup) (*slot, bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if j.duty = n.duty(); j.duty.Version == "" {
		return nil, false
	}
	first := n.slots[j.duty.Version]
	first.users.Add(1)
	if second := n.slots[j.duty.Second]; second != nil && n.share.admit() {
		second.users.Add(1)
		j.second = make(chan opinion, 1)
		seconds.Add(1)
		n.background.Go(func() {
			defer seconds.Done()
			defer n.share.done()
			j.second <- n.score(second, *j, frame)
		})
	}
	return first, true
}

// score asks one model, whose users the caller has raised. A station that hangs up does not stop it, since a slow
// candidate must still be counted as slow.
func (n *node) score(s *slot, j job, frame *runtime.Frame) opinion {
	ctx, cancel := context.WithTimeout(context.Background(), scoreTimeout)
	defer cancel()
	result, err := s.model.Judge(ctx, j.part, frame)
	s.users.Done()
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("%w: no answer in %s", runtime.ErrCrashed, scoreTimeout)
	}
	if errors.Is(err, runtime.ErrCrashed) {
		n.crashed(s, err)
	}
	return opinion{reject: result.Reject, late: clock.Now()-j.arrived > j.duty.Deadline, err: err}
}

// awaitSecond waits for the second opinion for as long as that leaves the verdict time to reach the station.
func (n *node) awaitSecond(j job) (second opinion, inTime bool) {
	budget := j.arrived + j.duty.Deadline*3/4
	defer func() { n.share.observe(clock.Now() >= budget) }()
	if j.second == nil {
		return opinion{}, false
	}
	select {
	case second = <-j.second:
		return second, true
	default:
	}
	timer := time.NewTimer(budget - clock.Now())
	defer timer.Stop()
	select {
	case second = <-j.second:
		return second, true
	case <-timer.C:
		return opinion{}, false
	}
}
