package web

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/plant/part"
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
