// Package references is a site agent's library of references: images whose truth is known, on which a line's nodes score
// a new version. People import them, and the agent collects them from the nodes as labels come.
//
// A catalog lists them, and each image is a file named by its hash. Every agent keeps a whole library, and copies what it
// lacks from the others. entry.go, catalog.go and rotation.go have the rules, and do no I/O.
package references

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/plant/reference"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// tick is the pause in the library's background jobs.
const tick = time.Second

var (
	errLacking = rpc.Errorf(http.StatusNotFound, "this site agent does not have the image")
	errNoPlan  = errors.New("this site agent has no plan yet")
	errCopying = errors.New("this site agent is still copying the references")
)

// Options configure a Library.
type Options struct {
	// Dir is a folder for the library alone.
	Dir string
	// Agents lists every site agent's address, site/1 first, and Number is this one's.
	Agents []string
	Number int
	// Client calls the other agents and the nodes with this agent's certificate.
	Client *http.Client
	// NodeAddrs returns the address of the TLS port of each node that the agent has heard from.
	NodeAddrs func() map[fleet.NodeID]string
	// Authorize checks that the request's token has one of the roles. Its error goes to rpc.WriteError.
	Authorize func(*http.Request, ...plan.Role) (who string, err error)
	// Room returns the bytes that the disk has free, beyond those that the plan's models will take.
	Room func(*plan.Plan) int64
	// Now, if set, takes the place of the wall clock in ordering imports and removals.
	Now func() time.Time
}

// Library is one agent's references.
type Library struct {
	Options
	plan        atomic.Pointer[plan.Plan]
	boot        uint64
	otherAgents []*otherAgent
	// unnamed has the images that were on the disk at the start, and that the catalog did not name.
	unnamed map[plan.Digest]bool
	// beganDamaged says that part of the catalog could not be read at the start.
	beganDamaged bool
	// importing admits one import at a time, which bounds their memory.
	importing chan struct{}
	// adding is held for reading by whoever has written an image that the catalog does not name yet.
	adding sync.RWMutex

	committingLate sync.Mutex
	marker         marker
	// synced is how far the log is on the disk.
	synced atomic.Pointer[seglog.Position]

	// saving guards the log, with the seq that it reaches and the number of changes in it.
	saving sync.Mutex
	log    *seglog.Log
	saved  uint64
	logged int
	ends   logEnds
	// holes is the log's damage that is known, and rewrite says that some is new.
	holes   []seglog.Hole
	rewrite bool

	// mu is never held across I/O.
	mu      sync.Mutex
	catalog *catalog
	// beganEmpty says that the disk had no catalog at the start.
	beganEmpty bool
	// lostPages counts the log's damaged pages, unless a person has been told of them.
	lostPages int
	sets      map[string]cachedSet
	rejects   map[string]*labelledRejects
	// contents has the Content of the imported images that have been compared with a live part's.
	contents map[plan.Digest]plan.Digest
	// late has the changes by labels whose records have expired, until CommitLate.
	late []change
	// wanted has each line's labelled parts whose images may be on its nodes.
	wanted map[string]map[partKey]*want
}

// Open opens the library, also on a disk that is full or read-only.
func Open(o Options) (*Library, error) {
	lib := &Library{
		Options: o, boot: 1 + rand.Uint64N(1<<53-1), importing: make(chan struct{}, 1),
		catalog: newCatalog(), wanted: map[string]map[partKey]*want{},
		sets: map[string]cachedSet{}, rejects: map[string]*labelledRejects{}, contents: map[plan.Digest]plan.Digest{},
	}
	for i, addr := range o.Agents {
		if i+1 != o.Number {
			lib.otherAgents = append(lib.otherAgents, &otherAgent{number: i + 1, addr: addr})
		}
	}
	return lib, lib.load()
}

// SetPlan notes the agent's newest plan. It never waits.
func (lib *Library) SetPlan(p *plan.Plan) {
	before := lib.agents().Unlisted(lib.plan.Swap(p))
	if agent := lib.agents().Unlisted(p); agent != "" && agent != before {
		slog.Warn("`agents` lacks an agent of this plant, so nothing is copied from it: add its address, or revoke it if it is gone", "agent", agent)
	}
}

// Mount adds the library's calls: those for people, and all under /references/.
func (lib *Library) Mount(mux *http.ServeMux) {
	lib.mountAPI(mux)
	mux.Handle("GET "+reference.PathImage+"{image}", rpc.Only(reference.ServeImage(lib.readImage), pki.Node, pki.Site))
	mux.Handle("POST "+pathChanges, rpc.Only(rpc.Small(rpc.Handle(lib.serveChanges)), pki.Site))
	mux.Handle("POST "+pathCopy, rpc.Only(rpc.Handle(lib.serveCopy), pki.Site))
}

