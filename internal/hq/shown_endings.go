package hq

import (
	"log/slog"
	"slices"

	"kestrel/internal/hq/catchup"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// hearEndings keeps what an agent can prove to be revoked, for a closed HQ to open with. It reports whether the agent has
// lists that it has yet to show. It needs the tenure's lock.
func (s *server) hearEndings(t *tenure, now *committed, from catchup.Agent, in rpc.Exchange) (awaited bool) {
	if in.Endings != nil {
		lists, planKey, err := s.identity.OpenEndings(in.Endings, from.Plant)
		if err != nil {
			slog.Error("refused an agent's lists of revocations", "plant", from.Plant, "error", err)
		}
		t.endings[from] = rollout.Relearn{Plant: from.Plant, Lists: lists, PlanKey: planKey}
	}
	_, shown := t.endings[from]
	return !shown && slices.ContainsFunc(in.Revocations, func(id plan.ListID) bool { return id != s.listOf(now, from.Plant).id })
}
