package hq

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/gate"
	"kestrel/internal/hq/replica"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// proposal is a request on its way into the log.
type proposal struct {
	rollout.Request
	// call is the hash of who asked for what. Only a request with an ID needs it.
	call plan.Digest
	// veto, if set, is the answer unless the rules refuse the request first.
	veto error
	// basis, if set, is the only state that the request may be decided against.
	basis *committed
	// opens is set if the change opens HQ.
	opens *opening
}

// commit decides a request against the newest state, and returns once a majority has the outcome. A caller's request
// also waits until their disks know that, so that replicas which restart without a majority act on what was acknowledged.
func (s *server) commit(ctx context.Context, p proposal) (api.Result, error) {
	result, err := s.commitAtLevel(ctx, p)
	if err == nil && p.call != (plan.Digest{}) {
		err = s.log.SaveCommit(ctx)
	}
	// The plants have the rollback by now, so only the answer waits for this.
	if c, isRollback := p.Command.(rollout.Rollback); isRollback && err == nil {
		s.saveProof(ctx, c.Members(s.machine.state())...)
	}
	return result, err
}

func (s *server) decideAndPropose(ctx context.Context, p proposal) (api.Result, error) {
	for _, take := range s.takesBefore(p) {
		if _, err := s.commit(ctx, proposal{Request: take}); err != nil {
			return api.Result{}, err
		}
	}
	p.AgentClocks = s.agentClocks(p.Command)
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return api.Result{}, fmt.Errorf("HQ is busy: %w", replica.ErrNotApplied)
	}
	if c, isRollback := p.Command.(rollout.Rollback); isRollback {
		if t, _ := s.leading(); t != nil {
			c.Evidence = t.tracker.LatestEvidence(c.Version)
			p.Command = c
		}
		p.Suspensions = s.suspensions.standing(s.machine.state())
	}
	for {
		p.Time, p.SignOn, p.LastEnding = time.Now(), s.signOn != nil, s.lastEnding()
		now := s.machine.current.Load()
		if p.basis != nil && p.basis != now {
			return api.Result{}, rollout.ErrStale
		}
		if moved, err := s.recallFirst(ctx, now, &p); err != nil {
			return api.Result{}, err
		} else if moved {
			continue
		}
		p := p
		if s.closed(now) && p.opens == nil {
			if p.opens = s.founding(now); p.opens == nil {
				return api.Result{}, errClosed
			}
			p.Founds = newRun()
		}
		if asked, err := s.askFirst(ctx, now, p); err != nil {
			return api.Result{}, err
		} else if asked {
			continue
		}
		e, answer, err := p.decide(now)
		if err == nil && e != nil {
			err = s.proposeDecided(ctx, e, p.ReplicasLevel)
		}
		switch {
		case errors.Is(err, rollout.ErrStale):
			continue
		case err != nil:
			return api.Result{}, err
		case answer.Status != 0:
			return api.Result{}, rpc.Errorf(answer.Status, "%s", answer.Refusal)
		case e != nil && e.Change != nil:
			slog.Info("change committed", "by", p.By, "epoch", answer.Result.Epoch, "summary", answer.Result.Summary)
		}
		return answer.Result, nil
	}
}

// proposeDecided commits a request's entry, unless it needs a higher level than the replicas are known to have.
func (s *server) proposeDecided(ctx context.Context, e *entry, replicasLevel int) error {
	if e.needs.Level > replicasLevel {
		return levelsUnknown{e.needs}
	}
	if err := s.saveCancelledTotals(ctx, e.moves); err != nil {
		return err
	}
	return s.propose(ctx, e)
}

// askFirst commits the note of a request that needs a second person, and reports whether the state has moved on.
// A repeat gets its first answer, and must not ask anew.
func (s *server) askFirst(ctx context.Context, now *committed, p proposal) (asked bool, _ error) {
	ask, due := now.AskFor(p.Request)
	if !due || now.answerTo(p.ID) != nil {
		return false, nil
	}
	e, _, err := proposal{Request: ask}.decide(now)
	if err != nil || e == nil {
		return false, err
	}
	if err := s.propose(ctx, e); !errors.Is(err, rollout.ErrStale) {
		return true, err
	}
	return true, nil
}

