package hq

import (
	"context"
	"hash/crc32"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/platform/clock"
)

// After a change, every agent of the fleet wants its plan and reports all its nodes. The leader spreads that work over a
// time that grows with the fleet. Stop orders and withdrawals never wait.

// exchangeGap returns the Gap of a confirmation: 50 ms with 24 plants, and 2.2 s with 240.
func exchangeGap(state *rollout.State) time.Duration {
	const perPlant, freePlants = 10 * time.Millisecond, 19
	return perPlant * time.Duration(max(0, len(state.Fleet.Plants)-freePlants))
}

// awaitBatch gathers exchanges, so that many share one round of Raft's messages.
func awaitBatch(ctx context.Context, state *rollout.State) {
	const batchesPerGap, longest = 32, 25 * time.Millisecond
	if period := min(exchangeGap(state)/batchesPerGap, longest); period > 0 {
		clock.Sleep(ctx, period-clock.Now()%period)
	}
}

// planTurn returns when this replica may give the plant its plan of the current epoch. A follower may at once, and each
// agent polls every replica, so only a plant that reaches no follower waits for the leader.
func (s *server) planTurn(now *committed, plant fleet.PlantID) time.Duration {
	if leadership, _ := s.log.Leader(); !leadership.Self || len(s.replicas) == 1 {
		return 0
	}
	const places = 1024
	place := time.Duration(crc32.ChecksumIEEE([]byte(plant)) % places)
	return now.epochBegan + exchangeGap(now.State)*place/places
}

// signingDelay puts the plants of another follower's share at the end of this one's queue. Their agents drop the poll once
// they have the plan, so it is signed here only if that follower is behind or gone.
func (s *server) signingDelay(now *committed, plant fleet.PlantID) time.Duration {
	leadership, _ := s.log.Leader()
	if leadership.Leader == s.number || leadership.Leader == 0 {
		return 0
	}
	follower := int(crc32.ChecksumIEEE([]byte(plant)) % uint32(len(s.replicas)-1))
	if (leadership.Leader+follower)%len(s.replicas)+1 == s.number {
		return 0
	}
	const shareOfGap = 128
	return exchangeGap(now.State) / shareOfGap
}
