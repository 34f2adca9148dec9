package references

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/pki/pkitest"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/plant/reference"
	"kestrel/internal/platform/durable"
	"kestrel/internal/rpc"
	"kestrel/oip"
)

const lineID = "p01/l01"

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// agent is a library whose background work the test does by hand.
type agent struct {
	node *markingNode
	*Library
	t    *testing.T
	down atomic.Bool
	room atomic.Int64
}

func testPlan() *plan.Plan {
	return &plan.Plan{Plant: "p01", Epoch: 5, Lines: []plan.Line{{Line: fleet.Line{ID: lineID}, Good: []plan.Release{{Version: "v1"}}}}}
}

// twoAgents returns agents that have heard from each other.
func twoAgents(t *testing.T) (a, b *agent) {
	agents := []*agent{{t: t}, {t: t}}
	var addrs []string
	for i, self := range agents {
		other, err := pki.ParseName(fmt.Sprintf("p01/site/%d", 2-i))
		must(t, err)
		mux := http.NewServeMux()
		mux.Handle(pathChanges, rpc.Handle(func(ctx context.Context, _ pki.Name, c cursor) (news, error) { return self.serveChanges(ctx, other, c) }))
		mux.Handle(pathCopy, rpc.Handle(func(ctx context.Context, _ pki.Name, o copyOrder) (reference.Copies, error) {
			return self.serveCopy(ctx, other, o)
		}))
		mux.Handle(reference.PathImage+"{image}", reference.ServeImage(func(image plan.Digest) ([]byte, error) { return self.readImage(image) }))
		server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if self.down.Load() {
				rpc.WriteError(w, errors.New("down"))
				return
			}
			mux.ServeHTTP(w, r)
		}))
		t.Cleanup(server.Close)
		addrs = append(addrs, server.Listener.Addr().String())
	}
	node := newMarkingNode(t)
	for i, self := range agents {
		self.room.Store(1 << 40)
		self.node = node
		self.open(Options{Dir: t.TempDir(), Agents: addrs, Number: i + 1, Client: pkitest.Client(t), NodeAddrs: node.addrsFor(i + 1), Room: func(*plan.Plan) int64 { return self.room.Load() }})
	}
	settle(agents...)
	return agents[0], agents[1]
}

func (a *agent) open(o Options) {
	lib, err := Open(o)
	must(a.t, err)
	lib.SetPlan(testPlan())
	a.t.Cleanup(func() { _ = lib.log.Close() })
	a.Library = lib
}

// crash loses all that is not on the disk.
func (a *agent) crash() { a.open(a.Options) }

func settle(agents ...*agent) {
	for range 2 {
		for _, a := range agents {
			p, other := a.plan.Load(), a.otherAgents[0]
			_ = a.pull(a.t.Context(), other)
			other.askAgain = 0
			a.copyLacking(a.t.Context(), p, other)
			must(a.t, a.maintain(p))
		}
	}
}

func uploads(ids ...string) iter.Seq2[reference.Upload, error] {
	return func(yield func(reference.Upload, error) bool) {
		for _, id := range ids {
			if !yield(reference.Upload{ID: id, Frame: reference.Frame{oip.Bytes([]byte("D " + id))}}, nil) {
				return
			}
		}
	}
}

func (a *agent) add(ids ...string) reference.Added {
	a.t.Helper()
	added, err := a.Add(a.t.Context(), Import{Line: "l01", Defective: true}, uploads(ids...))
	must(a.t, err)
	return added
}

func (a *agent) remove(ids ...string) {
	a.t.Helper()
	_, err := a.Remove(a.t.Context(), "", reference.Removal{Line: "l01", IDs: ids})
	must(a.t, err)
}

func (a *agent) hasSet(want ...string) reference.Set {
	a.t.Helper()
	set, err := a.Set(fleet.TrackID{Line: lineID}, 0)
	must(a.t, err)
	var ids []string
	for _, r := range set.References {
		ids = append(ids, r.ID)
	}
	if slices.Sort(ids); !slices.Equal(ids, want) {
		a.t.Fatalf("the set of agent %d is %q, want %q", a.Number, ids, want)
	}
	return set
}