// takesBefore returns the takes to commit ahead of a proposal that may begin a wave. They would spoil one that expects an
// epoch, and so follow that.
func (s *server) takesBefore(p proposal) []rollout.Request {
	switch p.Command.(type) {
	case rollout.Start, rollout.Approve, rollout.ApproveWave, rollout.Advance, rollout.OpenPlants:
		if t, _ := s.leading(); t != nil && p.Expect == nil && p.ExpectMark == 0 {
			t.mu.Lock()
			defer t.mu.Unlock()
			return t.tracker.Takes(s.machine.state(), clock.Now())
		}
	}
	return nil
}

// agentClocks returns what the site agents' clocks show, for a command that may begin a wave. A rollback waits for no tracker.
func (s *server) agentClocks(c rollout.Command) []time.Time {
	if j, judges := c.(rollout.Judgement); judges && j.Decision.Outcome != gate.Advance {
		return nil
	}
	switch c.(type) {
	case rollout.Start, rollout.Judgement, rollout.OpenPlants, rollout.Advance:
		if t, _ := s.leading(); t != nil {
			t.mu.Lock()
			defer t.mu.Unlock()
			return t.tracker.Clocks(s.machine.state(), clock.Now()).Agents
		}
	}
	return nil
}

// decide returns the answer to the proposal, and the entry, if any, that must be committed before it holds.
func (p proposal) decide(now *committed) (*entry, *settled, error) {
	if first := now.answerTo(p.ID); first != nil {
		if first.Call != p.call {
			return nil, nil, rollout.BadInput("the request id %q was used for another request", p.ID)
		}
		return nil, first, nil
	}
	change, result, err := now.Decide(p.Request)
	answer := &settled{ID: p.ID, Call: p.call, Result: result}
	if change == nil && result.Changed {
		return nil, answer, nil // a retry, which the history has answered
	}
	if err == nil {
		err = p.veto
	}
	if err != nil {
		change, answer.Result, answer.Status, answer.Refusal = nil, api.Result{}, statusOf(err), err.Error()
	}
	switch {
	case change != nil:
		data, err := change.Encode()
		e := &entry{Seq: now.Seq, Epoch: now.Epoch, ID: p.ID, Opens: p.opens, Change: data, needs: change.Needs}
		for _, patch := range change.Patches {
			e.level = max(e.level, patch.Level)
		}
		if change.Entry != nil && change.Entry.Action != api.ActionRollback && p.opens == nil {
			e.moves = change.Entry.Moves
		}
		return e, answer, err
	case p.ID == "" || now.MadeBy(p.ID) != nil:
		return nil, answer, nil
	}
	return &entry{Seq: now.Seq, Epoch: now.Epoch, ID: p.ID, Settled: answer}, answer, nil
}

var errEntryTooLarge = rpc.Errorf(http.StatusRequestEntityTooLarge, "the change is larger than the limit of %d MiB", replica.MaxEntry>>20)

func (s *server) propose(ctx context.Context, e *entry) error {
	if e.Opens == nil && e.Copy == nil && e.Rescue == nil && s.shut(s.machine.current.Load()) {
		return errClosed
	}
	e.Format = max(formatAt(e.level), formatOf(s.machine.state()))
	data, err := json.Marshal(e)
	if err != nil {
		return err
	}
	if len(data) > replica.MaxEntry {
		return errEntryTooLarge
	}
	result, err := s.log.Propose(ctx, data)
	if err != nil {
		return err
	}
	err, _ = result.(error)
	if err != nil && !errors.Is(err, rollout.ErrStale) {
		return fmt.Errorf("%w: %w", replica.ErrUnknown, err)
	}
	return err
}

// nothing returns an entry that applies to no state.
func nothing() *entry { return &entry{Format: formatAt(0), Seq: math.MaxUint64} }

// commitNothing returns once a majority has written such an entry.
func (s *server) commitNothing(ctx context.Context) error {
	if err := s.propose(ctx, nothing()); !errors.Is(err, rollout.ErrStale) {
		return err
	}
	return nil
}

// preview says what a proposal would do.
func (s *server) preview(p proposal) (api.Result, error) {
	p.ID, p.Time, p.SignOn = "", time.Now(), s.signOn != nil
	now := s.machine.current.Load()
	if s.closed(now) && s.founding(now) != nil {
		p.Founds = newRun()
	}
	recall, err := s.archive().For(context.Background(), now.State, p.Request)
	if err != nil {
		return api.Result{}, err
	}
	_, result, err := recall.View(now.State).Decide(p.Request)
	return result, err
}
