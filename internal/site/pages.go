package site

import (
	"context"
	"net/http"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/platform/clock"
	"kestrel/internal/site/otheragents"
	"kestrel/internal/site/web"
)

// mountPages adds the plant's control room, and returns its background work.
func (s *site) mountPages(mux *http.ServeMux) func(context.Context) {
	return web.Mount(mux, web.Agent{
		Identity: s.Identity, Others: s.otherAgents(),
		Proxy: s.Config.LANProxy(), LAN: s.LAN, Authorize: s.authorize, Status: s.status,
		Ledger: s.ledger, References: s.references, Watches: s.watcher.Views, Mappings: s.mappings, Spares: s.spares.get,
		Rollback: func(v plan.Version) api.RollbackStatus {
			s.mu.Lock()
			defer s.mu.Unlock()
			return s.rules.Rollback(clock.Now(), v)
		},
		Account: func() []account.Line {
			s.mu.Lock()
			defer s.mu.Unlock()
			return s.rules.Account(clock.Now())
		},
		Boot: func(id fleet.NodeID) uint64 {
			s.mu.Lock()
			defer s.mu.Unlock()
			heard, _ := s.rules.Node(id)
			return heard.Report.Boot
		},
		Memory: func() fence.Memory {
			s.mu.Lock()
			defer s.mu.Unlock()
			return s.rules.Memory()
		},
	})
}

func (s *site) agents() otheragents.Set {
	return otheragents.Set{Addrs: s.Config.Agents, Self: s.Identity.Name.Number()}
}

// otherAgents returns their addresses.
func (s *site) otherAgents() []string { return s.agents().Others() }
