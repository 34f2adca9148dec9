// Package watcher runs a plant's line watches at a site agent. It hands the nodes' counts and the labels to the rules in
// package linewatch, saves their state, shares it with the other agent, and serves the calls of the plant's people.
package watcher

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/linewatch"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// Options configure a Watcher.
type Options struct {
	// Dir is a folder for the watcher alone.
	Dir string
	// OtherAgents has the other agents' addresses, and Client calls them.
	OtherAgents []string
	Client      *http.Client
	// Authorize checks that the request's token has one of the roles.
	Authorize func(*http.Request, ...plan.Role) (who string, err error)
	// FetchRecords reports whether the agent has all that the line has judged so far, and has told Labelled of it.
	FetchRecords func(context.Context, fleet.LineID) bool
	// Alone reports whether a record of the line is of a part that is alone, as in part.Finding.
	Alone func(context.Context, string, *part.Record) (bool, error)
}

// Watcher has the watch of each of a plant's tracks.
type Watcher struct {
	Options
	// api is the agent's own, through which a challenge finds and labels its parts.
	api     http.Handler
	started time.Time
	// saving orders the writes, so that an older state cannot replace a newer one.
	saving sync.Mutex
	// saveNow says that an alarm waits for the disk.
	saveNow chan struct{}

	// mu is never held across I/O.
	mu       sync.Mutex
	plan     *plan.Plan
	tracks   map[fleet.TrackID]*track
	hearings map[fleet.LineID]*hearing
	// sharedUntil is for how long the agent counts as having all that another has.
	sharedUntil time.Duration
	// ran is when the agent last saw itself run. It is zero before Run.
	ran time.Duration
}

type track struct {
	linewatch.Track
	saved checkpoint
	publicAlarms
	// logged is the Stamp of the alarms that the agent's log last named.
	logged string
	// pending has the findings that a further verdict may still change.
	pending map[partKey]*pendingFinding
}

// Open reads the saved watches. It fails only on one of a later release.
func Open(o Options) (*Watcher, error) {
	w := &Watcher{Options: o, started: time.Now(), tracks: map[fleet.TrackID]*track{}, hearings: map[fleet.LineID]*hearing{}}
	w.saveNow = make(chan struct{}, 1)
	return w, w.load()
}

// SetPlan says which lines the plant has.
func (w *Watcher) SetPlan(p *plan.Plan) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.plan = p
}

// Mount adds the watcher's calls to the agent's API.
func (w *Watcher) Mount(mux *http.ServeMux) {
	w.api = mux
	mux.Handle("POST "+linewatch.PathCounts, rpc.Only(rpc.Small(rpc.Handle(w.takeCounts)), pki.Node))
	mux.Handle("POST "+pathShare, rpc.Only(rpc.Handle(w.answerOtherAgent), pki.Site))
	mux.Handle("POST "+pathKnown, rpc.Only(rpc.Small(rpc.Handle(w.serveKnown)), pki.Site))
	mux.HandleFunc("GET "+linewatch.PathWatch, w.serveViews)
	mux.Handle("POST "+linewatch.PathAccept, forEngineers(w, w.accept))
	mux.Handle("POST "+linewatch.PathChallenge, forEngineers(w, w.challenge))
}

// Run weighs labels, saves and shares until ctx ends.
func (w *Watcher) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for _, other := range w.OtherAgents {
		workers.Go(func() { w.follow(ctx, other) })
	}
	workers.Go(func() { w.keepSaved(ctx) })
	workers.Go(func() {
		for clock.Sleep(ctx, time.Second) {
			w.fetchRecords(ctx, clock.Now())
		}
	})
	for clock.Sleep(ctx, time.Second) {
		w.noteRunning(clock.Now())
		w.weigh(clock.Now())
	}
}

