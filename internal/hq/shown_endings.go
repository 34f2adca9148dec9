package hq

import (
	"log/slog"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// hearEndings keeps what an agent can prove to be revoked, for a closed HQ to open with. It reports whether the agent has
// lists that it has yet to show. It needs the tenure's lock.
func (s *server) hearEndings(t *tenure, now *committed, plant fleet.PlantID, in rpc.Exchange) (awaited bool) {
	isNew := func(id plan.ListID) bool { return !t.listsShown[id] && id != s.listOf(now, plant).id }
	if awaited = slices.ContainsFunc(in.Revocations, isNew); !awaited || in.Endings == nil {
		return awaited
	}
	lists, planKey, err := s.identity.OpenEndings(in.Endings, plant)
	if err != nil {
		slog.Error("refused an agent's lists of revocations", "plant", plant, "error", err)
		return false
	}
	t.endings = append(t.endings, rollout.Relearn{Plant: plant, Lists: lists, PlanKey: planKey})
	for _, list := range in.Endings.Lists {
		t.listsShown[list.ListID()] = true
	}
	return false
}
