// Package images keeps the images of a node's rejected and doubtful parts on its disk, until a site agent has their labels
// and takes them as references. Nothing here is promised: it drops an image rather than delay a part or crowd a disk.
package images

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/reference"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

const (
	// maxQueued and maxQueuedBytes bound the images that wait for the disk. A larger one is admitted if none waits.
	maxQueued      = 256
	maxQueuedBytes = 32 << 20
	// maxKept bounds the files, and so the memory of their list.
	maxKept = 20_000
	// floor is the room that the hold leaves on the disk, for records and for a model that no plan has announced yet.
	floor = 2 << 30
	// restFactor has the writer rest this many times as long as it has worked, so that a flood of rejects takes a small
	// share of one core.
	restFactor = 9
	// tidyEvery is how soon the hold gives way when something else fills the disk.
	tidyEvery = time.Second
)

// Store is one node's held images.
type Store struct {
	dir string
	// room returns the bytes that the disk has free, beyond those that the plan's models will take.
	room   func(*plan.Plan) int64
	plan   atomic.Pointer[plan.Plan]
	offers chan offer
	queue  chan queued
	// queued counts the bytes in both.
	queued atomic.Int64

	// mu is never held across I/O, and no live part takes it.
	mu sync.Mutex
	// files are in the order of their numbers, which is that of their writing.
	files []file
	bytes int64
	// loaded says that files has what an earlier run left.
	loaded bool
}

type offer struct {
	reference.KeptImage
	frame   reference.Frame
	release func()
}

type queued struct {
	reference.KeptImage
	encoded []byte
	// size is what it has added to the hold's queued.
	size int64
}

// New returns the hold in a folder. It touches the disk only once Run is called.
func New(dir string, room func(*plan.Plan) int64) *Store {
	return &Store{dir: dir, room: room, offers: make(chan offer, maxQueued), queue: make(chan queued, maxQueued)}
}

// SetPlan notes the node's newest plan. It never waits.
func (h *Store) SetPlan(p *plan.Plan) { h.plan.Store(p) }

// Offer holds a part's images if some version has rejected it, or its verdict asks for a re-inspection. It never waits,
// and copies nothing before it returns: it calls keep, so that the frame stays as it is until the release.
func (h *Store) Offer(r part.Record, frame reference.Frame, keep func() (release func())) {
	held, wanted := describe(r)
	if p := h.plan.Load(); !wanted || p == nil || !p.Site.References.Collects() {
		return
	}
	size := int64(frame.Size())
	if waiting := h.queued.Add(size); waiting > maxQueuedBytes && waiting > size {
		h.queued.Add(-size)
		return
	}
	o := offer{held, frame, keep()}
	select {
	case h.offers <- o:
	default:
		o.release()
		h.queued.Add(-size)
	}
}

// copyOffers gives each request's memory back without waiting for the disk, since the camera port refuses parts while it
// has none.
func (h *Store) copyOffers(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case o := <-h.offers:
			q := queued{o.KeptImage, o.frame.Encode(), int64(o.frame.Size())}
			o.release()
			select {
			case h.queue <- q:
			default:
				h.queued.Add(-q.size)
			}
		}
	}
}

// describe says which versions caught and missed a part, and whether it is one to hold.
func describe(r part.Record) (_ reference.KeptImage, wanted bool) {
	type opinion struct {
		version plan.Version
		reject  bool
	}
	opinions := []opinion{{r.Version, r.Reject}}
	if r.HasSecond() {
		opinions = append(opinions, opinion{r.Other, r.OtherReject})
	}
	if r.Candidate == part.VerdictSide {
		slices.Reverse(opinions) // the older version comes first
	}
	held := reference.KeptImage{Part: reference.Part{ID: part.NormalID(r.ID), Judged: r.Time, Model: r.Model}, JudgedBy: r.Version}
	for _, o := range opinions {
		if o.reject {
			held.CaughtBy = cmp.Or(held.CaughtBy, o.version)
		} else {
			held.MissedBy = cmp.Or(held.MissedBy, o.version)
		}
	}
	return held, held.ID != "" && r.Version != "" && (held.CaughtBy != "" || r.Reinspect)
}

