package hq

import (
	"log/slog"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// signedList is a plant's revocations, or empty if it has none.
type signedList struct {
	id    plan.ListID
	lists []plan.Signed
}

func (s *server) signList(r plan.Revocations) signedList {
	if new(plan.Revocations).Covers(r) {
		return signedList{}
	}
	signed, err := s.authority.SignRevocations(r)
	if err != nil {
		slog.Error("cannot sign a list of revocations", "error", err)
		return signedList{}
	}
	return signedList{signed.ListID(), []plan.Signed{signed}}
}

func (l signedList) unlessAmong(held []plan.ListID) []plan.Signed {
	if slices.Contains(held, l.id) {
		return nil
	}
	return l.lists
}

// revocations returns the plant's signed list, unless its agent holds that.
func (s *server) revocations(now *committed, plant fleet.PlantID, held []plan.ListID) []plan.Signed {
	if held == nil || now.Drill() {
		return nil
	}
	return s.listOf(now, plant).unlessAmong(held)
}

func (s *server) listOf(now *committed, plant fleet.PlantID) signedList {
	p := s.machine.plans.lock(now.State, plant)
	defer p.mu.Unlock()
	if p.revocations == nil {
		p.revocations = new(s.signList(now.Revocations(plant)))
	}
	return *p.revocations
}

// addRevocations gives an answer the plant's list. One to a plant that gets no plan names more, from other histories too.
func (s *server) addRevocations(answer *health.Confirmation, plant fleet.PlantID, held []plan.ListID) {
	now := s.machine.current.Load()
	switch {
	case held == nil:
	case answer.Epoch != 0:
		answer.Revocations = s.revocations(now, plant, held)
	default:
		all := now.Revocations(plant)
		all.Add(plan.Revocations{Tokens: plan.SetOf(answer.RevokedTokens...), Keys: plan.SetOf(answer.RevokedKeys...)})
		answer.Revocations, answer.RevokedTokens, answer.RevokedKeys = s.signList(all).unlessAmong(held), nil, nil
	}
}
