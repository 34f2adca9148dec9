package web

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/plant/part"
	"kestrel/internal/plant/reference"
	"kestrel/internal/ui"
)

func visitWith(query url.Values) *ui.Visit {
	return &ui.Visit{Request: httptest.NewRequest(http.MethodGet, "/queue?"+query.Encode(), nil)}
}

func TestTheQueuesFormKeepsAnIDWithALineBreak(t *testing.T) {
	const id = "HUB-1\nLOT-7"
	asABrowserSendsIt := strings.ReplaceAll(queuePage{Queued: part.Queued{Part: id}}.Cell(), "\n", "\r\n")
	got, err := partOf(visitWith(url.Values{"part": {asABrowserSendsIt}, "judged": {"2026-03-02T06:00:30Z"}}))
	if err != nil || got.ID != id {
		t.Errorf("got %q, %v", got.ID, err)
	}
}

func TestASkippedPartStaysSkippedAsTheQueueGrows(t *testing.T) {
	var queue []part.Queued
	v, shown := visitWith(nil), map[string]bool{}
	for n := range maxSkipped {
		queue = slices.Insert(queue, n/2, part.Queued{Part: fmt.Sprint("A-", n), Line: "l01"})
		next := unskipped(v, slices.Clone(queue))[0]
		if shown[next.Part] {
			t.Fatalf("%s comes back", next.Part)
		}
		v, shown[next.Part] = visitWith(place(v, markOf(next))), true
	}
}

func TestTheQueuesFormAndPictureNameTheViewThatIsShown(t *testing.T) {
	first := time.UnixMilli(60_000).UTC()
	third := first.Add(22 * time.Second)
	for view, want := range map[time.Time]time.Time{third: third, {}: first} {
		page := queuePage{Queued: part.Queued{Part: "C-3", Line: "l01", Judged: first}}
		page.show(reference.Frame{{Name: "image"}}, view)
		v := &ui.Visit{Request: httptest.NewRequest(http.MethodGet, page.Pictures[0].URL, nil)}
		asked, err := partOf(v)
		if err != nil || !page.Judged.Equal(want) || !asked.Judged.Equal(want) || (v.FormValue("exact") == "") != view.IsZero() {
			t.Errorf("the view of %v gives a form for %v and the picture %s, %v", view, page.Judged, v.URL, err)
		}
	}
}
