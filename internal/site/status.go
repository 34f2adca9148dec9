package site

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
	"kestrel/internal/site/relay"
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
	audit, _ := s.audit.from(0)
	slices.SortStableFunc(audit, func(a, b api.Audit) int { return a.Time.Compare(b.Time) })

	s.mu.Lock()
	defer s.mu.Unlock()
	now, memory := clock.Now(), s.rules.Memory()
	silence, connected := s.rules.Link(now)
	view := api.SiteStatus{
		Plant: s.plan.Plant, Agent: s.Identity.Name.ID, Epoch: s.plan.Epoch, Connected: connected, HQAge: silence.Seconds(),
		Fetch: s.rules.Fetch(), Withdrawn: slices.Clone(memory.Withdrawn), Locals: memory.Locals, Audit: audit,
	}
	for _, l := range memory.Locals {
		if l.Withdraws() && !slices.Contains(view.Withdrawn, l.Version) {
			view.Withdrawn = append(view.Withdrawn, l.Version)
		}
	}
	heard := s.rules.Nodes()
	for _, line := range s.plan.Lines {
		for _, node := range line.Nodes {
			view.Nodes = append(view.Nodes, s.nodeStatus(now, node, heard[node.ID]))
		}
	}
	return view
}

func (s *site) nodeStatus(now time.Duration, node fleet.Node, heard relay.Heard) api.NodeStatus {
	r, age := heard.Report, now-max(heard.At, s.booted)
	view := api.NodeStatus{
		ID: node.ID, State: r.State, Version: r.Serving, Second: r.Second, Epoch: r.Epoch,
		Age: age.Seconds(), Reason: r.Cause.Words(), Maintenance: node.Maintenance,
	}
	switch {
	case r.ID == "" || age > min(s.plan.Settings.HealthMaxAge, poll.MaxHold+poll.Window):
		view.State, view.Reason = health.Unknown, fmt.Sprintf("no report for %s", age.Round(time.Second))
	case r.Cause == health.CatchingUp:
		for _, number := range s.rules.SilentPeers(now) {
			view.Reason += fmt.Sprintf("; %s is silent", pki.AgentName(s.plan.Plant, number))
		}
	case r.About != "":
		view.Reason += fmt.Sprintf(" (%s)", r.About)
	}
	return view
}
