package watcher

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/url"
	"os"
	"path/filepath"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/linewatch"
	"kestrel/internal/platform/durable"
)

const (
	format = 1
	// saveEvery is how much production a crash of both agents can cost. A young history is saved each time that it has doubled.
	saveEvery = 5 * time.Minute
)

// stored is a track on disk, and between the agents.
type stored struct {
	ID    fleet.TrackID   `json:"id"`
	Track json.RawMessage `json:"track"`
}

// checkpoint is enough of a track to tell whether it needs saving.
type checkpoint struct {
	linewatch.Summary
	alarms string
}

func (t *track) checkpoint() checkpoint { return checkpoint{t.Summary(), linewatch.Stamp(t.Alarms())} }

func (t *track) unsaved(slack time.Duration) bool {
	now := t.checkpoint()
	return now.alarms != t.saved.alarms || now.Log != t.saved.Log || now.Learning != t.saved.Learning && now.Age > 0 ||
		(now.Age-t.saved.Age).Abs() > min(slack, t.saved.Age)
}

func (w *Watcher) path(id fleet.TrackID) string {
	return filepath.Join(w.Dir, url.PathEscape(string(id.Line)+"/"+id.Model.String())+".json")
}

func (w *Watcher) load() error {
	entries, _ := os.ReadDir(w.Dir) // there is none until a part has been judged
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != ".json" {
			continue
		}
		var s stored
		t := &track{}
		err := durable.Load(filepath.Join(w.Dir, entry.Name()), format, &s)
		if errors.Is(err, durable.ErrNewerFormat) {
			return err
		}
		if err == nil {
			err = json.Unmarshal(s.Track, &t.Track)
		}
		if err != nil {
			slog.Warn("a line's watch will be copied from the other agent, or learn anew", "error", err)
			continue
		}
		t.saved, t.announced, w.tracks[s.ID] = t.checkpoint(), t.Alarms(), t
	}
	return nil
}

// snapshot needs w.mu.
func (w *Watcher) snapshot(id fleet.TrackID) (stored, error) {
	data, err := json.Marshal(&w.track(id).Track)
	return stored{ID: id, Track: data}, err
}

// save writes a track unless the disk has it, but for some slack in its age.
func (w *Watcher) save(id fleet.TrackID, slack time.Duration) error {
	w.saving.Lock()
	defer w.saving.Unlock()
	w.mu.Lock()
	t := w.track(id)
	if !t.unsaved(slack) {
		w.mu.Unlock()
		return nil
	}
	at := t.checkpoint()
	s, err := w.snapshot(id)
	w.mu.Unlock()
	if err == nil {
		err = durable.Save(w.path(id), format, s)
	}
	if err == nil {
		w.mu.Lock()
		t.saved = at
		w.mu.Unlock()
	}
	return err
}

func (w *Watcher) keepSaved(ctx context.Context) {
	for running, failing := true, false; running; {
		slack := saveEvery
		select {
		case <-w.saveNow:
		case <-time.After(time.Second):
		case <-ctx.Done():
			running, slack = false, time.Minute // an agent that stops writes only what is worth the wait
		}
		w.mu.Lock()
		ids := w.ids()
		w.mu.Unlock()
		var err error
		for i := 0; i < len(ids) && err == nil; i++ {
			err = w.save(ids[i], slack)
		}
		if err != nil && !failing {
			slog.Warn("cannot save a line's watch", "error", err)
		}
		failing = err != nil
	}
}
