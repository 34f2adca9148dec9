package site

import (
	"fmt"
	"net/http"
	"slices"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

func (s *site) serveStatus(*http.Request) (api.SiteStatus, error) { return s.status(), nil }

// withdrawn returns the versions that HQ or the plant has rolled back.
func (s *site) withdrawn() []plan.Version {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.withdrawnLocked()
}

func (s *site) built(id fleet.NodeID) (built, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rules.Built(id)
}

func (s *site) isolated() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rules.Isolated(clock.Now())
}

func (s *site) withdrawnLocked() []plan.Version {
	memory := s.rules.Memory()
	all := slices.Clone(memory.Withdrawn)
	for _, l := range memory.Standing() {
		if l.Withdraws() && !slices.Contains(all, l.Version) {
			all = append(all, l.Version)
		}
	}
	return all
}

// status needs a plan, as does any token.
func (s *site) status() api.SiteStatus {
	suspects := s.ledger.Suspects()
	s.mu.Lock()
	defer s.mu.Unlock()
	now, memory := clock.Now(), s.rules.Memory()
	silence, connected := s.rules.Link(now)
	view := api.SiteStatus{
		Plant: s.plan.Plant, Agent: s.Identity.Name.ID, Epoch: s.rules.ShownEpoch(), Connected: connected, HQAge: (silence + s.silenceAtBoot).Seconds(),
		Fetch: s.rules.Fetch(), Withdrawn: s.withdrawnLocked(), Locals: memory.Standing(), Audit: s.audit(), Ledger: s.ledgerStatus(),
	}
	view.Scoring, view.Isolated = s.scores.status(), s.rules.Isolated(now)
	watches := s.watcher.Report(now)
	own := account.Warnings(view.Agent, health.Agent{Ledger: view.Ledger, Fetch: view.Fetch, AlarmsUnknown: s.hearsNodeOf(watches.Unknown)})
	view.Agents, view.Warnings = s.rules.Agents(now), slices.Concat(own, s.mqtt.Warnings())
	view.Alarms = account.LineAlarms(watches.Alarms)
	view.Holds = s.rules.Holds()
	for i := range view.Holds {
		view.Holds[i].Name(suspects)
	}
	view.Unstocked = account.Unstocked(s.plan.Plant, s.rules.Lacks())
	for _, line := range s.rules.Account(now) {
		line.Add(&view.Account, fleet.Everything)
	}
	for i, n := range view.Nodes {
		if n.Cause != health.CatchingUp {
			continue
		}
		for _, number := range s.rules.SilentOtherAgents(now) {
			view.Nodes[i].Reason += fmt.Sprintf("; %s is silent", pki.AgentName(s.plan.Plant, number))
		}
	}
	return view
}
