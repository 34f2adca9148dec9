package ledger

import (
	"encoding/json"
	"log/slog"
	"maps"
	"net/http"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/rpc"
)

// Release says who ended the hold of a withdrawn version's passes, and when.
type Release struct {
	By   string    `json:"by"`
	Time time.Time `json:"time"`
}

// Releases returns them by version, for the plant's audit. It never waits for the disk. The result must not be changed.
func (l *Ledger) Releases() map[plan.Version]Release { return *l.releases.Load() }

func (l *Ledger) publishReleases() { l.releases.Store(new(maps.Clone(l.history.Released))) }

// noteRelease keeps a version's earliest release, so that all agents agree on it. It needs the turn.
func (l *Ledger) noteRelease(v plan.Version, r Release) {
	if old, ok := l.history.Released[v]; !ok || r.Time.Before(old.Time) {
		set(l.history, l.history.Released, v, r)
		l.publishReleases()
	}
}

func (h *history) isReleased(v plan.Version) bool {
	_, ok := h.Released[v]
	return ok
}

func (l *Ledger) serveRelease(w http.ResponseWriter, r *http.Request) {
	if err := l.release(w, r); err != nil {
		rpc.WriteError(w, err)
		return
	}
	rpc.WriteJSON(w, http.StatusOK, struct{}{})
}

func (l *Ledger) release(w http.ResponseWriter, r *http.Request) error {
	who, err := l.Authorize(r, plan.PlantOperator)
	if err != nil {
		return err
	}
	var req part.Release
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<16)).Decode(&req); err != nil {
		return rpc.Errorf(http.StatusBadRequest, "read the request: %v", plainly(err))
	}
	return l.withTurn(r.Context(), func() error {
		l.learn(l.plan.Load())
		if !l.withdrawn()[req.Version] {
			return rpc.Errorf(http.StatusConflict, "%.80s has not been rolled back, so none of its records are held", req.Version)
		}
		l.noteRelease(req.Version, Release{By: who, Time: l.Now().UTC()})
		slog.Info("held records released", "version", req.Version, "by", who)
		return l.saveHistory()
	})
}
