package hq

import (
	"net/http"
	"time"

	"kestrel/internal/hq/fleetmetrics"
	"kestrel/internal/metrics"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// mountMetrics serves each replica's own view, with a majority or without. The leader adds the fleet, unless it has lost
// its majority: no series at all is safer than one that has stopped moving.
func (s *server) mountMetrics(mux *http.ServeMux, data string) {
	alone := metrics.Handler(s.identity, data, func(o metrics.Out) { fleetmetrics.Replica(o, s.ownView(), false) })
	backed := metrics.Handler(s.identity, data, func(o metrics.Out) {
		fleetmetrics.Replica(o, s.ownView(), true)
		if t, _ := s.leading(); t != nil {
			t.mu.Lock()
			state := s.machine.state()
			fleet := fleetmetrics.Take(t.tracker, state, clock.Now(), time.Now())
			t.mu.Unlock()
			fleet.Add(o)
			fleetmetrics.Webhooks(o, t.listWebhooks(state))
		}
	})
	mux.HandleFunc("GET "+metrics.Path, func(w http.ResponseWriter, r *http.Request) {
		s.route(w, r, access{role: plan.Viewer, local: true, stale: true}, func(w http.ResponseWriter, r *http.Request) {
			if callerOf(r.Context()).stale {
				alone.ServeHTTP(w, r)
			} else {
				backed.ServeHTTP(w, r)
			}
		})
	})
}
