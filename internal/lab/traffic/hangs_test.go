package traffic

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"kestrel/internal/platform/clock"
)

func TestHangIsToldFromAStarvedMachine(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	node := Node{ID: "p01/l01/n1", URL: server.URL}
	for name, test := range map[string]struct {
		before, during int
		answersOthers  bool
		hung           bool
	}{
		"alive, and sits on the part":    {during: hungPulses, hung: true},
		"slow to answer anything":        {before: hungPulses, during: 2},
		"works through a long backlog":   {during: hungPulses, answersOthers: true},
		"frozen or dead since some time": {before: hungPulses},
	} {
		h := NewHangs()
		pulse := func(times int) {
			for range times {
				h.pulse(t.Context(), server.Client(), node)
			}
		}
		pulse(test.before)
		sent := clock.Now()
		pulse(test.during)
		if test.answersOthers {
			h.attempt(Attempt{Node: node.ID})
		}
		h.attempt(Attempt{Node: node.ID, Sent: sent, Received: clock.Now(), Error: context.DeadlineExceeded.Error()})
		if err := h.Watch(t.Context(), nil); (err != nil) != test.hung {
			t.Errorf("%s: %v", name, err)
		}
	}
}
