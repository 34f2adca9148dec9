package chaos

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/lab/check"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/platform/clock"
)

const tapPace = 250 * time.Millisecond

// recorder gives each event to the checks, and writes it as a line of JSON.
type recorder struct {
	*check.Record

	mu   sync.Mutex
	file *os.File
	zip  *gzip.Writer
}

func newRecorder(path string) (*recorder, error) {
	file, err := os.Create(path)
	return &recorder{Record: check.NewRecord(), file: file, zip: gzip.NewWriter(file)}, err
}

func (r *recorder) add(e check.Event) {
	r.Add(e)
	line, _ := json.Marshal(e) // events hold only plain values
	r.mu.Lock()
	defer r.mu.Unlock()
	_, _ = r.zip.Write(append(line, '\n')) // the writer keeps its first error for Close
}

func (r *recorder) close() error { return errors.Join(r.zip.Close(), r.file.Close()) }

func (r *recorder) observer() traffic.Observer {
	return traffic.Observer{
		Attempt:    func(a traffic.Attempt) { r.add(check.Event{Attempt: &a}) },
		Labels:     func(l traffic.Labels) { r.add(check.Event{Labels: &l}) },
		Changeover: func(c traffic.Changeover) { r.add(check.Event{Changeover: &c}) },
		Part: func(p traffic.Part) {
			if p.Error != "" {
				r.add(check.Event{Unjudged: &p})
			}
		},
	}
}

// followTaps records every message on the plants' links, up to the moment at which ctx ends.
func (r *run) followTaps(ctx context.Context) error {
	next := map[fleet.PlantID]int{}
	for more := true; more; {
		more = clock.Sleep(ctx, tapPace)
		for _, p := range r.roster.Plants {
			call, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
			page, err := r.lab.Tap(call, p.ID, next[p.ID])
			cancel()
			if err != nil {
				return fmt.Errorf("read the tap of %s: %w", p.ID, err)
			}
			if page.First != next[p.ID] {
				return fmt.Errorf("the tap of %s has overflowed", p.ID)
			}
			for _, m := range page.Messages {
				r.record.add(check.Event{Message: &m})
			}
			next[p.ID] += len(page.Messages)
		}
	}
	return nil
}

// recordHistory records all of HQ's history.
func (r *run) recordHistory(ctx context.Context) error {
	var history []*api.Entry
	err := lab.Await(ctx, patience, func(ctx context.Context) error {
		for query := (api.HistoryQuery{Limit: api.MaxPage}); ; {
			if len(history) > 0 {
				query.Before = history[0].Seq
			}
			page, err := r.desk.hq.History(ctx, query)
			if history = slices.Concat(page, history); err != nil || len(page) == 0 {
				return err
			}
		}
	})
	for _, e := range history {
		r.record.add(check.Event{Entry: e})
	}
	if err != nil {
		return fmt.Errorf("read HQ's history: %w", err)
	}
	return nil
}