func (w *Watcher) weigh(now time.Duration) {
	var changed []func()
	w.mu.Lock()
	for id, t := range w.tracks {
		t.countPending(now, false)
		t.WeighLabels(now, time.Now().UTC())
		w.announce(id, now)
		if stamp := linewatch.Stamp(t.Alarms()); stamp != t.logged {
			t.logged = stamp
			changed = append(changed, func() { slog.Warn("a line's alarms have changed", "line", id.Line, "model", id.Model, "now", stamp) })
		}
	}
	w.mu.Unlock()
	for _, log := range changed {
		log()
	}
}

// listed needs w.mu.
func (w *Watcher) listed(id fleet.TrackID) bool {
	return w.plan != nil && w.plan.Line(id.Line) != nil && w.plan.Line(id.Line).Lists(id.Model)
}

// track needs w.mu.
func (w *Watcher) track(id fleet.TrackID) *track {
	if w.tracks[id] == nil {
		w.tracks[id] = &track{}
	}
	return w.tracks[id]
}

func (w *Watcher) takeCounts(_ context.Context, from pki.Name, c linewatch.Counts) (linewatch.Guidance, error) {
	id := fleet.TrackID{Line: fleet.NodeID(from.ID).Line(), Model: c.Model}
	w.mu.Lock()
	defer w.mu.Unlock()
	now := clock.Now()
	if w.plan != nil && w.plan.Line(id.Line) != nil {
		w.hearing(id.Line).hear(now, w.plan.Line(id.Line).Line, fleet.NodeID(from.ID), c)
	}
	if !w.listed(id) {
		return linewatch.Guidance{}, rpc.Errorf(http.StatusNotFound, "this site agent's plan has no model %s on line %s", id.Model, id.Line)
	}
	t := w.track(id)
	t.Inherit(c.Known)
	t.noteCopies(c.Known.Standing())
	t.Add(now, time.Now().UTC(), c)
	w.announce(id, now)
	return t.guidance(), nil
}

// Acceptances returns what people have accepted on each track.
func (w *Watcher) Acceptances() map[fleet.TrackID][]linewatch.Entry {
	w.mu.Lock()
	defer w.mu.Unlock()
	all := map[fleet.TrackID][]linewatch.Entry{}
	for id, t := range w.tracks {
		for _, e := range t.Log {
			if !e.IsChallenge() {
				all[id] = append(all[id], e)
			}
		}
	}
	return all
}

// Views returns how the watch stands of each track that has run, or with a line, all of its tracks with their whole logs.
func (w *Watcher) Views(only fleet.LineID) ([]linewatch.View, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if only != "" && w.plan.Line(only) == nil {
		return nil, w.check(&fleet.TrackID{Line: only})
	}
	views := []linewatch.View{}
	for _, line := range w.plan.Lines {
		for i, model := range line.Names() {
			id := fleet.TrackID{Line: line.ID, Model: model}
			if t := w.tracks[id]; line.ID == only || only == "" && (t != nil || i == 0) {
				view := cmp.Or(t, &track{}).view(id, only != "")
				view.Unheard = !w.knows(line.ID, clock.Now())
				views = append(views, view)
			}
		}
	}
	return views, nil
}

func (t *track) view(id fleet.TrackID, wholeLog bool) linewatch.View {
	view := linewatch.View{TrackID: id, Learning: t.Learning(), Frames: len(t.Limits()) > 0, Alarms: t.shown(), Log: []linewatch.Entry{}}
	if wholeLog {
		view.Log = append(view.Log, t.Log...)
	} else if last, ok := linewatch.LastChallenge(t.Log); ok {
		view.Log = append(view.Log, last)
	}
	return view
}

// ids needs w.mu.
func (w *Watcher) ids() []fleet.TrackID {
	return slices.SortedFunc(maps.Keys(w.tracks), func(a, b fleet.TrackID) int {
		return cmp.Or(cmp.Compare(a.Line, b.Line), cmp.Compare(a.Model, b.Model))
	})
}
