package hq

import (
	"net/http"
	"time"

	"kestrel/internal/clock"
	"kestrel/internal/metrics"
	"kestrel/internal/plan"
)

// mountMetrics serves each replica's own view, with a majority or without. The leader adds the fleet, unless it has lost
// its majority: no series at all is safer than one that has stopped moving.
func (s *server) mountMetrics(mux *http.ServeMux, data string) {
	alone := metrics.Handler(s.identity, data, func(o metrics.Out) { o.Replica(s.ownView(), false) })
	backed := metrics.Handler(s.identity, data, func(o metrics.Out) {
		o.Replica(s.ownView(), true)
		if t, _ := s.leading(); t != nil {
			t.mu.Lock()
			state := s.machine.state()
			fleet := metrics.TakeFleet(t.tracker, state, clock.Now(), time.Now())
			t.mu.Unlock()
			o.Fleet(fleet)
			o.Webhooks(t.listWebhooks(state))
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
