package site

import (
	"fmt"
	"net/http"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

func (s *site) serveStatus(w http.ResponseWriter, r *http.Request) {
	if _, err := s.authorize(r, plan.PlantOperator); err != nil {
		rpc.WriteError(w, err)
		return
	}
	rpc.WriteJSON(w, http.StatusOK, s.status())
}

// status needs a plan, as does any token.
func (s *site) status() api.SiteStatus {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, memory := clock.Now(), s.rules.Memory()
	silence, connected := s.rules.Link(now)
	view := api.SiteStatus{
		Plant: s.plan.Plant, Agent: s.Identity.Name.ID, Epoch: s.plan.Epoch, Connected: connected, HQAge: (silence + s.silenceAtBoot).Seconds(),
		Fetch: s.rules.Fetch(), Withdrawn: slices.Clone(memory.Withdrawn), Locals: memory.Standing(), Audit: s.audit(),
	}
	for _, l := range view.Locals {
		if l.Withdraws() && !slices.Contains(view.Withdrawn, l.Version) {
			view.Withdrawn = append(view.Withdrawn, l.Version)
		}
	}
	view.Agents = s.rules.Agents(now)
	for _, line := range s.rules.Account(now) {
		line.Add(&view.Account, fleet.Everything)
	}
	for i, n := range view.Nodes {
		if n.Cause != health.CatchingUp {
			continue
		}
		for _, number := range s.rules.SilentPeers(now) {
			view.Nodes[i].Reason += fmt.Sprintf("; %s is silent", pki.AgentName(s.plan.Plant, number))
		}
	}
	return view
}