func TestAnAcknowledgedImportIsOnBothDisks(t *testing.T) {
	a, b := twoAgents(t)
	if added := a.add("x", "y"); added.Added != 2 || added.Err() != nil {
		t.Fatalf("got %+v", added)
	}
	want := a.hasSet("x", "y")
	b.crash()
	a.Dir = t.TempDir()
	a.crash()
	must(t, b.pull(t.Context(), b.otherAgents[0]))
	if got := b.hasSet("x", "y"); got.Identity != want.Identity {
		t.Errorf("the agents call one set %s and %s", want.Identity, got.Identity)
	}
}

func TestAnImportThatTheOtherAgentCannotTakeSaysSoUntilItHas(t *testing.T) {
	a, b := twoAgents(t)
	b.room.Store(1 << 30)
	for range 2 {
		if err := a.add("x").Err(); err == nil || !strings.Contains(err.Error(), "GiB free") {
			t.Fatalf("got %v", err)
		}
	}
	b.room.Store(1 << 40)
	must(t, a.add("x").Err())
}

func TestAnOldDiskBringsNoRemovedReferenceBack(t *testing.T) {
	a, b := twoAgents(t)
	a.add("x", "y", "z")
	old := t.TempDir()
	must(t, os.CopyFS(old, os.DirFS(b.Dir)))
	a.remove("x", "y")
	a.add("y")
	b.Dir = old
	b.crash()
	a.crash()
	settle(a, b)
	a.hasSet("y", "z")
	b.hasSet("y", "z")
}

func TestPartOfASetIsNotOfferedWhileTheRestCanBeHad(t *testing.T) {
	a, b := twoAgents(t)
	a.add("x", "y")
	b.Dir = t.TempDir()
	b.crash()
	a.down.Store(true)
	_ = b.pull(t.Context(), b.otherAgents[0])
	if set, err := b.Set(fleet.TrackID{Line: lineID}, 0); err == nil {
		t.Errorf("an empty disk that has not heard the other agent offers %+v", set)
	}
	a.down.Store(false)
	must(t, b.pull(t.Context(), b.otherAgents[0]))
	if set, err := b.Set(fleet.TrackID{Line: lineID}, 0); err == nil {
		t.Errorf("without the images it offers %+v", set)
	}
	settle(b)
	b.hasSet("x", "y")
}

func TestDamageIsMendedFromTheOtherAgent(t *testing.T) {
	a, b := twoAgents(t)
	a.add("x")
	a.add("y")
	image := a.hasSet("x", "y").References[0].Image
	must(t, os.WriteFile(a.imagePath(image), []byte("rot"), 0o600))
	logs, _ := filepath.Glob(filepath.Join(a.Dir, "catalog", "*"))
	stored, err := os.ReadFile(logs[0])
	must(t, err)
	must(t, os.WriteFile(logs[0], bytes.Replace(stored, []byte(`"id":"x"`), []byte(`"id":"?"`), 1), 0o600))
	a.crash()
	if _, err := a.readImage(image); err == nil {
		t.Error("a damaged image is served")
	}
	settle(a, b)
	a.hasSet("x", "y")

	// What both have lost is left out, and counted.
	a.deleteImage(image)
	b.deleteImage(image)
	settle(a, b)
	if set, err := a.Set(fleet.TrackID{Line: lineID}, 0); err != nil || len(set.References) != 1 || set.Lost != 1 {
		t.Errorf("got %+v, %v", set, err)
	}
}

