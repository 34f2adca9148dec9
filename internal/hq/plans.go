package hq

import (
	"context"
	"sync"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// plantPlans has what this replica has last signed for each plant. That outlasts the changes which do not touch the plant.
type plantPlans struct{ byPlant sync.Map }

type plantPlan struct {
	mu       sync.Mutex
	revision rollout.Revision
	// These are nil until an agent has asked for them at that revision.
	inSections, inOnePiece *plan.Signed
	revocations            *signedList
	// packing may be of an earlier revision.
	packing *rollout.Packing
}

// lock returns the plant's entry, without what is out of date in the state. The caller must unlock it.
func (all *plantPlans) lock(s *rollout.State, plant fleet.PlantID) *plantPlan {
	entry, known := all.byPlant.Load(plant)
	if !known {
		entry, _ = all.byPlant.LoadOrStore(plant, &plantPlan{})
	}
	p := entry.(*plantPlan)
	p.mu.Lock()
	if revision := rollout.RevisionOf(s, plant); revision != p.revision {
		p.revision, p.inSections, p.inOnePiece, p.revocations = revision, nil, nil, nil
	}
	return p
}

// signedPlan returns what the agent lacks of its plant's plan. That is nil if HQ may give the plant no plan, or if the poll
// ends before its turn.
func (s *server) signedPlan(ctx context.Context, now *committed, plant fleet.PlantID, req rpc.PlanRequest) (*plan.Signed, error) {
	if wait := s.signingDelay(now, plant); wait > 0 {
		clock.Sleep(ctx, wait)
	}
	select {
	case s.signers <- struct{}{}:
		defer func() { <-s.signers }()
	case <-ctx.Done():
		return nil, nil
	}
	if now.Drill() || now.Planned(plant) == nil {
		return nil, nil
	}
	p := s.machine.plans.lock(now.State, plant)
	defer p.mu.Unlock()
	var err error
	// Machines store a plan as it comes, and release 5 must be able to read that until the fleet has left level 0.
	if !req.InSections || now.Level < 1 {
		if p.inOnePiece == nil {
			p.inOnePiece, err = s.authority.Sign(*now.Plan(plant))
		}
		return p.inOnePiece, err
	}
	if p.inSections == nil {
		p.packing = rollout.Pack(now.State, plant, p.packing)
		p.inSections, err = s.authority.SignPacked(p.packing.Plan, now.PlanKey)
	}
	return p.inSections.Without(req.Sections), err
}