// Run does the library's background work until ctx ends.
func (lib *Library) Run(ctx context.Context) {
	var jobs sync.WaitGroup
	every := func(pause time.Duration, work func(*plan.Plan)) {
		jobs.Go(func() {
			for running := true; running; running = clock.Sleep(ctx, pause) {
				if p := lib.plan.Load(); p != nil {
					work(p)
				}
			}
		})
	}
	failing := false
	every(tick, func(p *plan.Plan) {
		err := lib.maintain(p)
		if err != nil && !failing {
			slog.Warn("cannot save the list of references", "error", err)
		}
		failing = err != nil
	})
	every(scrubEvery, func(*plan.Plan) { lib.scrubCatalog() })
	every(tick, func(p *plan.Plan) { lib.keepMarks(ctx, p) })
	every(collectEvery, func(p *plan.Plan) { lib.collect(ctx, p) })
	for _, other := range lib.otherAgents {
		// This waits for no plan: once a replaced agent shows in status, its operator may take the other one down.
		jobs.Go(func() {
			for running := true; running; running = clock.Sleep(ctx, tick) {
				_ = lib.pull(ctx, other) // the peer notes a failure
			}
		})
		every(tick, func(p *plan.Plan) { lib.copyLacking(ctx, p, other) })
	}
	jobs.Wait()
	err := lib.save()
	lib.saving.Lock()
	defer lib.saving.Unlock()
	if err = errors.Join(err, lib.log.Close()); err != nil {
		slog.Warn("cannot save the list of references", "error", err)
	}
}

func (lib *Library) maintain(p *plan.Plan) error {
	lib.rotate(p)
	lib.giveWay(p)
	lib.scrub()
	err := lib.save()
	lib.sweep()
	return err
}

// Set returns the references on which a rollout is scored on a track; for rollout zero, those that the next would get.
// It fails while another agent may have more of them, since part of a set proves less: after every start until that one is
// heard or its mark is reached, and while it has edits or images that this one lacks. It never waits for the disk.
func (lib *Library) Set(id fleet.TrackID, rollout plan.Epoch) (reference.Set, error) {
	p := lib.plan.Load()
	switch {
	case p != nil && p.Site.References.Off:
		return reference.Set{}, nil
	case p == nil:
		return reference.Set{}, errCopying
	}
	tags := tagsOf(p, shortName(id))
	basis := setBasis{rollout: cmp.Or(rollout, p.Epoch+1), tags: fmt.Sprint(tags)}
	if good := trackOf(p, shortName(id)).Good; len(good) > 0 {
		basis.baseline = good[0].Version
	}
	lib.mu.Lock()
	defer lib.mu.Unlock()
	name := shortName(id)
	l, lacking := lib.catalog.line(name), lib.catalog.lacking(name)
	basis.seq, basis.lacking, basis.deletions = l.seq, len(lacking), lib.catalog.deletions
	lacking = slices.DeleteFunc(lacking, func(e entry) bool { return !e.eligible(basis.rollout) || !e.fits(tags) })
	unheard := slices.ContainsFunc(lib.others(), func(other *otherAgent) bool { return !other.heard && !other.reached || other.ahead })
	if unheard || lib.missesAnAgent() || lib.otherAgentMayHave(name, lacking) {
		return reference.Set{}, errCopying
	}
	if lib.sets[name].basis != basis {
		set := setOf(l.set(basis.rollout, basis.baseline, func(e entry) bool { return lib.catalog.stored[e.Image] && e.fits(tags) }))
		set.Lost = int64(len(slices.DeleteFunc(lacking, func(e entry) bool { return e.Origin != reference.Imported })))
		lib.sets[name] = cachedSet{basis, set}
	}
	return lib.sets[name].set, nil
}

// setBasis is what the choice of a line's set depends on.
type setBasis struct {
	rollout  plan.Epoch
	baseline plan.Version
	tags     string
	seq      uint64
	// Images come and go without a change to the catalog.
	lacking, deletions int
}

type cachedSet struct {
	basis setBasis
	set   reference.Set
}

// NoteMissed adds to the references that a version is known to miss. It never waits for the disk.
func (lib *Library) NoteMissed(id fleet.TrackID, missed reference.Missed) {
	lib.mu.Lock()
	defer lib.mu.Unlock()
	entries := lib.catalog.line(shortName(id)).entries
	missed.Keys = slices.DeleteFunc(slices.Clone(missed.Keys), func(key reference.Key) bool { return entries[key] == nil })
	lib.catalog.merge(change{Line: shortName(id), Missed: &missed})
}

// shortName returns the track's name in the catalog, where each track is a line of its own.
func shortName(id fleet.TrackID) string {
	_, name, _ := strings.Cut(string(id.Line), "/")
	return reference.TrackName(name, id.Model)
}

func tagsOf(p *plan.Plan, name string) fleet.Tags {
	if line := lineOf(p, name); line != nil {
		return line.Tags
	}
	return nil
}

// lineOf returns nil for a line that has left the plan.
func lineOf(p *plan.Plan, name string) *plan.Line {
	line, _ := reference.SplitTrack(name)
	return p.Line(fleet.LineID(string(p.Plant) + "/" + line))
}

func trackOf(p *plan.Plan, name string) plan.Track {
	_, model := reference.SplitTrack(name)
	if line := lineOf(p, name); line != nil {
		return line.Track(model)
	}
	return plan.Track{}
}
