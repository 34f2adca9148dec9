package images

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/reference"
	"kestrel/oip"
)

func TestWhichPartsAreHeldAndWhoCaughtThem(t *testing.T) {
	for name, c := range map[string]struct {
		record part.Record
		want   string
	}{
		"a pass":                      {part.Record{ID: "a", Version: "v1"}, ""},
		"a reject without an id":      {part.Record{ID: " ", Version: "v1", Reject: true}, ""},
		"a reject":                    {part.Record{ID: "a", Version: "v1", Reject: true}, "v1/"},
		"a withdrawn version's pass":  {part.Record{ID: "a", Version: "v2", Reinspect: true}, "/v2"},
		"the shadow's own reject":     {part.Record{ID: "a", Version: "v1", Other: "v2", OtherReject: true, Candidate: part.OtherSide}, "v2/v1"},
		"a joint reject in shadow":    {part.Record{ID: "a", Version: "v1", Reject: true, Other: "v2", OtherReject: true, Candidate: part.OtherSide}, "v1/"},
		"a joint reject when serving": {part.Record{ID: "a", Version: "v2", Reject: true, Other: "v1", OtherReject: true, Candidate: part.VerdictSide}, "v1/"},
		"a skipped second opinion":    {part.Record{ID: "a", Version: "v2", Reject: true, Other: "v1", Skipped: true, Candidate: part.VerdictSide}, "v2/"},
	} {
		var got string
		if held, wanted := describe(c.record); wanted {
			got = fmt.Sprintf("%s/%s", held.CaughtBy, held.MissedBy)
		}
		if got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

// running starts a hold in a bubble of synctest.
func running(t *testing.T, dir string, space int64, room func(*plan.Plan) int64) (*Store, func()) {
	h, p := New(dir, room), &plan.Plan{}
	p.Site.References.NodeSpace = space
	h.SetPlan(p)
	ctx, cancel := context.WithCancel(t.Context())
	go h.Run(ctx)
	synctest.Wait()
	return h, func() {
		cancel()
		synctest.Wait()
	}
}

func roomy(*plan.Plan) int64 { return 1 << 40 }

func frameOf(id string) reference.Frame { return reference.Frame{oip.Bytes([]byte("image of " + id))} }

func reject(h *Store, ids ...string) {
	for _, id := range ids {
		h.Offer(part.Record{ID: id + "\r\n", Version: "v1", Reject: true, Time: time.Now()}, frameOf(id), func() func() { return func() {} })
		time.Sleep(2 * tidyEvery)
	}
}

// kept returns those of the parts whose images an agent could fetch.
func kept(t *testing.T, h *Store, judged time.Time, ids ...string) (found string) {
	for _, id := range ids {
		holding, err := h.serveKept(t.Context(), pki.Name{}, reference.Parts{Parts: []reference.Part{{ID: id, Judged: judged}}})
		if err != nil {
			t.Fatal(err)
		}
		for _, view := range holding.Views[0] {
			if encoded, _ := h.read(view.Image); string(encoded) == string(frameOf(id).Encode()) {
				found += id
			}
		}
	}
	return found
}

func TestTheNewestImagesOutlastARestartWithinTheSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, judged := t.TempDir(), time.Now()
		h, stop := running(t, dir, 3*block, roomy)
		reject(h, "a", "b", "c", "d")
		stop()
		if err := os.Truncate(h.path(4), 200); err != nil { // as a power cut may
			t.Fatal(err)
		}
		h, stop = running(t, dir, 3*block, roomy)
		defer stop()
		if got := kept(t, h, judged, "a", "b", "c", "d"); got != "bc" {
			t.Errorf("it holds %q", got)
		}
		if got := kept(t, h, judged.Add(time.Hour), "b"); got != "" {
			t.Error("a later part with the same id gets the image")
		}
		time.Sleep(time.Minute)
		p := *h.plan.Load()
		p.Site.Retention = time.Minute
		h.SetPlan(&p)
		time.Sleep(2 * tidyEvery)
		if files, _ := os.ReadDir(dir); len(files) != 0 {
			t.Errorf("%d files are left after the retention", len(files))
		}
	})
}

func TestAHungDiskHoldsUpNoPartAndNoRequestsMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hung := make(chan struct{})
		h, stop := running(t, t.TempDir(), 0, func(*plan.Plan) int64 {
			<-hung
			return 0
		})
		var kept atomic.Int64
		frame := reference.Frame{oip.Bytes(make([]byte, 1<<20))}
		for range 1000 {
			h.Offer(part.Record{ID: "a", Version: "v1", Reject: true}, frame, func() func() {
				kept.Add(1)
				return func() { kept.Add(-1) }
			})
		}
		synctest.Wait()
		if kept.Load() != 0 || h.queued.Load() > maxQueuedBytes {
			t.Errorf("%d requests are kept, and %d bytes queued", kept.Load(), h.queued.Load())
		}
		stop()
		close(hung)
	})
}
