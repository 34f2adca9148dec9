package watcher

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plant/linewatch"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// Both agents get the same counts, and so come to the same alarms. They share a track when a person has acted at one of
// them, or when one has been away.
const (
	pathShare    = "/watch/v1/share"
	shareEvery   = 2 * time.Second
	shareTimeout = 5 * time.Second
	// tracksAtOnce bounds an answer.
	tracksAtOnce = 8
)

// offer either gives a track, which is then saved before the answer, or asks for those that tell more than these summaries.
type offer struct {
	Track *stored   `json:"track,omitempty"`
	Have  []summary `json:"have,omitempty"`
}

type summary struct {
	ID fleet.TrackID `json:"id"`
	linewatch.Summary
}

func (w *Watcher) answerOtherAgent(_ context.Context, _ pki.Name, o offer) (news []stored, _ error) {
	if o.Track != nil {
		if err := w.merge(*o.Track); err != nil {
			return nil, err
		}
		return nil, w.save(o.Track.ID, saveEvery)
	}
	has := map[fleet.TrackID]linewatch.Summary{}
	for _, s := range o.Have {
		has[s.ID] = s.Summary
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	// The map's order is random, so tracks that the other agent does not take cannot keep the rest back.
	for id, t := range w.tracks {
		other, known := has[id]
		if !known {
			other = new(linewatch.Track).Summary()
		}
		if len(news) < tracksAtOnce && t.Summary().Tells(other) {
			s, err := w.snapshot(id)
			if err != nil {
				return nil, err
			}
			news = append(news, s)
		}
	}
	return news, nil
}

func (w *Watcher) merge(s stored) error {
	var other linewatch.Track
	if err := json.Unmarshal(s.Track, &other); err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	t := w.track(s.ID)
	t.Merge(&other)
	t.noteCopies(other.Standing())
	return nil
}

func (w *Watcher) follow(ctx context.Context, other string) {
	for running := true; running; running = clock.Sleep(ctx, shareEvery) {
		// The question comes first, so that the tracks that follow have all that the other agent knew.
		asked := clock.Now()
		known := w.askKnown(ctx, other)
		var o offer
		w.mu.Lock()
		for id, t := range w.tracks {
			o.Have = append(o.Have, summary{id, t.Summary()})
		}
		w.mu.Unlock()
		news, err := w.call(ctx, other, o) // the polls between the agents report a silent one
		for _, s := range news {
			err = errors.Join(err, w.merge(s)) // it is offered again
		}
		if err == nil && len(news) < tracksAtOnce {
			w.takeKnown(asked, known)
		}
	}
}

// askKnown returns nothing from an agent that is silent, or of release 5. It asks also while every line is known, or a line
// that only the other agent hears would lapse before each question.
func (w *Watcher) askKnown(ctx context.Context, other string) []knownLine {
	ctx, cancel := context.WithTimeout(ctx, shareTimeout)
	defer cancel()
	known, err := rpc.Call[[]knownLine](ctx, w.Client, other, pathKnown, struct{}{})
	if err != nil {
		return nil
	}
	return known
}

func (w *Watcher) call(ctx context.Context, other string, o offer) ([]stored, error) {
	ctx, cancel := context.WithTimeout(ctx, shareTimeout)
	defer cancel()
	return rpc.Call[[]stored](ctx, w.Client, other, pathShare, o)
}

// publish saves a track here and at the other agents, and returns how many disks have it.
func (w *Watcher) publish(ctx context.Context, id fleet.TrackID) (disks int, _ error) {
	w.mu.Lock()
	s, err := w.snapshot(id)
	standing := w.track(id).Standing()
	w.mu.Unlock()
	if err != nil {
		return 0, err
	}
	for _, other := range w.OtherAgents {
		if _, err := w.call(ctx, other, offer{Track: &s}); err == nil {
			disks++
			w.mu.Lock()
			w.track(id).noteCopies(standing)
			w.mu.Unlock()
		}
	}
	if err = w.save(id, saveEvery); err == nil {
		disks++
	}
	if disks == 0 {
		return 0, err
	}
	return disks, nil
}
