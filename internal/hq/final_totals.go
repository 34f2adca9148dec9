package hq

import (
	"context"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/pki"
)

// pathFinalTotals takes a relayedTotals from a follower.
const pathFinalTotals = "/peer/v1/final-totals"

type relayedTotals struct {
	relayedFor
	Final health.FinalTotals `json:"final"`
}

func (s *server) serveFinalTotals(ctx context.Context, from pki.Name, final health.FinalTotals) (struct{}, error) {
	return atLeader(ctx, s, pathFinalTotals, s.commitFinalTotals, relayedTotals{relayFor(ctx, from), final})
}

// commitFinalTotals returns nil only once the log has the totals, since the agent then forgets them.
func (s *server) commitFinalTotals(ctx context.Context, _ pki.Name, in relayedTotals) (done struct{}, _ error) {
	t, err := s.admitAgent(ctx, in.Certificate)
	if err != nil {
		return done, err
	}
	t.savingQuality.Lock()
	defer t.savingQuality.Unlock()
	now := s.machine.current.Load()
	if still, _ := s.leading(); still != t || s.closed(now) || now.Drill() {
		return done, errNotLeader
	}
	t.mu.Lock()
	update, err := t.tracker.TakeFinal(now.State, in.Plant, in.Agent, in.Final)
	t.mu.Unlock()
	if err == nil && len(update.Tallies) > 0 {
		ctx, cancel := context.WithTimeout(ctx, api.Patience)
		defer cancel()
		err = s.propose(ctx, &entry{Quality: &update})
	}
	if err == nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.tracker.FinalSaved(in.Plant, in.Agent, in.Final)
	}
	return done, err
}
