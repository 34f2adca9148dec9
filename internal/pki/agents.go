package pki

import (
	"slices"

	"kestrel/internal/plan"
)

// AgentIsRevoked reports whether a plant goes on without the agent of that number, so that nothing need wait for it.
// The plan may be nil. It names revoked keys and not their machines, but one with none only predates the agent's enrolment.
func AgentIsRevoked(p *plan.Plan, number int) bool {
	if p == nil || len(p.Agents) == 0 {
		return false
	}
	name := AgentName(p.Plant, number).ID
	return !slices.Contains(p.Agents, name) && (len(p.Revoked) > 0 || p.Barred[name] != 0)
}
