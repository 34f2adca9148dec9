package hq

import (
	"net/http"
	"time"

	"kestrel/internal/hq/fleetmetrics"
	"kestrel/internal/hq/rollout"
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
			state, fleet := s.takeFleet(t)
			fleet.Add(o)
			fleetmetrics.Webhooks(o, t.listWebhooks(state))
			addBackup(o, s.machine.current.Load())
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

func (s *server) takeFleet(t *tenure) (*rollout.State, fleetmetrics.Fleet) {
	t.mu.Lock()
	defer t.mu.Unlock() // the collector survives a panic, so the lock must too
	state := s.machine.state()
	return state, fleetmetrics.Take(t.tracker, state, clock.Now(), time.Now())
}

// addBackup counts from HQ's first change if it has never been backed up, so that one alert covers both.
func addBackup(o metrics.Out, now *committed) {
	since := now.backedUp
	if since.IsZero() && len(now.History) > 0 {
		since = now.History[0].Time
	}
	if !since.IsZero() {
		o.Gauge("kestrel_hq_backup_age_seconds", "Time since the last whole backup, or else since HQ's first change.", max(0, time.Since(since).Seconds()))
	}
}