// Run writes the offered images, and keeps the hold within its bounds, until ctx ends.
func (h *Store) Run(ctx context.Context) {
	var copier sync.WaitGroup
	defer copier.Wait()
	copier.Go(func() { h.copyOffers(ctx) })
	next := h.load() + 1
	tidy := time.NewTimer(tidyEvery)
	defer tidy.Stop()
	for failing := false; ; {
		select {
		case <-ctx.Done():
			return
		case <-tidy.C:
			h.makeRoom(0)
			tidy.Reset(clock.UntilBeat(clock.Now(), tidyEvery))
		case q := <-h.queue:
			began := clock.Now()
			err := h.write(next, q)
			next++
			h.queued.Add(-q.size)
			if err != nil && !failing {
				slog.Warn("cannot hold the images of rejected parts", "error", err)
			}
			failing = err != nil
			clock.Sleep(ctx, min(restFactor*(clock.Now()-began), tidyEvery))
		}
	}
}

// makeRoom deletes the oldest images until one of this size fits, and reports whether it does.
func (h *Store) makeRoom(size int64) bool {
	p := h.plan.Load()
	if p == nil {
		return false
	}
	room := h.room(p)
	expired := time.Now().Add(-cmp.Or(p.Site.Retention, fleet.DefaultRetention))
	h.mu.Lock()
	var limit int64
	if p.Site.References.Collects() {
		limit = min(p.Site.References.OnNode(), h.bytes+room-floor)
	}
	fits := size <= limit
	if fits {
		limit -= size
	}
	n := 0
	for bytes := h.bytes; n < len(h.files) && (bytes > limit || len(h.files)-n >= maxKept || h.files[n].Judged.Before(expired)); n++ {
		bytes -= h.files[n].size
	}
	oldest := slices.Clone(h.files[:n])
	h.mu.Unlock()
	h.remove(oldest)
	return fits
}

// Mount adds the calls of the site agents.
func (h *Store) Mount(mux *http.ServeMux) {
	mux.Handle("POST "+reference.PathKept, rpc.Only(rpc.Handle(h.serveKept), pki.Site))
	mux.Handle("POST "+reference.PathRelease, rpc.Only(rpc.Handle(h.serveRelease), pki.Site))
	mux.Handle("GET "+reference.PathImage+"{image}", rpc.Only(reference.ServeImage(h.read), pki.Site))
}

// find returns the views of each part, by its place in the list.
func (h *Store) find(parts []reference.Part) (map[int][]file, error) {
	places := map[string][]int{}
	for i, p := range parts {
		places[p.ID] = append(places[p.ID], i)
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if !h.loaded {
		return nil, rpc.Errorf(http.StatusServiceUnavailable, "this node is still reading its held images")
	}
	found := map[int][]file{}
	for _, f := range h.files {
		for _, i := range places[f.ID] {
			if f.Model == parts[i].Model && part.Same(f.Judged, parts[i].Judged, parts[i].Alone) {
				found[i] = append(found[i], f)
			}
		}
	}
	return found, nil
}

func (h *Store) serveKept(_ context.Context, _ pki.Name, asked reference.Parts) (reference.KeptImages, error) {
	found, err := h.find(asked.Parts)
	holding := reference.KeptImages{Views: map[int][]reference.KeptImage{}}
	for i, files := range found {
		for _, f := range files {
			holding.Views[i] = append(holding.Views[i], f.KeptImage)
		}
	}
	return holding, err
}

func (h *Store) serveRelease(_ context.Context, _ pki.Name, released reference.Parts) (struct{}, error) {
	found, err := h.find(released.Parts)
	h.remove(slices.Concat(slices.Collect(maps.Values(found))...))
	return struct{}{}, err
}