func TestImportsStayWithinThePlantsSpace(t *testing.T) {
	a, _ := twoAgents(t)
	p := testPlan()
	p.Site.References.AgentSpace = 200
	a.SetPlan(p)
	a.add("x")
	_, err := a.Add(t.Context(), Import{Line: "l01", Defective: true}, uploads("y", "z"))
	if rpc.StatusOf(err) != http.StatusConflict || !strings.Contains(err.Error(), "agent_space") {
		t.Errorf("got %v", err)
	}
	settle(a)
	a.hasSet("x")
	if files, _ := os.ReadDir(a.imagesDir()); len(files) != 1 {
		t.Errorf("%d images are left", len(files))
	}
}

func TestMissesReachTheOtherAgent(t *testing.T) {
	a, b := twoAgents(t)
	a.add("x", "y")
	missed := a.hasSet("x", "y").References[0]
	a.NoteMissed(fleet.TrackID{Line: lineID}, reference.Missed{Version: "v2", Against: "v1", Keys: []reference.Key{missed.Key, "unknown"}})
	settle(b)
	a.down.Store(true)
	b.crash()
	listing, err := b.List(t.Context(), Query{MissedBy: "v2"})
	if got := listing.References; err != nil || len(got) != 1 || got[0].ID != missed.ID || got[0].CaughtBy != "v1" {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAMistypedVersionIsNotOneThatMissesNothing(t *testing.T) {
	a, _ := twoAgents(t)
	p := testPlan()
	p.Withdrawn = []plan.Version{"v2"}
	a.SetPlan(p)
	for v, want := range map[plan.Version]int{"v2": 0, "V2": http.StatusNotFound} {
		if _, err := a.List(t.Context(), Query{MissedBy: v}); rpc.StatusOf(err) != want {
			t.Errorf("%s: got %v", v, err)
		}
	}
}

func TestTheLogOfABusyCatalogStaysSmall(t *testing.T) {
	a, _ := twoAgents(t)
	a.add("x")
	for labels := range 3 * logSlack / 100 {
		for i := range 100 {
			a.catalog.merge(change{Line: "l02", Entry: &entry{Reference: reference.Reference{Key: reference.Key(fmt.Sprint(i))}, Labels: labels}})
		}
		must(t, a.save())
	}
	a.crash()
	if a.logged > logSlack+400 || a.catalog.line("l02").entries["7"].value.Labels != 3*logSlack/100-1 {
		t.Errorf("the log has %d changes, and %+v", a.logged, a.catalog.line("l02").entries["7"])
	}
	settle(a)
	a.hasSet("x")
}

func TestANewerFormatIsRefused(t *testing.T) {
	dir := t.TempDir()
	log, err := seglog.Open(filepath.Join(dir, "catalog"), segmentSize)
	must(t, err)
	must(t, errors.Join(log.Append([]byte(`{"format": 2}`)), log.Close()))
	if _, err := Open(Options{Dir: dir}); !errors.Is(err, durable.ErrNewerFormat) {
		t.Errorf("got %v", err)
	}
}

func TestTheScrubWritesADamagedCatalogAnew(t *testing.T) {
	a, b := twoAgents(t)
	a.add("x")
	a.flip("catalog")
	a.scrubCatalog()
	settle(a)
	a.crash()
	b.wipe()
	settle(a, b)
	a.hasSet("x")
}

// Release 4 drops the numbers of imports.
func TestARemovalOfRelease4EndsAnImportUnlessItWasStoredBefore(t *testing.T) {
	imported := entry{Reference: reference.Reference{Key: "k", Origin: reference.Imported}, Edits: 1, Imports: []uint32{7}, Edited: 1e18}
	removal := entry{Reference: imported.Reference, Edits: 2, Removed: true}
	for _, stored := range []bool{false, true} {
		c := newCatalog()
		c.merge(change{Line: "l01", Entry: &removal})
		if stored {
			c.dateEarlierEdits()
		}
		c.merge(change{Line: "l01", Entry: &imported})
		if kept := len(c.line("l01").kept()) == 1; kept != stored {
			t.Errorf("stored before: %t, kept: %t", stored, kept)
		}
	}
}
